package io.spinecut.tree.write;

import io.spinecut.tree.bits.ByteTable;
import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.bits.Characters;
import java.util.Arrays;

/** Numbers the distinct whitespace texts of a tile, in the order first seen. */
final class Blanks {
  private static final int MOST = 4096;
  private static final int LONGEST = 1024;
  private static final int RECENT_BITS = 8;

  private final ByteTable table = new ByteTable();
  private final byte[] inline = new byte[Bytes.SLACK];

  /** A cell's word is its text or its length, so it mostly tells one indentation from another. */
  private final long[] recentWords = new long[1 << RECENT_BITS];

  private final int[] recentNumbers = new int[1 << RECENT_BITS];

  void clear() {
    table.clear(0);
    Arrays.fill(recentWords, 0);
  }

  /** The number of a cell's value, or -1 if it isn't whitespace or there are too many. */
  int numberOf(Rows rows, int cell) {
    long word = rows.cellValues[cell];
    int length = Cells.textBytes(word);
    if (Cells.isInteger(word) || length > LONGEST) {
      return -1;
    }
    int slot = (int) (word * ByteTable.MULTIPLIER >>> -RECENT_BITS);
    if (recentWords[slot] == word && (length == 0 || Cells.isIndent(word))) {
      return recentNumbers[slot];
    }
    int start = length == 0 ? 0 : rows.textBefore(cell);
    if (recentWords[slot] == word
        && table.matches(recentNumbers[slot], 0, rows.text.array(), start, start + length)) {
      return recentNumbers[slot];
    }
    int number = length == 0 ? findInline(Cells.key(word)) : find(rows.text.array(), start, length);
    if (number >= 0) {
      recentWords[slot] = word;
      recentNumbers[slot] = number;
    }
    return number;
  }

  private int findInline(long key) {
    Bytes.setLong(inline, 0, key);
    return find(inline, 0, Bytes.keyLength(key));
  }

  private int find(byte[] bytes, int start, int length) {
    for (int at = start; at < start + length; at++) {
      if (!Characters.isSpace(bytes[at])) {
        return -1;
      }
    }
    return table.size() < MOST
        ? table.intern(0, bytes, start, start + length)
        : table.find(0, bytes, start, start + length);
  }
}
