package io.spinecut.tree.bits;

/**
 * A Bloom filter in blocks of one cache line. All the bits of a key lie in one block, so a look-up
 * reads and checks only that. At a byte a key, about one absent key in 40 passes.
 */
public final class Bloom {
  public static final int BLOCK_WORDS = 8;
  public static final int BLOCK_BYTES = 8 * BLOCK_WORDS;

  private static final int PROBES = 4;

  /** Enough to name a bit of a block. */
  private static final int PROBE_BITS = 9;

  private Bloom() {}

  public static int blocksFor(int keys) {
    return Math.ceilDiv(keys, BLOCK_BYTES);
  }

  /** Stored filters depend on it. */
  public static long hash(long key) {
    long mixed = (key ^ key >>> 32) * 0x9E3779B97F4A7C15L;
    mixed = (mixed ^ mixed >>> 29) * 0xBF58476D1CE4E5B9L;
    return mixed ^ mixed >>> 32;
  }

  public static int block(long hash, int blocks) {
    return (int) ((hash >>> PROBES * PROBE_BITS) * blocks >>> Long.SIZE - PROBES * PROBE_BITS);
  }

  public static void add(long hash, long[] filter, int blocks) {
    int first = BLOCK_WORDS * block(hash, blocks);
    for (int probe = 0; probe < PROBES; probe++) {
      int bit = bit(hash, probe);
      filter[first + (bit >>> 6)] |= 1L << bit;
    }
  }

  /** Whether a key may have been added, given the bytes of its block. */
  public static boolean mayHave(long hash, byte[] block) {
    int found = 1;
    for (int probe = 0; probe < PROBES; probe++) {
      int bit = bit(hash, probe);
      found &= block[bit >>> 3] >>> (bit & 7);
    }
    return found != 0;
  }

  private static int bit(long hash, int probe) {
    return (int) (hash >>> probe * PROBE_BITS) & (1 << PROBE_BITS) - 1;
  }
}
