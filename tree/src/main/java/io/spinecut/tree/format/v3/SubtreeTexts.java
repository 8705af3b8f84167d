package io.spinecut.tree.format.v3;

import io.spinecut.tree.LabelTest;
import io.spinecut.tree.Slice;
import io.spinecut.tree.Tile;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.format.v3.TileHeader.Count;

/** Reads the text below a few rows of a stored tile, at no cost for its other folded nodes. */
final class SubtreeTexts {
  private final StoredTile tile;
  private final LabelTest holders;
  private final Tile.TextVisitor visitor;
  private final FoldedRuns runs;
  private final long[] parentheses;
  private final int[] codes;
  private final int[] path;
  private final Slice value = new Slice();

  SubtreeTexts(StoredTile tile, LabelTest holders, Tile.TextVisitor visitor) {
    this.tile = tile;
    this.holders = holders;
    this.visitor = visitor;
    runs = tile.runs();
    parentheses = tile.parentheses();
    codes = tile.sections.scratch.kept.ints(tile.rows());
    path = tile.sections.scratch.kept.ints(tile.rows());
    tile.labels(codes);
  }

  void visit(long[] tops) {
    int rows = tile.rows();
    int word = 0;
    int opens = 0;
    int gaps = 0;
    for (int row = Bits.next(tops, 0, rows); row >= 0; ) {
      for (; opens + Long.bitCount(parentheses[word]) <= row; word++) {
        opens += Long.bitCount(parentheses[word]);
        gaps += Long.bitCount(runs.filledIn(word));
      }
      int bit = Long.numberOfTrailingZeros(Long.expand(1L << row - opens, parentheses[word]));
      int gap = gaps + Long.bitCount(runs.filledIn(word) << ~bit);
      row = Bits.next(tops, visitSubtree(row, word << 6 | bit, gap), rows);
    }
  }

  /** Takes a row, its opening parenthesis and the first gap after that. Returns the next row. */
  private int visitSubtree(int top, int opening, int firstGap) {
    int row = top;
    int gap = firstGap;
    int depth = 0;
    for (int position = opening; position == opening || depth > 0; position++) {
      if (depth > 0 && runs.isFilled(position)) {
        visitRun(runs.runOf()[gap++], path[depth - 1]);
      }
      if (Bits.get(parentheses, position)) {
        visitRow(row);
        path[depth++] = row++;
      } else {
        visitor.close(path[--depth]);
      }
    }
    return row;
  }

  private void visitRow(int row) {
    visitor.open(row);
    int column = row == tile.hole() ? -1 : tile.labels.column(codes[row]);
    if (column >= 0
        && tile.column(column).has(row)
        && holders.matches(tile.labels.get(codes[row]))) {
      show(column, row);
    }
  }

  private void visitRun(int run, int owner) {
    for (int at = runs.starts[run]; at < runs.starts[run + 1]; at++) {
      int member = runs.members[at];
      if (member >= runs.firstBlank) {
        show(tile.header.get(Count.COLUMNS) - 1, member - runs.firstBlank);
      } else if ((member & 1) != 0) {
        show(tile.labels.column(tile.labels.firstField + (member >>> 1)), owner);
      }
    }
  }

  private void show(int column, int row) {
    tile.column(column).read(row, value);
    visitor.text(value);
  }
}
