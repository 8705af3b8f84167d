package io.spinecut.cluster.storage.simulation;

import static io.spinecut.cluster.storage.simulation.GrowingDocument.RECORDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.storage.simulation.SimulatedCluster.Worker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Files of a version that a restore has forgotten go from a running worker's disk. */
final class ForgottenFilesTest {
  private final GrowingDocument document = new GrowingDocument(1, 3);
  private final Version forgotten;

  ForgottenFilesTest() {
    document.ingest(RECORDS, "");
    Runnable restore = document.backUp();
    forgotten = document.ingest(RECORDS, RECORDS);
    restore.run();
    document.settle();
  }

  @AfterEach
  void stop() {
    document.close();
  }

  @Test
  void anOperatorCanDeleteThemFromOneMachineAfterAnother() {
    for (Worker worker : document.cluster.workers) {
      delete(worker, Stage.paths(worker, forgotten.getUploadId()));
      healPatiently();
    }
    assertThat(document.holders(forgotten, "")).isEmpty();
  }

  @Test
  void theyAreCopiedAgainIfOtherFilesWentToo() {
    Worker worker = document.cluster.workers.getFirst();
    delete(worker, Stage.paths(worker, "holdings/"));
    healPatiently();
    assertThat(document.holders(forgotten, "chunk")).hasSize(3);
  }

  private static void delete(Worker worker, List<String> paths) {
    worker.run(() -> {
      try {
        for (String path : paths.reversed()) {
          worker.disk.delete(path);
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      return paths;
    });
  }

  private void healPatiently() {
    for (int wait = 0; wait < 3; wait++) {
      document.heal();
      document.cluster.sleep(SimulatedCluster.SETTINGS.repairDelay());
    }
  }
}
