package io.spinecut.tree;

/**
 * How large tiles get, and how their text may be stored. Only tests need other sizes.
 *
 * @param rows the rows that a tile aims at; names, attributes, folded nodes and text count against
 *     it too, for less
 * @param fragmentBytes content longer than this is split into fragments
 * @param alphabets whether strings may be stored as planes, whose code is slow until it has been
 *     compiled. A process that soon ends does better with native LZ4, and without {@link TilePaths}
 */
public record TileLimits(int rows, int fragmentBytes, boolean alphabets) {
  public static final TileLimits DEFAULT = new TileLimits(32_768, 1 << 18);

  /** The most nodes, and bytes of text, that a tile aims at for each row of its aim. */
  public static final int NODES_PER_ROW = 7;

  public static final int TEXT_BYTES_PER_ROW = 88;

  /** How many times its aim a tile may aim at before it is folded. It may pass that by half. */
  public static final int MOST_GROWTH = 5;

  static final int MAX_AIM = 40_000;

  private static final int LONGEST_CHARACTER = 4;

  public TileLimits {
    if (rows < 1
        || rows > MAX_AIM
        || fragmentBytes < LONGEST_CHARACTER
        || fragmentBytes > 1 << 20) {
      throw new IllegalArgumentException("rows " + rows + ", fragment bytes " + fragmentBytes);
    }
  }

  public TileLimits(int rows, int fragmentBytes) {
    this(rows, fragmentBytes, /* alphabets= */ true);
  }

  public TileLimits withoutAlphabets() {
    return new TileLimits(rows, fragmentBytes, /* alphabets= */ false);
  }

  public static TileLimits ofRows(int rows) {
    return new TileLimits(rows, DEFAULT.fragmentBytes);
  }
}
