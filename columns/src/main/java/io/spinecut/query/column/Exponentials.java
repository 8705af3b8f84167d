package io.spinecut.query.column;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;

/**
 * The exponential and its inverse, to 30 digits. Doubles won't do for a power of 15 digits, since
 * the exponent multiplies what they round off the base. Series are summed in binary fixed point.
 */
final class Exponentials {
  private static final int BITS = 192;
  private static final BigInteger ONE = BigInteger.ONE.shiftLeft(BITS);
  private static final BigDecimal UNIT = new BigDecimal(ONE);
  private static final int PLACES = 56;
  private static final BigInteger DECIMAL_ONE = BigInteger.TEN.pow(PLACES);

  /** An exponent is halved so often, to make its series short. */
  private static final int HALVINGS = 12;

  private static final BigDecimal LOG_TEN =
      new BigDecimal("2.30258509299404568401799145468436420760110148862877297603");

  /** These are all right, so a result that has fewer comes out exactly. */
  private static final MathContext SURE_DIGITS = new MathContext(30);

  private Exponentials() {}

  /** Of a number of at most some thousands. */
  static BigDecimal exp(BigDecimal exponent) {
    return unrounded(exponent).round(SURE_DIGITS);
  }

  private static BigDecimal unrounded(BigDecimal exponent) {
    int tens = (int) (exponent.doubleValue() / StrictMath.log(10));
    BigInteger small =
        exponent
            .subtract(LOG_TEN.multiply(BigDecimal.valueOf(tens)))
            .multiply(UNIT)
            .toBigInteger()
            .shiftRight(HALVINGS);
    BigInteger sum = ONE;
    BigInteger term = small;
    for (int next = 2; term.signum() != 0; next++) {
      sum = sum.add(term);
      term = term.multiply(small).shiftRight(BITS).divide(BigInteger.valueOf(next));
    }
    for (int left = HALVINGS; left > 0; left--) {
      sum = sum.multiply(sum).shiftRight(BITS);
    }
    return new BigDecimal(sum.multiply(DECIMAL_ONE).shiftRight(BITS), PLACES - tens);
  }

  /** Of a positive number: an estimate, and the logarithm of the factor by which that is off. */
  static BigDecimal log(BigDecimal value) {
    int digits = value.precision() - value.scale();
    int moved = Math.abs(digits) <= 1 ? 0 : digits;
    BigDecimal estimate =
        BigDecimal.valueOf(StrictMath.log(value.scaleByPowerOfTen(-moved).doubleValue()));
    BigDecimal off =
        value
            .scaleByPowerOfTen(-moved)
            .multiply(unrounded(estimate.negate()))
            .subtract(BigDecimal.ONE, SURE_DIGITS);
    return estimate
        .add(LOG_TEN.multiply(BigDecimal.valueOf(moved)))
        .add(off)
        .subtract(off.multiply(off).divide(BigDecimal.TWO, SURE_DIGITS));
  }
}
