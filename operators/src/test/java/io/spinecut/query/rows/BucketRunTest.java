package io.spinecut.query.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BucketRunTest {
  /** Among them are those on either side of the longest that a short can give. */
  private static final int[] LENGTHS = {0, 1, 3, 9, 40, 65_534, 65_535, 65_536};

  private record Row(int bucket, int length, int hash) {}

  @ParameterizedTest
  @CsvSource({"0, 0, 1", "1, 65535, 1", "50, 0, 65536", "3000, 0, 65536", "3000, 40000, 7"})
  void aSliceHasExactlyTheRowsOfItsBuckets(int count, int first, int span) {
    Random random = new Random(count);
    char[] buckets = new char[count];
    int[] lengths = new int[count];
    byte[][] contents = new byte[count][];
    List<Row> rows = new ArrayList<>();
    for (int row = 0; row < count; row++) {
      buckets[row] = (char) (first + random.nextInt(span));
      lengths[row] = LENGTHS[row < LENGTHS.length ? row : random.nextInt(5)];
      contents[row] = new byte[lengths[row]];
      random.nextBytes(contents[row]);
      rows.add(new Row(buckets[row], lengths[row], Arrays.hashCode(contents[row])));
    }
    rows.sort(Comparator.comparingInt(Row::bucket));
    byte[] run =
        BucketRun.write(
            buckets,
            lengths,
            (some, places, taken, into) -> {
              for (int at = 0; at < taken; at++) {
                System.arraycopy(contents[some[at]], 0, into, places[at], lengths[some[at]]);
              }
            });
    List<MemorySegment> backwards =
        IntStream.range(0, 5).mapToObj(at -> slice(run, Buckets.partition(4 - at, 5))).toList();
    byte[] joined = RowBytes.join(backwards);
    assertThat(BucketRun.of(joined, joined.length)).isEqualTo(run);
    for (int left = 200; left > 0; left--) {
      int from = Math.clamp(first + random.nextInt(-2, span + 2), 0, Buckets.COUNT - 1);
      int to = Math.min(Buckets.COUNT, from + 1 + random.nextInt(1 << random.nextInt(17)));
      assertThat(read(slice(run, new Buckets(from, to))))
          .isEqualTo(rows.stream().filter(it -> it.bucket >= from && it.bucket < to).toList());
    }
  }

  private static MemorySegment slice(byte[] run, Buckets buckets) {
    return BucketRun.slice(MemorySegment.ofArray(run), buckets);
  }

  private static List<Row> read(MemorySegment slice) {
    List<Row> found = new ArrayList<>();
    RowBytes.read(
        List.of(slice),
        (rows, length) -> {
          for (int at = 0; at < length; at = RowBytes.next(rows, at)) {
            byte[] content =
                Arrays.copyOfRange(rows, RowBytes.content(rows, at), RowBytes.next(rows, at));
            found.add(new Row(RowBytes.bucket(rows, at), content.length, Arrays.hashCode(content)));
          }
        });
    return found;
  }
}
