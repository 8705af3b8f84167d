package io.spinecut.tree.write;

import io.spinecut.tree.TileLimits;

/**
 * Says how heavy a tile may get. {@linkplain Rows Weight} bounds the buffers, and counts a field
 * like any row. But a query pays for the rows that stay, so a tile of records may weigh more. How
 * much more is learnt from the last full tile, and so depends only on the tokens.
 */
final class TileSizer {
  /** What a tile of rows with one short value each weighs: the least. */
  final int base;

  private final int aim;
  private int limit;
  private boolean hasLearnt;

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
    long byRows = (long) tile.rows * (Rows.ROW_WEIGHT + Rows.CELL_WEIGHT);
    long byNodes = (long) tile.expandedRows * Rows.ROW_WEIGHT / TileLimits.NODES_PER_ROW;
    long byText = (long) tile.textBytes() * Rows.ROW_WEIGHT / TileLimits.TEXT_BYTES_PER_ROW;
    long full = (long) base * weight / Math.max(byRows, Math.max(byNodes, byText));
    limit = Math.clamp(full, base, TileLimits.MOST_GROWTH * base);
    hasLearnt = true;
  }

  /** Goes back to the base if attributes, which weigh little, have come to fill the buffer. */
  void watch(Rows buffer) {
    if (buffer.cellCount - buffer.count > TileLimits.NODES_PER_ROW * aim) {
      limit = base;
    }
  }
}
