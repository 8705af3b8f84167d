package io.spinecut.bench.designs;

import io.spinecut.query.kernel.Shape;
import io.spinecut.tree.bits.Bits;
import java.util.Arrays;

/**
 * A tile's rows in an order in which vertical scans need no stack. A tall tile starts with its
 * longest path, the <i>spine</i>. The other roots follow. Then each word of 64 slots, in turn,
 * appends the first children of its rows and then their next siblings, leaving out the spine. What
 * a word appends never falls in that word, so slots stay empty where the forest is narrow.
 */
final class LevelOrder {
  private static final int SHORTEST_SPINE = 64;
  private static final int NONE = -1;

  /** Each slot's row in preorder, or -1. */
  int[] rowAt = new int[256];

  int words;
  int spineRows;

  /** The slots before this one, the spine's apart, hold roots. */
  int rootsEnd;

  // By word: the slots with a child and with a next sibling, and where those are appended.
  long[] withChild = {};
  long[] withSibling = {};
  int[] starts = {};

  private int[] firstChild = {};
  private int[] nextSibling = {};

  void arrange(Shape shape) {
    int rows = shape.rows();
    char[] depths = shape.depths();
    link(depths, shape.ends(), rows);
    takeSpine(depths, rows);
    int count = 64 * Bits.words(spineRows);
    reserve(count + rows);
    Arrays.fill(rowAt, spineRows, count, NONE);
    for (int root = 0; root < rows; root = shape.ends()[root]) {
      rowAt[count] = root;
      count += spineRows > 0 && root == rowAt[0] ? 0 : 1;
    }
    rootsEnd = count;
    for (words = 0; 64 * words < count; words++) {
      count = append(words, count);
    }
    Arrays.fill(rowAt, count, 64 * words, NONE);
  }

  int slots() {
    return 64 * words;
  }

  /** A column in preorder as one in this order, with 0 in the empty slots. */
  int[] reorder(int[] byRow, int[] into) {
    for (int slot = 0; slot < slots(); slot++) {
      into[slot] = byRow[Math.max(0, rowAt[slot])] & ~(rowAt[slot] >> 31);
    }
    return into;
  }

  long[] reorder(long[] mask) {
    long[] moved = new long[words + LevelScans.SPARE];
    for (int slot = 0; slot < slots(); slot++) {
      if (rowAt[slot] >= 0 && Bits.get(mask, rowAt[slot])) {
        Bits.set(moved, slot);
      }
    }
    return moved;
  }

  private void link(char[] depths, int[] ends, int rows) {
    if (firstChild.length < rows) {
      firstChild = new int[2 * rows];
      nextSibling = new int[2 * rows];
    }
    for (int row = 0; row < rows; row++) {
      int end = ends[row];
      firstChild[row] = row + 1 | (end - row - 2) >> 31;
      nextSibling[row] = end | (depths[end] - depths[row] | depths[row] - 1) >> 31;
    }
  }

  /** Lists the spine, and takes each of its rows out of its parent's children. */
  private void takeSpine(char[] depths, int rows) {
    int deepest = 0;
    for (int row = 0; row < rows; row++) {
      deepest = depths[row] > depths[deepest] ? row : deepest;
    }
    spineRows = depths[deepest] < SHORTEST_SPINE ? 0 : depths[deepest] + 1;
    reserve(spineRows);
    for (int row = deepest, depth = spineRows - 1; depth >= 0; row--) {
      rowAt[depth] = row;
      depth -= depths[row] == depth ? 1 : 0;
    }
    for (int depth = 1; depth < spineRows; depth++) {
      int row = rowAt[depth];
      int[] links = firstChild;
      int from = rowAt[depth - 1];
      for (; links[from] != row; links = nextSibling) {
        from = links[from];
      }
      links[from] = nextSibling[row];
      nextSibling[row] = NONE;
    }
  }

  /** Returns how many slots are taken after a word has appended its rows. */
  private int append(int word, int count) {
    int end = Math.min(count, 64 * word + 64);
    int start = Math.max(count, 64 * word + 64);
    reserve(start + 128);
    Arrays.fill(rowAt, count, start, NONE);
    starts[word] = start;
    withChild[word] = follow(firstChild, 64 * word, end, start);
    int middle = start + Long.bitCount(withChild[word]);
    withSibling[word] = follow(nextSibling, 64 * word, end, middle);
    int taken = middle + Long.bitCount(withSibling[word]);
    return taken > start ? taken : count;
  }

  /** Appends the rows that some slots link to, and returns the mask of those that have a link. */
  private long follow(int[] links, int from, int to, int start) {
    long having = 0;
    for (int slot = from, next = start; slot < to; slot++) {
      int linked = links[Math.max(0, rowAt[slot])] | rowAt[slot] >> 31;
      rowAt[next] = linked;
      next += ~linked >>> 31;
      having |= (long) (~linked >>> 31) << slot;
    }
    return having;
  }

  private void reserve(int slots) {
    if (starts.length * 64 < slots + 128) {
      int capacity = 2 * Bits.words(slots + 128);
      rowAt = Arrays.copyOf(rowAt, 64 * capacity);
      withChild = Arrays.copyOf(withChild, capacity);
      withSibling = Arrays.copyOf(withSibling, capacity);
      starts = Arrays.copyOf(starts, capacity);
    }
  }
}
