package io.spinecut.cluster.catalog.consensus;

import static io.spinecut.cluster.catalog.Samples.LEASE;
import static io.spinecut.cluster.catalog.Samples.assertRefused;
import static io.spinecut.cluster.catalog.Samples.begin;
import static io.spinecut.cluster.catalog.Samples.ingest;
import static io.spinecut.cluster.catalog.Samples.query;
import static io.spinecut.cluster.catalog.Samples.registerWorkers;
import static io.spinecut.cluster.catalog.Samples.worker;
import static io.spinecut.cluster.catalog.consensus.Voters.ALL;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.CatalogAdmin;
import io.spinecut.cluster.catalog.RemoteCatalog;
import io.spinecut.cluster.catalog.Samples;
import io.spinecut.cluster.catalog.Witness;
import io.spinecut.cluster.catalog.proto.CatalogVoterGrpc;
import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.Mark;
import io.spinecut.cluster.catalog.proto.Testimony;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.rpc.Channels;
import io.spinecut.cluster.rpc.FreePorts;
import io.spinecut.cluster.rpc.RpcServer;
import io.spinecut.cluster.security.TestIdentity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Five real voters, more of which go back in time than the others can outvote. */
class RollbackTest {
  private static final String STOPPED = "CATALOG_ROLLED_BACK";

  @TempDir Path dir;

  private final int workerPort = FreePorts.next();

  @Test
  void aWorkerThatMadeNoCallStopsTheCatalogUntilAnOperatorGivesTheLossUp() throws IOException {
    try (Voters voters = Voters.found(dir)) {
      Catalog catalog = voters.catalog();
      Version lost;
      try (RpcServer server = startWorker()) {
        catalog.register(worker(4).toBuilder().setAddress(server.address()).build());
        lost = commitOnThreeAndRollTwoBack(voters, catalog);
      }
      try (var _ = startWorker()) {
        voters.start(0, 1, 2, 3);
        assertRefused(STOPPED, () -> catalog.pin(query("q", "doc"), LEASE));
        assertRefused(STOPPED, () -> catalog.uploadStates(List.of(lost.getUploadId())));
        assertThat(rollback(voters)).get().asString().contains("'w4'", "--accept-loss");
      }

      voters.stopAll();
      voters.start(0, 1, 2, 3);
      assertRefused(STOPPED, () -> ingest(catalog, "doc"));

      voters.admin().acceptLoss();
      assertRefused("ID_PREDATES_RESTORE", () -> catalog.pin(query("q", "doc"), LEASE));
      assertThat(ingest(voters.catalog(witness()), "doc").getNumber())
          .isGreaterThan(lost.getNumber());
      assertRefused("NOT_ROLLED_BACK", () -> voters.admin().acceptLoss());
    }
  }

  @Test
  void fourThatLackWhatAWorkerHasSeenWaitForTheFifthAndLoseNothing() throws IOException {
    try (Voters voters = Voters.found(dir)) {
      Catalog catalog = voters.catalog();
      Witness witness = witness();
      try (RpcServer server = startWorker(witness)) {
        catalog.register(worker(4).toBuilder().setAddress(server.address()).build());
        Version late = commitOnThreeAndRollTwoBack(voters, voters.catalog(witness));
        // The grace period is short here, and this machine may be busy.
        voters.start(0, 1, 2);
        Voters.await("its word", () -> voters.voter(0).replica().objection().furthest().hasMark());
        voters.start(3);
        assertRefused(STOPPED, catalog::members);
        assertThat(rollback(voters)).get().asString().contains("'w4'", "Start c4");

        voters.start(4);
        voters.awaitAdmitted(ALL);
        assertThat(catalog.versions("doc")).endsWith(late);
        assertThat(catalog.pin(query("q", "doc"), LEASE).getVersion()).isEqualTo(late);
        assertThat(rollback(voters)).isEmpty();
      }
    }
  }

  @Test
  void whatOnlyTheFifthKnewIsRestoredFromItsLog() throws IOException {
    try (Voters voters = Voters.found(dir)) {
      Catalog catalog = voters.catalog();
      Version late = commitOnThreeAndRollTwoBack(voters, catalog, 0);
      voters.start(0, 1, 2, 3);
      catalog.members();
      voters.start(4);
      Voters.await("the stop", () -> rollback(voters).isPresent());

      Path backup = dir.resolve("backup");
      assertRefused(STOPPED, () -> voters.admin().backup(backup, "c" + voters.leader(), false));
      assertRefused("NO_SUCH_VOTER", () -> voters.admin().backup(backup, "c9", false));
      voters.admin().backup(backup, "c4", false);
      voters.stopAll();
      voters.wipe(ALL);
      IntStream.of(ALL).forEach(voter -> Voter.restore(voters.config(voter), backup));
      voters.start(ALL);
      assertThat(catalog.versions("doc")).endsWith(late);
    }
  }

  @Test
  void aLogThatWasCutAtAFlippedBitIsSavedOnlyOnTheOperatorsWord() throws IOException {
    try (Voters voters = Voters.found(dir)) {
      Catalog catalog = voters.catalog();
      registerWorkers(catalog, 3);
      ingest(catalog, "marked");
      ingest(catalog, "later");
      voters.awaitCaughtUp(ALL);
      voters.stopAll();
      flipABitOf("marked", new VoterFolder(voters.config(4)).log());
      Path backup = dir.resolve("backup");
      voters.start(3);
      awaitInReach(voters, 3);
      voters.admin().backup(dir.resolve("sound"), "c3", false);
      for (int boot = 0; boot < 2; boot++) {
        voters.start(4);
        awaitInReach(voters, 4);
        assertRefused("LOG_DAMAGED", () -> voters.admin().backup(backup, "c4", false));
        assertThat(backup).doesNotExist();
        voters.admin().backup(dir.resolve("less"), "c4", true);
        assertThat(Files.size(dir.resolve("less"))).isLessThan(Files.size(dir.resolve("sound")));
        voters.stop(4);
      }

      voters.start(0, 1, 2, 4);
      Voters.await("its catching up", () -> voters.voter(4).replica().damage().isEmpty());
      awaitInReach(voters, 4);
      voters.admin().backup(backup, "c4", false);
      assertThat(Files.readString(backup, ISO_8859_1)).contains("later");
    }
  }

  private static void awaitInReach(Voters voters, int voter) {
    Voters.await(
        "a connection",
        () ->
            voters.admin().status().stream()
                .anyMatch(it -> it.getName().equals("c" + voter) && it.getTerm() > 0));
  }

  /** In the last segment, since Ratis refuses to start with a gap between two. */
  private static void flipABitOf(String text, Path log) throws IOException {
    try (var open = Files.newDirectoryStream(log, "log_inprogress_*")) {
      Path segment = open.iterator().next();
      byte[] bytes = Files.readAllBytes(segment);
      bytes[new String(bytes, ISO_8859_1).indexOf(text)] ^= 1;
      Files.write(segment, bytes);
    }
  }

  /** Three machines are at fault, and to the others the third might as well be destroyed. */
  @Test
  void fourThatNobodyContradictsGoOnWithoutTheFifthsCommit() throws IOException {
    try (Voters voters = Voters.found(dir)) {
      Version late = commitOnThreeAndRollTwoBack(voters, voters.catalog());
      voters.start(0, 1, 2, 3);
      assertThat(voters.catalog().versions("doc")).hasSize(1).doesNotContain(late);
    }
  }

  @Test
  void aCallerThatComesLateStopsACatalogThatHasOvertakenItAndARestoreClearsThat()
      throws IOException {
    try (Voters voters = Voters.found(dir)) {
      Catalog knowing = voters.catalog(witness());
      commitOnThreeAndRollTwoBack(voters, knowing);
      voters.start(0, 1, 2, 3);
      IntStream.range(0, 30).forEach(_ -> voters.catalog().members());
      Path backup = dir.resolve("backup");
      voters.admin().backup(backup);
      byte[] saved = Files.readAllBytes(backup);

      assertRefused(STOPPED, () -> knowing.changes(0, 0));
      assertRefused(STOPPED, () -> voters.catalog().members());

      assertRefused(STOPPED, () -> voters.admin().backup(backup));
      assertThat(backup).hasBinaryContent(saved);
      voters.stopAll();
      voters.wipe(ALL);
      IntStream.of(ALL).forEach(voter -> Voter.restore(voters.config(voter), backup));
      voters.start(ALL);
      assertThat(knowing.versions("doc")).hasSize(1);
      voters.awaitAdmitted(ALL);
    }
  }

  @Test
  void aVoterThatReturnsKnowingMoreIsReportedAndLaterStartsAfresh() throws IOException {
    try (Voters voters = Voters.found(dir)) {
      Catalog catalog = voters.catalog();
      Version lost = commitOnThreeAndRollTwoBack(voters, catalog);
      voters.start(0, 1, 2, 3);
      IntStream.range(0, 30).forEach(_ -> catalog.members());

      voters.start(4);
      Voters.await("the stop", () -> rollback(voters).isPresent());
      assertThat(rollback(voters)).get().asString().contains("'c4'");
      assertRefused(STOPPED, catalog::members);
      assertThat(voters.id(4)).as("it keeps its log").isEqualTo("c4");

      voters.admin().acceptLoss();
      Voters.await("a new ID", () -> voters.id(4).startsWith("c4~"));
      voters.awaitAdmitted(4);
      voters.awaitCaughtUp(4);
      assertThat(VoterTest.localState(voters, 4, lost)).isEqualTo(Upload.State.UNKNOWN);
      assertThat(rollback(voters)).isEmpty();
    }
  }

  @Test
  void aRestoredCatalogLearnsFromAWorkerWhichIdsCameFromAClockThatRanAhead() throws IOException {
    try (Voters voters = Voters.found(dir)) {
      Catalog catalog = voters.catalog();
      Path backup = dir.resolve("backup");
      String queryId = idFromAhead(Duration.ofHours(1));
      String key = idFromAhead(Duration.ofHours(2));
      try (RpcServer server = startWorker()) {
        voters.awaitFormat();
        registerWorkers(catalog, 3);
        catalog.register(worker(4).toBuilder().setAddress(server.address()).build());
        ingest(catalog, "doc");
        voters.admin().backup(backup);
        // The leader waits only briefly for a witness, and this machine may be busy.
        Voters.await(
            "the witness's file",
            () -> {
              begin(catalog, "other", key);
              catalog.pin(query(queryId, "doc"), LEASE);
              return witness().testimony().getUsedCount() == 2;
            });
        voters.stopAll();
      }
      voters.wipe(ALL);
      IntStream.of(ALL).forEach(voter -> Voter.restore(voters.config(voter), backup));

      try (var _ = startWorker()) {
        voters.start(ALL);
        assertRefused("ID_PREDATES_RESTORE", () -> catalog.pin(query(queryId, "doc"), LEASE));
        assertRefused("ID_PREDATES_RESTORE", () -> begin(catalog, "other", key));
        for (Duration ahead : List.of(Duration.ofSeconds(1), Duration.ofHours(1))) {
          assertThat(catalog.pin(query(idFromAhead(ahead), "doc"), LEASE).getPins()).isOne();
        }
      }
    }
  }

  /** Nothing that is left tells it from an ID that a right clock made after the restore. */
  @Test
  void anIdFromAClockThatRanAheadIsNewOnceEveryWitnessIsLost() throws IOException {
    try (Voters voters = Voters.found(dir)) {
      Catalog catalog = voters.catalog();
      voters.awaitFormat();
      registerWorkers(catalog, 3);
      ingest(catalog, "doc");
      Path backup = dir.resolve("backup");
      voters.admin().backup(backup);
      String id = idFromAhead(Duration.ofHours(1));
      catalog.pin(query(id, "doc"), LEASE);
      voters.stopAll();
      voters.wipe(ALL);
      IntStream.of(ALL).forEach(voter -> Voter.restore(voters.config(voter), backup));
      voters.start(ALL);

      assertThat(catalog.pin(query(id, "doc"), LEASE).getPins()).isOne();
    }
  }

  @Test
  void anIdThatNoWitnessHasHeardOfIsNotedBeforeItsAnswerIsShown() {
    try (Voters voters = Voters.found(dir)) {
      Catalog catalog = voters.catalog();
      voters.awaitFormat();
      registerWorkers(catalog, 3);
      ingest(catalog, "doc");
      String id = idFromAhead(Duration.ofHours(1));
      catalog.pin(query(id, "doc"), LEASE);
      voters.stopAll();
      voters.start(ALL);
      try (RpcServer server = startWorker()) {
        catalog.register(worker(4).toBuilder().setAddress(server.address()).build());
        Voters.await(
            "the witness's file",
            () ->
                catalog.query(Samples.USER, id).isPresent()
                    && witness().testimony().getUsedCount() == 1);
      }
    }
  }

  @Test
  void aBackupThatWasTriedOutIsNotFollowedEvenIfItsReplyHasNoMark() throws IOException {
    try (Voters voters = Voters.found(dir)) {
      voters.awaitFormat();
      Path backup = dir.resolve("backup");
      voters.admin().backup(backup);
      voters.stopAll();
      voters.wipe(ALL);
      IntStream.of(ALL).forEach(voter -> Voter.restore(voters.config(voter), backup));
      voters.start(ALL);
      var lost = Mark.newBuilder().setEpoch(Long.MAX_VALUE / 2).setIndex(1).setLineage(1);
      var tick = Command.newBuilder().setTick(Command.None.getDefaultInstance());
      Command stop = tick.setTestimony(Testimony.newBuilder().setMark(lost)).build();
      Voters.await(
          "the stop",
          () ->
              CatalogVoterGrpc.newBlockingStub(voters.channel(voters.leader()))
                  .submit(stop)
                  .getResult()
                  .hasRefusal());

      try (Channels channels = new Channels(TestIdentity.NODE)) {
        var mostlyElsewhere = List.of(voters.address(1), "127.0.0.1:" + workerPort);
        Catalog catalog = RemoteCatalog.connect(channels::get, mostlyElsewhere, Voters.GRACE);
        assertRefused("CATALOG_UNAVAILABLE", catalog::members);
      }
    }
  }

  private static String idFromAhead(Duration ahead) {
    long time = System.currentTimeMillis() + ahead.toMillis();
    return new UUID(time << 16 | 0x7000, Long.MIN_VALUE).toString();
  }

  /** Which of two voters can tell a fork depends on who has applied more. */
  @ParameterizedTest(name = "resumed: {0}, the four lead by {1} entries")
  @CsvSource({"false, -4", "true, -4", "true, 10"})
  void aVoterOfAnotherHistoryWinsNoElectionWithItsLaterTerm(boolean resumed, int lead)
      throws IOException {
    try (Voters voters = Voters.found(dir)) {
      Catalog knowing = voters.catalog(witness());
      voters.awaitFormat();
      registerWorkers(knowing, 3);
      voters.awaitCaughtUp(ALL);
      for (int voter = 0; voter < 4; voter++) {
        voters.saveDisk(voter);
      }
      long term = voters.status(voters.leader()).getTerm();
      while (voters.status(voters.leader()).getTerm() < term + 8) {
        int leader = voters.leader();
        voters.isolate(leader);
        voters.catalogWithout(leader).members();
        voters.heal();
      }
      ingest(knowing, "lost");
      IntStream.range(0, 20).forEach(_ -> knowing.members());
      voters.awaitCaughtUp(ALL);
      long lostEnd = voters.status(4).getAppliedIndex();
      voters.stopAll();
      for (int voter = 0; voter < 4; voter++) {
        voters.rollBack(voter);
      }
      voters.start(0, 1, 2, 3);
      if (resumed) {
        assertRefused(STOPPED, knowing::members);
        voters.admin().acceptLoss();
      }
      Version kept = ingest(voters.catalog(), "kept");
      while (voters.status(voters.leader()).getLastIndex() < lostEnd + lead) {
        voters.catalog().members();
      }
      voters.stopAll();

      voters.start(4, 0, 1, 2, 3);

      if (!resumed) {
        Voters.await("the stop", () -> rollback(voters).isPresent());
        voters.admin().acceptLoss();
      }
      assertThat(voters.catalog().versions("kept")).containsExactly(kept);
      Voters.await("a new ID", () -> voters.id(4).startsWith("c4~"));
    }
  }

  /** Leaves all stopped. Only voter 4 has the version that this returns. */
  private static Version commitOnThreeAndRollTwoBack(Voters voters, Catalog catalog)
      throws IOException {
    return commitOnThreeAndRollTwoBack(voters, catalog, 3);
  }

  private static Version commitOnThreeAndRollTwoBack(Voters voters, Catalog catalog, int later)
      throws IOException {
    voters.awaitFormat();
    registerWorkers(catalog, 3);
    ingest(catalog, "doc");
    voters.awaitCaughtUp(ALL);
    voters.saveDisk(2);
    voters.saveDisk(3);
    voters.stop(0, 1);
    catalog.members();
    Version lost = ingest(catalog, "doc");
    // These carry the note of that commit, by which voter 4 applies it again after its restart.
    IntStream.range(0, later).forEach(_ -> catalog.members());
    voters.stopAll();
    voters.rollBack(2);
    voters.rollBack(3);
    return lost;
  }

  private static Optional<String> rollback(Voters voters) {
    return CatalogAdmin.rollback(voters.admin().status());
  }

  private RpcServer startWorker() {
    return startWorker(witness());
  }

  private RpcServer startWorker(Witness witness) {
    return RpcServer.start("127.0.0.1", workerPort, TestIdentity.NODE, List.of(witness));
  }

  private Witness witness() {
    return new Witness("w4", dir.resolve("witness"));
  }
}
