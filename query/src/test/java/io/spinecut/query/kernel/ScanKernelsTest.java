package io.spinecut.query.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.BitSet;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Each scan kernel against the definition of its axis, at sizes around a vector and a word. */
class ScanKernelsTest {
  private static final int[] SIZES = {
    1, 2, 3, 15, 16, 17, 31, 32, 33, 63, 64, 65, 128, 129, 300, 700
  };
  private static final double[] DENSITIES = {0.01, 0.2, 0.9, 1};

  private final SplittableRandom random = new SplittableRandom(7);

  @ParameterizedTest
  @EnumSource(Axis.class)
  void masksMatchTheDefinition(Axis axis) {
    for (int trial = 0; trial < 12 * SIZES.length; trial++) {
      RandomTile tile = RandomTile.of(random, SIZES[trial % SIZES.length]);
      Shape shape = tile.shape();
      double density = DENSITIES[random.nextInt(DENSITIES.length)];
      int[] marked = rows(tile, row -> row != tile.hole() && random.nextDouble() < density);
      long[] marks = shape.scratch().emptyMask();
      Arrays.stream(marked).forEach(row -> Bits.set(marks, row));

      assertThat(rows(tile, MaskScans.scan(shape, axis, marks)))
          .isEqualTo(
              rows(tile, row -> Arrays.stream(marked).anyMatch(it -> tile.sees(row, axis, it))));
      assertThat(rows(tile, shape.seenFromHole(axis)))
          .isEqualTo(rows(tile, row -> tile.hole() >= 0 && tile.sees(tile.hole(), axis, row)));
    }
  }

  @ParameterizedTest
  @EnumSource(Axis.class)
  void sumsAndMaximaMatchTheDefinition(Axis axis) {
    for (int trial = 0; trial < 4 * SIZES.length; trial++) {
      RandomTile tile = RandomTile.of(random, SIZES[trial % SIZES.length]);
      Shape shape = tile.shape();
      boolean sum = random.nextBoolean();
      long identity = sum ? 0 : Long.MIN_VALUE;
      long[] values = random.longs(tile.rows() + 128, -1000, 1000).toArray();
      long outside = axis.looksOutside() ? random.nextLong(2000) : identity;
      long inside = random.nextLong(2000);
      long[] seeOutside = shape.seenFromOutside(axis.inverse());

      long[] totals =
          LongScans.scan(shape, axis, sum, values, shape.scratch().all(), outside, inside);

      for (int row : rows(tile, it -> it != tile.hole())) {
        long expected = Bits.get(seeOutside, row) ? outside : identity;
        for (int seen : rows(tile, it -> tile.sees(row, axis, it))) {
          long value = seen == tile.hole() ? inside : values[seen];
          expected = sum ? expected + value : Math.max(expected, value);
        }
        assertThat(totals[row]).isEqualTo(expected);
      }
    }
  }

  private static int[] rows(RandomTile tile, IntPredicate test) {
    return IntStream.range(0, tile.rows()).filter(test).toArray();
  }

  /** Includes any stray bit in the last word. */
  private static int[] rows(RandomTile tile, long[] mask) {
    return BitSet.valueOf(Arrays.copyOf(mask, Bits.words(tile.rows()))).stream().toArray();
  }
}
