package io.spinecut.query.compile;

import io.spinecut.query.column.Picks;
import io.spinecut.query.column.Texts;
import io.spinecut.query.compile.Link.Pick;
import io.spinecut.query.kernel.Axis;
import io.spinecut.query.operator.Arithmetic;
import io.spinecut.query.operator.Logic;
import io.spinecut.query.operator.PickChoice;
import io.spinecut.query.operator.Picking;
import io.spinecut.query.operator.Scans;
import io.spinecut.query.operator.Strings;
import io.spinecut.query.operator.Totals;
import io.spinecut.query.plan.Operator;

/** Gathers the first or the last node in document order, with the string and number it carries. */
record Nearest(boolean last) implements Gather<Operator<Picks>> {
  /** The string on the target of a route that has at most one. */
  static Operator<Texts> text(Route route, Operator<Texts> text) {
    Operator<Picks> candidates = Picking.candidates(Logic.TRUE, text, Arithmetic.NONE);
    return Picking.text(route.backward(new Nearest(false), candidates));
  }

  /** The number on the row that each row picks. */
  static Amounts number(Pick pick, Amounts values) {
    Operator<Picks> candidates = Picking.candidates(Logic.TRUE, Strings.EMPTY, values.operator());
    Operator<Picks> picks = pick.among().backward(new Nearest(pick.last()), candidates);
    return Amounts.of(Picking.number(Logic.TRUE, picks));
  }

  @Override
  public Operator<Picks> nothing() {
    return Picking.candidates(Logic.FALSE, Strings.EMPTY, Arithmetic.NONE);
  }

  @Override
  public Operator<Picks> keep(Mask rows, Operator<Picks> values) {
    return Picking.where(rows.operator(), values);
  }

  @Override
  public Operator<Picks> join(Operator<Picks> left, Operator<Picks> right) {
    return PickChoice.of(last, left, right);
  }

  @Override
  public Operator<Picks> scan(Axis axis, Operator<Picks> values) {
    return last ? Scans.last(axis, values) : Scans.first(axis, values);
  }

  @Override
  public Operator<Picks> whole(Operator<Picks> values) {
    return last ? Totals.last(values) : Totals.first(values);
  }

  /** Each row stands as a candidate itself, carrying the string that has reached it, if any has. */
  @Override
  public Operator<Picks> picked(Pick pick, Operator<Picks> values) {
    Operator<Picks> candidates =
        Picking.candidates(Logic.TRUE, Picking.text(values), Arithmetic.NONE);
    return keep(
        Gathers.ANY.picked(pick, Mask.of(Picking.valid(values))),
        pick.among().backward(new Nearest(pick.last()), candidates));
  }
}
