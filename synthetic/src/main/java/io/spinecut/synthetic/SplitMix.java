package io.spinecut.synthetic;

/** SplitMix64, whose every output can be had without those before it. */
public final class SplitMix {
  private static final long GOLDEN_GAMMA = 0x9e3779b97f4a7c15L;

  private SplitMix() {}

  public static long at(long seed, long index) {
    return mix(seed + index * GOLDEN_GAMMA);
  }

  /** The finaliser. Nodes compare digests that are made with it, so it must never change. */
  public static long mix(long value) {
    long first = (value ^ value >>> 30) * 0xbf58476d1ce4e5b9L;
    long second = (first ^ first >>> 27) * 0x94d049bb133111ebL;
    return second ^ second >>> 31;
  }
}
