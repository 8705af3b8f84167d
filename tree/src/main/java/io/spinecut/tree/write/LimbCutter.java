package io.spinecut.tree.write;

import io.spinecut.tree.Limb;
import io.spinecut.tree.Numeral;
import io.spinecut.tree.bits.PlaneWriter;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Cuts numbers into limbs by decimal place. The cuts suit the bulk of them: the few that are much
 * larger get limbs of their own, and so do the decimals that only a few have. A <i>place</i> n is
 * the digit of 10^n. The journal's "Exact numbers" has the choices of width.
 */
final class LimbCutter {
  /** The first limb settles nearly every comparison in a tile, and costs 20 planes. */
  private static final int HEAD_DIGITS = 6;

  /** Any other fits in an int, and the product of two in a long. */
  private static final int LIMB_DIGITS = 9;

  /** Up to one number in so many may be too large for the bulk's limbs. */
  private static final int TOO_LARGE = 64;

  /** Up to one in so many may have more decimals than the bulk. */
  private static final int TOO_FINE = 8;

  /** Keeps the digits of a column within a few megabytes. */
  private static final int MAX_CELLS = 1 << 21;

  /** The places from {@code low} up to but not including {@code top} of some numbers. */
  static final class Window {
    final int low;
    private final int top;
    private final boolean isOutlying;

    /** By number, with its sign. Empty until one has a digit here. */
    int[] digits = {};

    private Window(int low, int top, boolean isOutlying) {
      this.low = low;
      this.top = top;
      this.isOutlying = isOutlying;
    }
  }

  private static final Comparator<Window> BY_WEIGHT =
      Comparator.<Window, Boolean>comparing(window -> !window.isOutlying)
          .thenComparingInt(window -> -window.low);

  private final List<int[]> arrays = new ArrayList<>();
  private final List<Window> used = new ArrayList<>();
  private int[] tops = {};
  private int count;
  private int lowest;

  /** Returns false if the numbers would take too many limbs. */
  boolean cut(Pieces pieces) {
    count = pieces.numbers;
    used.clear();
    lowest = -pieces.highestScale;
    int span = Numeral.MAX_DIGITS - pieces.lowestScale - lowest + 1;
    int[] byTop = new int[span];
    int[] byLow = new int[span];
    int nonZero = measure(pieces, byTop, byLow);
    int top = span - 1;
    for (int above = byTop[top]; top > 1 && above <= nonZero / TOO_LARGE; above += byTop[top]) {
      top--;
    }
    // Numbers that are only a digit longer belong to the bulk.
    top += top + 1 < span && byTop[top + 1] > 0 ? 1 : 0;
    int low = 0;
    for (int below = byLow[low]; low < top - 1 && below <= nonZero / TOO_FINE; ) {
      below += byLow[++low];
    }
    Window[] bulk = new Window[span];
    int head = top - low <= LIMB_DIGITS ? low : top - HEAD_DIGITS;
    fill(bulk, head, top, false);
    fill(bulk, low, head, false);
    fill(bulk, 0, low, false);
    Window[] outlying = new Window[span];
    fill(outlying, 0, span, true);
    for (int piece = 0; piece < pieces.count; piece++) {
      int number = pieces.owners[piece];
      Window[] windows = tops[number] > top ? outlying : bulk;
      if (!add(windows, number, pieces.unscaled[piece], -pieces.scales[piece])) {
        return false;
      }
    }
    used.sort(BY_WEIGHT);
    return !used.isEmpty();
  }

  /**
   * The limbs, in an order in which the first that differs tells which of two numbers is larger.
   */
  List<Window> limbs() {
    return used;
  }

  /** The largest number for a sign of 1, and the smallest for -1. */
  BigDecimal extreme(int sign) {
    int[][] limbs = used.stream().map(window -> window.digits).toArray(int[][]::new);
    int best = 0;
    for (int number = 1; number < count; number++) {
      int difference = 0;
      for (int limb = 0; difference == 0 && limb < limbs.length; limb++) {
        difference = limbs[limb][number] - limbs[limb][best];
      }
      if (sign * difference > 0) {
        best = number;
      }
    }
    BigDecimal value = BigDecimal.ZERO;
    for (Window window : used) {
      if (window.digits[best] != 0) {
        value = value.add(BigDecimal.valueOf(window.digits[best], -window.low));
      }
    }
    return value;
  }

  /** Counts the numbers other than 0 by where they start and end, from the lowest place. */
  private int measure(Pieces pieces, int[] byTop, int[] byLow) {
    if (tops.length < count) {
      tops = new int[count + count / 2];
    }
    int nonZero = 0;
    for (int piece = 0; piece < pieces.count; piece++) {
      int number = pieces.owners[piece];
      int digits = Numeral.digits(Math.abs(pieces.unscaled[piece]));
      int top = digits - pieces.scales[piece] - lowest;
      while (piece + 1 < pieces.count && pieces.owners[piece + 1] == number) {
        piece++;
      }
      int counts = Integer.signum(digits);
      tops[number] = top;
      byTop[top] += counts;
      byLow[-pieces.scales[piece] - lowest] += counts;
      nonZero += counts;
    }
    return nonZero;
  }

  /** Covers some places, counted from the lowest, with windows from the top down. */
  private void fill(Window[] windows, int low, int top, boolean isOutlying) {
    for (int end = top; end > low; end -= LIMB_DIGITS) {
      int start = Math.max(low, end - LIMB_DIGITS);
      Arrays.fill(windows, start, end, new Window(lowest + start, lowest + end, isOutlying));
    }
  }

  private boolean add(Window[] windows, int number, long unscaled, int lastPlace) {
    long rest = unscaled;
    for (int place = lastPlace; rest != 0; ) {
      Window window = windows[place - lowest];
      long unit = Numeral.powerOfTen(window.top - place);
      long above = rest / unit;
      long part = (rest - above * unit) * Numeral.powerOfTen(place - window.low);
      if (part != 0) {
        int[] digits = window.digits.length > 0 ? window.digits : open(window);
        if (digits == null) {
          return false;
        }
        digits[number] += (int) part;
      }
      rest = above;
      place = window.top;
    }
    return true;
  }

  private int @Nullable [] open(Window window) {
    int index = used.size();
    if (index == Limb.MAX_LIMBS || (long) index * count > MAX_CELLS) {
      return null;
    }
    if (index == arrays.size()) {
      arrays.add(new int[0]);
    }
    if (arrays.get(index).length < count + PlaneWriter.SPARE) {
      arrays.set(index, new int[count + count / 8 + PlaneWriter.SPARE]);
    }
    window.digits = arrays.get(index);
    Arrays.fill(window.digits, 0, count, 0);
    used.add(window);
    return window.digits;
  }
}
