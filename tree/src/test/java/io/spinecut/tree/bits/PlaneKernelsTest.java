package io.spinecut.tree.bits;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.tree.ColumnChecks;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Both twins against plain arithmetic, at every width and at awkward lengths. */
class PlaneKernelsTest {
  static List<PlaneKernels> twins() {
    return List.of(new ScalarPlaneKernels(), new VectorPlaneKernels());
  }

  @ParameterizedTest
  @MethodSource("twins")
  void agreesWithArithmetic(PlaneKernels kernels) {
    Random random = new Random(1);
    for (int bits = 0; bits <= 63; bits++) {
      for (int count : new int[] {1, 63, 64, 65, 511, 513, 1024, 1025, 2600}) {
        check(kernels, bits, count, random);
      }
    }
  }

  private static void check(PlaneKernels kernels, int bits, int count, Random random) {
    long largest = (1L << bits) - 1;
    long[] values =
        random
            .longs(count)
            .map(value -> value % 7 == 0 ? largest : value % 7 == 1 ? 0 : value & largest)
            .toArray();
    ByteWriter out = new ByteWriter();
    out.writeVarint(1);
    new PlaneWriter().write(Arrays.copyOf(values, count + 64), count, 0, bits, out);
    Planes planes = new Planes(out.toArray(), 1, count, bits);

    long base = -(largest / 2);
    long[] unpacked = new long[count + 128];
    kernels.unpack(planes, base, unpacked);
    assertThat(Arrays.copyOf(unpacked, count))
        .isEqualTo(Arrays.stream(values).map(value -> value + base).toArray());

    long low = values[random.nextInt(count)];
    long high = values[random.nextInt(count)];
    long[] mask = ColumnChecks.dirtyMask(count);
    kernels.between(planes, low, high, mask);
    Bits.trim(mask, count);
    ColumnChecks.assertMask(mask, count, row -> values[row] >= low && values[row] <= high);

    long[] chosen = ColumnChecks.mask(count, row -> row < 64 || random.nextBoolean());
    long[] kept =
        IntStream.range(0, count)
            .mapToLong(row -> Bits.get(chosen, row) ? values[row] : 0)
            .toArray();
    assertThat(kernels.sum(planes, chosen)).isEqualTo(Arrays.stream(kept).sum());
    long[] rows = Arrays.copyOf(values, count + 128);
    kernels.keep(chosen, planes.words(), rows);
    assertThat(Arrays.copyOf(rows, count)).isEqualTo(kept);
    if (bits <= Integer.SIZE) {
      int[] ints = new int[count + 128];
      kernels.unpack(planes, (int) base, ints, new Scratch.Pool(() -> {}));
      kernels.keep(chosen, planes.words(), ints);
      assertThat(Arrays.copyOf(ints, count))
          .isEqualTo(
              IntStream.range(0, count)
                  .map(row -> Bits.get(chosen, row) ? (int) (values[row] + base) : 0)
                  .toArray());
    }
    long[] dense =
        IntStream.range(0, count)
            .filter(row -> Bits.get(chosen, row))
            .mapToLong(row -> values[row])
            .toArray();
    kernels.pack(Arrays.copyOf(values, count + 128), chosen, planes.words(), unpacked);
    assertThat(Arrays.copyOf(unpacked, dense.length)).isEqualTo(dense);
    int[] inPlace =
        Arrays.stream(Arrays.copyOf(values, count + 128)).mapToInt(it -> (int) it).toArray();
    kernels.pack(inPlace, chosen, planes.words(), inPlace);
    assertThat(Arrays.copyOf(inPlace, dense.length))
        .isEqualTo(Arrays.stream(dense).mapToInt(it -> (int) it).toArray());
    kernels.spread(Arrays.copyOf(dense, dense.length + 64), chosen, planes.words(), unpacked);
    assertThat(Arrays.copyOf(unpacked, count)).isEqualTo(kept);
  }
}
