package io.spinecut.tree.bits;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.tree.ColumnChecks;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChosenPlanesTest {
  private static final int BITS = 11;

  @ParameterizedTest
  @ValueSource(ints = {1, 63, 64, 65, 128, 129, 2600})
  void actsAsIfTheOtherValuesWereNotThere(int stored) {
    Random random = new Random(stored);
    long[] all = random.longs(stored, 0, 1 << BITS).toArray();
    ByteWriter out = new ByteWriter();
    new PlaneWriter().write(Arrays.copyOf(all, stored + 64), stored, 0, BITS, out);
    long[] chosen = ColumnChecks.mask(stored, row -> row == 0 || random.nextInt(4) > 0);
    var planes =
        new ChosenPlanes(new Planes(out.toArray(), 0, stored, BITS), chosen, Scratch.forNewTile());
    long[] values = among(all, chosen);
    int count = values.length;

    assertThat(IntStream.range(0, count).mapToLong(planes::get).toArray()).isEqualTo(values);
    long[] mask = ColumnChecks.dirtyMask(count);
    planes.between(300, 1500, mask);
    ColumnChecks.assertMask(mask, count, at -> values[at] >= 300 && values[at] <= 1500);
    planes.withBit(3, mask);
    ColumnChecks.assertMask(mask, count, at -> (values[at] & 8) != 0);

    long[] some = ColumnChecks.mask(count, at -> at == 0 || random.nextBoolean());
    var expected = Arrays.stream(among(values, some)).summaryStatistics();
    assertThat(planes.sum(some)).isEqualTo(expected.getSum());
    assertThat(planes.extreme(some, 1)).isEqualTo(expected.getMax());
    assertThat(planes.extreme(some, -1)).isEqualTo(expected.getMin());

    long[] longs = new long[Long.SIZE * Bits.words(count)];
    int[] ints = new int[longs.length];
    planes.unpack(-7L, longs);
    planes.unpack(-7, ints);
    assertThat(longs)
        .isEqualTo(Arrays.stream(Arrays.copyOf(values, longs.length)).map(it -> it - 7).toArray())
        .isEqualTo(Arrays.stream(ints).asLongStream().toArray());
  }

  private static long[] among(long[] values, long[] mask) {
    return IntStream.range(0, values.length)
        .filter(at -> Bits.get(mask, at))
        .mapToLong(at -> values[at])
        .toArray();
  }
}
