package io.spinecut.tree.write;

import io.spinecut.tree.TileSums;
import io.spinecut.tree.TileSums.Range;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.ByteWriter;
import io.spinecut.tree.bits.Marks;
import io.spinecut.tree.bits.PlaneWriter;
import io.spinecut.tree.format.v3.TileAppendix;
import java.util.Arrays;

/** Works out a tile's {@link TileAppendix}. Rows that are all roots have no links or sums. */
final class AppendixEncoder {
  /** The links are left out if they would make a tile larger by more than one part in so many. */
  private static final int LINKS_SHARE = 5;

  /** A column with more rows than this to a number isn't worth a pass over all of them. */
  private static final int SPARSE = 16;

  private static final int MAX_SUMMED_COLUMNS = 16;

  private final CodedRows tile;
  private final ByteWriter sums = new ByteWriter();
  private final Marks marks = new Marks();
  private int summedColumns;
  private long[] links = {};
  private long[] byRow = {};
  private long[] stack = {};
  private int[] awaited = {};

  AppendixEncoder(CodedRows tile) {
    this.tile = tile;
  }

  /** Whether {@link #addSums} has a use for a column of so many numbers on some rows. */
  boolean wantsSums(int numbers, long[] holders) {
    return tile.roots < tile.rows
        && SPARSE * numbers >= tile.rows
        && summedColumns < MAX_SUMMED_COLUMNS
        && seemsToNest(holders);
  }

  /** Numbers at one depth, as those of flat records are, have no paths. It tries a row a word. */
  private boolean seemsToNest(long[] holders) {
    int[] depths = tile.shape.rows().depths;
    int first = tile.shape.from();
    int last = depths[first + Bits.last(holders, tile.rows)];
    for (int word = 0; word < Bits.words(tile.rows); word++) {
      if (holders[word] != 0
          && depths[first + 64 * word + Long.numberOfTrailingZeros(holders[word])] != last) {
        return true;
      }
    }
    return false;
  }

  /** Takes a column's numbers, whose sums fit in longs, and the mask of their rows. */
  void addSums(int column, long[] numbers, int count, long[] holders) {
    reserve();
    if (count < tile.rows) {
      Bits.spread(numbers, holders, tile.rows, byRow);
    }
    long[] values = count < tile.rows ? byRow : numbers;
    int[] depths = tile.shape.rows().depths;
    int first = tile.shape.from();
    int end = tile.hole + 1;
    stack[0] = 0;
    Range before = descend(depths, first, values, stack, 0, end, new Range(0, 0));
    long aboveHole = end == 0 ? 0 : stack[depths[first + tile.hole] - depths[first]];
    Range above = descend(depths, first, values, stack, end, tile.rows, before);
    Arrays.fill(stack, 0, Math.min(tile.depths, tile.rows) + 2, 0);
    Range below = ascend(depths, first, values, stack, tile.rows);
    TileAppendix.writeSums(column, new TileSums(above, below, aboveHole, stack[0]), sums);
    summedColumns++;
  }

  /** Widens a range by some rows' sums. The stack has what each depth sees above itself. */
  private static Range descend(
      int[] depths, int first, long[] values, long[] stack, int from, int to, Range known) {
    long least = known.least();
    long greatest = known.greatest();
    for (int row = from, top = depths[first]; row < to; row++) {
      int depth = depths[first + row] - top;
      long sum = stack[depth] + values[row];
      stack[depth + 1] = sum;
      least = Math.min(least, sum);
      greatest = Math.max(greatest, sum);
    }
    return new Range(least, greatest);
  }

  /** The stack starts with zeros, and is left with the total at depth 0. */
  private static Range ascend(int[] depths, int first, long[] values, long[] stack, int rows) {
    long least = 0;
    long greatest = 0;
    for (int row = rows - 1, top = depths[first]; row >= 0; row--) {
      int depth = depths[first + row] - top;
      long below = stack[depth + 1];
      long sum = below + values[row];
      stack[depth + 1] = 0;
      stack[depth] += sum;
      if (sum < least || sum > greatest || below < least || below > greatest) {
        least = Math.min(least, Math.min(sum, below));
        greatest = Math.max(greatest, Math.max(sum, below));
      }
    }
    return new Range(least, greatest);
  }

  /** Stores the links after the columns, and writes the appendix up to its paths. */
  void write(TileOutput out, boolean hasPaths) {
    if (tile.roots < tile.rows) {
      int words = Bits.words(tile.rows);
      int hasChild = -1;
      int hasNextSibling = -1;
      if (LINKS_SHARE * 16 * words <= out.body().size()) {
        findLinks(words);
        hasChild = out.addSet(links);
        System.arraycopy(links, words, links, 0, words);
        hasNextSibling = out.addSet(links);
      }
      TileAppendix.write(hasChild, hasNextSibling, sums, out.appendix);
    } else if (hasPaths || out.hasParts()) {
      TileAppendix.write(-1, -1, sums, out.appendix);
    }
    sums.clear();
    summedColumns = 0;
  }

  /** Writes the two masks one after the other. Each row sets the one link that leads to it. */
  private void findLinks(int words) {
    reserve();
    int[] depths = tile.shape.rows().depths;
    int[] linkTo = awaited;
    int first = tile.shape.from();
    int top = depths[first];
    int siblings = 64 * words;
    byte[] marked = marks.begin(2 * siblings + 1);
    linkTo[0] = 2 * siblings;
    for (int row = 0, rows = tile.rows; row < rows; row++) {
      int depth = depths[first + row] - top;
      marked[linkTo[depth]] = 1;
      linkTo[depth] = siblings + row;
      linkTo[depth + 1] = row;
    }
    marks.finish(2 * siblings, links);
  }

  private void reserve() {
    if (awaited.length < tile.rows + PlaneWriter.SPARE) {
      awaited = new int[tile.rows + tile.rows / 4 + PlaneWriter.SPARE];
      stack = new long[awaited.length];
      byRow = new long[awaited.length];
      links = new long[2 * Bits.words(awaited.length)];
    }
  }
}
