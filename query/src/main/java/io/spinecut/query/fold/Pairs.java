package io.spinecut.query.fold;

import io.spinecut.query.column.Limbs;
import io.spinecut.query.column.Narrow;
import io.spinecut.query.kernel.Lanes;
import io.spinecut.query.kernel.LimbLanes;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.tree.Numeral;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Unscaled numbers of up to 35 digits, each as a high part times 10^18 plus a low part that is
 * neither negative nor as large. Minus infinity is a very low high part.
 */
record Pairs(long[] high, long[] low) {
  static final int LOW_DIGITS = 18;

  /** High parts of finite numbers, and of all their sums, have to stay below this. */
  static final long LIMIT = 1L << 58;

  static final long MINUS_INFINITY = -(1L << 61);

  private static final long BASE = Numeral.powerOfTen(LOW_DIGITS);

  Pairs(int length) {
    this(new long[length], new long[length]);
  }

  /** A bound on the high parts of some numbers at a scale that none exceeds. */
  static double highBound(Limbs numbers, int scale) {
    double bound = 0;
    for (Narrow term : numbers.terms()) {
      bound += 1 + (double) term.bound() * Math.pow(10, scale - term.scale() - LOW_DIGITS);
    }
    return bound;
  }

  /** The numbers by row, with anything on the rows that aren't valid. They have to fit. */
  static Pairs of(Scratch scratch, Limbs numbers, int scale) {
    int rows = scratch.rows();
    Pairs pairs = new Pairs(scratch.longs(), scratch.longs());
    Arrays.fill(pairs.low, 0, rows, 0);
    // The last terms, as many as add up in a long, share one division.
    long[] tail = pairs.low;
    long room = Narrow.LIMIT;
    List<Narrow> terms = numbers.terms();
    while (!terms.isEmpty() && scale - terms.getLast().scale() <= LOW_DIGITS) {
      long factor = Numeral.powerOfTen(scale - terms.getLast().scale());
      if (terms.getLast().bound() >= room / factor) {
        break;
      }
      room -= terms.getLast().bound() * factor;
      LimbLanes.multiplyAdd(terms.removeLast().values(), factor, tail, 0, tail, rows);
    }
    LimbLanes.floorQuotients(tail, LOW_DIGITS, pairs.high, rows);
    LimbLanes.multiplyAdd(pairs.high, -BASE, tail, 0, pairs.low, rows);
    for (Narrow term : terms) {
      pairs.addAll(term.values(), scale - term.scale(), rows, scratch);
    }
    return pairs;
  }

  /** Adds to each number a value times a power of ten. */
  private void addAll(long[] values, int exponent, int rows, Scratch scratch) {
    if (exponent >= LOW_DIGITS) {
      LimbLanes.multiplyAdd(values, Numeral.powerOfTen(exponent - LOW_DIGITS), high, 0, high, rows);
      return;
    }
    long[] uppers = LimbLanes.floorQuotients(values, LOW_DIGITS - exponent, scratch.longs(), rows);
    long factor = Numeral.powerOfTen(exponent);
    for (int row = 0; row < rows; row++) {
      add(row, uppers[row], values[row] * factor - uppers[row] * BASE);
    }
  }

  /** The first so many as a column. */
  Limbs column(Scratch scratch, int scale, long highBound, boolean mayBeInfinite) {
    long[] valid =
        mayBeInfinite
            ? Lanes.between(high, MINUS_INFINITY / 2, LIMIT, scratch.mask(), scratch.rows())
            : scratch.all();
    return Limbs.of(
        scratch,
        valid,
        List.of(
            Narrow.of(scratch, valid, high, scale - LOW_DIGITS, highBound),
            Narrow.of(scratch, valid, low, scale, BASE - 1)));
  }

  @Nullable BigDecimal get(int at, int scale) {
    return high[at] < MINUS_INFINITY / 2
        ? null
        : BigDecimal.valueOf(high[at], scale - LOW_DIGITS).add(BigDecimal.valueOf(low[at], scale));
  }

  void set(int at, BigDecimal number, int scale) {
    BigDecimal upper = number.setScale(scale - LOW_DIGITS, RoundingMode.FLOOR);
    set(
        at,
        upper.unscaledValue().longValueExact(),
        number.subtract(upper).setScale(scale).unscaledValue().longValueExact());
  }

  void set(int at, long newHigh, long newLow) {
    high[at] = newHigh;
    low[at] = newLow;
  }

  /** Minus infinity stays what it is. */
  void add(int at, long moreHigh, long moreLow) {
    long sum = low[at] + moreLow;
    long carries = BASE - 1 - sum >> 63;
    set(at, Math.max(high[at] + moreHigh - carries, MINUS_INFINITY), sum - (BASE & carries));
  }

  /** Adds another number times -1, 0 or 1. */
  void addMultiple(int at, long factor, long otherHigh, long otherLow) {
    long moreLow = factor * otherLow;
    long borrows = moreLow >> 63;
    add(at, factor * otherHigh + borrows, moreLow + (BASE & borrows));
  }

  /** Takes the larger of a number and the sum of two others. Which that is can't be predicted. */
  void raise(int at, long leftHigh, long leftLow, long rightHigh, long rightLow) {
    long carries = BASE - 1 - leftLow - rightLow >> 63;
    long moreHigh = leftHigh + rightHigh - carries - high[at];
    long moreLow = leftLow + rightLow - (BASE & carries) - low[at];
    long wins = ~(moreHigh + (moreLow >> 63) >> 63);
    set(at, high[at] + (moreHigh & wins), low[at] + (moreLow & wins));
  }
}
