package io.spinecut.tree.bits;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PackedColumnsTest {
  private static final int FROM = 3;

  private final PackedColumns columns = new PackedColumns();

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 15, 16, 17, 63, 64, 65, 1000})
  void columnsOfAnyWidthComeBackWhateverLiesBesideThem(int count) {
    Random random = new Random(count);
    for (int bits = 0; bits <= Long.SIZE; bits++) {
      long[] wide = random.longs(FROM + count + 2L * PlaneWriter.SPARE).toArray();
      for (int i = FROM; i < FROM + count; i++) {
        wide[i] = bits == 0 ? -7 : wide[i] >> (Long.SIZE - bits);
      }
      int[] narrow = Arrays.stream(wide).mapToInt(value -> (int) value).toArray();
      ByteWriter out = write(columns, wide, narrow, count);
      assertThat(write(new PackedColumns(), wide, narrow, count).toArray())
          .isEqualTo(out.toArray());

      ByteReader in = new ByteReader(out.array(), 0);
      long[] longs = new long[count + PlaneWriter.SPARE];
      int[] ints = new int[longs.length];
      int[] steps = new int[longs.length];
      columns.read(in, count, longs);
      columns.read(in, count, ints);
      columns.readSteps(in, count, steps);
      assertThat(in.position()).isEqualTo(out.size());
      assertThat(Arrays.copyOf(longs, count))
          .isEqualTo(Arrays.copyOfRange(wide, FROM, FROM + count));
      assertThat(Arrays.copyOf(ints, count))
          .isEqualTo(Arrays.copyOf(steps, count))
          .isEqualTo(Arrays.copyOfRange(narrow, FROM, FROM + count));
    }
  }

  private static ByteWriter write(PackedColumns writer, long[] wide, int[] narrow, int count) {
    ByteWriter out = new ByteWriter();
    writer.write(wide, FROM, count, out);
    writer.write(narrow, FROM, count, out);
    writer.writeSteps(narrow, FROM, count, narrow[FROM], out);
    return out;
  }
}
