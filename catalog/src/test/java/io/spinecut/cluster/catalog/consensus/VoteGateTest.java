package io.spinecut.cluster.catalog.consensus;

import static io.spinecut.cluster.catalog.Samples.LEASE;
import static io.spinecut.cluster.catalog.Samples.assertRefused;
import static io.spinecut.cluster.catalog.Samples.ingest;
import static io.spinecut.cluster.catalog.Samples.query;
import static io.spinecut.cluster.catalog.Samples.registerWorkers;
import static io.spinecut.cluster.catalog.consensus.Voters.ALL;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.catalog.proto.VoterStatus;
import io.spinecut.cluster.catalog.state.CatalogState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Five real voters, some of which come back with old disks. */
class VoteGateTest {
  /** Longer than the grace period and several elections. */
  private static final Duration LONG_ENOUGH = Voters.GRACE.plusSeconds(2);

  @TempDir Path dir;

  @Test
  void anOldDiskCannotElectALeaderThatLacksACommit() throws IOException {
    try (Voters voters = Voters.found(dir)) {
      commitOnThreeAndRollOneBack(voters);
      voters.start(2, 3, 4);
      assertRefused("CATALOG_UNAVAILABLE", () -> voters.catalog(LONG_ENOUGH).versions("doc"));

      voters.start(1);
      assertThat(voters.catalog().versions("doc")).hasSize(2);
      voters.awaitAdmitted(1, 2, 3, 4);
    }
  }

  @Test
  void withoutTheGateTheSameFaultLosesTheCommit() throws IOException {
    try (Voters voters = Voters.found(dir)) {
      commitOnThreeAndRollOneBack(voters);
      voters.dropGate();
      voters.start(2, 3, 4);
      assertThat(voters.catalog().versions("doc")).hasSize(1);
    }
  }

  @Test
  void fiveOutvoteTwoOldDisksAndThreeGoOnAtAnOperatorsWord() throws IOException {
    try (Voters voters = Voters.found(dir)) {
      commitOnThreeAndRollOneBack(voters);
      voters.rollBack(1);
      voters.start(ALL);
      assertThat(voters.catalog().versions("doc")).hasSize(2);
      voters.awaitAdmitted(ALL);

      voters.stopAll();
      voters.start(2, 3, 4);
      assertThat(voters.admin().override())
          .filteredOn(status -> status.getState() != VoterStatus.State.UNREACHABLE)
          .hasSize(3);
      assertThat(ingest(voters.catalog(), "doc").getNumber()).isEqualTo(3);
    }
  }

  @Test
  void aRestartedVoterCountsOnlyOnceThreeOthersVouchForIt() throws IOException {
    try (Voters voters = Voters.found(dir)) {
      Catalog catalog = voters.catalog();
      registerWorkers(catalog, 3);
      int leader = voters.leader();
      int victim = (leader + 1) % 5;
      voters.saveDisk(victim);
      Version version = ingest(catalog, "doc");
      voters.awaitCaughtUp(victim);

      // The leader remembers acknowledgements that the disk does not, which stalls stock Ratis.
      voters.stop(victim);
      voters.rollBack(victim);
      voters.start(victim);
      voters.awaitAdmitted(victim);
      voters.awaitCaughtUp(victim);
      assertThat(VoterTest.localState(voters, victim, version)).isEqualTo(Upload.State.COMMITTED);

      voters.stop(victim, (leader + 2) % 5, (leader + 3) % 5);
      voters.start(victim);
      assertRefused("CATALOG_UNAVAILABLE", () -> voters.catalog(LONG_ENOUGH).versions("doc"));
      assertThat(voters.isAdmitted(victim)).isFalse();

      voters.start((leader + 2) % 5);
      assertThat(catalog.versions("doc")).containsExactly(version);
    }
  }

  @Test
  void aDeposedLeaderThatDoesNotKnowItAnswersNothingStale() {
    try (Voters voters = Voters.found(dir)) {
      Catalog catalog = voters.catalog();
      registerWorkers(catalog, 3);
      ingest(catalog, "doc");
      int deposed = voters.leader();
      Version newer;
      // Ratis takes this lock to step down, so holding it is a pause in the middle of leading.
      synchronized (voters.voter(deposed).replica().division()) {
        voters.isolate(deposed);
        newer = ingest(voters.catalogWithout(deposed), "doc");
        assertThat(voters.voter(deposed).replica().leads()).isTrue();
        assertThat(VoterTest.localState(voters, deposed, newer))
            .as("what a read that skips the log would see")
            .isEqualTo(Upload.State.UNKNOWN);
        assertThat(catalog.pin(query("fresh", "doc"), LEASE).getVersion()).isEqualTo(newer);
        Command latest =
            Command.newBuilder()
                .setSenderFormat(CatalogState.FORMAT)
                .setResolve(Command.VersionName.newBuilder().setDocument("doc"))
                .build();
        assertThat(voters.voter(deposed).replica().applier().read(latest)).isEmpty();
      }
      voters.heal();
      voters.awaitCaughtUp(deposed);
      assertThat(VoterTest.localState(voters, deposed, newer)).isEqualTo(Upload.State.COMMITTED);
    }
  }

  @Test
  void allRecoverUnattendedFromAPowerCutThatTearsEveryLog() throws IOException {
    try (Voters voters = Voters.found(dir)) {
      Catalog catalog = voters.catalog();
      registerWorkers(catalog, 3);
      Version version = ingest(catalog, "doc");
      voters.stopAll();
      for (int voter : ALL) {
        try (Stream<Path> files = Files.walk(voters.dir(voter))) {
          List<Path> open =
              files.filter(file -> file.toString().contains("log_inprogress_")).toList();
          assertThat(open).hasSize(1);
          tear(open.getFirst(), voter);
        }
        Files.writeString(voters.dir(voter).resolve("scratch/store/CURRENT"), "torn");
      }
      voters.start(ALL);
      assertThat(catalog.versions("doc")).containsExactly(version);
      assertThat(ingest(catalog, "doc").getNumber()).isEqualTo(2);
    }
  }

  /** Each way leaves some sectors of a write that was never synced, and not others. */
  private static void tear(Path log, int way) throws IOException {
    byte[] noise = new byte[700];
    new Random(way).nextBytes(noise);
    byte[] written = Files.readAllBytes(log);
    byte[][] tail =
        switch (way) {
          case 0 -> new byte[][] {{100, 8, 1, 16, 42, 26}, new byte[4096]};
          case 1 -> new byte[][] {{100, 8, 1}};
          case 2 -> new byte[][] {new byte[512], noise};
          case 3 -> new byte[][] {{-1, -1, -1, -1, -1, -1}, noise};
          default -> new byte[][] {Arrays.copyOfRange(written, written.length - 9, written.length)};
        };
    for (byte[] part : tail) {
      Files.write(log, part, StandardOpenOption.APPEND);
    }
    Files.write(log.resolveSibling("raft-meta.tmp"), noise);
  }

  /** Leaves all stopped: 0 and 1 have version 2, which 2 has forgotten and 3 and 4 never had. */
  private static void commitOnThreeAndRollOneBack(Voters voters) throws IOException {
    Catalog catalog = voters.catalog();
    registerWorkers(catalog, 3);
    ingest(catalog, "doc");
    voters.awaitCaughtUp(ALL);
    voters.saveDisk(1);
    voters.saveDisk(2);
    voters.stop(3, 4);
    assertThat(ingest(catalog, "doc").getNumber()).isEqualTo(2);
    voters.stopAll();
    voters.rollBack(2);
  }
}
