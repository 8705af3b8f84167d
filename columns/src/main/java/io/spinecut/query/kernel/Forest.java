package io.spinecut.query.kernel;

import io.spinecut.tree.bits.Bits;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The forest that a {@link Selection} of a tile's rows make, in which a row's parent is its nearest
 * selected ancestor. Rows are numbered as in a packed column. Each form is derived on first use.
 */
public final class Forest {
  private final Lazy<long[]> parentheses;
  private final @Nullable Shape whole;
  private final int rows;
  private final int hole;
  private final Scratch scratch;
  private long @Nullable [] parents;
  private char @Nullable [] depths;
  private boolean hasAllDepths;
  private int height;
  private int parentCount;
  private int bottom;
  private boolean isCaterpillar;

  /** The shape is given if these are all of its rows. */
  Forest(Supplier<long[]> tokens, @Nullable Shape whole, int rows, int hole, Scratch scratch) {
    this.parentheses =
        new Lazy<>(() -> {
          long[] found = tokens.get();
          found[Bits.words(2 * rows)] = 0;
          return found;
        });
    this.whole = whole;
    this.rows = rows;
    this.hole = hole;
    this.scratch = scratch;
  }

  public int rows() {
    return rows;
  }

  /** The hole's row, or -1. */
  public int hole() {
    return hole;
  }

  long[] parentheses() {
    return parentheses.get();
  }

  /** Each row's depth, 0 for a root, and then 0 on 128 more rows. */
  public char[] depths() {
    if (depths == null || !hasAllDepths) {
      depths = scratch.chars();
      hasAllDepths = true;
      height = Depths.decode(parentheses(), 0, 0, rows, depths);
      Arrays.fill(depths, rows, rows + 128, (char) 0);
    }
    return depths;
  }

  /** More than any depth, and at most the number of rows. */
  public int height() {
    var _ = depths();
    return height;
  }

  /** The rows that have a child row, if only the hole. */
  long[] parents() {
    if (parents == null) {
      Shape linked = whole != null && whole.hasStoredLinks() ? whole : null;
      parents = linked != null ? linked.parents() : findParents();
      parentCount = Bits.count(parents, rows);
      bottom = Bits.last(parents, rows) + 1;
      isCaterpillar =
          linked != null
              ? linked.isDescentUpTo(bottom)
              : Bits.rank(parentheses(), bottomOpen()) == bottom;
    }
    return parents;
  }

  private long[] findParents() {
    long[] tokens = parentheses();
    long[] next = scratch.parentheses();
    for (int word = 0, words = Bits.words(2 * rows); word < words; word++) {
      next[word] = tokens[word] >>> 1 | tokens[word + 1] << 63;
    }
    long[] found = scratch.mask();
    Bits.extract(next, tokens, 2 * rows, found);
    return found;
  }

  /** Which places of the postorder hold leaves. */
  long[] leavesInPostorder() {
    long[] tokens = parentheses();
    long[] afterOpens = scratch.parentheses();
    long[] closes = scratch.parentheses();
    for (int word = 0, words = Bits.words(2 * rows); word < words; word++) {
      afterOpens[word] = tokens[word] << 1 | (word == 0 ? 0 : tokens[word - 1] >>> 63);
      closes[word] = ~tokens[word];
    }
    long[] leaves = scratch.mask();
    Bits.extract(afterOpens, closes, 2 * rows, leaves);
    return leaves;
  }

  /**
   * Whether the rows with children lie on one path, as the records of a version chain do. Sums
   * along that path need no stack.
   */
  boolean isCaterpillar() {
    var _ = parents();
    return isCaterpillar;
  }

  /** Whether there is a hole, and every row with children is above it. */
  public boolean hasOnlyLeavesOffSpine() {
    return hole >= 0 && hole >= bottom() && isCaterpillar() && isBesideBottom(hole);
  }

  int parentCount() {
    var _ = parents();
    return parentCount;
  }

  /** The row after the last that has children. */
  int bottom() {
    var _ = parents();
    return bottom;
  }

  /** The depths of a caterpillar's rows from its {@link #bottom} on. */
  char[] lowerDepths() {
    if (depths == null) {
      int open = bottomOpen();
      int row = Bits.rank(parentheses(), open & -64);
      depths = scratch.chars();
      var _ = Depths.decode(parentheses(), open >>> 6, row, rows, depths);
    }
    return depths;
  }

  /** Whether only leaves open and close between a caterpillar's bottom row and a later one. */
  private boolean isBesideBottom(int row) {
    int open = bottomOpen() + 2 * (row - bottom());
    return Bits.rank(parentheses(), open + 1) == row + 1;
  }

  /** The place of the bottom row's open, if only leaves close before it. */
  private int bottomOpen() {
    return 2 * bottom() - parentCount();
  }

  /** For each row, the row after its last descendant, as a new array. */
  public int[] ends() {
    char[] depth = depths();
    int[] path = scratch.ints();
    int[] ends = scratch.ints();
    int open = 0;
    for (int row = 0; row <= rows; row++) {
      while (open > depth[row]) {
        ends[path[--open]] = row;
      }
      path[open++] = row;
    }
    return ends;
  }
}
