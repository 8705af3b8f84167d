package io.spinecut.query.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.query.rows.BucketRun;
import io.spinecut.query.rows.Buckets;
import io.spinecut.query.rows.RowBlock;
import io.spinecut.query.rows.RowColumn;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RunStoreTest {
  private static final int RUNS = 12;
  private static final int RUN_BYTES = Slabs.BYTES / 4;

  @Test
  void runsThatAreDroppedWhileTheyAreReadStayAsTheyWere(@TempDir Path folder) {
    try (var store = new RunStore(folder, Long.MAX_VALUE, () -> 0)) {
      List<Byte> lastBytes = new ArrayList<>();
      store.read(
          fill(store, 1),
          row -> {
            store.drop(1);
            store.drop(2);
            var _ = fill(store, 2);
            lastBytes.add(row.fields().getFirst().bytes()[RUN_BYTES - 1]);
          });
      assertThat(lastBytes).hasSize(RUNS).containsOnly((byte) 1);
    }
  }

  /** Each run is one row, whose bytes are the exchange's number. */
  private static Fetch fill(RunStore store, int exchange) {
    long lot = store.newLot();
    byte[] bytes = new byte[RUN_BYTES];
    Arrays.fill(bytes, (byte) exchange);
    var column = new RowColumn(0, new long[] {RowColumn.wordOf(RUN_BYTES)}, 1, bytes, RUN_BYTES);
    byte[] run = BucketRun.write(new RowBlock(1, new long[1], List.of(column)));
    for (int left = RUNS; left > 0; left--) {
      store.put(exchange, lot, null, run, run.length);
    }
    return new Fetch(exchange, Buckets.ALL, 0, true, true, List.of(new Fetch.Lot(lot, RUNS)));
  }
}
