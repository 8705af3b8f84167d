package io.spinecut.tree.format.v3;

import io.spinecut.tree.LabelTest;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.Scratch;
import io.spinecut.tree.format.v3.TileHeader.Count;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Counts the nodes of a stored tile that come before its rows and its folded nodes. */
final class TileRanks {
  static final LabelTest NOT_NODES =
      LabelTest.of(NodeKind.TEXT_FRAGMENT, NodeKind.NOTE_FRAGMENT, NodeKind.HOLE);

  private final StoredTile tile;
  private final Scratch scratch;
  private @Nullable Placement all;
  private int countedGaps;
  private int countedNodes;

  TileRanks(StoredTile tile) {
    this.tile = tile;
    scratch = tile.sections.scratch;
  }

  /** The rank of every row and every gap. */
  Placement all() {
    if (all == null) {
      int[] sizes = expandedSizes();
      int mark = scratch.temporary.mark();
      add(-1, notNodes(), sizes);
      scratch.temporary.release(mark);
      all = new Placement(tile, sizes, /* withTexts= */ true);
    }
    return all;
  }

  /** A new array with 1 for each row, and 1 more for each of its attributes and an own text. */
  int[] expandedSizes() {
    int[] sizes = scratch.kept.ints(tile.rows());
    Arrays.fill(sizes, 0, tile.rows(), 1);
    forEachCell(mask -> add(1, mask, sizes), row -> sizes[row]++);
    return sizes;
  }

  long ofRow(int row) {
    if (all != null) {
      return all.ofRow[row];
    }
    return before(row, tile.isFolded() ? tile.runs().gapsBefore(opening(row)) : 0);
  }

  /** The rank of a row's field whose member lies in a range, or 0 if it has none. */
  long ofField(int row, int firstMember, int endMember) {
    FoldedRuns runs = tile.runs();
    long[] parentheses = tile.parentheses();
    int position = opening(row) + 1;
    for (int depth = 1, gap = runs.gapsBefore(position - 1); depth > 0; position++) {
      // Deep below the row, no word has a gap of its own.
      for (; depth > Long.SIZE + 1 && (position & 63) == 0; position += Long.SIZE) {
        depth += 2 * Long.bitCount(parentheses[position >>> 6]) - Long.SIZE;
        gap += Long.bitCount(runs.filledIn(position >>> 6));
      }
      if (runs.isFilled(position)) {
        int run = runs.runOf()[gap];
        for (int i = runs.starts[run], offset = 0; depth == 1 && i < runs.starts[run + 1]; i++) {
          if (runs.members[i] >= firstMember && runs.members[i] < endMember) {
            return before(Bits.rank(parentheses, position), gap) + offset;
          }
          offset += runs.nodesIn(runs.members[i]);
        }
        gap++;
      }
      depth += Bits.get(parentheses, position) ? 1 : -1;
    }
    return 0;
  }

  /** How many fields whose member lies in a range come before a row. */
  int fieldsBefore(int row, int firstMember, int endMember) {
    FoldedRuns runs = tile.runs();
    int mark = scratch.temporary.mark();
    long[] holders = scratch.temporary.mask(runs.runs);
    Bits.clearAll(holders, runs.runs);
    for (int run = 0; run < runs.runs; run++) {
      for (int i = runs.starts[run]; i < runs.starts[run + 1]; i++) {
        if (runs.members[i] >= firstMember && runs.members[i] < endMember) {
          Bits.set(holders, run);
        }
      }
    }
    long[] gaps = scratch.temporary.mask(runs.gaps);
    runs.planes.select(holders, runs.runs, gaps, scratch.temporary);
    int count = Bits.rank(gaps, runs.gapsBefore(opening(row)));
    scratch.temporary.release(mark);
    return count;
  }

  /** The nodes of so many rows and gaps from the first. */
  long before(int rows, int gaps) {
    long[] rank = {rows};
    int mark = scratch.temporary.mark();
    rank[0] -= Bits.rank(notNodes(), rows);
    scratch.temporary.release(mark);
    forEachCell(mask -> rank[0] += Bits.rank(mask, rows), owner -> rank[0] += owner < rows ? 1 : 0);
    if (gaps > 0) {
      rank[0] += nodesInGaps(gaps);
    }
    return rank[0];
  }

  /** The nodes of so many gaps from the first. It counts on from the last answer. */
  private int nodesInGaps(int gaps) {
    int between = tile.runs().nodesOf(Math.min(gaps, countedGaps), Math.max(gaps, countedGaps));
    countedNodes += gaps < countedGaps ? -between : between;
    countedGaps = gaps;
    return countedNodes;
  }

  /** Which parenthesis opens a row. */
  private int opening(int row) {
    long[] parentheses = tile.parentheses();
    int word = 0;
    int left = row;
    for (; left >= Long.bitCount(parentheses[word]); word++) {
      left -= Long.bitCount(parentheses[word]);
    }
    return word << 6 | Long.numberOfTrailingZeros(Long.expand(1L << left, parentheses[word]));
  }

  /** A temporary mask. */
  private long[] notNodes() {
    long[] mask = scratch.temporary.mask(tile.rows());
    tile.select(NOT_NODES, mask);
    return mask;
  }

  /** Gives the rows of the attributes and of the own texts, as masks or one by one. */
  private void forEachCell(Consumer<long[]> masks, IntConsumer singles) {
    masks.accept(tile.textOwners());
    TileHeader header = tile.header;
    if (header.get(Count.POOLED) > 0) {
      Arrays.stream(tile.attributes().rows, 0, tile.attributes().count).forEach(singles);
      return;
    }
    for (int column = header.get(Count.VALUE_COLUMNS);
        column < header.get(Count.ROW_COLUMNS);
        column++) {
      masks.accept(tile.sections.column(column).present());
    }
  }

  private void add(int amount, long[] mask, int[] into) {
    for (int word = 0, words = Bits.words(tile.rows()); word < words; word++) {
      for (long bits = mask[word]; bits != 0; bits &= bits - 1) {
        into[word << 6 | Long.numberOfTrailingZeros(bits)] += amount;
      }
    }
  }
}
