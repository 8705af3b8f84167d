package io.spinecut.tree;

import java.util.Arrays;
import java.util.function.ObjIntConsumer;

/**
 * The levels of one {@link Block} as columns of integers. Along a run most of them hardly vary, so
 * as {@link Planes} they take a few bits a level.
 *
 * <p>Stored are the four counts, then each column: its first value, and the minimum, the width and
 * the planes of the others.
 */
final class BlockColumns {
  /** Planes are written and read in whole words. */
  private static final int SPARE = 128;

  int levels;
  long[] levelRows = {};

  /** As many as the levels, or none. Offsets and lines are differences. */
  int closes;

  long[] closeCodes = {};
  long[] closeOffsets = {};
  long[] closeLines = {};

  /** A row's depth is its difference from the row before, which a level's first row ignores. */
  int rows;

  long[] rowCodes = {};
  long[] rowDepths = {};

  /** A cell's row is its difference from that of the cell before. */
  int cells;

  long[] cellRows = {};
  long[] cellCodes = {};
  long[] cellLengths = {};

  void clear() {
    levels = 0;
    closes = 0;
    rows = 0;
    cells = 0;
  }

  void reserveLevels(int count) {
    if (count + SPARE > levelRows.length) {
      levelRows = grown(levelRows, count);
    }
  }

  void reserveCloses(int count) {
    if (count + SPARE > closeCodes.length) {
      closeCodes = grown(closeCodes, count);
      closeOffsets = grown(closeOffsets, count);
      closeLines = grown(closeLines, count);
    }
  }

  void reserveRows(int count) {
    if (count + SPARE > rowCodes.length) {
      rowCodes = grown(rowCodes, count);
      rowDepths = grown(rowDepths, count);
    }
  }

  void reserveCells(int count) {
    if (count + SPARE > cellCodes.length) {
      cellRows = grown(cellRows, count);
      cellCodes = grown(cellCodes, count);
      cellLengths = grown(cellLengths, count);
    }
  }

  /** Writes the columns, which are of no use afterwards. */
  void write(ByteWriter out) {
    for (int count : new int[] {levels, closes, rows, cells}) {
      out.writeVarint(count);
    }
    forEach((values, count) -> write(values, count, out));
  }

  void read(ByteReader in) {
    levels = in.readCount();
    closes = in.readCount();
    rows = in.readCount();
    cells = in.readCount();
    reserveLevels(levels);
    reserveCloses(closes);
    reserveRows(rows);
    reserveCells(cells);
    forEach((values, count) -> read(in, values, count));
  }

  private void forEach(ObjIntConsumer<long[]> action) {
    action.accept(levelRows, levels);
    action.accept(closeCodes, closes);
    action.accept(closeOffsets, closes);
    action.accept(closeLines, closes);
    action.accept(rowCodes, rows);
    action.accept(rowDepths, rows);

    action.accept(cellRows, cells);
    action.accept(cellCodes, cells);
    action.accept(cellLengths, cells);
  }

  private static void write(long[] values, int count, ByteWriter out) {
    if (count == 0) {
      return;
    }
    out.writeVarint(values[0]);
    values[0] = values[count - 1];
    long low = Long.MAX_VALUE;
    long high = Long.MIN_VALUE;
    for (int i = 0; i < count; i++) {
      low = Math.min(low, values[i]);
      high = Math.max(high, values[i]);
    }
    out.writeVarint(low);
    out.writeVarint(Planes.bitsFor(high - low));
    Planes.write(values, count, low, Planes.bitsFor(high - low), out);
  }

  private static void read(ByteReader in, long[] values, int count) {
    if (count == 0) {
      return;
    }
    long first = in.readVarint();
    long low = in.readVarint();
    int bits = in.readCount();
    Planes planes = new Planes(in.array(), in.position(), count, bits);
    planes.unpack(low, values);
    in.skip(planes.end() - planes.offset());
    values[0] = first;
  }

  private static long[] grown(long[] values, int count) {
    return Arrays.copyOf(values, count + count / 2 + 2 * SPARE);
  }
}
