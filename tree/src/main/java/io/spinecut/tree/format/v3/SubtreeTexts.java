package io.spinecut.tree.format.v3;

import io.spinecut.tree.LabelTest;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Slice;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.bits.Scratch;
import io.spinecut.tree.format.v3.TileHeader.Count;
import org.jspecify.annotations.Nullable;

/** Reads the text below a few rows of a stored tile, at no cost for its other folded nodes. */
final class SubtreeTexts {
  private static final LabelTest FRAGMENTS = LabelTest.of(NodeKind.TEXT, NodeKind.TEXT_FRAGMENT);
  private static final int FIRST_BYTES = 1 << 12;

  private final StoredTile tile;
  private final Scratch.Pool kept;
  private final byte[] inHole;
  private final int[] starts;
  private final int[] ends;
  private final FoldedRuns runs;
  private final long[] parentheses;

  /** The rows that have text of their own. */
  private final long[] holders;

  private final int[] codes;
  private final int[] path;

  /** By member, once it has been met: the column of a field's values, or the whitespace. */
  private final @Nullable StoredColumn[] fields;

  private final @Nullable Slice[] blanks;
  private final Slice value = new Slice();
  private byte[] text;
  private int size;

  SubtreeTexts(StoredTile tile, byte[] inHole, int[] starts, int[] ends) {
    this.tile = tile;
    this.inHole = inHole;
    this.starts = starts;
    this.ends = ends;
    kept = tile.sections.scratch.kept;
    runs = tile.runs();
    parentheses = tile.parentheses();
    holders = kept.mask(tile.rows());
    tile.select(FRAGMENTS, holders);
    Bits.or(tile.textOwners(), holders, tile.rows());
    codes = kept.ints(tile.rows());
    tile.labels(codes);
    path = kept.ints(tile.rows());
    fields = new StoredColumn[runs.firstBlank];
    blanks = new Slice[tile.hasFoldedText() ? blankColumn().rows() : 0];
    text = kept.bytes(FIRST_BYTES);
  }

  byte[] join(long[] tops) {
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
    return text;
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
        ends[path[--depth]] = size;
      }
    }
    return row;
  }

  private void visitRow(int row) {
    starts[row] = size;
    if (row == tile.hole()) {
      append(value.set(inHole, 0, inHole.length));
    } else if (Bits.get(holders, row)) {
      int number = tile.labels.column(codes[row]);
      if (number >= 0 && tile.column(number).has(row)) {
        tile.column(number).read(row, value);
        append(value);
      }
    }
  }

  private void visitRun(int run, int owner) {
    for (int at = runs.starts[run]; at < runs.starts[run + 1]; at++) {
      int member = runs.members[at];
      if (member >= runs.firstBlank) {
        append(blank(member - runs.firstBlank));
      } else if ((member & 1) != 0) {
        field(member).read(owner, value);
        append(value);
      }
    }
  }

  private StoredColumn field(int member) {
    StoredColumn column = fields[member];
    if (column == null) {
      column = tile.column(tile.labels.column(tile.labels.firstField + (member >>> 1)));
      fields[member] = column;
    }
    return column;
  }

  private Slice blank(int number) {
    Slice blank = blanks[number];
    if (blank == null) {
      blank = new Slice();
      blankColumn().read(number, blank);
      blanks[number] = blank;
    }
    return blank;
  }

  private StoredColumn blankColumn() {
    return tile.column(tile.header.get(Count.COLUMNS) - 1);
  }

  private void append(Slice more) {
    int length = more.length();
    if (length > text.length - Bytes.SLACK - size) {
      byte[] longer = kept.bytes(Math.addExact(size, length));
      System.arraycopy(text, 0, longer, 0, size);
      text = longer;
    }
    Bytes.copy(more.bytes(), more.start(), text, size, length);
    size += length;
  }
}
