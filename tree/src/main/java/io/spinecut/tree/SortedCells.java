package io.spinecut.tree;

/** The cells of one tile, grouped by column and in row order within each. */
final class SortedCells {
  long[] values = {};
  int[] rows = {};

  /** Where a long value lies in {@link #text}. */
  int[] textStarts = {};

  byte[] text = {};

  private final byte[] inline = new byte[Bytes.SLACK];
  private final Slice spelled = new Slice();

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

  /** A value's bytes, until the next call. */
  Slice spell(int cell) {
    long value = values[cell];
    int length = Cells.textBytes(value);
    if (length > 0) {
      return spelled.set(text, textStarts[cell], textStarts[cell] + length);
    }
    long key = Cells.key(value);
    Bytes.setLong(inline, 0, key);
    return spelled.set(inline, 0, Bytes.keyLength(key));
  }

  private void scatter(long[] sourceValues, int[] owners, int firstCell, int count, int[] slots) {
    for (int i = 0; i < count; i++) {
      values[slots[i]] = sourceValues[firstCell + i];
      rows[slots[i]] = owners[firstCell + i];
    }
  }
}
