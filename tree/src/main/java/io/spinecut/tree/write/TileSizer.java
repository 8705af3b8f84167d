package io.spinecut.tree.write;

import io.spinecut.tree.Tile;
import io.spinecut.tree.TileLimits;

/**
 * Says how heavy a tile may get. {@linkplain Rows Weight} bounds the buffers, and counts a field
 * like any row. But a query pays for the rows that stay, so a tile of records may weigh more. How
 * much more is learnt from the last full tile, and so depends only on the tokens.
 */
final class TileSizer {
  static final int MOST_UNWATCHED_CLOSES = 1 << 14;

  /**
   * A forest of the base weight is lower than {@link Tile#MAX_HEIGHT}, and so stays one like this.
   */
  private static final int TALL = 30_000;

  /**
   * With so many nodes to a row, a query reads few of a tile's columns, and much of its time goes
   * to finding them. Such a tile has twice the rows.
   */
  private static final int NODES_OF_A_RECORD = 3;

  /** What a tile of rows with one short value each weighs: the least. */
  final int base;

  private final int aim;
  private int limit;
  private boolean hasLearnt;

  // The depth of the deepest among so many of the buffer's rows.
  private int watched;
  private int deepest = Integer.MIN_VALUE;

  TileSizer(TileLimits limits) {
    aim = limits.rows();
    base = aim * Rows.ROW_WEIGHT;
    limit = base;
  }

  int limit() {
    return limit;
  }

  boolean hasLearnt() {
    return hasLearnt;
  }

  /** Takes note of a tile that has been folded, given its weight before that. */
  void learn(CodedRows tile, int weight) {
    // Each of these would reach the base in a tile that is full in that respect.
    boolean hasRecords = tile.expandedRows >= NODES_OF_A_RECORD * tile.rows;
    long byRows = (long) tile.rows * (Rows.ROW_WEIGHT + Rows.CELL_WEIGHT) / (hasRecords ? 2 : 1);
    long byNodes = (long) tile.expandedRows * Rows.ROW_WEIGHT / TileLimits.NODES_PER_ROW;
    long byText = (long) tile.textBytes() * Rows.ROW_WEIGHT / TileLimits.TEXT_BYTES_PER_ROW;
    long full = (long) base * weight / Math.max(byRows, Math.max(byNodes, byText));
    limit = Math.clamp(full, base, TileLimits.MOST_GROWTH * base);
    hasLearnt = true;
  }

  /** Notes that rows have left the buffer, or moved in it. */
  void forgetRows() {
    watched = 0;
    deepest = Integer.MIN_VALUE;
  }

  /**
   * Goes back to the base if the buffer has come to hold many attributes, which weigh little, or a
   * tall forest. It must be called again before {@link #MOST_UNWATCHED_CLOSES} levels have closed.
   */
  void watch(RowCursor buffer) {
    if (limit == base) {
      return;
    }
    int found = deepest;
    int[] depths = buffer.depths;
    for (int row = watched, end = buffer.count; row < end; row++) {
      found = Math.max(found, depths[row]);
    }
    deepest = found;
    // The last row may yet become an own value, and make way for another.
    watched = Math.max(0, buffer.count - 1);
    if (buffer.cellCount - buffer.count > TileLimits.NODES_PER_ROW * aim
        || (long) deepest - buffer.depth > TALL) {
      limit = base;
    }
  }
}
