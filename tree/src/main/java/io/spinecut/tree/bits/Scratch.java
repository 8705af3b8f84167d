package io.spinecut.tree.bits;

import io.spinecut.tree.memory.Heap;
import io.spinecut.tree.memory.HeapShare;
import java.util.Arrays;

/** One thread's arrays for reading tiles, so that reading allocates none. They come back dirty. */
public final class Scratch {
  private static final ThreadLocal<Scratch> OF_THREAD = ThreadLocal.withInitial(Scratch::new);

  /** Arrays that last as long as the open tile. */
  public final Pool kept = new Pool(this::leaveThread);

  /** Arrays that last from a mark to its release. */
  public final Pool temporary = new Pool(this::leaveThread);

  /** What has been read of the open tile. */
  public final ReadLog reads = new ReadLog();

  /** Takes back everything lent to this thread's last tile. */
  public static Scratch forNewTile() {
    Scratch scratch = OF_THREAD.get();
    scratch.kept.reset();
    scratch.temporary.reset();
    scratch.reads.clear();
    return scratch;
  }

  /** Leaves the arrays to the open tile, so that they go with it. The thread may open no other. */
  private void leaveThread() {
    OF_THREAD.remove();
  }

  /**
   * A stack of arrays, each with spare room for vectors and words that overrun. They are shelved by
   * type and by size, so a small request never holds a large array whatever the order of requests.
   */
  public static final class Pool {
    private static final int SPARE = 128;

    /** Past this, the arrays of an unusually large tile are let go. Each core has two pools. */
    private static final long MAX_RETAINED_BYTES =
        Math.clamp(
            HeapShare.SCRATCH.bytes() / Runtime.getRuntime().availableProcessors(),
            6 << 20,
            16 << 20);

    /** Each type has a shelf for each power of two. */
    private static final int LONGS = 0;

    private static final int INTS = Integer.SIZE;
    private static final int BYTES = 2 * Integer.SIZE;

    private static final Object[] EMPTY = {};

    private final Object[][] shelves = new Object[3 * Integer.SIZE][];
    private final int[] lent = new int[shelves.length];

    /** The shelf of each array that is lent. */
    private byte[] stack = new byte[64];

    private final Runnable whenTooLarge;
    private int used;
    private long retainedBytes;

    Pool(Runnable whenTooLarge) {
      this.whenTooLarge = whenTooLarge;
      Arrays.fill(shelves, EMPTY);
    }

    public long[] longs(int length) {
      return (long[]) take(LONGS, length);
    }

    public long[] mask(int rows) {
      return longs(Bits.words(rows));
    }

    public int[] ints(int length) {
      return (int[]) take(INTS, length);
    }

    public byte[] bytes(int length) {
      return (byte[]) take(BYTES, length);
    }

    public int mark() {
      return used;
    }

    public void release(int mark) {
      while (used > mark) {
        lent[stack[--used]]--;
      }
    }

    private void reset() {
      used = 0;
      Arrays.fill(lent, 0);
    }

    private Object take(int type, int length) {
      int shelf = type + Integer.SIZE - Integer.numberOfLeadingZeros(Math.max(length, SPARE) - 1);
      if (lent[shelf] == shelves[shelf].length || used == stack.length) {
        makeRoom(type, shelf);
      }
      stack[used++] = (byte) shelf;
      return shelves[shelf][lent[shelf]++];
    }

    private void makeRoom(int type, int shelf) {
      if (used == stack.length) {
        stack = Arrays.copyOf(stack, 2 * used);
      }
      int count = shelves[shelf].length;
      if (lent[shelf] == count) {
        int capacity = (1 << (shelf - type)) + SPARE;
        long bytes = (long) capacity * (type == LONGS ? 8 : type == INTS ? 4 : 1);
        Heap.expect(bytes);
        Object array =
            switch (type) {
              case LONGS -> new long[capacity];
              case INTS -> new int[capacity];
              default -> new byte[capacity];
            };
        Object[] longer = Arrays.copyOf(shelves[shelf], count + 1);
        longer[count] = array;
        shelves[shelf] = longer;
        retainedBytes += bytes;
        if (retainedBytes > MAX_RETAINED_BYTES) {
          whenTooLarge.run();
        }
      }
    }
  }
}
