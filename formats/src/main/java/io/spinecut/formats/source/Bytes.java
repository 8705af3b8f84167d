package io.spinecut.formats.source;

import io.spinecut.tree.bits.Characters;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Searches eight bytes at a time. A search may read up to seven bytes past its range, so arrays end
 * in {@link #PADDING}.
 */
public final class Bytes {
  /** Spare bytes at the end of every buffer, so that wide loads need no special last step. */
  public static final int PADDING = 128;

  public static final long ONES = 0x0101010101010101L;
  public static final long HIGH_BITS = 0x8080808080808080L;

  private static final int LONGEST_INDENT = 256;
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private Bytes() {}

  /** Eight bytes, the first in the lowest bits. */
  public static long word(byte[] bytes, int at) {
    return (long) WORDS.get(bytes, at);
  }

  public static void setWord(byte[] bytes, int at, long word) {
    WORDS.set(bytes, at, word);
  }

  /** The mask of a word's first 0 to 7 bytes. */
  public static long firstBytes(int count) {
    return (1L << (count << 3)) - 1;
  }

  /** Flags the first byte equal to the value by its high bit. Later flags may be false. */
  public static long equalTo(long word, int value) {
    long differences = word ^ value * ONES;
    return (differences - ONES) & ~differences & HIGH_BITS;
  }

  /**
   * Flags the first byte that is a control character or outside ASCII. Later flags may be false.
   */
  public static long unprintable(long word) {
    return (word - ' ' * ONES | word) & HIGH_BITS;
  }

  /** Flags the first byte that is in ASCII and below the value. Later flags may be false. */
  public static long below(long word, int value) {
    return (word - value * ONES) & ~word & HIGH_BITS;
  }

  /** The index of the first flagged byte, or 8. */
  public static int firstFlagged(long flags) {
    return Long.numberOfTrailingZeros(flags) >>> 3;
  }

  /** The first place of an ASCII value in the range, or {@code to}. */
  public static int indexOf(byte[] bytes, int from, int to, int value) {
    for (int at = from; at < to; at += 8) {
      long flags = equalTo(word(bytes, at), value);
      if (flags != 0) {
        return Math.min(to, at + firstFlagged(flags));
      }
    }
    return to;
  }

  /** The first place in the range where the ASCII text starts, or {@code to}. */
  public static int indexOf(byte[] bytes, int from, int to, String text) {
    int at = indexOf(bytes, from, to, text.charAt(0));
    while (at < to && !startsWith(bytes, at, text)) {
      at = indexOf(bytes, at + 1, to, text.charAt(0));
    }
    return at;
  }

  /** The last place of an ASCII value in the range, or -1. */
  public static int lastIndexOf(byte[] bytes, int from, int to, int value) {
    int at = to;
    while (at - 8 >= from && equalTo(word(bytes, at - 8), value) == 0) {
      at -= 8;
    }
    while (--at >= from) {
      if (bytes[at] == value) {
        return at;
      }
    }
    return -1;
  }

  public static boolean startsWith(byte[] bytes, int at, String ascii) {
    for (int i = 0; i < ascii.length(); i++) {
      if (bytes[at + i] != ascii.charAt(i)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Passes over a line's end, if asked to, and then over the spaces or tabs of any usual indent.
   */
  public static int skipIndent(byte[] bytes, int from, boolean lineFeeds) {
    int at = from;
    if (lineFeeds) {
      at += bytes[at] == '\r' ? 1 : 0;
      at += bytes[at] == '\n' ? 1 : 0;
    }
    long blanks = bytes[at] == '\t' ? '\t' * ONES : ' ' * ONES;
    long others = word(bytes, at) ^ blanks;
    while (others == 0 && at - from < LONGEST_INDENT) {
      at += 8;
      others = word(bytes, at) ^ blanks;
    }
    return at + firstFlagged(others);
  }

  /** The first place from here on that isn't white space. */
  public static int skipSpace(byte[] bytes, int from) {
    int at = from;
    while (Characters.isSpace(bytes[at])) {
      at++;
    }
    return at;
  }
}
