package io.spinecut.query.operator.scan;

import io.spinecut.query.column.Numbers;
import io.spinecut.query.kernel.Axis;
import io.spinecut.query.kernel.Runs;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.kernel.Shape;
import io.spinecut.query.operator.scalar.Arithmetic;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.PathFrame;
import io.spinecut.tree.bits.Bits;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Each row's sum or extreme over its children. A total over a path, such as {@code sum(a/b/c)}, is
 * one of these for each step, and each would move the numbers of the whole tile up a level. Where
 * it is wanted on rows that don't nest, only masks go down the path from those. The numbers at its
 * end then come in one run for each row.
 */
class ChildTotals<V> extends AxisScan<Numbers, V> implements Arithmetic.Selective {
  private final Monoid<Numbers, V> monoid;
  private final Operator<Numbers> input;

  ChildTotals(Monoid<Numbers, V> monoid, Operator<Numbers> input) {
    super(Axis.CHILD, monoid, input);
    this.monoid = monoid;
    this.input = input;
  }

  @Override
  public Numbers among(Frame frame, long[] rows) {
    if (frame.owner() != null || frame instanceof PathFrame || !goesDown(frame, rows)) {
      return frame.get(this).where(rows);
    }
    Scratch scratch = frame.scratch();
    ChildTotals<?> step = this;
    long[] reached = rows;
    while (step.next() instanceof ChildTotals<?> below) {
      reached = Arithmetic.rowsLeft(frame, childrenOf(frame, reached), step.input);
      step = below;
    }
    // What comes before the first row is a run too, which has no number.
    long[] starts = scratch.copy(rows);
    Bits.set(starts, 0);
    Numbers ends = onAndBelow(frame, reached, step.input);
    Numbers totals =
        scratch.isEmpty(ends.valid())
            ? ends
            : monoid.toParents(new Runs(scratch, starts, scratch, starts), ends);
    return monoid.asTotals(scratch, totals).where(rows);
  }

  /** The next step down the path, if there is one. */
  private @Nullable ChildTotals<?> next() {
    return Arithmetic.unmasked(input) instanceof ChildTotals<?> below && below.monoid.equals(monoid)
        ? below
        : null;
  }

  private boolean goesDown(Frame frame, long[] rows) {
    if (next() == null) {
      return false;
    }
    ChildTotals<?> last = this;
    for (ChildTotals<?> step = this; step != null; step = step.next()) {
      if (step.seesIntoHole(frame)
          || (step.next() == null ? frame.isAbsent(step.input) : frame.isRuledOut(step.input))) {
        return false;
      }
      last = step;
    }
    if (Arithmetic.areOnes(last.input) && frame.isRuledOut(last.input) && next() == last) {
      // Mostly a check for a repeated member, whose masks are needed on the way up anyway.
      return false;
    }
    Shape shape = frame.shape();
    Scratch scratch = frame.scratch();
    // A summary asks about the roots, and shares the whole column with the tile's other users.
    return !scratch.isWithin(rows, shape.roots())
        && !scratch.overlap(shape.seeing(Axis.ANCESTOR, rows), rows);
  }

  private boolean seesIntoHole(Frame frame) {
    return !monoid.identity().equals(frame.boundary(this).inside().outward());
  }

  private static long[] childrenOf(Frame frame, long[] rows) {
    return frame.scratch().and(frame.shape().seeing(Axis.PARENT, rows), frame.real());
  }

  /** The numbers of some rows' children: a field's on its parent's row, and a row's on its own. */
  private Numbers onAndBelow(Frame frame, long[] parents, Operator<Numbers> numbers) {
    Scratch scratch = frame.scratch();
    List<Numbers> columns = new ArrayList<>();
    for (Frame field : frame.fieldsWith(numbers)) {
      columns.add(Arithmetic.among(field, scratch.and(parents, field.real()), numbers));
    }
    if (!frame.isRuledOut(numbers)) {
      columns.add(Arithmetic.among(frame, childrenOf(frame, parents), numbers));
    }
    columns.removeIf(column -> scratch.isEmpty(column.valid()));
    return columns.isEmpty()
        ? Numbers.none(scratch)
        : columns.size() == 1 ? columns.getFirst() : monoid.joinAll(scratch, columns);
  }
}
