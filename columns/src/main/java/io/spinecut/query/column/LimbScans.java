package io.spinecut.query.column;

import io.spinecut.query.kernel.Axis;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.kernel.Shape;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Totals over an axis that don't fit in longs. Each term is computed only if it is needed. */
final class LimbScans {
  /** The digits of a boundary's sum that go with one term stay below this. */
  private static final BigDecimal LARGEST_SHARE = BigDecimal.valueOf(1L << 52);

  private LimbScans() {}

  /** Scans each term, and gives it its share of the boundary's sums. */
  static Numbers sums(
      Shape shape, Axis axis, Numbers numbers, BigDecimal outside, BigDecimal inside) {
    Scratch scratch = numbers.scratch;
    BigDecimal[] rests = {outside, inside};
    List<Narrow> scanned = new ArrayList<>();
    long room = Limbs.TERM_LIMIT / 2;
    Limbs limbs = Limbs.of(numbers);
    for (Narrow term :
        (axis == Axis.PARENT ? limbs.within(room) : limbs.withMassWithin(room)).terms()) {
      long outer = takeShare(rests, 0, term.scale());
      long inner = takeShare(rests, 1, term.scale());
      long bound =
          (axis == Axis.PARENT ? term.bound() : term.mass()) + Math.abs(outer) + Math.abs(inner);
      scanned.add(new NarrowScan(shape, axis, true, term, outer, inner, bound).sums());
    }
    for (int side = 0; side < rests.length; side++) {
      if (rests[side].signum() != 0) {
        long[] seeing =
            side == 0 && axis == Axis.ANCESTOR
                ? scratch.all()
                : shape.seeingBeyond(axis, side == 0, side == 1);
        scanned.addAll(
            Limbs.of(Numbers.constant(scratch, rests[side]).where(seeing))
                .map(term -> term.orZeroOn(scratch.all())));
      }
    }
    return Limbs.of(scratch, scratch.all(), scanned);
  }

  /** Takes from a sum its digits down to a scale, unless they are too many. */
  private static long takeShare(BigDecimal[] rests, int side, int scale) {
    BigDecimal share = rests[side].scaleByPowerOfTen(scale);
    if (share.signum() == 0 || share.abs().compareTo(LARGEST_SHARE) >= 0) {
      return 0;
    }
    long digits = share.setScale(0, RoundingMode.DOWN).longValue();
    rests[side] = rests[side].subtract(BigDecimal.valueOf(digits, scale));
    return digits;
  }

  /** Finds the row of each maximum within the tile, and fetches terms from there. */
  static Numbers maxima(
      Shape shape,
      Axis axis,
      Numbers numbers,
      Optional<BigDecimal> outside,
      Optional<BigDecimal> inside) {
    Scratch scratch = numbers.scratch;
    Limbs limbs = Limbs.of(numbers);
    long[] valid = shape.seeing(axis, numbers.valid);
    Winners winners = new Winners(shape, axis, limbs);
    Numbers best = Limbs.of(scratch, valid, limbs.map(term -> winners.gather(term, valid)));
    if (outside.isPresent()) {
      long[] seeing = shape.seeingBeyond(axis, true, false);
      best = NumberMath.larger(best, Numbers.constant(scratch, outside.get()).where(seeing));
    }
    if (inside.isPresent()) {
      long[] seeing = shape.seeingBeyond(axis, false, true);
      best = NumberMath.larger(best, Numbers.constant(scratch, inside.get()).where(seeing));
    }
    return best;
  }
}
