package io.spinecut.tree.bits;

import io.spinecut.tree.memory.Heap;
import java.util.Arrays;

/** One thread's arrays for reading tiles, so that reading allocates none. They come back dirty. */
public final class Scratch {
  private static final ThreadLocal<Scratch> OF_THREAD = ThreadLocal.withInitial(Scratch::new);

  /** Arrays that last as long as the open tile. */
  public final Pool kept = new Pool();

  /** Arrays that last from a mark to its release. */
  public final Pool temporary = new Pool();

  /** Takes back everything lent to this thread's last tile. */
  public static Scratch forNewTile() {
    Scratch scratch = OF_THREAD.get();
    scratch.kept.reset();
    scratch.temporary.reset();
    return scratch;
  }

  /** A stack of arrays, each with spare room for vectors and words that overrun. */
  public static final class Pool {
    private static final int SPARE = 128;

    /** Past this, the arrays of an unusually large tile are let go. */
    private static final long MAX_RETAINED_BYTES = 6 << 20;

    private long[][] longs = new long[0][];
    private int[][] ints = new int[0][];
    private byte[][] bytes = new byte[0][];
    private int used;
    private long retainedBytes;

    public long[] longs(int length) {
      int slot = next();
      if (longs[slot] == null || longs[slot].length < length + SPARE) {
        retainedBytes -= longs[slot] == null ? 0 : 8L * longs[slot].length;
        longs[slot] = new long[capacity(length, 8)];
      }
      return longs[slot];
    }

    public long[] mask(int rows) {
      return longs(Bits.words(rows));
    }

    public int[] ints(int length) {
      int slot = next();
      if (ints[slot] == null || ints[slot].length < length + SPARE) {
        retainedBytes -= ints[slot] == null ? 0 : 4L * ints[slot].length;
        ints[slot] = new int[capacity(length, 4)];
      }
      return ints[slot];
    }

    public byte[] bytes(int length) {
      int slot = next();
      if (bytes[slot] == null || bytes[slot].length < length + SPARE) {
        retainedBytes -= bytes[slot] == null ? 0 : bytes[slot].length;
        bytes[slot] = new byte[capacity(length, 1)];
      }
      return bytes[slot];
    }

    public int mark() {
      return used;
    }

    public void release(int mark) {
      used = mark;
    }

    private void reset() {
      used = 0;
      if (retainedBytes > MAX_RETAINED_BYTES) {
        longs = new long[0][];
        ints = new int[0][];
        bytes = new byte[0][];
        retainedBytes = 0;
      }
    }

    private int capacity(int length, long elementBytes) {
      int capacity = length + length / 8 + SPARE;
      Heap.expect(capacity * elementBytes);
      retainedBytes += capacity * elementBytes;
      return capacity;
    }

    private int next() {
      if (used == longs.length) {
        longs = Arrays.copyOf(longs, 2 * used + 16);
        ints = Arrays.copyOf(ints, longs.length);
        bytes = Arrays.copyOf(bytes, longs.length);
      }
      return used++;
    }
  }
}
