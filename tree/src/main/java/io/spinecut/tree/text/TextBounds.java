package io.spinecut.tree.text;

import io.spinecut.tree.Slice;
import io.spinecut.tree.TextRange;
import io.spinecut.tree.bits.ByteWriter;
import io.spinecut.tree.bits.Bytes;
import java.util.Arrays;

/**
 * The first 16 bytes of the least and of the greatest of some strings, filled up with zeros. Each
 * is stored as two numbers that compare as the bytes do.
 */
public final class TextBounds {
  public static final int BYTES = 32;

  private TextBounds() {}

  public static void write(StringPile strings, ByteWriter out) {
    byte[] text = strings.bytes();
    int[] starts = strings.starts();
    long leastHead = Long.MAX_VALUE;
    long leastTail = Long.MAX_VALUE;
    long greatestHead = Long.MIN_VALUE;
    long greatestTail = Long.MIN_VALUE;
    for (int index = 0; index < strings.size(); index++) {
      long head = key(text, starts[index], starts[index + 1]);
      if (head <= leastHead || head >= greatestHead) {
        long tail = key(text, starts[index] + 8, starts[index + 1]);
        if (isLess(head, tail, leastHead, leastTail)) {
          leastHead = head;
          leastTail = tail;
        }
        if (isLess(greatestHead, greatestTail, head, tail)) {
          greatestHead = head;
          greatestTail = tail;
        }
      }
    }
    out.writeLong(leastHead);
    out.writeLong(leastTail);
    out.writeLong(greatestHead);
    out.writeLong(greatestTail);
  }

  /** False only if none of the strings, whose bounds are stored at an offset, is in the range. */
  public static boolean mayMeet(byte[] stored, int at, TextRange range) {
    return mayMeet(
        Bytes.getLong(stored, at),
        Bytes.getLong(stored, at + 8),
        Bytes.getLong(stored, at + 16),
        Bytes.getLong(stored, at + 24),
        range);
  }

  /** The same for bounds that are given as their four keys. */
  public static boolean mayMeet(
      long leastHead, long leastTail, long greatestHead, long greatestTail, TextRange range) {
    byte[] low = range.low();
    byte[] high = range.high();
    return !isLess(greatestHead, greatestTail, key(low, 0, low.length), key(low, 8, low.length))
        && !isLess(key(high, 0, high.length), key(high, 8, high.length), leastHead, leastTail);
  }

  /** The four keys of the bounds that are stored at an offset. */
  public static long[] keys(byte[] stored, int at) {
    long[] keys = new long[BYTES / Long.BYTES];
    Arrays.setAll(keys, key -> Bytes.getLong(stored, at + Long.BYTES * key));
    return keys;
  }

  /** Those of the strings from one to another. */
  public static long[] keys(Slice least, Slice greatest) {
    return new long[] {
      key(least.bytes(), least.start(), least.end()),
      key(least.bytes(), least.start() + 8, least.end()),
      key(greatest.bytes(), greatest.start(), greatest.end()),
      key(greatest.bytes(), greatest.start() + 8, greatest.end())
    };
  }

  /** Up to eight bytes, as a number whose signed order is theirs. */
  public static long key(byte[] text, int from, int to) {
    return Long.reverseBytes(StringPile.word(text, from, to - from)) ^ Long.MIN_VALUE;
  }

  private static boolean isLess(long head, long tail, long otherHead, long otherTail) {
    return head < otherHead || (head == otherHead && tail < otherTail);
  }
}
