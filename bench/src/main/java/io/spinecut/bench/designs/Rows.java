package io.spinecut.bench.designs;

/**
 * Consecutive items of one chunk, as plain columns that need no decoding.
 *
 * @param labels the index of the name, plus {@link #LEAF} for an item without children
 */
record Rows(int[] depths, byte[] labels, short[] weights, int from, int to) {
  static final int LEAF = 8;

  Rows slice(int first, int end) {
    return new Rows(depths, labels, weights, first, end);
  }

  boolean isEmpty() {
    return from == to;
  }
}
