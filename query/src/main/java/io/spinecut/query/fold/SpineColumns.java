package io.spinecut.query.fold;

import java.util.Arrays;

/**
 * Keeps down the columns of the matrix that a kernel carries up a spine. One that has become zero
 * stays so. Over max-plus, two that differ by a constant go on doing so, and a product of such
 * matrices soon has rank one or two.
 */
final class SpineColumns {
  private static final int GONE = -1;

  private final FoldKernel.Form form;
  private final long[] spine;
  private final int width;

  /** For each column of the matrix, the carried one that it follows, and what to add to that. */
  private final int[] followed;

  private final long[] offsets;
  private int carried;

  SpineColumns(FoldKernel.Form form, long[] spine) {
    this.form = form;
    this.spine = spine;
    width = form.matrices().width();
    followed = new int[width];
    Arrays.setAll(followed, column -> column);
    offsets = new long[width];
    carried = width;
  }

  /** How many of the first columns are in use, the constant one included. */
  int carried() {
    return carried;
  }

  void merge() {
    for (int column = carried - 1; column > 0; column--) {
      int head = firstCell(column);
      if (head == GONE) {
        drop(column, GONE, 0);
        continue;
      }
      for (int other = 1; other < column && form.isMaxPlus(); other++) {
        long offset = spine[head + column] - spine[head + other];
        if (!isZero(spine[head + other]) && differBy(column, other, offset)) {
          drop(column, other, offset);
          break;
        }
      }
    }
  }

  /** Puts every column back in its place. */
  void restore() {
    for (int row = 0; row < spine.length; row += width) {
      long[] cells = Arrays.copyOfRange(spine, row, row + width);
      for (int column = 1; column < width; column++) {
        spine[row + column] =
            followed[column] == GONE ? form.zero() : cells[followed[column]] + offsets[column];
      }
    }
  }

  /** The start of the first row in which a column isn't zero. */
  private int firstCell(int column) {
    for (int row = 0; row < spine.length; row += width) {
      if (!isZero(spine[row + column])) {
        return row;
      }
    }
    return GONE;
  }

  private boolean differBy(int column, int other, long offset) {
    for (int row = 0; row < spine.length; row += width) {
      long base = spine[row + other];
      if (isZero(base) ? !isZero(spine[row + column]) : base + offset != spine[row + column]) {
        return false;
      }
    }
    return true;
  }

  /** The last carried column takes the place of the dropped one. */
  private void drop(int dropped, int instead, long offset) {
    carried--;
    for (int column = 1; column < width; column++) {
      if (followed[column] == dropped) {
        followed[column] = instead;
        offsets[column] += offset;
      } else if (followed[column] == carried) {
        followed[column] = dropped;
      }
    }
    for (int row = 0; row < spine.length; row += width) {
      spine[row + dropped] = spine[row + carried];
    }
  }

  private boolean isZero(long value) {
    return form.isMaxPlus() ? FoldKernel.isMinusInfinity(value) : value == 0;
  }
}
