package io.spinecut.query.column;

import io.spinecut.query.kernel.Relation;
import io.spinecut.query.kernel.Scratch;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;

/** Rounds columns to so many places. Every mode is made of rounding down. */
public final class Rounding {
  /** Any number of terms within this add up in a long. */
  private static final long SMALL_TERM = 1L << 50;

  private static final BigDecimal HALF = BigDecimal.valueOf(5, 1);

  private Rounding() {}

  /** With HALF_UP a half goes toward positive infinity, as in XPath. */
  public static Numbers round(Numbers numbers, int places, RoundingMode mode) {
    if (numbers instanceof Narrow narrow && narrow.scale() <= places) {
      return numbers;
    }
    Scratch scratch = numbers.scratch;
    if (numbers.isConstant() || numbers instanceof Wide) {
      return NumberMath.map(numbers, value -> round(value, places, mode));
    }
    return switch (mode) {
      case FLOOR -> floor(numbers, places);
      case CEILING -> ceiling(numbers, places);
      case HALF_UP -> floor(plusHalf(numbers, places), places);
      case DOWN ->
          NumberMath.choose(
              NumberMath.negative(numbers), ceiling(numbers, places), floor(numbers, places));
      case HALF_EVEN -> {
        Numbers raised = plusHalf(numbers, places);
        Numbers rounded = floor(raised, places);
        long[] ties = scratch.copy(numbers.valid);
        NumberMath.retain(raised, Relation.EQUAL, rounded, ties);
        Numbers halved = floor(NumberMath.multiply(rounded, constant(numbers, HALF)), places);
        yield NumberMath.choose(ties, NumberMath.add(halved, 1, halved), rounded);
      }
      default -> throw new IllegalArgumentException(mode.name());
    };
  }

  private static BigDecimal round(BigDecimal value, int places, RoundingMode mode) {
    return value.scale() <= places
        ? value
        : value.setScale(
            places,
            mode == RoundingMode.HALF_UP && value.signum() < 0 ? RoundingMode.HALF_DOWN : mode);
  }

  private static Numbers plusHalf(Numbers numbers, int places) {
    return NumberMath.add(numbers, 1, constant(numbers, HALF.scaleByPowerOfTen(-places)));
  }

  private static Numbers ceiling(Numbers numbers, int places) {
    return NumberMath.negate(floor(NumberMath.negate(numbers), places));
  }

  /** Carries from the last term up, until none has more places than wanted. */
  private static Numbers floor(Numbers numbers, int places) {
    Limbs limbs = Limbs.of(numbers);
    List<Narrow> terms = (limbs.size() > 1 ? limbs.within(SMALL_TERM) : limbs).terms();
    while (!terms.isEmpty() && terms.getLast().scale() > places) {
      Narrow last = terms.removeLast();
      if (terms.isEmpty() || terms.getLast().scale() <= places) {
        terms.add(last.floor(places));
      } else {
        Narrow next = terms.removeLast();
        terms.add(next.plus(1, last.floor(next.scale())));
      }
    }
    Numbers sum = Limbs.sum(numbers.scratch, numbers.valid, terms);
    return sum.narrow() instanceof Narrow narrow ? narrow : sum;
  }

  private static Numbers constant(Numbers beside, BigDecimal value) {
    return Numbers.constant(beside.scratch, value);
  }
}
