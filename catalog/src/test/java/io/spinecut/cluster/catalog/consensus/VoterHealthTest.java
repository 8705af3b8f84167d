package io.spinecut.cluster.catalog.consensus;

import static io.spinecut.cluster.catalog.Samples.assertRefused;
import static io.spinecut.cluster.catalog.consensus.Voters.ALL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.cluster.catalog.CatalogAdmin;
import io.spinecut.cluster.catalog.proto.BackupPage;
import io.spinecut.cluster.catalog.proto.CatalogVoterGrpc;
import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.VoterStatus;
import io.spinecut.cluster.catalog.state.BackupFile;
import io.spinecut.cluster.catalog.state.CatalogState;
import io.spinecut.cluster.catalog.state.MemoryStore;
import io.spinecut.tree.error.SpinecutException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the catalog does, and says, while one of five voters is of no use. */
class VoterHealthTest {
  @TempDir Path dir;

  @Test
  void aVoterThatAnswersButStoresNothingDoesNotCount() {
    try (Voters voters = Voters.found(dir)) {
      int hung = (voters.leader() + 1) % ALL.length;
      voters.sift((_, to, call) -> to != hung || !call.getOrdered());
      voters.catalog().members();

      List<String> others =
          IntStream.of(ALL).filter(voter -> voter != hung).mapToObj(voter -> "c" + voter).toList();
      Voters.await("the report", () -> counting(voters).equals(others));

      voters.heal();
      Voters.await("its return", () -> counting(voters).size() == ALL.length);
    }
  }

  @Test
  void aLeaderThatHasLostTouchNoLongerServesTheFeed() throws InterruptedException {
    try (Voters voters = Voters.found(dir)) {
      voters.catalog().members();
      int leader = voters.leader();
      var stub = CatalogVoterGrpc.newBlockingStub(voters.channel(leader));
      voters.isolate(leader);
      // Calls that were under way may still be answered.
      Voters.await("the silence", () -> !voters.voter(leader).replica().isInTouch());
      Thread.sleep(Timeouts.LOWER_MILLIS);

      Command feed =
          Command.newBuilder()
              .setSenderFormat(CatalogState.FORMAT)
              .setGetChanges(Command.Since.getDefaultInstance())
              .build();
      assertThat(stub.submit(feed).hasResult()).isFalse();
    }
  }

  @Test
  void aRestoredBackupOfTheFirstFormatIsRaisedWithoutTheFifthVoter() throws IOException {
    MemoryStore store = new MemoryStore();
    new CatalogState(store).apply(Replica.TICK);
    List<BackupPage> pages = new ArrayList<>();
    BackupFile.pages(store, pages::add);
    Path backup = dir.resolve("backup");
    BackupFile.write(backup, pages.iterator());
    try (Voters voters = new Voters(dir, 20_000)) {
      IntStream.of(ALL).forEach(voter -> Voter.restore(voters.config(voter), backup));
      voters.start(0, 1, 2, 3);

      voters.awaitFormat();

      assertThat(voters.voter(voters.leader()).replica().applier().ask(CatalogState::format))
          .contains(CatalogState.FORMAT);
    }
  }

  @Test
  void aReplacementOfNobodyFailsAndABackupFollowsALink() throws IOException {
    try (Voters voters = Voters.found(dir)) {
      assertRefused("NO_SUCH_VOTER", () -> voters.admin().replace("c9", voters.address(1)));

      Path link = Files.createSymbolicLink(dir.resolve("latest"), Path.of("kept"));
      for (int backups = 0; backups < 2; backups++) {
        voters.admin().backup(link);
        assertThat(link).isSymbolicLink();
        assertThat(dir.resolve("kept")).isNotEmptyFile();
        Files.writeString(dir.resolve("kept"), "");
      }
    }
  }

  @Test
  void aVoterThatStartsOnAFullDiskWaitsForRoom() throws IOException {
    try (Voters voters = Voters.found(dir)) {
      voters.stop(0);
      // A file in its folder's place makes the unpacking of the library fail.
      Path library = voters.dir(0).resolve("lib");
      FileUtils.deleteFully(library);
      Files.createFile(library);
      assertRefused("VOTER_FOLDER_UNUSABLE", () -> voters.start(0));

      voters.full().add(0);
      voters.start(0);
      assertRefused("VOTER_NOT_READY", () -> voters.status(0));

      Files.delete(library);
      voters.full().clear();
      Voters.await("its return", () -> counting(voters).size() == ALL.length);
      assertThat(voters.stops()).isEmpty();
    }
  }

  /** The system reports no free space for a folder that is missing. */
  @Test
  void aVoterWhoseFolderIsGoneStopsAndDoesNotWaitForRoom() throws IOException {
    try (Voters voters = Voters.found(dir)) {
      LogApplier applier = voters.voter(0).replica().applier();
      voters.full().add(0);
      Files.move(voters.dir(0), dir.resolve("lost"));
      applier.notifyLogFailed(new IOException("no such file"), LogEntryProto.getDefaultInstance());

      Voters.await("its end", () -> !voters.stops().isEmpty());
      assertThat(voters.stops()).singleElement().asString().contains("Voter c0 has stopped");
    }
  }

  @Test
  void anOverrideThatReachesNoVoterFails() {
    try (Voters voters = new Voters(dir, 20_000)) {
      assertThatThrownBy(() -> voters.admin().override())
          .isInstanceOf(SpinecutException.class)
          .hasMessageContaining("Too few voters");
    }
  }

  /** The restarted one may be an old image, and the two that are out may hold what it has lost. */
  @Test
  void threeVotersOfWhichOneRestartedWaitForAFourth() {
    try (Voters voters = Voters.found(dir)) {
      voters.stop(0, 1, 2);
      voters.start(2);
      assertRefused("CATALOG_UNAVAILABLE", voters.catalog(Voters.GRACE.multipliedBy(3))::members);
      voters.start(0);
      assertThat(voters.catalog().members()).isEmpty();
    }
  }

  private static List<String> counting(Voters voters) {
    return voters.admin().status().stream()
        .filter(CatalogAdmin::counts)
        .map(VoterStatus::getName)
        .toList();
  }
}
