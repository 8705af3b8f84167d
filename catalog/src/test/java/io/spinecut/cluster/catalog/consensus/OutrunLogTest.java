package io.spinecut.cluster.catalog.consensus;

import static io.spinecut.cluster.catalog.Samples.ingest;
import static io.spinecut.cluster.catalog.Samples.registerWorkers;
import static io.spinecut.cluster.catalog.consensus.RaftCalls.division;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.catalog.proto.Version;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A crash in an install, or damage to the log, leaves a log that ends before the snapshot. */
class OutrunLogTest {
  @Test
  void aVoterGoesOnFromItsSnapshot(@TempDir Path dir) throws IOException {
    try (Voters voters = Voters.found(dir)) {
      Catalog catalog = voters.catalog();
      registerWorkers(catalog, 3);
      voters.awaitCaughtUp(0);
      voters.stop(0);
      voters.saveDisk(0);
      voters.start(0);
      ingest(catalog, "doc");
      voters.awaitCaughtUp(0);
      long snapshot = voters.voter(0).replica().applier().takeSnapshot();
      voters.stop(0);
      Path snapshots = new VoterFolder(voters.config(0)).snapshots();
      Path later = Files.move(snapshots, dir.resolve("later"));
      voters.rollBack(0);
      FileUtils.deleteFully(snapshots);
      Files.move(later, snapshots);

      for (int boot = 0; boot < 2; boot++) {
        Version version = ingest(catalog, "doc");
        voters.start(0);

        assertThat(division(voters, 0).getRaftLog().getNextIndex()).isGreaterThan(snapshot);
        voters.awaitAdmitted(0);
        voters.awaitCaughtUp(0);
        assertThat(VoterTest.localState(voters, 0, version)).isEqualTo(Upload.State.COMMITTED);
        voters.stop(0);
      }
      assertThat(voters.stops()).isEmpty();
    }
  }

  /** The crash came before the new snapshot was in place, or before the old ones were deleted. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void orFromOneThatAnInstallHadSetAside(boolean isReplaced, @TempDir Path dir) throws IOException {
    try (Voters voters = Voters.found(dir)) {
      registerWorkers(voters.catalog(), 3);
      voters.awaitCaughtUp(0);
      long snapshot = voters.voter(0).replica().applier().takeSnapshot();
      voters.stop(0);
      Path snapshots = new VoterFolder(voters.config(0)).snapshots();
      Path aside = snapshots.resolveSibling("sm.tmp20270108-094500_000");
      if (isReplaced) {
        Files.createDirectories(aside.resolve("1_1"));
      } else {
        Files.move(snapshots, aside);
      }

      voters.start(0);
      assertThat(aside).doesNotExist();
      assertThat(voters.voter(0).replica().applier().getLatestSnapshot().getIndex())
          .isGreaterThanOrEqualTo(snapshot);
      voters.awaitAdmitted(0);
    }
  }

  @Test
  void oneWhoseSnapshotsAreGoneGetsTheLeaders(@TempDir Path dir) throws IOException {
    try (Voters voters = Voters.found(dir)) {
      Catalog catalog = voters.catalog();
      registerWorkers(catalog, 3);
      Version version = ingest(catalog, "doc");
      voters.awaitCaughtUp(Voters.ALL);
      for (int voter : Voters.ALL) {
        assertThat(voters.voter(voter).replica().applier().takeSnapshot()).isPositive();
      }
      // A newcomer's log begins after the snapshot that it is sent.
      voters.stop(0);
      voters.wipe(0);
      voters.start(0);
      voters.awaitAdmitted(0);
      voters.awaitCaughtUp(0);
      voters.stop(0);
      var folder = new VoterFolder(voters.config(0));
      FileUtils.deleteFully(folder.snapshots());

      voters.start(0);

      Voters.await("its new start", () -> Files.exists(folder.retired().resolve("raft")));
      voters.awaitAdmitted(0);
      voters.awaitCaughtUp(0);
      assertThat(VoterTest.localState(voters, 0, version)).isEqualTo(Upload.State.COMMITTED);
    }
  }
}
