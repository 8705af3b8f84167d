package io.spinecut.cluster.catalog.consensus;

import static io.spinecut.cluster.catalog.Samples.begin;
import static io.spinecut.cluster.catalog.Samples.ingest;
import static io.spinecut.cluster.catalog.Samples.placement;
import static io.spinecut.cluster.catalog.Samples.registerWorkers;
import static io.spinecut.cluster.catalog.consensus.Voters.ALL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.catalog.CallerDeadline;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.catalog.state.BackupFile;
import io.spinecut.cluster.catalog.state.CatalogState;
import io.spinecut.cluster.catalog.state.MemoryStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Backups and restores of five real voters. */
class BackupTest {
  @TempDir Path dir;

  @Test
  void aVoterThatMissedTheSecondRestoreOfAFileDoesNotUndoIt() throws IOException {
    try (Voters voters = Voters.found(dir)) {
      Catalog catalog = voters.catalog();
      registerWorkers(catalog, 3);
      Version saved = ingest(catalog, "doc");
      Path backup = dir.resolve("backup");
      voters.admin().backup(backup);
      restore(voters, backup, ALL);
      ingest(catalog, "doc");
      voters.awaitCaughtUp(ALL);

      restore(voters, backup, 0, 1, 2, 3);
      assertThat(catalog.versions("doc")).containsExactly(saved);
      voters.awaitAdmitted(ALL);
      assertThat(catalog.versions("doc")).containsExactly(saved);
    }
  }

  @Test
  void aVoterThatIsRestoredLateJoinsTheOthers() throws IOException {
    try (Voters voters = Voters.found(dir)) {
      Path backup = dir.resolve("backup");
      voters.admin().backup(backup);
      voters.stopAll();
      voters.wipe(ALL);
      IntStream.range(0, 4).forEach(it -> Voter.restore(voters.config(it), backup));
      voters.start(0, 1, 2, 3);
      registerWorkers(voters.catalog(), 3);

      Voter.restore(voters.config(4), backup);
      voters.start(4);
      voters.awaitAdmitted(ALL);
      assertThat(voters.catalog().members()).hasSize(3);
    }
  }

  private static void restore(Voters voters, Path backup, int... restored) throws IOException {
    voters.stopAll();
    voters.wipe(restored);
    IntStream.of(restored).forEach(it -> Voter.restore(voters.config(it), backup));
    voters.start(ALL);
  }

  @Test
  void aBackupAmongAppendsListsAVersionThatIsKept() throws IOException {
    try (Voters voters = Voters.found(dir)) {
      voters.awaitFormat();
      Catalog catalog = voters.catalog();
      registerWorkers(catalog, 3);
      ingest(catalog, "doc");
      catalog.setRetention("doc", 1);
      var stop = new AtomicBoolean();
      var appends = new AtomicLong();
      var appending =
          CompletableFuture.runAsync(
              () -> {
                while (!stop.get()) {
                  var base =
                      new Catalog.Sharing(
                          catalog.resolve("doc", 0, Duration.ZERO).getUploadId(), List.of());
                  catalog.commit(
                      begin(catalog, "doc", "").getId(),
                      1,
                      placement().toBuilder().setChunkFormat(4).build(),
                      ByteString.EMPTY,
                      base);
                  appends.incrementAndGet();
                }
              },
              Thread::startVirtualThread);
      try {
        for (int round = 0; round < 40; round++) {
          voters.admin().backup(dir.resolve("backup"));
          long before = appends.get();
          Voters.await("an append", () -> appends.get() > before + 1);
          assertThat(catalog.uploadStates(List.of(latestIn(dir.resolve("backup")))))
              .containsExactly(Upload.State.SHARED);
        }
      } finally {
        stop.set(true);
        appending.join();
      }
    }
  }

  @Test
  void aBackupThatIsSavedSucceedsThoughTheCatalogIsThenOutOfReach() throws IOException {
    try (Voters voters = Voters.found(dir)) {
      voters.awaitFormat();
      registerWorkers(voters.catalog(), 3);
      String saved = ingest(voters.catalog(), "doc").getUploadId();
      Path file = dir.resolve("backup");
      voters.sift((_, _, _) -> !Files.exists(file));
      CallerDeadline.run(
          System.nanoTime() + Duration.ofSeconds(15).toNanos(),
          () -> assertThatCode(() -> voters.admin().backup(file)).doesNotThrowAnyException());
      assertThat(latestIn(file)).isEqualTo(saved);
    }
  }

  private static String latestIn(Path backup) throws IOException {
    var store = new MemoryStore();
    var _ = BackupFile.read(backup, store);
    var list = Command.newBuilder().setListVersions("doc").build();
    return new CatalogState(store).apply(list).getVersionsList().getLast().getUploadId();
  }
}
