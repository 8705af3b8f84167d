package io.spinecut.query.rows;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.query.rows.RandomRows.Row;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BucketRunTest {
  @ParameterizedTest
  @CsvSource({
    "0, 0, 1",
    "1, 65535, 1",
    "50, 0, 65536",
    "1500, 0, 65536",
    "1500, 40000, 7",
    "3000, 0, 65536",
    "3000, 40000, 7"
  })
  void runsGiveExactlyTheRowsOfSomeBuckets(int count, int first, int span) {
    Random random = new Random(count + span);
    List<Row> rows = new ArrayList<>();
    List<MemorySegment> runs = new ArrayList<>();
    for (int left = 20; left > 0; left--) {
      RowBlock block = RandomRows.block(random, count, first, span);
      byte[] room = new byte[random.nextInt(200 * count + 1)];
      random.nextBytes(room);
      for (int copies = random.nextInt(1, 3); copies > 0; copies--) {
        rows.addAll(RandomRows.rows(block));
        runs.add(MemorySegment.ofArray(BucketRun.write(block, room)));
      }
    }
    Collections.shuffle(runs.subList(0, runs.size() / 2), random);
    List<MemorySegment> forwarded = forward(runs);
    for (int left = 40; left > 0; left--) {
      int from = Math.clamp((long) first + random.nextInt(-2, span + 2), 0, Buckets.COUNT - 1);
      int to = Math.min(Buckets.COUNT, from + 1 + random.nextInt(1 << random.nextInt(17)));
      Buckets buckets = left > 2 ? new Buckets(from, to) : Buckets.ALL;
      List<Row> found = new ArrayList<>();
      BucketRun.read(
          left % 2 == 0 ? runs : forwarded, buckets, true, it -> found.addAll(RandomRows.rows(it)));
      List<Row> wanted = new ArrayList<>(rows);
      wanted.removeIf(it -> it.bucket() < buckets.from() || it.bucket() >= buckets.to());
      assertThat(sorted(found)).isEqualTo(sorted(wanted));
    }
  }

  /** Among the lengths are those on either side of the longest that a short can give. */
  @Test
  void longValuesComeBackWhole() {
    Random random = new Random(1);
    int[] lengths = {0, 1, 3, 9, 40, 65_534, 65_535, 65_536};
    RowColumn text =
        RandomRows.text(random, lengths.length, IntStream.of(lengths).iterator()::nextInt, 0);
    long[] buckets = random.longs(lengths.length, 0, Buckets.COUNT).toArray();
    RowBlock block = new RowBlock(lengths.length, buckets, List.of(text));
    List<MemorySegment> runs = List.of(MemorySegment.ofArray(BucketRun.write(block)));

    for (List<MemorySegment> some : List.of(runs, forward(runs))) {
      List<Row> found = new ArrayList<>();
      BucketRun.read(some, Buckets.ALL, true, it -> found.addAll(RandomRows.rows(it)));
      assertThat(sorted(found)).isEqualTo(sorted(RandomRows.rows(block)));
    }
  }

  private static List<MemorySegment> forward(List<MemorySegment> runs) {
    List<MemorySegment> forwarded = new ArrayList<>();
    RowBatches batches =
        new RowBatches(400_000, it -> forwarded.add(MemorySegment.ofArray(BucketRun.write(it))));
    for (MemorySegment run : runs) {
      for (int part = 4; part >= 0; part--) {
        BucketRun.read(List.of(run), Buckets.partition(part, 5), true, batches);
      }
    }
    batches.flush();
    return forwarded;
  }

  private static List<Row> sorted(List<Row> rows) {
    return rows.stream()
        .sorted(Comparator.comparingLong(Row::bucket).thenComparingInt(Row::hashCode))
        .toList();
  }
}
