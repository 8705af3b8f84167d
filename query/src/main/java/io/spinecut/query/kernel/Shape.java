package io.spinecut.query.kernel;

import io.spinecut.tree.Tile;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The structure of one tile in the forms that kernels need, each derived on first use. */
public final class Shape {
  private final Tile tile;
  private final Scratch scratch;
  private final int rows;
  private final int hole;
  private long @Nullable [] parentheses;
  private char @Nullable [] depths;
  private long @Nullable [] real;
  private long @Nullable [] parents;
  private long @Nullable [] roots;
  private long @Nullable [] spine;
  private int @Nullable [] ends;
  private int @Nullable [] parentRows;
  private int height;

  public Shape(Tile tile, Scratch scratch) {
    this.tile = tile;
    this.scratch = scratch;
    this.rows = tile.rows();
    this.hole = tile.hole();
  }

  public Scratch scratch() {
    return scratch;
  }

  public int rows() {
    return rows;
  }

  /** The hole's row, or -1. */
  public int hole() {
    return hole;
  }

  long[] parentheses() {
    if (parentheses == null) {
      parentheses = scratch.parentheses();
      tile.parentheses(parentheses);
    }
    return parentheses;
  }

  /** Each row's depth, 0 for a root, and then 0 on 128 more rows. */
  public char[] depths() {
    if (depths == null) {
      depths = scratch.chars();
      height = Depths.decode(parentheses(), rows, depths);
      Arrays.fill(depths, rows, rows + 128, (char) 0);
    }
    return depths;
  }

  /** More than any row's depth, and at most the number of rows. */
  public int height() {
    depths();
    return height;
  }

  /** Every row but the hole. */
  public long[] real() {
    if (real == null) {
      real = hole < 0 ? scratch.all() : scratch.copy(scratch.all());
      if (hole >= 0) {
        Bits.clear(real, hole);
      }
    }
    return real;
  }

  /** The rows that have a child row, if only the hole. */
  public long[] parents() {
    if (parents == null) {
      long[] tokens = parentheses();
      long[] mask = scratch.emptyMask();
      for (int word = 0, row = 0, words = Bits.words(2 * rows); word < words; word++) {
        long opens = tokens[word];
        long next = opens >>> 1 | (word + 1 < words ? tokens[word + 1] << 63 : 0);
        long bits = Long.compress(next, opens);
        mask[row >>> 6] |= bits << row;
        mask[(row >>> 6) + 1] = bits >>> 1 >>> ~row;
        row += Long.bitCount(opens);
      }
      parents = mask;
    }
    return parents;
  }

  /** The rows at the top, the hole included if it is there. */
  public long[] roots() {
    if (roots == null) {
      roots = atMost(0, 0, rows);
    }
    return roots;
  }

  /** The hole's ancestors. */
  public long[] spine() {
    if (spine == null) {
      spine =
          hole < 0 ? scratch.none() : MaskScans.ancestorsOf(this, scratch.range(hole, hole + 1));
    }
    return spine;
  }

  /** Each row's parent, or for a root the number of rows. */
  int[] parentRows() {
    if (parentRows == null) {
      parentRows = scratch.ints();
      findParents(depths(), scratch.ints(), parentRows, rows);
    }
    return parentRows;
  }

  private static void findParents(char[] depths, int[] path, int[] into, int rows) {
    path[0] = rows;
    for (int row = 0; row < rows; row++) {
      int depth = depths[row];
      into[row] = path[depth];
      path[depth + 1] = row;
    }
  }

  /**
   * The rows for a kernel with a stack indexed by depth to visit: those of the mask and every
   * parent. A leaf that adds nothing and whose result isn't wanted can be left out, and in JSON
   * most are such.
   */
  public Visits visits(long[] wanted) {
    long[] mask = scratch.or(wanted, parents());
    if (hole >= 0) {
      Bits.set(mask, hole);
    }
    int count = scratch.count(mask);
    if (count > rows - rows / 4) {
      return new Visits(scratch.ascending(), rows, hole);
    }
    int[] listed = scratch.ints();
    for (int word = 0, at = 0, words = Bits.words(rows); word < words; word++) {
      for (long bits = mask[word]; bits != 0; bits &= bits - 1) {
        listed[at++] = word << 6 | Long.numberOfTrailingZeros(bits);
      }
    }
    return new Visits(listed, count, hole < 0 ? -1 : Arrays.binarySearch(listed, 0, count, hole));
  }

  /** Some rows in order, and the index among them of the hole, or -1. */
  public record Visits(int[] rows, int count, int hole) {
    /** Whether they are the first {@code count} rows. */
    boolean isEveryRow() {
      return count == 0 || rows[count - 1] == count - 1;
    }
  }

  /** For each row, the row after its last descendant. */
  public int[] ends() {
    if (ends == null) {
      char[] depth = depths();
      int[] path = scratch.ints();
      ends = scratch.ints();
      int open = 0;
      for (int row = 0; row <= rows; row++) {
        while (open > depth[row]) {
          ends[path[--open]] = row;
        }
        path[open++] = row;
      }
    }
    return ends;
  }

  /** The rows that the nodes filling the hole's top level see on an axis. */
  public long[] seenFromHole(Axis axis) {
    if (hole < 0) {
      return scratch.none();
    }
    return switch (axis) {
      case CHILD, DESCENDANT -> scratch.none();
      case ANCESTOR -> spine();
      case PARENT -> scratch.range(Math.max(holeParent(), 0), holeParent() + 1);
      case PRECEDING_SIBLING -> besideHole(holeParent() + 1, hole);
      case FOLLOWING_SIBLING -> besideHole(hole + 1, holeParentEnd());
      case BEFORE -> scratch.range(0, hole);
      case AFTER -> scratch.range(hole + 1, rows);
    };
  }

  /** The rows that a node around the tile can see on an axis. */
  public long[] seenFromOutside(Axis axis) {
    return switch (axis) {
      case PARENT, ANCESTOR -> scratch.none();
      case CHILD, PRECEDING_SIBLING, FOLLOWING_SIBLING -> scratch.and(roots(), real());
      case DESCENDANT, BEFORE, AFTER -> real();
    };
  }

  /** Whether the hole has no parent in this tile. */
  public boolean holeIsRoot() {
    return hole >= 0 && depths()[hole] == 0;
  }

  private int holeParent() {
    return holeIsRoot() ? -1 : Depths.previousAtMost(depths(), depths()[hole] - 1, hole);
  }

  /** The hole's siblings in a range of rows, none of which is above it. */
  private long[] besideHole(int from, int to) {
    return atMost(depths()[hole], from, to);
  }

  private int holeParentEnd() {
    return holeIsRoot() ? rows : Depths.nextAtMost(depths(), depths()[hole] - 1, hole);
  }

  private long[] atMost(int depth, int from, int to) {
    long[] mask = scratch.range(from, to);
    Depths.retainAtMost(depths(), depth, mask, from, to);
    return mask;
  }
}
