package io.spinecut.cluster.catalog.consensus;

import static io.spinecut.cluster.catalog.Samples.registerWorkers;
import static io.spinecut.cluster.catalog.consensus.RaftCalls.division;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.state.RocksStore;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.server.storage.FileInfo;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Damage to one voter's snapshot stays on that voter, which rejoins with a sound one. */
class DamagedSnapshotTest {
  @TempDir Path dir;
  private Voters voters;
  private int leader;
  private int follower;

  @BeforeEach
  void takeSnapshots() throws IOException {
    voters = new Voters(dir, 20_000).found();
    Catalog catalog = voters.catalog();
    registerWorkers(catalog, 3);
    voters.awaitCaughtUp(Voters.ALL);
    for (int voter : Voters.ALL) {
      assertThat(voters.voter(voter).replica().applier().takeSnapshot()).isPositive();
    }
    leader = RaftCalls.keepLeader(voters);
    follower = (leader + 1) % Voters.ALL.length;
  }

  @AfterEach
  void stop() {
    voters.close();
  }

  @Test
  void aLeaderDoesNotSendIt() throws IOException {
    flipBit(table(leader));
    AtomicBoolean sent = new AtomicBoolean();
    Snapshots damaged = voters.voter(leader).replica().applier().getStateMachineStorage();
    voters.sift((from, to, call) -> {
      sent.compareAndSet(false, from == leader && call.hasInstallSnapshot() && !hasRetired(leader));
      return damaged.damage().isPresent() || RaftCalls.onlyCandidate(leader).passes(from, to, call);
    });
    replaceFollowersDisk();

    Voters.await("the outcome", () -> sent.get() || damaged.damage().isPresent());
    assertThat(sent).isFalse();
    assertRejoins(leader);
    voters.awaitAdmitted(follower);
    voters.awaitCaughtUp(follower);
    RocksStore.verify(table(follower).resolveSibling(""));
  }

  @Test
  void aVoterDoesNotInstallIt() throws IOException {
    AtomicInteger transfers = new AtomicInteger();
    voters.sift((_, _, call) -> {
      var chunk =
          InstallSnapshotRequestProto.parseFrom(call.getInstallSnapshot().toByteArray())
              .getSnapshotChunk();
      if (chunk.getDone() && transfers.incrementAndGet() == 1) {
        damageOnArrival();
      }
      return true;
    });
    replaceFollowersDisk();

    Voters.await("the outcome", () -> voters.isAdmitted(follower) || !voters.stops().isEmpty());
    assertThat(voters.stops()).isEmpty();
    assertThat(transfers).hasValueGreaterThan(1);
    voters.awaitCaughtUp(follower);
    RocksStore.verify(table(follower).resolveSibling(""));
  }

  @Test
  void aBackupIsNotMadeOfIt() throws IOException {
    flipBit(table(follower));
    LogApplier applier = voters.voter(follower).replica().applier();

    assertThatThrownBy(() -> applier.checkpoint(dir.resolve("copy")))
        .hasMessageContaining("is damaged");
    assertRejoins(follower);
  }

  @Test
  void aVoterFindsItThoughNothingReadsIt() throws IOException {
    flipBit(table(follower));

    voters.voter(follower).scrub();

    assertRejoins(follower);
  }

  @Test
  void itsFolderStaysAsItIsUntilTheOthersWork() throws IOException, InterruptedException {
    Path table = table(follower);
    voters.stopAll();
    flipBit(table);

    voters.start(follower, leader);
    Thread.sleep(2_500);

    assertThatThrownBy(() -> voters.status(follower)).hasMessageContaining("is damaged");
    assertThat(table).exists();
    voters.start(IntStream.of(Voters.ALL).filter(it -> it != follower && it != leader).toArray());
    assertRejoins(follower);
  }

  /** Ratis pauses the applier, and then moves all its snapshots aside for the one received. */
  @Test
  void aSnapshotThatAnInstallTakesAwayIsNotDamaged() throws IOException {
    Replica replica = voters.voter(follower).replica();
    Files.createDirectories(
        replica.division().getRaftStorage().getStorageDir().getTmpDir().toPath());
    replica.applier().pause();
    Files.move(new VoterFolder(voters.config(follower)).snapshots(), dir.resolve("aside"));

    voters.voter(follower).scrub();

    assertThat(replica.applier().getStateMachineStorage().damage()).isEmpty();
  }

  @Test
  void oneThatCannotBeWrittenIsNotTriedAgainAtOnce() throws IOException {
    LogApplier applier = voters.voter(follower).replica().applier();
    Path snapshots = new VoterFolder(voters.config(follower)).snapshots();
    Files.move(snapshots, dir.resolve("aside"));
    Files.createFile(snapshots);

    assertThatThrownBy(applier::takeSnapshot).isInstanceOf(IOException.class);

    assertThat(applier.takeSnapshot()).isNegative();
  }

  private void replaceFollowersDisk() throws IOException {
    voters.stop(follower);
    voters.wipe(follower);
    voters.start(follower);
  }

  /** The last chunk is still to come, and may be the table's. */
  private void damageOnArrival() throws IOException {
    Path incoming =
        division(voters, follower).getRaftStorage().getStorageDir().getTmpDir().toPath();
    try (var files = Files.walk(incoming)) {
      for (Path file : files.filter(path -> path.toFile().isFile()).toList()) {
        if (file.getFileName().toString().matches("MANIFEST-\\d+|\\d+\\.sst")) {
          flipBit(file);
        }
      }
    }
  }

  private boolean hasRetired(int voter) {
    return Files.exists(new VoterFolder(voters.config(voter)).retired().resolve("raft"));
  }

  private void assertRejoins(int voter) throws IOException {
    Voters.await("its new start", () -> hasRetired(voter));
    voters.awaitAdmitted(voter);
    voters.awaitCaughtUp(voter);
    RocksStore.verify(table(voter).resolveSibling(""));
    assertThat(voters.catalog().members()).hasSize(3);
    assertThat(voters.stops()).isEmpty();
  }

  private Path table(int voter) {
    return division(voters, voter).getStateMachine().getLatestSnapshot().getFiles().stream()
        .map(FileInfo::getPath)
        .filter(path -> path.toString().endsWith(".sst"))
        .findFirst()
        .orElseThrow();
  }

  private static void flipBit(Path path) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      int first = file.read();
      file.seek(0);
      file.write(first ^ 1);
    }
  }
}
