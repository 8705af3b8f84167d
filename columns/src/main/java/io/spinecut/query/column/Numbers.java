package io.spinecut.query.column;

import io.spinecut.query.kernel.Scratch;
import io.spinecut.tree.Numeral;
import io.spinecut.tree.Slice;
import io.spinecut.tree.bits.Bits;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An exact number on each valid row. {@link Narrow} columns are scaled longs whose range proves
 * that an operation can't overflow; an operation that can't prove it gives {@link Limbs}, which are
 * sums of those. {@link Wide} ones have an object a row, and are left for what limbs can't do.
 */
public abstract sealed class Numbers permits Narrow, Limbs, Wide {
  final Scratch scratch;
  final long[] valid;

  /** Only for numbers that cost much more than these. */
  final Estimates.@Nullable Source estimates;

  Numbers(Scratch scratch, long[] valid, Estimates.@Nullable Source estimates) {
    this.estimates = estimates;
    this.scratch = scratch;
    this.valid = valid;
  }

  public static Numbers constant(Scratch scratch, BigDecimal value) {
    return constant(value).apply(scratch);
  }

  /** The same for many tiles, with the number scaled once. */
  public static Function<Scratch, Numbers> constant(BigDecimal value) {
    int scale = Math.max(value.scale(), 0);
    long unscaled = Narrow.unscale(value, scale);
    return unscaled == Narrow.TOO_LARGE
        ? scratch -> new Wide(scratch, scratch.all(), value)
        : scratch -> Narrow.constant(scratch, scratch.all(), unscaled, scale);
  }

  /** A column with no valid row. */
  public static Numbers none(Scratch scratch) {
    return Narrow.constant(scratch, scratch.none(), 0, 0);
  }

  /** The mask of the rows that have a number. */
  public final long[] valid() {
    return valid;
  }

  final IntStream validRows() {
    return IntStream.iterate(
        scratch.next(valid, 0), row -> row >= 0, row -> scratch.next(valid, row + 1));
  }

  /** The same numbers as longs of one scale, or null unless they are known to fit. */
  public abstract @Nullable Narrow narrow();

  /** Whether every valid row is known to have the same number. */
  public abstract boolean isConstant();

  /** The number on a valid row. */
  public abstract BigDecimal get(int row);

  /** The same, for a caller that wants no other row's. */
  public BigDecimal getOne(int row) {
    return get(row);
  }

  /** The same numbers, valid only on those rows that are also in the mask. */
  public abstract Numbers where(long[] rows);

  /**
   * If the numbers span a small range, writes a code for each of the rows and returns a bound on
   * the codes; rows with the same code have the same number or none. Otherwise returns -1.
   */
  public final int codes(long[] rows, int[] into) {
    if (!(this instanceof Narrow narrow)) {
      return -1;
    }
    int[] listed = scratch.ints();
    int count = Bits.list(scratch.and(rows, valid), scratch.rows(), listed);
    long[] values = count == 0 ? new long[0] : narrow.values();
    long least = count == 0 ? 0 : values[listed[0]];
    long most = least;
    for (int at = 0; at < count; at++) {
      least = Math.min(least, values[listed[at]]);
      most = Math.max(most, values[listed[at]]);
    }
    if (most - least > 2L * scratch.rows()) {
      return -1;
    }
    Arrays.fill(into, 0, scratch.rows(), 0);
    for (int at = 0; at < count; at++) {
      into[listed[at]] = (int) (values[listed[at]] - least) + 1;
    }
    return (int) (most - least) + 2;
  }

  /**
   * A number as text that is going to be read again. It is as it prints, unless that is longer than
   * a numeral may be. Then it has an exponent, and is no longer than any other way to write it.
   */
  public static String spell(BigDecimal number) {
    String plain = print(number);
    if (plain.length() <= Numeral.MAX_BYTES) {
      return plain;
    }
    BigDecimal digits = number.stripTrailingZeros();
    String whole = withExponent(digits, -digits.scale());
    String pointed = withExponent(digits, digits.precision() - 1 - digits.scale());
    return whole.length() < pointed.length() ? whole : pointed;
  }

  /** Changes a number as it prints into its {@linkplain #spell spelling}. */
  public static void respell(Slice printed) {
    if (printed.length() > Numeral.MAX_BYTES) {
      Slice spelled = Slice.of(spell(new BigDecimal(printed.toString())));
      printed.set(spelled.bytes(), spelled.start(), spelled.end());
    }
  }

  private static String withExponent(BigDecimal number, int wanted) {
    int exponent = Math.clamp(wanted, -Numeral.MAX_EXPONENT, Numeral.MAX_EXPONENT);
    return print(number.scaleByPowerOfTen(-exponent)) + "e" + exponent;
  }

  /** Plain notation with no trailing zeros. */
  public static String print(BigDecimal number) {
    return (number.scale() == 0 ? number : number.stripTrailingZeros()).toPlainString();
  }
}
