package io.spinecut.query.compile;

import io.spinecut.query.compile.Link.Pick;
import io.spinecut.query.kernel.Axis;
import io.spinecut.query.operator.Arithmetic;
import io.spinecut.query.operator.BarrierSum;
import io.spinecut.query.operator.Grouping;
import io.spinecut.query.operator.Scans;
import io.spinecut.query.operator.Totals;
import java.math.BigDecimal;

/** A commutative way to total a column {@code T} over sets of rows. */
interface Gather<T> {
  Gather<Mask> ANY = new Any();
  Gather<Amounts> SUM = new Sum();
  Gather<Amounts> MINIMUM = new Extreme(false);
  Gather<Amounts> MAXIMUM = new Extreme(true);

  /** The total of nothing. */
  T nothing();

  /** The values on the rows of the mask, and nothing elsewhere. */
  T keep(Mask rows, T values);

  T join(T left, T right);

  /** Gives each row the total over the rows that it sees. */
  T scan(Axis axis, T values);

  /** The total over all rows, as a constant. */
  T whole(T values);

  /** Gives each row the value of the row that it picks. */
  T picked(Pick pick, T values);

  /** Gives each group the total over its members. */
  default T grouped(Groups groups, T values) {
    throw Refusal.unsupported("a group's strings can only be counted: make the string a key");
  }

  /** Gives each barrier the total over the rows whose nearest barrier ancestor it is. */
  default T descend(Mask barriers, T values) {
    throw new IllegalStateException("only sums need barriers");
  }

  /** Whether taking a value twice changes the total. */
  default boolean counts() {
    return false;
  }

  /** The rank of the node that each row picks. */
  private static Amounts rankOf(Pick pick, Mask among) {
    return pick.among().backward(pick.last() ? MAXIMUM : MINIMUM, Amounts.RANK.where(among));
  }

  /** Whether there is a row. */
  final class Any implements Gather<Mask> {
    @Override
    public Mask nothing() {
      return Mask.NONE;
    }

    @Override
    public Mask keep(Mask rows, Mask values) {
      return rows.and(values);
    }

    @Override
    public Mask join(Mask left, Mask right) {
      return left.or(right);
    }

    @Override
    public Mask scan(Axis axis, Mask values) {
      return values.scan(axis);
    }

    @Override
    public Mask whole(Mask values) {
      return values.any();
    }

    @Override
    public Mask picked(Pick pick, Mask values) {
      return Mask.of(pick.among().labelsFrom(Labels.ROWS)).implies(values)
          ? pick.among().exists()
          : rankOf(pick, values).equalTo(rankOf(pick, Mask.ALL));
    }

    @Override
    public Mask grouped(Groups groups, Mask values) {
      return groups.total(Grouping.Kind.MAX, values.indicator()).valid();
    }
  }

  /** What the totals of numbers share. A row without a number adds nothing. */
  abstract class OfAmounts implements Gather<Amounts> {
    @Override
    public Amounts nothing() {
      return Amounts.NONE;
    }

    @Override
    public Amounts keep(Mask rows, Amounts values) {
      return values.where(rows);
    }

    @Override
    public Amounts picked(Pick pick, Amounts values) {
      return values.literal() instanceof BigDecimal literal
          ? Amounts.of(literal).where(ANY.picked(pick, values.valid()))
          : Nearest.number(pick, values);
    }
  }

  /** The sum, which may be missing where it is 0. */
  final class Sum extends OfAmounts {
    @Override
    public Amounts join(Amounts left, Amounts right) {
      return left.valid().isNone() ? right : left.orZero().plus(right.orZero());
    }

    @Override
    public Amounts scan(Axis axis, Amounts values) {
      return values.valid().isNone()
          ? values
          : Amounts.everywhere(Scans.sum(axis, values.operator()));
    }

    @Override
    public Amounts whole(Amounts values) {
      return values.isConstant() ? values : Amounts.everywhere(Totals.sum(values.operator()));
    }

    @Override
    public Amounts grouped(Groups groups, Amounts values) {
      return groups.total(Grouping.Kind.SUM, values);
    }

    @Override
    public Amounts descend(Mask barriers, Amounts values) {
      return Amounts.of(new BarrierSum(barriers.operator(), values.operator()));
    }

    @Override
    public boolean counts() {
      return true;
    }
  }

  /** The least or the greatest number. */
  final class Extreme extends OfAmounts {
    private final boolean greatest;

    Extreme(boolean greatest) {
      this.greatest = greatest;
    }

    @Override
    public Amounts join(Amounts left, Amounts right) {
      if (left.valid().isNone() || right.valid().isNone()) {
        return left.orElse(right);
      }
      return left.either(greatest ? Arithmetic::larger : Arithmetic::smaller, right);
    }

    @Override
    public Amounts scan(Axis axis, Amounts values) {
      return Amounts.of(
          greatest ? Scans.max(axis, values.operator()) : Scans.min(axis, values.operator()));
    }

    @Override
    public Amounts whole(Amounts values) {
      return values.isConstant()
          ? values
          : Amounts.of(greatest ? Totals.max(values.operator()) : Totals.min(values.operator()));
    }

    @Override
    public Amounts grouped(Groups groups, Amounts values) {
      return groups.total(greatest ? Grouping.Kind.MAX : Grouping.Kind.MIN, values);
    }
  }
}
