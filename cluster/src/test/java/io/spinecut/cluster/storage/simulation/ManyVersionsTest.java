package io.spinecut.cluster.storage.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.storage.Healer;
import io.spinecut.cluster.storage.Manifests;
import io.spinecut.cluster.storage.Peers;
import io.spinecut.cluster.storage.StorageService;
import io.spinecut.synthetic.Notation;
import io.spinecut.synthetic.Shape;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Repair beside many small versions. */
final class ManyVersionsTest {
  private static final int VERSIONS = 300;

  @Test
  void copyingBeginsBeforeMostPlacementsHaveChangedAndAllAreHealed() {
    Stage stage = new Stage();
    try (SimulatedCluster cluster = stage.cluster) {
      stage.addWorkers(5);
      Sample small = Sample.xml("<r/>");
      for (int at = 0; at < VERSIONS; at++) {
        stage.commit(stage.send("small" + at, small));
      }
      Version large = stage.ingest(Sample.of(Shape.CATERPILLAR, Notation.XML, 120 << 10));
      stage.heal();
      for (SimulatedCluster.Worker lost : cluster.workers.subList(0, 2)) {
        lost.kill();
        lost.setState(Member.State.DEAD);
      }
      assertThat(stage.invariants.fewestCopies(large)).isEqualTo(1);
      cluster.counts.clear();

      List<Integer> changesBeforeEachFill = new ArrayList<>();
      Peers usual = stage.coordinator.peers();
      StorageService.Network watched =
          address ->
              SimulatedCluster.intercepting(
                  StorageService.class,
                  usual.network().storage(address),
                  call -> {
                    if (call.equals("fill")) {
                      changesBeforeEachFill.add(cluster.counts.getOrDefault("changePlacement", 0));
                    }
                  });
      var peers =
          new Peers(usual.catalog(), usual.view(), watched, usual.concurrency(), usual.settings());
      var healer =
          new Healer("c0", peers, new Manifests(usual.view(), watched, usual.concurrency()));
      stage.coordinator.run(healer::pass);
      cluster.sleep(SimulatedCluster.SETTINGS.repairDelay());
      stage.coordinator.run(healer::pass);

      assertThat(changesBeforeEachFill.getFirst()).isLessThan(VERSIONS / 3);
      assertThat(stage.invariants.fewestCopies(large)).isGreaterThan(1);
      stage.healPatiently();
      assertThat(stage.health().underReplicated()).isZero();
    }
  }
}
