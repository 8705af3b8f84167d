package io.spinecut.tree.write;

import io.spinecut.tree.Numeral;
import java.util.Arrays;

/** The numbers of one column as they were read, in the {@linkplain Numeral#pieces pieces}. */
final class Pieces {
  long[] unscaled = {};
  int[] scales = {};

  /** Which number each piece belongs to. */
  int[] owners = {};

  int count;
  int numbers;
  int lowestScale;
  int highestScale;

  void clear() {
    count = 0;
    numbers = 0;
    lowestScale = Integer.MAX_VALUE;
    highestScale = Integer.MIN_VALUE;
  }

  void add(long integer) {
    addPiece(integer, 0);
    numbers++;
  }

  void add(Numeral numeral) {
    for (int piece = 0; piece < numeral.pieces(); piece++) {
      addPiece(numeral.unscaled(piece), numeral.scale(piece));
    }
    numbers++;
  }

  private void addPiece(long value, int scale) {
    if (count == unscaled.length) {
      unscaled = Arrays.copyOf(unscaled, count + count / 2 + 1024);
      scales = Arrays.copyOf(scales, unscaled.length);
      owners = Arrays.copyOf(owners, unscaled.length);
    }
    unscaled[count] = value;
    scales[count] = scale;
    owners[count++] = numbers;
    lowestScale = Math.min(lowestScale, scale);
    highestScale = Math.max(highestScale, scale);
  }
}
