package io.spinecut.tree.format.v3;

import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.ByteWriter;
import io.spinecut.tree.bits.Bytes;
import java.lang.foreign.MemorySegment;

/**
 * Stores a set of rows whose size the reader knows: as the 16-bit numbers of its members, or of the
 * other rows, if either are few, and otherwise as a mask. An empty or a full set takes no bytes.
 */
public final class RowSets {
  private static final int ROWS_PER_LISTED_ROW = 32;

  private RowSets() {}

  static int bytes(int members, int rows) {
    return isList(members, rows) ? 2 * Math.min(members, rows - members) : 8 * Bits.words(rows);
  }

  public static void write(long[] mask, int members, int rows, ByteWriter out) {
    if (!isList(members, rows)) {
      out.writeLongs(mask, Bits.words(rows));
      return;
    }
    long flip = members > rows - members ? -1L : 0;
    int left = Math.min(members, rows - members);
    for (int word = 0; left > 0; word++) {
      for (long bits = mask[word] ^ flip; bits != 0 && left > 0; bits &= bits - 1, left--) {
        out.writeShort(word << 6 | Long.numberOfTrailingZeros(bits));
      }
    }
  }

  static void read(byte[] bytes, int offset, int members, int rows, long[] into) {
    if (!isList(members, rows)) {
      MemorySegment.copy(
          MemorySegment.ofArray(bytes), Bytes.LONG, offset, into, 0, Bits.words(rows));
      return;
    }
    if (members > rows - members) {
      Bits.fill(into, rows);
    } else {
      Bits.clearAll(into, rows);
    }
    for (int at = offset, end = offset + bytes(members, rows); at < end; at += 2) {
      int row = Bytes.getInt(bytes, at) & 0xFFFF;
      into[row >>> 6] ^= 1L << row;
    }
  }

  static boolean listsMembers(int members, int rows) {
    return isList(members, rows) && members <= rows - members;
  }

  /** For a set that {@link #listsMembers}: sets bit n if the nth row of a mask is one of them. */
  static void addListed(byte[] bytes, int members, long[] among, long[] into) {
    for (int at = 0, word = 0, before = 0; at < 2 * members; at += 2) {
      int row = Bytes.getInt(bytes, at) & 0xFFFF;
      before += Bits.count(among, word, row >>> 6);
      word = row >>> 6;
      if (Bits.get(among, row)) {
        Bits.set(into, before + Long.bitCount(among[word] & (1L << row) - 1));
      }
    }
  }

  private static boolean isList(int members, int rows) {
    int listed = Math.min(members, rows - members);
    return listed == 0 || (rows <= 1 << Short.SIZE && listed * ROWS_PER_LISTED_ROW <= rows);
  }
}
