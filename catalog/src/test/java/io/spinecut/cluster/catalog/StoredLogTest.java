package io.spinecut.cluster.catalog;

import static io.spinecut.cluster.catalog.Samples.LEASE;
import static io.spinecut.cluster.catalog.Samples.USER;
import static io.spinecut.cluster.catalog.Samples.assertRefused;
import static io.spinecut.cluster.catalog.Samples.begin;
import static io.spinecut.cluster.catalog.Samples.ingest;
import static io.spinecut.cluster.catalog.Samples.query;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.catalog.proto.BackupPage;
import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.Document;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.Precondition;
import io.spinecut.cluster.catalog.proto.Result;
import io.spinecut.cluster.catalog.state.BackupFile;
import io.spinecut.cluster.catalog.state.CatalogState;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.catalog.state.MemberStates;
import io.spinecut.cluster.catalog.state.MemoryStore;
import io.spinecut.cluster.catalog.state.RocksStore;
import io.spinecut.cluster.catalog.state.Store;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Replays what {@link StoredLogWriter} saved in format 2. Never write that file again. */
class StoredLogTest {
  @TempDir Path dir;

  private final MemoryStore backup = new MemoryStore();

  @BeforeEach
  void unpack() throws IOException {
    unpack("catalog-2", dir);
    BackupFile.read(dir.resolve("backup"), backup);
  }

  static void unpack(String name, Path dir) throws IOException {
    Path file = Path.of("src/test/resources/stored", name + ".zip");
    try (FileSystem zip = FileSystems.newFileSystem(file);
        Stream<Path> entries = Files.walk(zip.getPath("/"))) {
      for (Path entry : entries.skip(1).toList()) {
        Files.copy(entry, dir.resolve(entry.toString().substring(1)));
      }
    }
  }

  @Test
  void theLogGivesTheSameResultsAndTheSameState() throws IOException {
    replayAll(command -> command);
  }

  @Test
  void soItDoesWithWhatNewCoordinatorsAddWhichAnOlderVoterWouldNotSee() throws IOException {
    replayAll(command -> {
      if (command.hasSetMemberState()) {
        command.getSetMemberStateBuilder().setObserved(true);
      }
      return command.setPrecondition(Precondition.newBuilder().setTokenId("unknown").setEpoch(1));
    });
  }

  @Test
  void theSnapshotAndTheRestOfTheLogGiveTheSameState() throws IOException {
    RocksStore.loadLibrary(dir.resolve("lib"));
    try (RocksStore store = RocksStore.open(dir.resolve("snapshot"))) {
      CatalogState state = new CatalogState(store);
      state.markRestored();
      replay(state, "log-2", command -> command);
      assertThat(pages(store)).isEqualTo(pages(backup));
    }
  }

  @Test
  void theNewRulesApplyToTheOldStateOnceItsFormatIsRaised() {
    CatalogState state = new CatalogState(backup);
    Catalog catalog = new CatalogClient(state::apply, new Random(2));
    List<Document> documents = catalog.documents();
    List<Member> members = catalog.members();
    state.apply(Command.newBuilder().setRaiseFormat(CatalogState.FORMAT).build());
    assertThat(catalog.documents())
        .map(document -> document.toBuilder().clearRetentionSuspended().build())
        .isEqualTo(documents)
        .hasSize(7);
    assertThat(catalog.members()).isEqualTo(members).hasSize(4);

    assertThat(catalog.setMemberState("w4", 4, Member.State.DEAD))
        .matches(MemberStates::isDraining)
        .matches(MemberStates::isDead);
    assertRefused("UPLOAD_CLOSED", () -> begin(catalog, "hidden1", "key"));
    ingest(catalog, "hidden1");
    ingest(catalog, "hidden1");
    assertThat(catalog.versions("hidden1")).hasSize(2);
    assertThat(ingest(catalog, "trimmed2").getNumber()).isGreaterThan(StoredLogWriter.WALL);
    assertThat(catalog.versions("trimmed2")).as("it was restored").hasSize(2);
    String early = "r" + catalog.changes(0, 0).getEpoch() + "-early";
    assertThat(catalog.query(USER, early).orElseThrow().getVersion().getUploadId()).hasSize(32);
    assertThat(catalog.pin(query(early, "converted2"), LEASE).getVersion().getUploadId())
        .endsWith(Conventions.FORMERLY_CONVERTED)
        .hasSize(34);
  }

  private void replayAll(UnaryOperator<Command.Builder> addition) throws IOException {
    MemoryStore store = new MemoryStore();
    CatalogState state = new CatalogState(store);
    replay(state, "log-1", addition);
    state.markRestored();
    replay(state, "log-2", addition);
    assertThat(pages(store)).isEqualTo(pages(backup));
  }

  private void replay(CatalogState state, String name, UnaryOperator<Command.Builder> addition)
      throws IOException {
    var log = new ByteArrayInputStream(Files.readAllBytes(dir.resolve(name)));
    while (log.available() > 0) {
      Command command = addition.apply(Command.parseDelimitedFrom(log).toBuilder()).build();
      assertThat(state.apply(command)).as("%s", command).isEqualTo(Result.parseDelimitedFrom(log));
    }
  }

  private static List<BackupPage> pages(Store store) {
    List<BackupPage> pages = new ArrayList<>();
    BackupFile.pages(store, pages::add);
    return pages;
  }
}
