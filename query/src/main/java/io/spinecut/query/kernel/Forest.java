package io.spinecut.query.kernel;

import java.util.Arrays;

/**
 * The forest that a {@link Selection} of a tile's rows make, in which a row's parent is its nearest
 * selected ancestor. Rows are numbered as in a packed column.
 *
 * @param depths each row's, 0 for a root, and then 0 on 128 more rows
 * @param height more than any depth, and at most the number of rows
 * @param hole its row, or -1
 */
@SuppressWarnings("ArrayRecordComponent")
public record Forest(int rows, char[] depths, int height, int hole) {
  static Forest of(long[] parentheses, int rows, int hole, Scratch scratch) {
    char[] depths = scratch.chars();
    int height = Depths.decode(parentheses, rows, depths);
    Arrays.fill(depths, rows, rows + 128, (char) 0);
    return new Forest(rows, depths, height, hole);
  }
}
