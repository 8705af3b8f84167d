package io.spinecut.query.column;

import io.spinecut.query.kernel.Scratch;
import java.math.BigDecimal;
import java.math.MathContext;
import org.jspecify.annotations.Nullable;

/** Logarithms and powers, by {@link StrictMath}, so that every machine gives the same digits. */
public final class Powers {
  /** Of a logarithm. */
  public enum Base {
    E,
    TEN;

    double log(double value) {
      return this == E ? StrictMath.log(value) : StrictMath.log10(value);
    }
  }

  private static final int PLACES = 14;
  private static final double UNIT = 1e14;
  private static final MathContext DIGITS = new MathContext(15);
  private static final int MOST_EXACT_DIGITS = 300;

  /**
   * Doubles hold such whole numbers and powers of ten exactly, so their quotient is the nearest.
   */
  private static final long EXACT_IN_A_DOUBLE = 1L << 53;

  private static final int MOST_EXACT_SCALE = 18;

  private Powers() {}

  /** Of positive numbers. */
  public static Numbers logarithms(Numbers numbers, Base base) {
    if (numbers.isConstant()
        || !(numbers.narrow() instanceof Narrow narrow)
        || narrow.bound() > EXACT_IN_A_DOUBLE
        || narrow.scale() < 0
        || narrow.scale() > MOST_EXACT_SCALE) {
      return NumberMath.map(numbers, value -> BigDecimal.valueOf(logarithm(value, base), PLACES));
    }
    Scratch scratch = numbers.scratch;
    double one = (double) Math.powExact(10L, narrow.scale());
    long[] results = scratch.longs();
    long bound = 0;
    long[] rows = narrow.valid;
    for (int row = scratch.next(rows, 0); row >= 0; row = scratch.next(rows, row + 1)) {
      results[row] = Math.round(UNIT * base.log(narrow.unscaled(row) / one));
      bound = Math.max(bound, Math.abs(results[row]));
    }
    return Narrow.of(scratch, rows, results, PLACES, bound);
  }

  /** A number past the range of doubles has its point moved first. */
  private static long logarithm(BigDecimal value, Base base) {
    int digits = value.precision() - value.scale();
    int moved = Math.abs(digits) < MOST_EXACT_DIGITS ? 0 : digits;
    double rest = base.log(value.scaleByPowerOfTen(-moved).doubleValue());
    return Math.round(UNIT * (rest + moved * base.log(10)));
  }

  /** Null if it is too large. */
  public static @Nullable BigDecimal exponential(BigDecimal exponent) {
    return rounded(StrictMath.exp(exponent.doubleValue()));
  }

  /** Exact for a small natural exponent. Null if it is too large, or not real. */
  public static @Nullable BigDecimal power(BigDecimal base, BigDecimal exponent) {
    BigDecimal factor = base.stripTrailingZeros();
    double digits = exponent.doubleValue() * (factor.precision() + Math.abs(factor.scale()));
    return exponent.stripTrailingZeros().scale() <= 0 && digits >= 0 && digits <= MOST_EXACT_DIGITS
        ? factor.pow(exponent.intValue())
        : rounded(StrictMath.pow(base.doubleValue(), exponent.doubleValue()));
  }

  private static @Nullable BigDecimal rounded(double value) {
    return Double.isFinite(value) ? BigDecimal.valueOf(value).round(DIGITS) : null;
  }
}
