package io.spinecut.query.group;

import io.spinecut.query.column.Limbs;
import io.spinecut.query.column.Narrow;
import io.spinecut.query.column.Numbers;
import io.spinecut.query.kernel.Integers;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.kernel.Selection;
import io.spinecut.tree.Numeral;
import io.spinecut.tree.bits.Bits;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gives each number a long that never falls as the number rises, whatever its scale or column: its
 * sign, its power of ten, its first 16 digits, and a last bit that is set if it has more.
 */
public final class Magnitudes {
  private static final int DIGITS = 16;
  private static final long POWER = 10_000_000_000_000_000L;
  private static final MathContext FIRST_DIGITS = new MathContext(DIGITS, RoundingMode.DOWN);

  /** Numbers with more digits before the point, or more zeros after it, aren't told apart. */
  private static final int MAX_EXPONENT = 100;

  /** No magnitude is greater. */
  public static final long HUGE = 2 * (2 * MAX_EXPONENT + 1) * POWER + 1;

  private static final long UNKNOWN = Long.MIN_VALUE;

  private Magnitudes() {}

  /** Those of the valid rows, one after another. */
  public static long[] packed(Numbers numbers, Scratch scratch) {
    Selection rows = scratch.exactly(numbers.valid());
    long[] magnitudes = scratch.longs();
    int count = rows.count();
    if (count == 0) {
      return magnitudes;
    }
    if (numbers.narrow() instanceof Narrow narrow) {
      ofLongs(narrow.values(rows), count, narrow.scale(), magnitudes, scratch);
      return magnitudes;
    }
    if (numbers instanceof Limbs limbs) {
      List<Limbs> parts = limbs.apart();
      if (parts.size() > 1) {
        parts.forEach(
            part -> scatter(packed(part, scratch), rows.pack(part.valid()), count, magnitudes));
        return magnitudes;
      }
      ofTerms(limbs, rows, magnitudes, scratch);
    } else {
      Arrays.fill(magnitudes, 0, count, UNKNOWN);
    }
    int[] listed = scratch.ints();
    for (int at = 0, end = Bits.list(numbers.valid(), scratch.rows(), listed); at < end; at++) {
      magnitudes[at] = magnitudes[at] == UNKNOWN ? of(numbers.get(listed[at])) : magnitudes[at];
    }
    return magnitudes;
  }

  private static void scatter(long[] values, long[] places, int count, long[] into) {
    for (int word = 0, next = 0; word < Bits.words(count); word++) {
      for (long bits = places[word]; bits != 0; bits &= bits - 1) {
        into[word << 6 | Long.numberOfTrailingZeros(bits)] = values[next++];
      }
    }
  }

  /** Positive numbers with equally many digits, such as times, are all at one spacing. */
  private static void ofLongs(Integers packed, int count, int scale, long[] into, Scratch scratch) {
    long[] every = scratch.range(0, count);
    long least = packed.minimum(every);
    int digits = least > 0 ? Numeral.digits(least) : Integer.MAX_VALUE;
    long[] values = packed.longs();
    if (digits <= DIGITS && packed.maximum(every) < Numeral.powerOfTen(digits)) {
      long first = of(least, scale, false);
      long spacing = 2 * Numeral.powerOfTen(DIGITS - digits);
      for (int at = 0; at < count; at++) {
        into[at] = first + (values[at] - least) * spacing;
      }
      return;
    }
    for (int at = 0; at < count; at++) {
      into[at] = of(values[at], scale, false);
    }
  }

  /** Makes no object. A sum is known by its last 64 bits and, roughly, as a double. */
  private static void ofTerms(Limbs limbs, Selection rows, long[] into, Scratch scratch) {
    int count = rows.count();
    double[] estimates = scratch.doubles();
    double[] reaches = scratch.doubles();
    Arrays.fill(into, 0, count, 0);
    Arrays.fill(estimates, 0, count, 0);
    Arrays.fill(reaches, 0, count, 0);
    int scale = limbs.scale();
    for (Narrow term : limbs.terms()) {
      BigInteger weight = BigInteger.TEN.pow(scale - term.scale());
      long wrapped = weight.longValue();
      double rough = weight.doubleValue();
      long[] values = term.values(rows).longs();
      for (int at = 0; at < count; at++) {
        into[at] += values[at] * wrapped;
        estimates[at] += values[at] * rough;
        reaches[at] += Math.abs(values[at] * rough);
      }
    }
    for (int at = 0; at < count; at++) {
      into[at] = of(into[at], estimates[at], reaches[at], scale);
    }
  }

  /**
   * The estimate gives the first 17 or 18 digits to within some thousands. What that leaves over
   * fits in a long, so the last bits correct it.
   *
   * @param reach the sum of the sizes of what was added up, which bounds the estimate's error
   */
  private static long of(long lastBits, double estimate, double reach, int scale) {
    if (reach < 0x1p62) {
      return of(lastBits, scale, false);
    }
    double size = Math.abs(estimate);
    if (!(reach < 1e29 && reach <= 8 * size)) {
      return UNKNOWN;
    }
    int dropped = (Math.getExponent(size) * 1233 >>> 12) - DIGITS;
    long unit = Numeral.powerOfTen(dropped);
    long first = (long) (size / unit);
    long rest = (estimate < 0 ? -lastBits : lastBits) - first * unit;
    long more = Math.floorDiv(rest, unit);
    return of(estimate < 0 ? -first - more : first + more, scale - dropped, more * unit != rest);
  }

  static long of(BigDecimal number) {
    BigDecimal first =
        number.precision() <= Numeral.MAX_DIGITS ? number : number.round(FIRST_DIGITS);
    long unscaled = first.scaleByPowerOfTen(first.scale()).longValue();
    return of(unscaled, first.scale(), first.compareTo(number) != 0);
  }

  private static long of(long unscaled, int scale, boolean cut) {
    if (unscaled == 0) {
      return 0;
    }
    long size = Math.abs(unscaled);
    int digits = (Long.SIZE - Long.numberOfLeadingZeros(size)) * 1233 >>> 12;
    digits += size >= Numeral.powerOfTen(digits) ? 1 : 0;
    long first;
    boolean more = cut;
    if (digits <= DIGITS) {
      first = size * Numeral.powerOfTen(DIGITS - digits);
    } else {
      first = size / Numeral.powerOfTen(digits - DIGITS);
      more |= first * Numeral.powerOfTen(digits - DIGITS) != size;
    }
    int exponent = digits - scale;
    long magnitude =
        Math.abs(exponent) > MAX_EXPONENT
            ? (exponent > 0 ? HUGE : 1)
            : 2 * ((exponent + MAX_EXPONENT) * POWER + first) + (more ? 1 : 0);
    return unscaled < 0 ? -magnitude : magnitude;
  }

  /**
   * The only number with at most so many decimals in a range of magnitudes that has one, or null.
   */
  static @Nullable BigDecimal onlyNumber(long low, long high, int places) {
    if (low == high && (low & 1) == 0) {
      return number(low);
    }
    if (places == Digest.ANY_PLACES
        || !(bound(low, false) instanceof BigDecimal least)
        || !(bound(high, true) instanceof BigDecimal greatest)) {
      return null;
    }
    BigDecimal only = least.setScale(places, RoundingMode.CEILING);
    return only.compareTo(greatest.setScale(places, RoundingMode.FLOOR)) == 0
        ? plain(only.stripTrailingZeros())
        : null;
  }

  /**
   * A number that none with a magnitude up to this long is above, or none with one from it on is
   * below. Null if there is none.
   */
  public static @Nullable BigDecimal bound(long magnitude, boolean upper) {
    boolean awayFromZero = upper == magnitude > 0;
    long size = Math.abs(magnitude) / 2;
    if (magnitude == 0 || (!awayFromZero && size < POWER / 10)) {
      return BigDecimal.ZERO;
    }
    if (size >= HUGE / 2) {
      return awayFromZero ? null : number(Long.signum(magnitude) * (HUGE - 3));
    }
    // No number's first digit is 0.
    long first = Math.max(size % POWER, POWER / 10) + (awayFromZero ? 1 : 0);
    return number(Long.signum(magnitude) * first, size / POWER);
  }

  /** The number of a magnitude that only one has. */
  private static BigDecimal number(long magnitude) {
    long size = Math.abs(magnitude) / 2;
    return number(Long.signum(magnitude) * (size % POWER), size / POWER);
  }

  private static BigDecimal number(long first, long biasedExponent) {
    long digits = first;
    int scale = first == 0 ? 0 : DIGITS + MAX_EXPONENT - (int) biasedExponent;
    for (; scale >= 4 && digits % 10_000 == 0; scale -= 4) {
      digits /= 10_000;
    }
    for (; scale > 0 && digits % 10 == 0; scale--) {
      digits /= 10;
    }
    return plain(BigDecimal.valueOf(digits, scale));
  }

  private static BigDecimal plain(BigDecimal number) {
    return number.scale() < 0 ? number.setScale(0) : number;
  }
}
