package io.spinecut.tree.write;

import io.spinecut.tree.Numeral;
import io.spinecut.tree.Slice;
import io.spinecut.tree.StringKind;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.ByteWriter;
import io.spinecut.tree.bits.Bytes;

/** The cells of one tile, grouped by column and in row order within each. */
final class SortedCells {
  /** The longest mean value of a column that is gathered. */
  private static final int GATHERED_BYTES = 64;

  /** A value this short is copied as so many bytes, with no call and no branch on its length. */
  private static final int COPIED_BYTES = 32;

  /** A tile with no more text is read where it is. */
  private static final int CACHED_BYTES = 512 << 10;

  long[] values = {};
  int[] rows = {};

  /** Where a long value lies in {@link #text}. */
  int[] textStarts = {};

  byte[] text = {};

  private final byte[] inline = new byte[Bytes.SLACK];
  private byte[] tileText = {};
  private byte[] gathered = {};
  private boolean fitsCache;
  private long[] spareValues = {};
  private int[] spareStarts = {};

  /**
   * Takes over the cells of a tile, given where each column starts here and the last ends. Only so
   * many columns are stored.
   */
  void fill(CodedRows tile, int[] starts, int stored) {
    Rows source = tile.source.rows();
    int firstCell = tile.firstValue;
    int count = tile.cells;
    int[] owners = tile.shape.rows().cellRows;
    int firstOwner = tile.firstCell;
    int[] codes = tile.cellCodes;
    int[] columnOf = tile.columnOf;
    if (values.length < count) {
      values = new long[count + count / 4];
      rows = new int[values.length];
      textStarts = new int[values.length];
    }
    tileText = source.text.array();
    int textStart = source.textBefore(firstCell);
    int textBytes = source.textBefore(firstCell + count) - textStart;
    fitsCache = textBytes <= CACHED_BYTES;
    if (starts.length == 2 && textBytes == 0) {
      System.arraycopy(source.cellValues, firstCell, values, 0, count);
      System.arraycopy(owners, firstOwner, rows, 0, count);
      return;
    }
    int[] next = starts.clone();
    for (int i = 0; i < count; i++) {
      int column = columnOf[codes[i]];
      int slot = next[column];
      // The cells that aren't stored all go to one slot.
      next[column] = slot + ((column - stored) >>> 31);
      long value = source.cellValues[firstCell + i];
      values[slot] = value;
      rows[slot] = owners[firstOwner + i];
      textStarts[slot] = textStart;
      textStart += Cells.textBytes(value);
    }
  }

  /** Puts some cells in the order of their rows, which are those of a mask. */
  void sortByRow(int first, int count, long[] mask, int rowCount) {
    if (spareValues.length < count) {
      spareValues = new long[count + count / 4];
      spareStarts = new int[spareValues.length];
    }
    int[] before = new int[Bits.words(rowCount)];
    for (int word = 1; word < before.length; word++) {
      before[word] = before[word - 1] + Long.bitCount(mask[word - 1]);
    }
    for (int cell = first; cell < first + count; cell++) {
      int row = rows[cell];
      int slot = before[row >>> 6] + Long.bitCount(mask[row >>> 6] & ((1L << row) - 1));
      spareValues[slot] = values[cell];
      spareStarts[slot] = textStarts[cell];
    }
    System.arraycopy(spareValues, 0, values, first, count);
    System.arraycopy(spareStarts, 0, textStarts, first, count);
  }

  /**
   * Readies {@link #text} for one column. If its values are short they are copied side by side,
   * since a tile's text is larger than a core's cache, and a loop that parses or hashes would wait
   * for memory at each. This one has many reads under way at once.
   */
  void select(int first, int count) {
    text = tileText;
    int firstLength = Cells.textBytes(values[first]);
    if (fitsCache || firstLength == 0 || firstLength > GATHERED_BYTES) {
      return;
    }
    int bytes = 0;
    for (int cell = first; cell < first + count; cell++) {
      bytes += Cells.textBytes(values[cell]);
    }
    if (bytes > (long) GATHERED_BYTES * count) {
      return;
    }
    if (gathered.length < bytes + GATHERED_BYTES) {
      gathered = new byte[bytes + bytes / 4 + GATHERED_BYTES];
    }
    byte[] from = tileText;
    byte[] into = gathered;
    for (int cell = first, at = 0; cell < first + count; cell++) {
      int start = textStarts[cell];
      int length = Cells.textBytes(values[cell]);
      if (length <= COPIED_BYTES && start + COPIED_BYTES <= from.length) {
        for (int word = 0; word < COPIED_BYTES; word += Long.BYTES) {
          Bytes.setLong(into, at + word, Bytes.getLong(from, start + word));
        }
      } else {
        System.arraycopy(from, start, into, at, length);
      }
      textStarts[cell] = at;
      at += length;
    }
    text = into;
  }

  void write(int cell, ByteWriter out) {
    int length = Cells.textBytes(values[cell]);
    if (length > 0) {
      out.write(text, textStarts[cell], textStarts[cell] + length);
    } else {
      out.write(inline, 0, spellInline(cell));
    }
  }

  Numeral.Form scan(int cell, Numeral numeral) {
    int length = Cells.textBytes(values[cell]);
    if (length > 0 && Cells.isWordy(values[cell])) {
      return Numeral.Form.NOT_A_NUMBER;
    }
    int start = length > 0 ? textStarts[cell] : 0;
    return numeral.scan(
        length > 0 ? text : inline, start, start + (length > 0 ? length : spellInline(cell)));
  }

  /** The {@linkplain StringKind form} of a cell's value. It uses the slice as it likes. */
  int formOf(int cell, Slice room) {
    int length = Cells.textBytes(values[cell]);
    if (length == 0) {
      return StringKind.formOf(room.set(inline, 0, spellInline(cell)));
    }
    return Cells.isWordy(values[cell]) && StringKind.isSurelyOther(text[textStarts[cell]], length)
        ? StringKind.OTHER.form()
        : StringKind.formOf(room.set(text, textStarts[cell], textStarts[cell] + length));
  }

  /** Returns the length. */
  private int spellInline(int cell) {
    long key = Cells.key(values[cell]);
    Bytes.setLong(inline, 0, key);
    return Bytes.keyLength(key);
  }
}
