package io.spinecut.cluster.catalog.consensus;

import static io.spinecut.cluster.catalog.Samples.LEASE;
import static io.spinecut.cluster.catalog.Samples.USER;
import static io.spinecut.cluster.catalog.Samples.assertRefused;
import static io.spinecut.cluster.catalog.Samples.begin;
import static io.spinecut.cluster.catalog.Samples.bytes;
import static io.spinecut.cluster.catalog.Samples.commit;
import static io.spinecut.cluster.catalog.Samples.ingest;
import static io.spinecut.cluster.catalog.Samples.query;
import static io.spinecut.cluster.catalog.Samples.registerWorkers;
import static io.spinecut.cluster.catalog.consensus.Voters.ALL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.grpc.StatusRuntimeException;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.proto.CatalogVoterGrpc;
import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.QueryEntry;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.catalog.proto.VoterStatus;
import io.spinecut.cluster.catalog.state.CatalogState;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.rpc.Channels;
import io.spinecut.cluster.security.TestIdentity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Five real voters, through failover, snapshots, lost disks and restores. */
class VoterTest {
  @TempDir Path dir;

  @Test
  void servesThroughTwoLeadersLostAndARestartOfAll() {
    try (Voters voters = Voters.found(dir)) {
      Catalog catalog = voters.catalog();
      registerWorkers(catalog, 3);
      for (int round = 1; round <= 2; round++) {
        ingest(catalog, "doc");
        int leader = voters.leader();
        voters.stop(leader);
        QueryEntry pinned = catalog.pin(query("q" + round, "doc"), LEASE);
        assertThat(voters.leader()).isNotEqualTo(leader);
        assertThat(pinned.getVersion().getNumber()).isEqualTo(round);
      }
      catalog.record(USER, "q1", bytes("first"), LEASE);
      // These callers fill the common pool, which the voters must not depend on.
      IntStream.range(0, 256).parallel().forEach(_ -> assertThat(catalog.members()).hasSize(3));
      assertThat(voters.admin().status())
          .filteredOn(status -> status.getState() == VoterStatus.State.UNREACHABLE)
          .hasSize(2);

      voters.stopAll();
      voters.start(ALL);

      assertThat(catalog.record(USER, "q1", bytes("second"), LEASE).getAnswer())
          .isEqualTo(bytes("first"));
      assertThat(ingest(catalog, "doc").getNumber()).isEqualTo(3);
    }
  }

  @Test
  void votersWhoseMetadataAFullDiskEmptiedStartAgain() throws IOException {
    try (Voters voters = Voters.found(dir)) {
      registerWorkers(voters.catalog(), 3);
      ingest(voters.catalog(), "doc");
      voters.awaitCaughtUp(ALL);
      voters.stopAll();
      for (int voter : ALL) {
        Path current = new VoterFolder(voters.config(voter)).snapshots().resolveSibling("current");
        for (String name : new String[] {"raft-meta", "raft-meta.conf"}) {
          Files.delete(current.resolve(name));
          Files.createFile(current.resolve(name));
        }
      }

      voters.start(ALL);

      assertThat(ingest(voters.catalog(), "doc").getNumber()).isEqualTo(2);
    }
  }

  @Test
  void soDoesAnEmptyVoter() throws IOException {
    try (Voters voters = Voters.found(dir)) {
      voters.stopAll();
      voters.wipe(0);
      voters.start(0);
      voters.stop(0);
      emptyTermWithoutSpare(voters);

      voters.start(ALL);
      voters.awaitAdmitted(0);
    }
  }

  @Test
  void aVoterThatHasLostItsTermNeverPassesForANewOne() throws IOException {
    try (Voters voters = Voters.found(dir)) {
      registerWorkers(voters.catalog(), 3);
      voters.awaitCaughtUp(ALL);
      String id = voters.id(0);
      voters.stopAll();
      emptyTermWithoutSpare(voters);
      assertRefused("VOTER_FOLDER_UNUSABLE", () -> voters.start(0));

      Path log = new VoterFolder(voters.config(0)).log();
      FileUtils.deleteFully(log);
      emptyTermWithoutSpare(voters);
      Path snapshot = Files.createDirectories(log.resolveSibling("sm/1_1"));
      assertRefused("VOTER_FOLDER_UNUSABLE", () -> voters.start(0));

      Files.delete(snapshot);
      voters.start(0);
      assertThat(voters.id(0)).isEqualTo(id);
      assertThat(voters.status(0).getState()).isEqualTo(VoterStatus.State.RECOVERING);
    }
  }

  private static void emptyTermWithoutSpare(Voters voters) throws IOException {
    VoterFolder folder = new VoterFolder(voters.config(0));
    folder.spareMetadata().discard();
    Files.write(Files.createDirectories(folder.log()).resolve("raft-meta"), new byte[0]);
  }

  @Test
  void aVoterWhoseStoreFailsStartsAgainOnceAndThenStops() throws IOException {
    try (Voters voters = Voters.found(dir)) {
      Voter voter = voters.voter(0);
      Replica failed = voter.replica();
      failed
          .applier()
          .notifyLogFailed(new IOException("no space"), LogEntryProto.getDefaultInstance());
      Voters.await("a restart", () -> !voter.replica().equals(failed));
      voters.awaitAdmitted(0);
      assertThat(voters.stops()).isEmpty();

      voter
          .replica()
          .applier()
          .notifyLogFailed(new IOException("bad sector"), LogEntryProto.getDefaultInstance());
      Voters.await("its end", () -> !voters.stops().isEmpty());
      assertThat(voters.stops()).singleElement().asString().contains("bad sector");
    }
  }

  @Test
  void aVoterWhoseStoreIsSlowToCloseWaitsForItAndStartsAgain() throws InterruptedException {
    try (Voters voters = Voters.found(dir)) {
      int follower = (voters.leader() + 1) % ALL.length;
      Voter voter = voters.voter(follower);
      Replica closing = voter.replica();
      try (var _ = ((RaftLogBase) closing.division().getRaftLog()).writeLock()) {
        Thread.ofPlatform().start(closing.division()::close);
        // Longer than Ratis tries for a locked folder.
        Thread.sleep(7_000);
      }

      Voters.await(
          "a restart", () -> !voters.stops().isEmpty() || !voter.replica().equals(closing));
      assertThat(voters.stops()).isEmpty();
      voters.awaitAdmitted(follower);
    }
  }

  @Test
  void aVoterThatMissedThePurgedLogGetsASnapshotAndKeepsIt() {
    try (Voters voters = new Voters(dir, 40).found()) {
      Catalog catalog = voters.catalog();
      registerWorkers(catalog, 3);
      Version version = ingest(catalog, "doc");
      int absent = (voters.leader() + 1) % 5;
      long hadUpTo = voters.status(absent).getLastIndex();
      voters.stop(absent);
      ByteString large = ByteString.copyFrom(new byte[Conventions.MAX_ANSWER_BYTES]);
      for (int query = 0; query < 40; query++) {
        catalog.pin(query("q" + query, "doc"), LEASE);
        catalog.record(USER, "q" + query, query < 10 ? large : bytes("small"), LEASE);
      }
      var leaderLog = voters.voter(voters.leader()).replica().division().getRaftLog();
      Voters.await("a purge", () -> leaderLog.getStartIndex() > hadUpTo + 10);

      voters.start(absent);
      voters.awaitAdmitted(absent);
      voters.awaitCaughtUp(ALL);
      assertThat(localState(voters, absent, version)).isEqualTo(Upload.State.COMMITTED);

      voters.stopAll();
      voters.start(ALL);
      assertThat(catalog.query(USER, "q0").orElseThrow().getAnswer()).isEqualTo(large);
      voters.awaitCaughtUp(ALL);
      assertThat(localState(voters, absent, version)).isEqualTo(Upload.State.COMMITTED);
      assertThat(voters.stops()).isEmpty();
    }
  }

  @Test
  void twoWipedVotersRejoinUnderNewIdsAndADeadOneIsReplaced() throws IOException {
    try (Voters voters = new Voters(dir, 10).found()) {
      Catalog catalog = voters.catalog();
      registerWorkers(catalog, 3);
      Version version = ingest(catalog, "doc");
      voters.stop(0, 1);
      voters.wipe(0, 1);
      voters.start(0, 1);
      voters.awaitAdmitted(ALL);
      assertThat(voters.status(0).getPeer().getId()).startsWith("c0~");

      voters.stop(2);
      voters.start(5);
      assertRefused("NO_SUCH_VOTER", () -> voters.admin().replace("c9", voters.address(5)));
      assertRefused("NOT_A_NEW_VOTER", () -> voters.admin().replace("c2", voters.address(3)));
      voters.admin().replace("c2", voters.address(5));
      voters.admin().replace("c2", voters.address(5));
      voters.awaitAdmitted(5);
      assertThat(voters.admin().status())
          .extracting(VoterStatus::getName)
          .containsExactly("c0", "c1", "c3", "c4", "c5");

      voters.stop(3, 4);
      assertThat(catalog.versions("doc")).containsExactly(version);
      assertThat(ingest(catalog, "doc").getNumber()).isEqualTo(2);
    }
  }

  @Test
  void aRestoreDeletesNothingNewerAndGivesNoIdASecondAnswer() throws IOException {
    try (Voters voters = Voters.found(dir)) {
      Catalog catalog = voters.catalog();
      registerWorkers(catalog, 3);
      Version saved = ingest(catalog, "doc");
      catalog.pin(query("answered", "doc"), LEASE);
      catalog.record(USER, "answered", bytes("1"), LEASE);
      catalog.pin(query("running", "doc"), LEASE);
      Upload open = begin(catalog, "doc", "key");
      Path backup = dir.resolve("backup");
      voters.admin().backup(backup);
      commit(catalog, open);
      Version newer = ingest(catalog, "doc");
      catalog.record(USER, "running", bytes("2"), LEASE);
      catalog.pin(query("later", "doc"), LEASE);

      voters.stopAll();
      assertRefused("FOLDER_IN_USE", () -> Voter.restore(voters.config(0), backup));
      voters.wipe(0, 1, 2, 3);
      byte[] damaged = Files.readAllBytes(backup);
      damaged[damaged.length / 2] ^= 1;
      Path bad = Files.write(dir.resolve("bad"), damaged);
      assertRefused("BAD_BACKUP", () -> Voter.restore(voters.config(0), bad));
      IntStream.of(0, 1, 2, 3).forEach(voter -> Voter.restore(voters.config(voter), backup));
      voters.start(ALL);

      assertThat(catalog.versions("doc")).containsExactly(saved);
      assertThat(catalog.uploadStates(List.of(open.getId(), newer.getUploadId())))
          .containsExactly(Upload.State.ORPHANED, Upload.State.UNKNOWN);
      assertThat(catalog.query(USER, "answered").orElseThrow().getAnswer()).isEqualTo(bytes("1"));
      assertThat(catalog.record(USER, "running", bytes("3"), LEASE).getState())
          .isEqualTo(QueryEntry.State.EXPIRED);
      assertRefused("ID_PREDATES_RESTORE", () -> catalog.pin(query("later", "doc"), LEASE));
      assertThat(ingest(catalog, "doc").getNumber()).isGreaterThan(newer.getNumber());

      voters.awaitAdmitted(4);
      assertThat(voters.id(4)).as("a survivor from before the restore").startsWith("c4~");
      voters.awaitCaughtUp(4);
      assertThat(localState(voters, 4, saved)).isEqualTo(Upload.State.COMMITTED);
    }
  }

  @Test
  void aVoterAnswersOnlyTheClustersNodesAndOnlyFromItsOwnFolder() throws IOException {
    try (Voters voters = new Voters(dir, 100);
        Channels stranger = new Channels(TestIdentity.ofNewCluster())) {
      Voter.bootstrap(voters.config(0));
      voters.start(0);
      Command.None none = Command.None.getDefaultInstance();
      assertThat(CatalogVoterGrpc.newBlockingStub(voters.channel(0)).getStatus(none).getState())
          .isEqualTo(VoterStatus.State.RECOVERING);
      assertThatThrownBy(() ->
              CatalogVoterGrpc.newBlockingStub(stranger.get(voters.address(0))).getStatus(none))
          .isInstanceOf(StatusRuntimeException.class);
      assertRefused("VOTER_FOLDER_UNUSABLE", () -> voters.start(0));

      voters.stop(0);
      Files.move(voters.dir(0), voters.dir(1));
      assertRefused("FOLDER_IN_USE", () -> voters.start(1));
      Files.writeString(voters.dir(1).resolve("seat"), "spinecut voter 1\nsomething else");
      assertRefused("VOTER_FOLDER_UNUSABLE", () -> voters.start(1));
    }
  }

  /** What one voter's own store says. */
  static Upload.State localState(Voters voters, int voter, Version version) {
    var ids = Command.UploadIds.newBuilder().addIds(version.getUploadId());
    Command read =
        Command.newBuilder().setSenderFormat(CatalogState.FORMAT).setGetUploadStates(ids).build();
    return voters.voter(voter).replica().applier().read(read).orElseThrow().getUploadStates(0);
  }
}
