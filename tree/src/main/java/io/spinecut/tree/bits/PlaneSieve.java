package io.spinecut.tree.bits;

/**
 * Takes the values of a mask out of {@link Planes} while they are still planes, so that unpacking
 * them costs in proportion to their number. Its arrays last until the pool is released.
 */
public final class PlaneSieve {
  private final Scratch.Pool pool;
  private final long[] mask;
  private final boolean keepsAll;
  private final int kept;

  /** The words of the mask that aren't empty. */
  private final int[] words;

  private final int wordCount;

  public PlaneSieve(long[] mask, int count, Scratch.Pool pool) {
    this.pool = pool;
    this.mask = mask;
    words = pool.ints(Bits.words(count));
    int listed = 0;
    int members = 0;
    for (int word = 0, end = Bits.words(count); word < end; word++) {
      int own = Long.bitCount(mask[word]);
      words[listed] = word;
      listed += -own >>> 31;
      members += own;
    }
    wordCount = listed;
    kept = members;
    keepsAll = members == count;
  }

  /** How many values the mask has. */
  public int kept() {
    return kept;
  }

  public Planes sift(Planes planes) {
    if (keepsAll) {
      return planes;
    }
    int stride = Long.BYTES * Bits.words(kept);
    byte[] into = pool.bytes(stride * planes.bits());
    for (int bit = 0; bit < planes.bits(); bit++) {
      sift(planes.bytes(), planes.offset() + Long.BYTES * planes.words() * bit, into, stride * bit);
    }
    return new Planes(into, 0, kept, planes.bits());
  }

  /** It may write one word too many. */
  private void sift(byte[] plane, int from, byte[] into, int start) {
    int at = 0;
    long pending = 0;
    for (int i = 0; i < wordCount; i++) {
      long places = mask[words[i]];
      long bits = Long.compress(Bytes.getLong(plane, from + Long.BYTES * words[i]), places);
      int next = at + Long.bitCount(places);
      pending |= bits << at;
      Bytes.setLong(into, start + Long.BYTES * (at >>> 6), pending);
      pending = pending & (next >>> 6) - (at >>> 6) - 1L | bits >>> 1 >>> ~at;
      at = next;
    }
    Bytes.setLong(into, start + Long.BYTES * (at >>> 6), pending);
  }
}
