package io.spinecut.query.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.tree.Bits;
import io.spinecut.tree.Slice;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The vector kernels against plain loops, at awkward lengths and extreme values. */
class LanesTest {
  private static final long[] EXTREMES = {
    Long.MIN_VALUE, -(1L << 62), -1, 0, 1, 1L << 62, Long.MAX_VALUE
  };

  private final SplittableRandom random = new SplittableRandom(3);

  private long[] column(int rows) {
    return random
        .longs(rows + 128)
        .map(value -> value % 3 == 0 ? EXTREMES[random.nextInt(EXTREMES.length)] : value)
        .toArray();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 8, 9, 63, 64, 65, 127, 128, 1000})
  void matchPlainLoops(int rows) {
    long[] left = column(rows);
    long[] right = column(rows);
    long[] mask = random.longs(Bits.words(rows)).toArray();
    Bits.trim(mask, rows);

    long[] less = Lanes.less(left, right, new long[mask.length], rows);
    long[] between = Lanes.between(left, -1, 1L << 62, new long[mask.length], rows);
    long[] chosen = Lanes.choose(mask, left, right, new long[rows + 128], rows);
    long[] filled = Lanes.choose(mask, left, 5, new long[rows + 128], rows);
    long[] constants = Lanes.choose(mask, 4, 5, new long[rows + 128], rows);
    long[] differences = Lanes.add(left, -1, right, new long[rows], rows);
    byte[] bytes = Lanes.toBytes(mask, new byte[rows + 128], rows);

    for (int row = 0; row < rows; row++) {
      boolean marked = Bits.get(mask, row);
      assertThat(Bits.get(less, row)).isEqualTo(left[row] < right[row]);
      assertThat(Bits.get(between, row)).isEqualTo(left[row] >= -1 && left[row] <= 1L << 62);
      assertThat(chosen[row]).isEqualTo(marked ? left[row] : right[row]);
      assertThat(filled[row]).isEqualTo(marked ? left[row] : 5);
      assertThat(constants[row]).isEqualTo(marked ? 4 : 5);
      assertThat(differences[row]).isEqualTo(left[row] - right[row]);
      assertThat(bytes[row]).isEqualTo((byte) (marked ? 1 : 0));
    }
    assertThat(Lanes.havingBit(bytes, 0, new long[mask.length], rows)).isEqualTo(mask);
    var marked =
        IntStream.range(0, rows)
            .filter(row -> Bits.get(mask, row))
            .mapToLong(row -> left[row])
            .summaryStatistics();
    assertThat(Lanes.sum(left, mask, rows)).isEqualTo(marked.getSum());
    assertThat(Lanes.maximum(left, mask, rows)).isEqualTo(marked.getMax());
    assertThat(Lanes.minimum(left, mask, rows)).isEqualTo(marked.getMin());
  }

  @Test
  void aNeedleFindsWhatStringContainsFindsInOverlappingSlices() {
    for (int trial = 0; trial < 300; trial++) {
      String text = letters(random.nextInt(400));
      String part = letters(random.nextInt(9));
      byte[] bytes = Slice.of(text).bytes();
      var needle = new Needle(Slice.of(part)).test();
      for (int probe = 0; probe < 40; probe++) {
        int start = random.nextInt(text.length() + 1);
        int end = random.nextInt(start, text.length() + 1);
        assertThat(needle.test(new Slice().set(bytes, start, end)))
            .isEqualTo(text.substring(start, end).contains(part));
      }
    }
  }

  private String letters(int count) {
    return new String(random.ints(count, 'a', 'c').toArray(), 0, count);
  }
}
