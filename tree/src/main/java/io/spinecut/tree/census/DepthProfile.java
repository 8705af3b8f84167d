package io.spinecut.tree.census;

import io.spinecut.tree.Description;
import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.ByteWriter;
import io.spinecut.tree.bits.PackedColumns;
import io.spinecut.tree.bits.PlaneWriter;
import java.util.ArrayList;
import java.util.List;

/** How many elements lie at each depth below 16, and in each doubling of depth from there. */
public final class DepthProfile {
  private static final int EXACT_BITS = 4;
  private static final int EXACT = 1 << EXACT_BITS;
  private static final int BANDS = EXACT + Long.SIZE - 1 - EXACT_BITS;

  private final long[] elements = new long[BANDS];
  private long deepest;

  /**
   * Packs a tile's elements at each depth from its top: how many depths have any, how many elements
   * there are, and the column of counts.
   */
  public static byte[] pack(int[] counts, int depths, PackedColumns columns) {
    int used = depths;
    while (used > 0 && counts[used - 1] == 0) {
      used--;
    }
    int total = 0;
    for (int depth = 0; depth < used; depth++) {
      total += counts[depth];
    }
    ByteWriter out = new ByteWriter();
    out.writeVarint(used);
    out.writeVarint(total);
    columns.write(counts, 0, used, out);
    return out.toArray();
  }

  /** Adds a tile whose top rows lie at the given depth. Deep down, it seldom spans two bands. */
  public void add(byte[] packed, long tileDepth, PackedColumns columns) {
    ByteReader in = new ByteReader(packed, 0);
    int depths = packed.length == 0 ? 0 : in.readCount();
    if (depths == 0) {
      return;
    }
    int total = in.readCount();
    deepest = Math.max(deepest, tileDepth + depths - 1);
    if (band(tileDepth) == band(tileDepth + depths - 1)) {
      elements[band(tileDepth)] += total;
      return;
    }
    int[] counts = new int[depths + PlaneWriter.SPARE];
    columns.read(in, depths, counts);
    for (int depth = 0; depth < depths; depth++) {
      elements[band(tileDepth + depth)] += counts[depth];
    }
  }

  public void merge(DepthProfile other) {
    deepest = Math.max(deepest, other.deepest);
    for (int band = 0; band < BANDS; band++) {
      elements[band] += other.elements[band];
    }
  }

  /** Adds one element. */
  public void add(long depth) {
    deepest = Math.max(deepest, depth);
    elements[band(depth)]++;
  }

  /** Whether {@link #replace} can be sure of the deepest only if no other element lies deeper. */
  public boolean needsMoreThan(DepthProfile lost, DepthProfile gained) {
    int top = lowestBand(lost, gained);
    return lost.deepest == deepest
        && gained.deepest < deepest
        && top >= EXACT
        && elements[top] > lost.elements[top];
  }

  /** Puts some elements in the place of others, and none of them deeper than the deepest. */
  public void replace(DepthProfile lost, DepthProfile gained) {
    int top = lowestBand(lost, gained);
    if (lost.deepest == deepest) {
      deepest = top < EXACT ? top : gained.deepest;
    }
    for (int band = 0; band < BANDS; band++) {
      elements[band] += gained.elements[band] - lost.elements[band];
    }
  }

  private int lowestBand(DepthProfile lost, DepthProfile gained) {
    int band = band(deepest);
    while (band > 0 && elements[band] - lost.elements[band] + gained.elements[band] == 0) {
      band--;
    }
    return band;
  }

  /** Leaves out the root element. */
  public void removeTopmost() {
    int band = 0;
    while (elements[band] == 0) {
      band++;
    }
    elements[band]--;
  }

  public long deepest() {
    return deepest;
  }

  public List<Description.DepthBand> bands() {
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

  public void write(ByteWriter out) {
    out.writeVarint(deepest);
    for (int band = 0; band <= band(deepest); band++) {
      out.writeVarint(elements[band]);
    }
  }

  public static DepthProfile read(ByteReader in) {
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
