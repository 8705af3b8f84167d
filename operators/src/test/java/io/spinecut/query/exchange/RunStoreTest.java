package io.spinecut.query.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.query.rows.BucketRun;
import io.spinecut.query.rows.Buckets;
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
          (rows, length) -> {
            store.drop(1);
            store.drop(2);
            var _ = fill(store, 2);
            if (length > 0) {
              lastBytes.add(rows[length - 1]);
            }
          });
      assertThat(lastBytes).hasSize(RUNS).containsOnly((byte) 1);
    }
  }

  /** Each run is one row, whose bytes are the exchange's number. */
  private static Fetch fill(RunStore store, int exchange) {
    long lot = store.newLot();
    byte[] run =
        BucketRun.write(
            new char[1],
            new int[] {RUN_BYTES},
            (_, at, _, into) -> Arrays.fill(into, at[0], at[0] + RUN_BYTES, (byte) exchange));
    for (int left = RUNS; left > 0; left--) {
      store.put(exchange, lot, null, run, run.length);
    }
    return new Fetch(exchange, Buckets.ALL, 0, true, List.of(new Fetch.Lot(lot, RUNS)));
  }
}
