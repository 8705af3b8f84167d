package io.spinecut.tree;

import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** The cells of one tile, grouped by column and in row order within each. */
final class SortedCells {
  long[] values = {};
  int[] rows = {};

  /** Where a long value lies in {@link #text}. */
  int[] textStarts = {};

  byte[] text = {};

  private final byte[] inline = new byte[Bytes.SLACK];

  /**
   * Takes over some cells.
   *
   * @param slots the place of each of them here, or nothing if they stay in order
   */
  void fill(Rows source, int firstCell, int count, int[] slots) {
    if (values.length < count) {
      values = new long[count + count / 4];
      rows = new int[values.length];
      textStarts = new int[values.length];
    }
    long[] sourceValues = source.cellValues;
    boolean inOrder = slots.length == 0;
    if (inOrder) {
      System.arraycopy(sourceValues, firstCell, values, 0, count);
      System.arraycopy(source.cellRows, firstCell, rows, 0, count);
    } else {
      scatter(sourceValues, source.cellRows, firstCell, count, slots);
    }
    text = source.text.array();
    int end = source.textBefore(firstCell + count);
    for (int i = count - 1; i >= 0 && end > 0; i--) {
      end -= Cells.textBytes(sourceValues[firstCell + i]);
      textStarts[inOrder ? i : slots[i]] = end;
    }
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

  /** The number that a value spells, or null. */
  @Nullable BigDecimal parse(int cell) {
    ByteWriter spelled = new ByteWriter();
    write(cell, spelled);
    return Numeral.parse(new Slice().set(spelled.array(), 0, spelled.size()));
  }

  /** Returns the length. */
  private int spellInline(int cell) {
    long key = Cells.key(values[cell]);
    Bytes.setLong(inline, 0, key);
    return Bytes.keyLength(key);
  }

  private void scatter(long[] sourceValues, int[] owners, int firstCell, int count, int[] slots) {
    for (int i = 0; i < count; i++) {
      values[slots[i]] = sourceValues[firstCell + i];
      rows[slots[i]] = owners[firstCell + i];
    }
  }
}
