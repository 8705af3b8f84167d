package io.spinecut.query.column;

import io.spinecut.query.kernel.Scratch;
import java.math.BigDecimal;
import java.math.MathContext;
import org.jspecify.annotations.Nullable;

/** Logarithms and powers, with the same digits on every machine. */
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
  private static final int LARGEST_EXPONENT = 750;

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
    if (Math.abs(exponent.doubleValue()) > LARGEST_EXPONENT) {
      return exponent.signum() < 0 ? BigDecimal.ZERO : null;
    }
    return inRange(Exponentials.exp(exponent).round(DIGITS));
  }

  /** Exact for a short natural power. Null if it is too large, or not real. */
  public static @Nullable BigDecimal power(BigDecimal base, BigDecimal exponent) {
    if (exponent.signum() == 0 || base.signum() == 0) {
      return exponent.signum() == 0
          ? BigDecimal.ONE
          : exponent.signum() > 0 ? BigDecimal.ZERO : null;
    }
    BigDecimal factor = base.stripTrailingZeros();
    boolean isWhole = exponent.stripTrailingZeros().scale() <= 0;
    if (isWhole
        && exponent.signum() > 0
        && exactPower(factor, exponent.doubleValue()) instanceof BigDecimal exact) {
      return inRange(exact);
    }
    if (base.signum() < 0 && !isWhole) {
      return null;
    }
    BigDecimal size = exponential(exponent.multiply(Exponentials.log(factor.abs())));
    return size != null && base.signum() < 0 && exponent.toBigInteger().testBit(0)
        ? size.negate()
        : size;
  }

  /** Null if it has too many significant digits. A digit takes fewer than four bits. */
  private static @Nullable BigDecimal exactPower(BigDecimal factor, double times) {
    if (times * Math.max(1, factor.unscaledValue().abs().bitLength() - 1) > 4 * MOST_EXACT_DIGITS) {
      return null;
    }
    BigDecimal power = factor.pow((int) times);
    return power.precision() <= MOST_EXACT_DIGITS ? power : null;
  }

  /** As for doubles, a result that is too large is none, and one that is too small is 0. */
  private static @Nullable BigDecimal inRange(BigDecimal value) {
    if (Math.abs(value.precision() - value.scale()) < MOST_EXACT_DIGITS) {
      return value;
    }
    double near = value.doubleValue();
    return near == 0 ? BigDecimal.ZERO : Double.isFinite(near) ? value : null;
  }
}
