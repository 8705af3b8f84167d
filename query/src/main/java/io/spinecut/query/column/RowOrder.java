package io.spinecut.query.column;

import io.spinecut.query.kernel.BestScans;
import io.spinecut.query.kernel.Lanes;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.tree.Numeral;
import java.util.List;
import java.util.function.IntBinaryOperator;

/**
 * Compares the numbers of two valid rows of a column of any width, without an object. It reads
 * terms only until their difference is more than the rest can make up.
 */
public final class RowOrder implements IntBinaryOperator {
  /** Differences of terms within this, and what they carry on, fit in a long. */
  private static final long SMALL_TERM = 1L << 50;

  private final Scratch scratch;
  private final long[] valid;
  private final List<Narrow> terms;
  private final long[][] values;
  private final long[] slacks;
  private final long[] factors;

  public RowOrder(Numbers numbers) {
    scratch = numbers.scratch;
    valid = numbers.valid;
    terms = Limbs.of(numbers).within(SMALL_TERM).terms();
    terms.removeIf(Narrow::isConstant);
    values = new long[terms.size()][];
    slacks = new long[terms.size()];
    factors = new long[terms.size()];
    double reach = 0;
    for (int term = terms.size() - 1; term > 0; term--) {
      int gap = terms.get(term).scale() - terms.get(term - 1).scale();
      factors[term] = gap > Numeral.MAX_DIGITS ? 0 : Numeral.powerOfTen(gap);
      // Rounded up, which only makes a comparison read on.
      reach = (reach + (double) terms.get(term).bound()) / Math.pow(10, gap) * (1 + 0x1p-40);
      slacks[term - 1] = (long) (2 * reach);
    }
  }

  /** Negative, zero or positive, as the first row's number is less, equal or greater. */
  @Override
  public int applyAsInt(int left, int right) {
    long difference = 0;
    for (int term = 0; term < values.length; term++) {
      if (values[term] == null) {
        values[term] = terms.get(term).values();
      }
      difference = difference * factors[term] + values[term][left] - values[term][right];
      if (Math.abs(difference) > slacks[term]) {
        break;
      }
    }
    return Long.signum(difference);
  }

  /** A new array of keys that are in this order wherever they differ by more than the slack. */
  long[] keys() {
    return terms.isEmpty()
        ? Lanes.choose(valid, 0, BestScans.NONE, scratch.longs(), scratch.rows())
        : Lanes.choose(
            valid, terms.getFirst().values(), BestScans.NONE, scratch.longs(), scratch.rows());
  }

  long slack() {
    return terms.isEmpty() ? 0 : slacks[0];
  }
}
