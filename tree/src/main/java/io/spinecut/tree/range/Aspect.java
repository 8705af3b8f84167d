package io.spinecut.tree.range;

import java.util.Arrays;

/**
 * A stretch of the words of {@link Bounds}, which an index keeps for each chunk or only for all. A
 * range is its least key and then its greatest, and keys compare as arrays of longs. Their names
 * and places are part of the format.
 */
enum Aspect {
  FACTS(0, 1),
  NUMBERS(1, 2),
  TIMES(3, 2),
  TEXTS(5, 4);

  static final int ALL_WORDS = 9;

  final int start;
  final int words;

  Aspect(int start, int words) {
    this.start = start;
    this.words = words;
  }

  /** Makes some bounds cover this aspect of others, which starts somewhere in an array. */
  void widen(long[] bounds, long[] others, int at) {
    if (this == FACTS) {
      bounds[start] |= others[at];
      return;
    }
    int least = start;
    int key = words / 2;
    if (isLess(others, at, bounds, least)) {
      System.arraycopy(others, at, bounds, least, key);
    }
    if (isLess(bounds, least + key, others, at + key)) {
      System.arraycopy(others, at + key, bounds, least + key, key);
    }
  }

  /** Makes a range hold every key, or none. */
  void fill(long[] bounds, boolean isFull) {
    Arrays.fill(bounds, start, start + words / 2, isFull ? Long.MIN_VALUE : Long.MAX_VALUE);
    Arrays.fill(bounds, start + words / 2, start + words, isFull ? Long.MAX_VALUE : Long.MIN_VALUE);
  }

  /** Whether one range ends before another starts. So it is empty if it precedes itself. */
  boolean precedes(long[] one, long[] other) {
    return isLess(one, start + words / 2, other, start);
  }

  private boolean isLess(long[] one, int at, long[] other, int otherAt) {
    return one[at] < other[otherAt]
        || (this == TEXTS && one[at] == other[otherAt] && one[at + 1] < other[otherAt + 1]);
  }
}
