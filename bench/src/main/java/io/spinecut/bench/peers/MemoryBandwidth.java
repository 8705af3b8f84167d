package io.spinecut.bench.peers;

import java.util.Arrays;

/** How fast all cores together can read memory that is far larger than their caches. */
final class MemoryBandwidth {
  private static final int BLOCKS = 256;
  private static final int LONGS_PER_BLOCK = 1 << 19;
  private static final int ROUNDS = 10;

  private MemoryBandwidth() {}

  /** The best of several passes over a gigabyte. */
  static double bytesPerSecond() {
    long[][] blocks = new long[BLOCKS][LONGS_PER_BLOCK];
    Arrays.stream(blocks).parallel().forEach(block -> Arrays.fill(block, 1));
    long fastestNanos = Long.MAX_VALUE;
    long longs = 0;
    for (int round = 0; round < ROUNDS; round++) {
      long start = System.nanoTime();
      longs = Arrays.stream(blocks).parallel().mapToLong(MemoryBandwidth::sum).sum();
      fastestNanos = Math.min(fastestNanos, System.nanoTime() - start);
    }
    return 1e9 * longs * Long.BYTES / fastestNanos;
  }

  private static long sum(long[] block) {
    long sum = 0;
    for (long value : block) {
      sum += value;
    }
    return sum;
  }
}
