package io.spinecut.query.lower.path;

import io.spinecut.query.kernel.Axis;
import io.spinecut.query.logical.Labels;
import io.spinecut.query.lower.path.Link.Pick;
import io.spinecut.query.operator.item.NumberCombiner;
import io.spinecut.query.operator.scalar.Arithmetic;
import io.spinecut.query.operator.scan.BarrierSum;
import io.spinecut.query.operator.scan.Carrying;
import io.spinecut.query.operator.scan.Flanks;
import io.spinecut.query.operator.scan.NearestAncestor;
import io.spinecut.query.operator.scan.Scans;
import io.spinecut.query.operator.scan.Totals;
import io.spinecut.query.physical.Constant;
import java.math.BigDecimal;

/** The ways to total masks and numbers. */
public final class Gathers {
  public static final Gather<Mask> ANY = new Any();
  public static final Gather<Amounts> SUM = new Sum();
  public static final Gather<Amounts> MINIMUM = new Extreme(false);
  public static final Gather<Amounts> MAXIMUM = new Extreme(true);

  private Gathers() {}

  /** The rank of the node that each row picks. */
  private static Amounts rankOf(Pick pick, Mask among) {
    return pick.among().backward(pick.last() ? MAXIMUM : MINIMUM, Amounts.RANK.where(among));
  }

  /** Whether there is a row. */
  private static final class Any implements Gather<Mask> {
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
    public Mask flank(Reach siblings, Mask values) {
      if (values.isNone()) {
        return values;
      }
      return Mask.of(
          siblings.isReverse()
              ? Flanks.anyPreceding(values.operator())
              : Flanks.anyFollowing(values.operator()));
    }

    @Override
    public Mask whole(Mask values) {
      return values.any();
    }

    @Override
    public Mask picked(Pick pick, Mask values) {
      Route among = pick.among();
      if (Mask.of(among.labelsFrom(Labels.ROWS)).implies(values)) {
        return among.exists();
      }
      if (pick.last()
          && among.moves().size() == 1
          && among.links().getFirst().is(Reach.ANCESTOR, Reach.ANCESTOR_OR_SELF)) {
        Mask kept = among.from(1).forward(Mask.ALL);
        Mask above = Mask.of(NearestAncestor.isMarked(kept.operator(), values.operator()));
        return among.links().getFirst().is(Reach.ANCESTOR)
            ? above
            : kept.and(values).or(kept.not().and(above));
      }
      if (among.moves().size() == 1
          && among.links().getFirst().is(Reach.PRECEDING_SIBLING, Reach.FOLLOWING_SIBLING)) {
        // Rows tell the order of siblings, so this needs no positions.
        return Nearest.number(pick, values.indicator()).valid();
      }
      return rankOf(pick, values).equalTo(rankOf(pick, Mask.ALL));
    }

    @Override
    public Mask carried(Carrier carrier, Mask values) {
      if (carrier instanceof Matching matching) {
        return matching.any(values);
      }
      // A window's sum costs the same at any width.
      return carrier instanceof Link.Span
          ? SUM.carried(carrier, values.indicator()).atLeast(1)
          : MAXIMUM.carried(carrier, values.indicator()).valid();
    }

    @Override
    public Mask grouped(Membership groups, Mask values) {
      return groups.total(NumberCombiner.MAX, values.indicator()).valid();
    }
  }

  /** What the totals of numbers share. A row without a number adds nothing. */
  private abstract static class OfAmounts implements Gather<Amounts> {
    @Override
    public Amounts nothing() {
      return Amounts.NONE;
    }

    @Override
    public Amounts keep(Mask rows, Amounts values) {
      return values.where(rows);
    }

    abstract NumberCombiner combiner();

    @Override
    public Amounts grouped(Membership groups, Amounts values) {
      return groups.total(combiner(), values);
    }

    @Override
    public Amounts carried(Carrier carrier, Amounts values) {
      if (values.valid().isNone()) {
        return values;
      }
      if (carrier instanceof Matching matching) {
        return matching.total(combiner(), values);
      }
      var totals = carrier.carry(combiner(), Carrying.ofNumbers(values.operator()));
      return Amounts.of(Carrying.toNumbers(totals));
    }

    @Override
    public Amounts picked(Pick pick, Amounts values) {
      return values.constant() instanceof Constant<BigDecimal> constant
          ? Amounts.of(constant).where(ANY.picked(pick, values.valid()))
          : Nearest.number(pick, values);
    }
  }

  /** The sum, which may be missing where it is 0. */
  private static final class Sum extends OfAmounts {
    @Override
    NumberCombiner combiner() {
      return NumberCombiner.SUM;
    }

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

    /** All that lies on one side, less the row's own line, takes one pass and not three. */
    @Override
    public Amounts flank(Reach siblings, Amounts values) {
      return values.valid().isNone()
          ? values
          : siblings.isReverse()
              ? scan(Axis.BEFORE, values).minus(scan(Axis.ANCESTOR, values))
              : scan(Axis.AFTER, values).minus(scan(Axis.DESCENDANT, values));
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
  private static final class Extreme extends OfAmounts {
    private final boolean greatest;

    Extreme(boolean greatest) {
      this.greatest = greatest;
    }

    @Override
    NumberCombiner combiner() {
      return greatest ? NumberCombiner.MAX : NumberCombiner.MIN;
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
  }
}
