package io.spinecut.query.rows;

import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.bits.PlaneKernels;
import io.spinecut.tree.memory.Heap;
import java.util.Arrays;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorSpecies;
import org.jspecify.annotations.Nullable;

/**
 * {@linkplain RowBytes Rows} as they cross the network. Many start alike, with an id's prefix or
 * with a first key that has few values, so each leaves out what it shares with the one before it.
 * Rows that gain little, or are long, go as they are.
 *
 * <pre>
 * long   all ones, with which no row starts
 * for each row:
 *   short  its bucket
 *   byte   its content's length
 *   byte   how many of the first bytes are those of the row before it, up to 32
 *   byte[] the rest
 * </pre>
 */
public final class SentRows {
  private static final long SHORTENED = -1;
  private static final int HEAD = Integer.BYTES;
  private static final int LONGEST = 0xFF;
  private static final int SHARED_SHIFT = 24;
  private static final int MOST_SHARED = 32;
  private static final int SAMPLE = 16;

  /** To shorten and restore a row costs about as much as to send so many bytes. */
  private static final int WORTH_LEAVING_OUT = 8;

  private SentRows() {}

  /** What to send for some rows. It may return their array. */
  public static byte[] of(byte[] rows) {
    return shortened(rows, rows.length) instanceof byte[] sent ? sent : rows;
  }

  /** The same for rows that are yet to be written, in some order. */
  public static byte[] of(int[] order, char[] buckets, int[] lengths, RowBytes.Contents contents) {
    long size = 0;
    for (int length : lengths) {
      size += RowBytes.size(length);
    }
    byte[] rows = RowBytes.allocate(size + Long.BYTES);
    RowBytes.write(order, buckets, lengths, contents, rows, 0);
    return shortened(rows, (int) size) instanceof byte[] sent ? sent : first(rows, (int) size);
  }

  private static byte @Nullable [] shortened(byte[] rows, int length) {
    if (!areWorthShortening(rows, length)) {
      return null;
    }
    byte[] sent = RowBytes.allocate((long) Long.BYTES + length);
    Bytes.setLong(sent, 0, SHORTENED);
    int end = Long.BYTES;
    for (int last = 0, at = 0; at < length; ) {
      int head = Bytes.getInt(rows, at);
      if (head >>> Short.SIZE > LONGEST) {
        return null;
      }
      int next = at + HEAD + (head >>> Short.SIZE);
      int shared = shared(rows, last, at, next);
      int rest = next - at - HEAD - shared;
      Bytes.setInt(sent, end, shared << SHARED_SHIFT | head);
      FewBytes.copy(rows, next - rest, sent, end + HEAD, rest);
      end += HEAD + rest;
      last = at;
      at = next;
    }
    return first(sent, end);
  }

  private static byte[] first(byte[] bytes, int length) {
    Heap.expect(length);
    return Arrays.copyOf(bytes, length);
  }

  private static boolean areWorthShortening(byte[] rows, int length) {
    long saved = 0;
    for (int row = 0, last = 0, at = 0; row <= SAMPLE && at < length; row++) {
      int next = RowBytes.next(rows, at);
      if (next - at - HEAD > LONGEST) {
        return false;
      }
      saved += shared(rows, last, at, next);
      last = at;
      at = next;
    }
    return saved >= SAMPLE * WORTH_LEAVING_OUT;
  }

  /** Given where the row before starts, where this one does, and where it ends. */
  private static int shared(byte[] rows, int last, int at, int next) {
    int length = Math.max(0, Math.min(MOST_SHARED, Math.min(at - last, next - at) - HEAD));
    return FewBytes.shared(rows, last + HEAD, rows, at + HEAD, length);
  }

  /** Hands over the rows that were sent, some at a time. */
  public static void read(byte[] sent, RowBytes.Receiver receiver) {
    if (sent.length < Long.BYTES || Bytes.getLong(sent, 0) != SHORTENED) {
      receiver.add(sent, sent.length);
      return;
    }
    byte[] block = new byte[RowBytes.BLOCK_BYTES];
    byte[] start = new byte[LONGEST];
    for (int at = Long.BYTES; at < sent.length; ) {
      long ends = PlaneKernels.HAS_VECTORS ? Vectors.restore(sent, at, start, block) : at;
      ends = ends == at ? restore(sent, at, start, block) : ends;
      at = (int) ends;
      receiver.add(block, (int) (ends >>> Integer.SIZE));
    }
  }

  /**
   * Restores some rows from a place on, given the start of the one before, which it updates.
   * Returns where they end in the block, and below that in what was sent. Where there are vectors,
   * it takes only the rows that are too near an end of the array for those.
   */
  private static long restore(byte[] sent, int from, byte[] start, byte[] block) {
    int stop = PlaneKernels.HAS_VECTORS && from < MOST_SHARED ? MOST_SHARED : sent.length;
    int at = from;
    int end = 0;
    while (at < Math.min(stop, sent.length) && end + HEAD + LONGEST <= block.length) {
      int head = Bytes.getInt(sent, at);
      int shared = head >>> SHARED_SHIFT;
      int length = head >>> Short.SIZE & LONGEST;
      Bytes.setInt(block, end, head & (1 << SHARED_SHIFT) - 1);
      System.arraycopy(start, 0, block, end + HEAD, MOST_SHARED);
      System.arraycopy(sent, at + HEAD, block, end + HEAD + shared, length - shared);
      System.arraycopy(block, end + HEAD, start, 0, MOST_SHARED);
      end += HEAD + length;
      at += HEAD + length - shared;
    }
    return (long) end << Integer.SIZE | at;
  }

  private static final class Vectors {
    private static final VectorSpecies<Byte> BYTES = ByteVector.SPECIES_PREFERRED;

    /**
     * The last row's start stays in a register: reading what two stores have just written stalls.
     */
    static long restore(byte[] sent, int from, byte[] start, byte[] block) {
      ByteVector last = ByteVector.fromArray(BYTES, start, 0);
      int stop = from < MOST_SHARED ? 0 : sent.length - 2 * LONGEST;
      int at = from;
      int end = 0;
      while (at < stop && end < block.length - 2 * LONGEST) {
        int head = Bytes.getInt(sent, at);
        int shared = head >>> SHARED_SHIFT;
        int length = head >>> Short.SIZE & LONGEST;
        int content = at + HEAD - shared;
        Bytes.setInt(block, end, head & (1 << SHARED_SHIFT) - 1);
        end += HEAD;
        last =
            last.blend(
                ByteVector.fromArray(BYTES, sent, content),
                VectorMask.fromLong(BYTES, -1L << shared));
        last.intoArray(block, end);
        if (length > BYTES.length()) {
          int done = BYTES.length();
          FewBytes.copy(sent, content + done, block, end + done, length - done);
        }
        end += length;
        at = content + length;
      }
      last.intoArray(start, 0);
      return (long) end << Integer.SIZE | at;
    }
  }
}
