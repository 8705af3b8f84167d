package io.spinecut.query.kernel;

import io.spinecut.tree.Tile;
import java.util.Arrays;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;
import org.jspecify.annotations.Nullable;

/** The structure of one tile in the forms that kernels need, each derived on first use. */
public final class Shape {
  private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Integer> EIGHT_INTS = IntVector.SPECIES_256;
  private static final boolean HAS_EIGHT_LANES = INTS.length() >= 8;

  /** For each byte of parentheses, the depths of its opens relative to the byte's start. */
  private static final int[] OPEN_DEPTHS = new int[256 * 8];

  static {
    for (int bits = 0; bits < 256; bits++) {
      for (int at = 0, opens = 0; at < 8; at++) {
        if ((bits >>> at & 1) != 0) {
          OPEN_DEPTHS[bits * 8 + opens] = 2 * opens - at;
          opens++;
        }
      }
    }
  }

  private final Tile tile;
  private final Scratch scratch;
  private final int rows;
  private final int hole;
  private long @Nullable [] parentheses;
  private int @Nullable [] depths;
  private long @Nullable [] real;
  private long @Nullable [] parents;
  private long @Nullable [] roots;
  private long @Nullable [] spine;
  private int @Nullable [] ends;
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

  /** Each row's depth, 0 for a root, and then 0 on 64 more rows. */
  public int[] depths() {
    if (depths == null) {
      depths = scratch.ints();
      height = decode(parentheses(), rows, depths);
      Arrays.fill(depths, rows, rows + 64, 0);
    }
    return depths;
  }

  /** More than any row's depth, and at most the number of rows. */
  public int height() {
    depths();
    return height;
  }

  private static int decode(long[] parentheses, int rows, int[] depths) {
    int row = 0;
    int height = 0;
    for (int word = 0, words = Bits.words(2 * rows); word < words; word++) {
      long bits = parentheses[word];
      height = Math.max(height, 2 * row - 64 * word + 64);
      if (HAS_EIGHT_LANES) {
        for (int at = 0; at < 64; at += 8) {
          int eight = (int) (bits >>> at) & 255;
          IntVector.fromArray(EIGHT_INTS, OPEN_DEPTHS, eight * 8)
              .add(2 * row - 64 * word - at)
              .intoArray(depths, row);
          row += Integer.bitCount(eight);
        }
      } else {
        for (; bits != 0; bits &= bits - 1, row++) {
          depths[row] = 2 * row - 64 * word - Long.numberOfTrailingZeros(bits);
        }
      }
    }
    return Math.min(height, rows);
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
      roots = atDepth(0, 0, rows);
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

  /** For each row, the row after its last descendant. */
  public int[] ends() {
    if (ends == null) {
      int[] depth = depths();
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

  /** The row after the last descendant of one row, in time proportional to the distance. */
  int end(int row) {
    return nextAbove(depths()[row] + 1, row + 1);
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
      case PRECEDING_SIBLING -> atDepth(depths()[hole], holeParent() + 1, hole);
      case FOLLOWING_SIBLING -> atDepth(depths()[hole], hole + 1, nextAbove(depths()[hole], hole));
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
    int[] depth = depths();
    return depth[hole] == 0 ? -1 : previousAbove(depth[hole], hole);
  }

  /** The first row from {@code from} on whose depth is less than {@code limit}, or the end. */
  int nextAbove(int limit, int from) {
    int[] depth = depths();
    for (int row = from; row < rows; row += INTS.length()) {
      long bits = IntVector.fromArray(INTS, depth, row).compare(VectorOperators.LT, limit).toLong();
      if (bits != 0) {
        return row + Long.numberOfTrailingZeros(bits);
      }
    }
    return rows;
  }

  /** The last row before {@code to} whose depth is less than {@code limit}, or -1. */
  int previousAbove(int limit, int to) {
    int[] depth = depths();
    int row = to;
    for (; row >= INTS.length(); row -= INTS.length()) {
      int from = row - INTS.length();
      long bits =
          IntVector.fromArray(INTS, depth, from).compare(VectorOperators.LT, limit).toLong();
      if (bits != 0) {
        return from + 63 - Long.numberOfLeadingZeros(bits);
      }
    }
    do {
      row--;
    } while (row >= 0 && depth[row] >= limit);
    return row;
  }

  private long[] atDepth(int wanted, int from, int to) {
    int[] depth = depths();
    long[] mask = scratch.range(from, to);
    for (int word = from >>> 6, words = Bits.words(to); word < words; word++) {
      long bits = 0;
      for (int lane = 0; lane < 64; lane += INTS.length()) {
        bits |= IntVector.fromArray(INTS, depth, word * 64 + lane).eq(wanted).toLong() << lane;
      }
      mask[word] &= bits;
    }
    return mask;
  }
}
