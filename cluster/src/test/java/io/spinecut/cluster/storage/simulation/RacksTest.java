package io.spinecut.cluster.storage.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.ingest.UploadStatus;
import io.spinecut.cluster.storage.simulation.SimulatedCluster.Worker;
import io.spinecut.synthetic.Notation;
import io.spinecut.synthetic.Shape;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Files that were written while only one of three racks was up. */
final class RacksTest {
  private final Stage stage = new Stage();
  private final UploadStatus upload;

  RacksTest() {
    List.of("m0", "m1", "m2").forEach(machine -> stage.cluster.addWorker(machine, "A"));
    upload = stage.send("key", Sample.of(Shape.values()[0], Notation.XML, 30_000));
    stage.cluster.addWorker("m3", "B");
    stage.cluster.addWorker("m4", "C");
    stage.coordinator.peers().view().refresh();
  }

  @AfterEach
  void stop() {
    stage.cluster.close();
  }

  @Test
  void areOnThreeRacksWhenTheyCommit() {
    stage.commit(upload);

    assertThat(racksOfEach("/chunk-")).containsOnly(Set.of("A", "B", "C"));
    assertThat(racksOfEach("/manifest-")).containsOnly(Set.of("A", "B", "C"));
  }

  @Test
  void orAreCopiedThereByTheHealer() {
    stage.heal();

    assertThat(racksOfEach("/draft-")).containsOnly(Set.of("A", "B", "C"));
  }

  private Collection<Set<String>> racksOfEach(String kind) {
    Map<String, Set<String>> racks = new HashMap<>();
    for (Worker worker : stage.cluster.workers) {
      Stage.paths(worker, kind)
          .forEach(path -> racks.computeIfAbsent(path, _ -> new HashSet<>()).add(worker.rack));
    }
    return racks.values();
  }
}
