package io.spinecut.query.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.query.group.GroupHashes;
import io.spinecut.query.group.GroupRows;
import io.spinecut.query.group.GroupTable;
import io.spinecut.query.rows.BucketRun;
import io.spinecut.query.rows.Buckets;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KeySketchTest {
  private static final int KEYS = 160_000;
  private static final long SEED = 11;

  @Test
  void estimatesAllKeysAndThoseOfOnePartition() {
    GroupTable all = new GroupTable(1, new int[0]);
    var _ = all.addValues(into -> IntStream.range(0, KEYS).forEach(key -> into.addNumber(key, 0)));
    MemorySegment run = MemorySegment.ofArray(GroupRows.write(all, new GroupHashes(all, 1, SEED)));
    assertEstimated(all);
    for (int partition = 0; partition < 7; partition++) {
      GroupTable part = new GroupTable(1, new int[0]);
      BucketRun.read(List.of(run), Buckets.partition(partition, 7), false, GroupRows.into(part));
      assertThat(part.size()).isBetween(KEYS / 7 * 95 / 100, KEYS / 7 * 105 / 100);
      assertEstimated(part);
    }
  }

  private static void assertEstimated(GroupTable table) {
    KeySketch sketch = new KeySketch();
    sketch.add(new GroupHashes(table, 1, SEED));
    assertThat(sketch.estimate()).isBetween(table.size() * 3L / 4, table.size() * 5L / 4);
  }
}
