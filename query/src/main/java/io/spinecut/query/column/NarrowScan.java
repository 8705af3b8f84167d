package io.spinecut.query.column;

import io.spinecut.query.kernel.Axis;
import io.spinecut.query.kernel.LongScans;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.kernel.Selection;
import io.spinecut.query.kernel.Shape;
import io.spinecut.query.kernel.SoleChildren;
import io.spinecut.tree.Bits;
import org.jspecify.annotations.Nullable;

/**
 * A sum or else a maximum over an axis whose totals fit in longs. It runs on first use, and only on
 * the rows that give or want a number.
 */
final class NarrowScan {
  private final Shape shape;
  private final Scratch scratch;
  private final Axis axis;
  private final boolean sum;
  private final Narrow numbers;
  private final long outside;
  private final long inside;
  private final long identity;
  private @Nullable SoleChildren members;

  NarrowScan(Shape shape, Axis axis, boolean sum, Narrow numbers, long outside, long inside) {
    this.shape = shape;
    this.scratch = shape.scratch();
    this.axis = axis;
    this.sum = sum;
    this.numbers = numbers;
    this.outside = outside;
    this.inside = inside;
    this.identity = sum ? 0 : Long.MIN_VALUE;
  }

  Store store() {
    return Store.deferred(scratch, this::needed, this::run);
  }

  /** The sums, given a bound on them. */
  Narrow sums(long bound) {
    if (numbers.isConstant() && findMembers() instanceof SoleChildren single) {
      long[] seeHole = shape.seeingBeyond(axis, false, inside != 0);
      long each = numbers.constantValue();
      if (inside == 0
          || inside == each && scratch.isEmpty(scratch.and(seeHole, single.parents()))) {
        return Narrow.constant(
                scratch, scratch.or(single.parents(), seeHole), each, numbers.scale())
            .orZero();
      }
    }
    Store store = store();
    if (!axis.looksOutside()) {
      store.zeroOutside(() ->
          scratch.or(shape.seeing(axis, given()), shape.seeingBeyond(axis, false, inside != 0)));
    }
    if (axis == Axis.CHILD) {
      store.summer = this::sumOfChildren;
    }
    return new Narrow(scratch, scratch.all(), numbers.scale(), bound, store);
  }

  private long sumOfChildren(long[] parents) {
    boolean seesHole =
        inside != 0 && !scratch.isEmpty(scratch.and(parents, shape.seenFromHole(Axis.PARENT)));
    return numbers.where(shape.seeing(Axis.PARENT, parents)).sum() + (seesHole ? inside : 0);
  }

  private long[] given() {
    return sum ? numbers.nonZero() : numbers.valid();
  }

  private @Nullable SoleChildren findMembers() {
    return axis == Axis.CHILD ? SoleChildren.of(shape, given(), inside != identity) : null;
  }

  private long[] needed() {
    if (findMembers() instanceof SoleChildren found && found.isOrdered()) {
      members = found;
      return found.holders().mask();
    }
    return shape.needed(axis, given());
  }

  private long[] run(Selection rows) {
    if (members != null) {
      return fromMembers(members, rows);
    }
    long[] values = numbers.filled(rows, identity, shape.real());
    return LongScans.scan(scratch, shape.forest(rows), axis, sum, values, outside, inside);
  }

  private long[] fromMembers(SoleChildren single, Selection rows) {
    long[] totals = single.toParents(numbers.values(single.selection()), rows);
    int parent = inside == identity ? -1 : scratch.next(shape.seenFromHole(Axis.PARENT), 0);
    if (parent < 0) {
      return totals;
    }
    long[] changed = scratch.longs();
    System.arraycopy(totals, 0, changed, 0, rows.count());
    int place = rows.rank(parent);
    long own = Bits.get(single.parents(), parent) ? totals[place] : identity;
    changed[place] = sum ? own + inside : Math.max(own, inside);
    return changed;
  }
}
