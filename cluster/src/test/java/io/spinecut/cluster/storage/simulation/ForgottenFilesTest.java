package io.spinecut.cluster.storage.simulation;

import static io.spinecut.cluster.storage.simulation.GrowingDocument.RECORDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.storage.simulation.SimulatedCluster.Worker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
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
    forgotten = document.ingest(RECORDS, RECORDS.repeat(20));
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

  @Test
  void andIfTheOperatorGoesNoFurtherForAnHour() {
    Worker worker = document.cluster.workers.getFirst();
    delete(worker, Stage.paths(worker, forgotten.getUploadId()));
    healPatiently();
    document.cluster.sleep(Duration.ofHours(1));
    healPatiently();
    assertThat(document.holders(forgotten, "chunk")).hasSize(3);
  }

  @Test
  void andIfOnlyOneOfTheirFoldersWent() {
    Worker worker = document.cluster.workers.getFirst();
    List<String> files = intactFiles(worker);
    String chunk = files.stream().filter(it -> it.contains("/chunk")).findFirst().orElseThrow();
    delete(worker, Stage.paths(worker, chunk.substring(0, chunk.lastIndexOf('/'))));
    assertThat(intactFiles(worker)).isNotEmpty();
    healPatiently();
    assertThat(intactFiles(worker)).hasSameSizeAs(files);
  }

  @Test
  void andIfTheyAreCorrupt() {
    Worker worker = document.cluster.workers.getFirst();
    List<String> files = intactFiles(worker);
    files.forEach(it -> worker.disk.flipBit(it, document.cluster.scheduler.random));
    worker.scrub();
    assertThat(intactFiles(worker)).isEmpty();
    healPatiently();
    assertThat(intactFiles(worker)).hasSameSizeAs(files);
  }

  private List<String> intactFiles(Worker worker) {
    return Stage.paths(worker, forgotten.getUploadId()).stream()
        .filter(it -> it.contains("/chunk") || it.contains("/manifest"))
        .filter(it -> !it.endsWith(".corrupt"))
        .toList();
  }

  private static void delete(Worker worker, List<String> paths) {
    worker.run(() -> {
      try {
        for (String path : paths.reversed()) {
          worker.disk.delete(path);
          String folder = path.substring(0, path.lastIndexOf('/'));
          if (worker.disk.list(folder).isEmpty()) {
            worker.disk.delete(folder);
          }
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
