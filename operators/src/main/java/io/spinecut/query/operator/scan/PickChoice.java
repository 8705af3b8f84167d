package io.spinecut.query.operator.scan;

import static java.util.Objects.requireNonNull;

import io.spinecut.query.column.ChosenTexts;
import io.spinecut.query.column.NumberMath;
import io.spinecut.query.column.Numbers;
import io.spinecut.query.column.Picks;
import io.spinecut.query.kernel.Lazy;
import io.spinecut.query.kernel.Relation;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.operator.scalar.Arithmetic;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.PathFrame;
import io.spinecut.tree.bits.Bits;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;

/** Chooses on each row between the nodes of two columns of picks. */
public final class PickChoice {
  private PickChoice() {}

  /** The one that is first in document order, or else last. */
  public static Operator<Picks> of(boolean last, Operator<Picks> left, Operator<Picks> right) {
    Operator<Numbers> first = Picking.position(left);
    Operator<Numbers> second = Picking.position(right);
    Operator<Numbers> best =
        last ? Arithmetic.larger(first, second) : Arithmetic.smaller(first, second);
    Operator<long[]> fromLeft = Arithmetic.compare(first, Relation.EQUAL, best);
    return Operator.local(
        last ? "later pick" : "earlier pick",
        List.of(),
        List.of(left, right, best, fromLeft),
        frame -> {
          Picks chosen =
              between(frame.scratch(), frame.get(fromLeft), frame.get(left), frame.get(right));
          // Among rows and fields, values on their own rows are taken to be of one lane.
          return frame instanceof PathFrame
              ? chosen
              : new Picks(chosen.valid(), chosen.positions(), chosen.lookup());
        });
  }

  /** The left picks on some of their valid rows, and the right ones elsewhere. */
  static Picks between(Scratch scratch, long[] lefts, Picks left, Picks right) {
    long[] valid = scratch.or(lefts, right.valid());
    var positions =
        new Lazy<>(() ->
            NumberMath.choose(
                lefts,
                left.positionsOn(scratch, lefts),
                right.positionsOn(scratch, right.valid())));
    var rows = new Lazy<>(() -> rowsByPosition(scratch, positions.get()));
    Picks.RowFinder finder = (position, _) -> requireNonNull(rows.get().get(position));
    LongFunction<Picks.Picked> lookup =
        position ->
            (Bits.get(lefts, finder.rowAt(position, 0)) ? left : right).lookup().apply(position);
    if (!(left.provenance() instanceof Picks.Provenance first
        && first.sources() == Picks.Provenance.OWN_ROW
        && right.provenance() instanceof Picks.Provenance second
        && second.sources() == Picks.Provenance.OWN_ROW)) {
      return new Picks(valid, positions, lookup);
    }
    return new Picks(
        valid,
        positions,
        lookup,
        new Picks.Provenance(
            new Lazy<>(
                () -> new ChosenTexts(scratch, lefts, first.texts().get(), second.texts().get())),
            new Lazy<>(
                () -> NumberMath.choose(lefts, first.numbers().get(), second.numbers().get())),
            finder,
            row -> (Bits.get(lefts, row) ? first : second).node().apply(row),
            /* isInOrder= */ false));
  }

  private static Map<Long, Integer> rowsByPosition(Scratch scratch, Numbers positions) {
    Map<Long, Integer> rows = new HashMap<>();
    long[] valid = positions.valid();
    for (int row = scratch.next(valid, 0); row >= 0; row = scratch.next(valid, row + 1)) {
      rows.put(positions.get(row).longValue(), row);
    }
    return rows;
  }
}
