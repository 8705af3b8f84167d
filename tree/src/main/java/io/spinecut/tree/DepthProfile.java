package io.spinecut.tree;

import java.util.ArrayList;
import java.util.List;

/** How many elements lie at each depth below 16, and in each doubling of depth from there. */
final class DepthProfile {
  private static final int EXACT_BITS = 4;
  private static final int EXACT = 1 << EXACT_BITS;
  private static final int BANDS = EXACT + Long.SIZE - 1 - EXACT_BITS;

  private final long[] elements = new long[BANDS];
  private long deepest;

  /**
   * Packs a tile's elements at each depth from its top as pairs: so many depths, so many at each.
   */
  static byte[] runs(int[] counts, int depths) {
    ByteWriter out = new ByteWriter();
    int start = 0;
    for (int depth = 1; depth <= depths; depth++) {
      if (depth == depths || counts[depth] != counts[start]) {
        out.writeVarint(depth - start);
        out.writeVarint(counts[start]);
        start = depth;
      }
    }
    return out.toArray();
  }

  /** Adds a tile whose top rows lie at the given depth. */
  void add(byte[] runs, long tileDepth) {
    ByteReader in = new ByteReader(runs, 0);
    long depth = tileDepth;
    while (in.position() < runs.length) {
      long end = depth + in.readVarint();
      long count = in.readVarint();
      if (count > 0) {
        deepest = Math.max(deepest, end - 1);
      }
      while (depth < end) {
        long next = Math.min(end, start(band(depth) + 1));
        elements[band(depth)] += count * (next - depth);
        depth = next;
      }
    }
  }

  void merge(DepthProfile other) {
    deepest = Math.max(deepest, other.deepest);
    for (int band = 0; band < BANDS; band++) {
      elements[band] += other.elements[band];
    }
  }

  long deepest() {
    return deepest;
  }

  List<Description.DepthBand> bands() {
    List<Description.DepthBand> bands = new ArrayList<>();
    for (int band = 0; band <= band(deepest); band++) {
      if (elements[band] > 0) {
        bands.add(
            new Description.DepthBand(
                start(band), Math.min(start(band + 1) - 1, deepest), elements[band]));
      }
    }
    return bands;
  }

  void write(ByteWriter out) {
    out.writeVarint(deepest);
    for (int band = 0; band <= band(deepest); band++) {
      out.writeVarint(elements[band]);
    }
  }

  static DepthProfile read(ByteReader in) {
    DepthProfile profile = new DepthProfile();
    profile.deepest = in.readVarint();
    for (int band = 0; band <= band(profile.deepest); band++) {
      profile.elements[band] = in.readVarint();
    }
    return profile;
  }

  private static int band(long depth) {
    return depth < EXACT
        ? (int) depth
        : EXACT + Long.SIZE - 1 - Long.numberOfLeadingZeros(depth) - EXACT_BITS;
  }

  private static long start(int band) {
    return band < EXACT ? band : 1L << (band - EXACT + EXACT_BITS);
  }
}
