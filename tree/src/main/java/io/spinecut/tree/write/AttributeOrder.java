package io.spinecut.tree.write;

import org.jspecify.annotations.Nullable;

/**
 * The order of the attributes within the elements of a tile. If it is that of their codes, it
 * needn't be stored. Codes are given as labels are first seen, which an optional attribute upsets.
 */
final class AttributeOrder {
  private static final int STRETCH = 1024;

  private final int[] owners;
  private final int firstCell;
  private final int[] codes;
  private final int cells;
  private final int firstAttribute;
  private final int attributes;

  /** The tile's cells have their codes, of which there are so many. */
  AttributeOrder(CodedRows tile, int codeCount) {
    owners = tile.shape.rows().cellRows;
    firstCell = tile.firstCell;
    codes = tile.cellCodes;
    cells = tile.cells;
    firstAttribute = tile.firstAttribute;
    attributes = codeCount - firstAttribute;
  }

  /** Whether every element has its attributes in the order of their codes. */
  boolean ascends() {
    int descents = 0;
    for (int from = 1; from < cells && attributes > 1 && descents >= 0; from += STRETCH) {
      for (int i = from, end = Math.min(cells, from + STRETCH); i < end; i++) {
        descents |= sameRow(i) & (firstAttribute - 1 - codes[i]) & (codes[i] - codes[i - 1]);
      }
    }
    return descents >= 0;
  }

  /** The attributes' codes in an order that every element keeps. Null if none is found. */
  int @Nullable [] shared() {
    if (attributes > Long.SIZE) {
      return null;
    }
    long[] earlier = predecessors();
    int[] order = new int[attributes];
    long placed = 0;
    for (int place = 0; place < attributes; place++) {
      int next = 0;
      while (next < attributes && ((placed >>> next & 1) != 0 || (earlier[next] & ~placed) != 0)) {
        next++;
      }
      if (next == attributes) {
        return null;
      }
      placed |= 1L << next;
      order[place] = firstAttribute + next;
    }
    return order;
  }

  /** By attribute, the mask of those that come just before it in some element. */
  private long[] predecessors() {
    long[] earlier = new long[Long.SIZE];
    for (int i = 1; i < cells; i++) {
      int own = codes[i] - firstAttribute;
      int before = codes[i - 1] - firstAttribute;
      earlier[own & 63] |= (long) ((sameRow(i) & ~(own | before)) >>> 31) << before;
    }
    return earlier;
  }

  /** Negative if a cell is on the row of the one before it. */
  private int sameRow(int cell) {
    return (owners[firstCell + cell] ^ owners[firstCell + cell - 1]) - 1;
  }
}
