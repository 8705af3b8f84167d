package io.spinecut.query.column;

import io.spinecut.query.kernel.DoubleLanes;
import io.spinecut.query.kernel.Scratch;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;

/**
 * A range of doubles for each row that surely holds its number. A quotient costs much more than its
 * estimate, so it is worked out only on the rows that the estimate leaves in doubt. Where doubles
 * overflow, a comparison with the range fails and the row stays in doubt.
 */
final class Estimates {
  /** More than the rounding of a sum of terms, relative to their magnitudes. */
  private static final double TERM_ERROR = 0x1p-44;

  /** More than the rounding of a quotient to 15 digits, and of its estimate. */
  private static final double QUOTIENT_ERROR = 2e-14;

  private final Scratch scratch;
  private final double[] values;
  private final double[] errors;

  private Estimates(Scratch scratch) {
    this.scratch = scratch;
    values = scratch.doubles();
    errors = scratch.doubles();
  }

  /** Whether a column's estimates come without an object a row. */
  static boolean areCheap(Numbers numbers) {
    return numbers.estimates != null
        || (Limbs.ifCheap(numbers) instanceof Limbs limbs
            && limbs.terms().stream().allMatch(term -> Math.abs(term.scale()) < 200));
  }

  static Estimates of(Numbers numbers) {
    return numbers.estimates != null
        ? numbers.estimates.get()
        : ofTerms(numbers.scratch, Limbs.of(numbers).terms());
  }

  private static Estimates ofTerms(Scratch scratch, List<Narrow> terms) {
    Estimates sum = new Estimates(scratch);
    int rows = scratch.rows();
    double[] values = sum.values;
    double[] errors = sum.errors;
    Arrays.fill(values, 0, rows, 0);
    Arrays.fill(errors, 0, rows, 0);
    for (Narrow term : terms) {
      DoubleLanes.addTerm(
          term.values(), Math.pow(10, -term.scale()), TERM_ERROR, values, errors, rows);
    }
    return sum;
  }

  /** The estimates of the rounded quotients. */
  Estimates over(Estimates divisors) {
    Estimates quotients = new Estimates(scratch);
    for (int row = 0, rows = scratch.rows(); row < rows; row++) {
      double value = values[row] / divisors.values[row];
      double room = Math.abs(divisors.values[row]) - divisors.errors[row];
      // A divisor that may be 0 gives infinity or NaN.
      double error =
          (errors[row] + Math.abs(value) * divisors.errors[row]) / (room + Math.abs(room));
      quotients.values[row] = value;
      quotients.errors[row] = 4 * error + Math.abs(value) * QUOTIENT_ERROR + Double.MIN_NORMAL;
    }
    return quotients;
  }

  /** The rows whose number is surely above a mark for a sign of 1, or below it for -1. */
  long[] beyond(BigDecimal mark, int sign) {
    double limit = Math.nextUp(sign * mark.doubleValue());
    return DoubleLanes.above(values, sign, errors, limit, scratch.mask(), scratch.rows());
  }

  /** Those of some rows that may have the largest number for a sign of 1, or the smallest. */
  long[] contenders(long[] rows, int sign) {
    double assured = DoubleLanes.greatestLowerBound(values, sign, errors, rows, scratch.rows());
    return Double.isFinite(assured)
        ? scratch.andNot(rows, beyond(new BigDecimal(sign * assured), -sign))
        : rows;
  }
}
