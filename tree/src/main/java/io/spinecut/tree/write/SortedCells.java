package io.spinecut.tree.write;

import io.spinecut.tree.Numeral;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.ByteWriter;
import io.spinecut.tree.bits.Bytes;

/** The cells of one tile, grouped by column and in row order within each. */
final class SortedCells {
  long[] values = {};
  int[] rows = {};

  /** Where a long value lies in {@link #text}. */
  int[] textStarts = {};

  byte[] text = {};

  private final byte[] inline = new byte[Bytes.SLACK];
  private long[] spareValues = {};
  private int[] spareStarts = {};

  /** Takes over the cells of a tile, given where each column starts here and the last ends. */
  void fill(CodedRows tile, int[] starts) {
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
    text = source.text.array();
    int textStart = source.textBefore(firstCell);
    if (starts.length == 2 && textStart == source.textBefore(firstCell + count)) {
      System.arraycopy(source.cellValues, firstCell, values, 0, count);
      System.arraycopy(owners, firstOwner, rows, 0, count);
      return;
    }
    int[] next = starts.clone();
    for (int i = 0; i < count; i++) {
      int slot = next[columnOf[codes[i]]]++;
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

  int length(int cell) {
    int length = Cells.textBytes(values[cell]);
    return length > 0 ? length : Bytes.keyLength(Cells.key(values[cell]));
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
    int start = length > 0 ? textStarts[cell] : 0;
    return numeral.scan(
        length > 0 ? text : inline, start, start + (length > 0 ? length : spellInline(cell)));
  }

  /** Returns the length. */
  private int spellInline(int cell) {
    long key = Cells.key(values[cell]);
    Bytes.setLong(inline, 0, key);
    return Bytes.keyLength(key);
  }
}
