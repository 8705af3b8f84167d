package io.spinecut.tree;

import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Integers over a power of ten on some rows of a {@link Tile}, which are its <i>holders</i>. Small
 * numbers are one limb. Long ones are the sum of several, each with a few of their decimal places,
 * so that a comparison seldom reads more than the first. Magnitudes are below 2^62.
 */
public interface Limb {
  /** The most limbs that a column has: enough for doubles from 1e-300 to 1. */
  int MAX_LIMBS = 40;

  /** No unscaled number has this magnitude. */
  long LIMIT = 1L << 62;

  /** Whether a number times a positive factor is still one that a limb can hold. */
  static boolean fits(long number, long factor) {
    long product = Math.abs(number) * factor;
    return Math.multiplyHigh(Math.abs(number), factor) == 0 && product >= 0 && product < LIMIT;
  }

  /** A limb in front that no more than one number in so many holds is the outliers'. */
  int FEW_HOLDERS = 16;

  /** How many of a column's first limbs only its few largest numbers hold. */
  static int outlying(List<? extends Limb> limbs) {
    int most = 0;
    for (Limb limb : limbs) {
      most = Math.max(most, limb.count());
    }
    int outlying = 0;
    while (outlying < limbs.size() && limbs.get(outlying).count() < most / FEW_HOLDERS) {
      outlying++;
    }
    return outlying;
  }

  /** A holder's number is {@code unscaled / 10^scale()}. It may be negative. */
  int scale();

  /** No holder's unscaled number is smaller. */
  long minimum();

  /** No holder's unscaled number is larger. */
  long maximum();

  /** About how many holders there are. */
  int count();

  /** Writes the mask of the holders. */
  void holders(long[] into);

  /** Writes the mask of the holders whose unscaled number lies in the closed range. */
  void between(long low, long high, long[] into);

  /** One row's unscaled number, or 0 if it is no holder. */
  long get(int row);

  /** Writes {@link #get} of each row. */
  void unscaled(long[] into);

  /**
   * Like {@link #unscaled}, but if it is cheaper it writes only the holders' numbers, and their
   * mask, and returns true.
   */
  default boolean unscaledPacked(long[] into, long[] written) {
    unscaled(into);
    return false;
  }

  /**
   * The same for a limb whose range fits in ints, and the mask may be of every row. If that is no
   * cheaper than longs, it writes nothing and returns false.
   */
  default boolean unscaledPacked(int[] into, long[] written) {
    return false;
  }

  /**
   * Writes the numbers of a few holders one after another. If that is no cheaper than unpacking
   * all, it returns false.
   */
  default boolean unscaledOn(long[] rows, long[] into) {
    return false;
  }

  /** The sum of the unscaled numbers on the given rows, modulo 2^64. */
  long sum(long[] rows);

  /**
   * The largest unscaled number on some holders for a sign of 1, or the smallest for -1. Empty if
   * it is no cheaper to find than by unpacking them. There is at least one row.
   */
  default OptionalLong extreme(long[] rows, int sign) {
    return OptionalLong.empty();
  }

  /**
   * Writes the mask of the holders whose number, less the minimum, has a bit set. If that is no
   * cheaper than unpacking them, it writes nothing and returns false.
   */
  default boolean withBit(int bit, long[] into) {
    return false;
  }

  /** Null unless the synopsis has them. */
  default @Nullable TileSums sums() {
    return null;
  }
}
