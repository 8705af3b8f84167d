package io.spinecut.query.operator.scan;

import io.spinecut.query.column.Numbers;
import io.spinecut.query.column.Picks;
import io.spinecut.query.kernel.Relation;
import io.spinecut.query.operator.scalar.Arithmetic;
import io.spinecut.query.physical.Operator;
import java.util.List;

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
        frame -> frame.get(left).orElse(frame.scratch(), frame.get(fromLeft), frame.get(right)));
  }
}
