package io.spinecut.query.rows;

import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.memory.Heap;
import java.util.Arrays;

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
 *   byte   how many of the first bytes are those of the row before it
 *   byte[] the rest
 * </pre>
 */
public final class SentRows {
  private static final long SHORTENED = -1;
  private static final int HEAD = Integer.BYTES;
  private static final int LONGEST = 0xFF;
  private static final int SHARED_SHIFT = 24;
  private static final int SAMPLE = 16;

  /** To shorten and restore a row costs about as much as to send so many bytes. */
  private static final int WORTH_LEAVING_OUT = 8;

  private SentRows() {}

  /** What to send for some rows. It may return their array. */
  public static byte[] of(byte[] rows) {
    if (!areWorthShortening(rows)) {
      return rows;
    }
    byte[] sent = RowBytes.allocate((long) Long.BYTES + rows.length);
    Bytes.setLong(sent, 0, SHORTENED);
    int end = Long.BYTES;
    for (int last = 0, at = 0; at < rows.length; ) {
      int next = RowBytes.next(rows, at);
      int shared = shared(rows, last, at, next);
      int rest = next - at - HEAD - shared;
      Bytes.setInt(sent, end, shared << SHARED_SHIFT | Bytes.getInt(rows, at));
      FewBytes.copy(rows, next - rest, sent, end + HEAD, rest);
      if (shared + rest > LONGEST) {
        return rows;
      }
      end += HEAD + rest;
      last = at;
      at = next;
    }
    Heap.expect(end);
    return Arrays.copyOf(sent, end);
  }

  private static boolean areWorthShortening(byte[] rows) {
    long saved = 0;
    for (int row = 0, last = 0, at = 0; row <= SAMPLE && at < rows.length; row++) {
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
    int length = Math.max(0, Math.min(at - last, next - at) - HEAD);
    return FewBytes.shared(rows, last + HEAD, rows, at + HEAD, length);
  }

  /** Hands over the rows that were sent, some at a time. */
  public static void read(byte[] sent, RowBytes.Receiver receiver) {
    if (sent.length < Long.BYTES || Bytes.getLong(sent, 0) != SHORTENED) {
      receiver.add(sent, sent.length);
      return;
    }
    byte[] block = new byte[RowBytes.BLOCK_BYTES];
    int end = 0;
    for (int last = 0, at = Long.BYTES; at < sent.length; ) {
      if (end + HEAD + LONGEST > block.length) {
        receiver.add(block, end);
        end = 0;
      }
      int head = Bytes.getInt(sent, at);
      int shared = head >>> SHARED_SHIFT;
      int rest = (head >>> Short.SIZE & LONGEST) - shared;
      Bytes.setInt(block, end, head & (1 << SHARED_SHIFT) - 1);
      FewBytes.copy(block, last + HEAD, block, end + HEAD, shared);
      FewBytes.copy(sent, at + HEAD, block, end + HEAD + shared, rest);
      last = end;
      end += HEAD + shared + rest;
      at += HEAD + rest;
    }
    receiver.add(block, end);
  }
}
