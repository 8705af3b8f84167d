package io.spinecut.query.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SentRowsTest {
  @ParameterizedTest
  @CsvSource({
    "0, 30, 20, false",
    "20, 40, 30, false",
    "5000, 60, 20, true",
    "5000, 255, 255, true",
    "5000, 256, 200, true",
    "50, 70000, 0, false",
    "50, 200000, 0, false"
  })
  void rowsArriveAsTheyWere(int count, int longest, int alike, boolean shortened) {
    Random random = new Random(longest);
    char[] buckets = new char[count];
    for (int row = 0; row < count; row++) {
      buckets[row] = (char) (row % 9 == 0 ? -1 : random.nextInt());
    }
    int[] lengths = random.ints(count, 0, longest + 1).toArray();
    byte[] run =
        BucketRun.write(
            buckets,
            lengths,
            (some, places, taken, into) -> {
              for (int at = 0; at < taken; at++) {
                byte[] content = new byte[lengths[some[at]]];
                random.nextBytes(content);
                Arrays.fill(content, 0, Math.min(alike, content.length), (byte) -1);
                System.arraycopy(content, 0, into, places[at], content.length);
              }
            });
    byte[] rows = BucketRun.rows(run, Buckets.ALL);
    byte[] sent = SentRows.of(true, receiver -> receiver.add(rows, rows.length));
    var arrived = new ByteArrayOutputStream();
    SentRows.read(sent, (some, length) -> arrived.write(some, 0, length));
    assertThat(arrived.toByteArray()).isEqualTo(rows);
    assertThat(sent.length < rows.length).isEqualTo(shortened);
    var withoutBuckets = new ByteArrayOutputStream();
    SentRows.read(
        SentRows.of(
            false,
            receiver ->
                IntStream.range(0, 70)
                    .forEach(at -> {
                      byte[] some = BucketRun.rows(run, Buckets.partition(at, 70));
                      receiver.add(some, some.length);
                    })),
        (some, length) -> withoutBuckets.write(some, 0, length));
    byte[] contents = withoutBuckets.toByteArray();
    RowBytes.clearBuckets(contents, contents.length);
    RowBytes.clearBuckets(rows, rows.length);
    assertThat(contents).isEqualTo(rows);
  }
}
