package io.spinecut.tree.format.v3;

import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.bits.Planes;
import io.spinecut.tree.bits.Scratch;
import io.spinecut.tree.file.Packing;
import io.spinecut.tree.format.v3.TileHeader.Section;
import org.jspecify.annotations.Nullable;

/**
 * Where the folded nodes of a tile stand. Those between two of its parentheses are a <i>run</i>,
 * and fill the <i>gap</i> before the second. Records are alike, so a tile has few distinct runs.
 *
 * <p>A run is a list of <i>members</i>. Members {@code 2n} and {@code 2n + 1} are a field with the
 * nth of the fields' labels, without and with a value. Those after them are the distinct whitespace
 * texts.
 *
 * <p>The section holds how many gaps are filled and how many runs are distinct, the set of those
 * gaps, and each one's run as planes. Then, packed, come the runs' lengths and their 16-bit
 * members.
 */
final class FoldedRuns {
  /** The gaps of so few runs are counted on their planes, 64 at a time. */
  private static final int MAX_COUNTED_RUNS = 8;

  /** How many gaps are filled. They are numbered in order. */
  final int gaps;

  final int runs;
  final int firstBlank;

  /** Each gap's run. */
  final Planes planes;

  /** Where each run starts in {@link #members}, and the last ends. */
  final int[] starts;

  final int[] members;

  final int[] lengths;

  /** How many nodes each run has, the texts of its fields included. */
  final int[] nodes;

  private final StoredTile tile;
  private final Scratch scratch;

  /** The parentheses that follow a filled gap. */
  private final long[] filled;

  private int @Nullable [] runOf;
  private int @Nullable [] positions;
  private int @Nullable [] lastRows;
  private int @Nullable [] owners;

  FoldedRuns(StoredTile tile) {
    this.tile = tile;
    scratch = tile.sections.scratch;
    firstBlank = 2 * (tile.labels.endOfFields - tile.labels.firstField);
    byte[] bytes = tile.sections.read(Section.RUNS);
    gaps = tile.isFolded() ? Bytes.getInt(bytes, 0) : 0;
    runs = tile.isFolded() ? Bytes.getInt(bytes, 4) : 0;
    filled = scratch.kept.mask(2 * tile.rows());
    RowSets.read(bytes, 8, gaps, 2 * tile.rows(), filled);
    int start = 8 + RowSets.bytes(gaps, 2 * tile.rows());
    planes = new Planes(bytes, start, gaps, Planes.bitsFor(Math.max(0, runs - 1)));
    starts = scratch.kept.ints(runs + 1);
    lengths = scratch.kept.ints(runs);
    nodes = scratch.kept.ints(runs);
    starts[0] = 0;
    members = tile.isFolded() ? readRuns(bytes) : new int[0];
  }

  private int[] readRuns(byte[] bytes) {
    ByteReader in = Packing.unpack(bytes, planes.end(), scratch.kept::bytes);
    in.readSums(runs, starts);
    int[] all = scratch.kept.ints(starts[runs]);
    for (int run = 0; run < runs; run++) {
      int count = 0;
      for (int i = starts[run]; i < starts[run + 1]; i++) {
        all[i] = Bytes.getInt(in.array(), in.position() + 2 * i) & 0xFFFF;
        count += nodesIn(all[i]);
      }
      lengths[run] = starts[run + 1] - starts[run];
      nodes[run] = count;
    }
    return all;
  }

  /** The same as {@link #planes}, by gap. */
  int[] runOf() {
    if (runOf == null) {
      runOf = scratch.kept.ints(gaps);
      planes.unpack(runOf, scratch.temporary);
    }
    return runOf;
  }

  /** How many nodes fill a range of gaps. */
  int nodesOf(int from, int to) {
    int total = 0;
    if (runs > MAX_COUNTED_RUNS) {
      int[] byGap = runOf();
      for (int gap = from; gap < to; gap++) {
        total += nodes[byGap[gap]];
      }
      return total;
    }
    for (int word = from >>> 6; word < Bits.words(to); word++) {
      long left = word == from >>> 6 ? -1L << from : -1L;
      left &= word == to >>> 6 ? (1L << to) - 1 : -1L;
      for (int run = 0; run < runs; run++) {
        long alike = left;
        for (int bit = 0; bit < planes.bits(); bit++) {
          alike &= planes.word(bit, word) ^ ((run >>> bit & 1) - 1L);
        }
        total += nodes[run] * Long.bitCount(alike);
      }
    }
    return total;
  }

  /** 2 for a field with a value, and otherwise 1. */
  int nodesIn(int member) {
    return 1 + (member & (member - firstBlank) >>> 31);
  }

  /** How many filled gaps come before a parenthesis. */
  int gapsBefore(int position) {
    return Bits.rank(filled, position + 1);
  }

  /** Whether the gap just before a parenthesis is filled. */
  boolean isFilled(int position) {
    return Bits.get(filled, position);
  }

  /** The same for the 64 parentheses of a word. */
  long filledIn(int word) {
    return filled[word];
  }

  /** For each gap, how many parentheses come before it. */
  int[] positions() {
    if (positions == null) {
      positions = scratch.kept.ints(gaps);
      var _ = Bits.list(filled, 2 * tile.rows(), positions);
    }
    return positions;
  }

  /** For each gap, the last row that opens before it. */
  int[] lastRows() {
    if (lastRows == null) {
      int[] rows = scratch.kept.ints(gaps);
      int[] at = positions();
      int mark = scratch.temporary.mark();
      RankedMask opens = new RankedMask(tile.parentheses(), 2 * tile.rows(), scratch.temporary);
      for (int gap = 0; gap < gaps; gap++) {
        rows[gap] = opens.before(at[gap]) - 1;
      }
      scratch.temporary.release(mark);
      lastRows = rows;
    }
    return lastRows;
  }

  /** For each gap, the row whose children fill it. */
  int[] owners() {
    if (owners == null) {
      int[] rows = scratch.kept.ints(gaps);
      long[] parentheses = tile.parentheses();
      int mark = scratch.temporary.mark();
      int[] openAt = scratch.temporary.ints(tile.rows() + 2);
      // Nothing branches on the shape: what a close or an empty gap writes is written over later.
      for (int position = 0, depth = 0, row = 0, gap = 0; gap < gaps; position++) {
        int opens = (int) (parentheses[position >>> 6] >>> position) & 1;
        rows[gap] = openAt[depth];
        gap += (int) (filled[position >>> 6] >>> position) & 1;
        openAt[depth + 1] = row;
        row += opens;
        depth += 2 * opens - 1;
      }
      scratch.temporary.release(mark);
      owners = rows;
    }
    return owners;
  }
}
