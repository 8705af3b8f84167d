package io.spinecut.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.client.ApiException;
import io.spinecut.client.BackupSummary;
import io.spinecut.client.BackupTarget;
import io.spinecut.client.DocumentVersion;
import io.spinecut.client.Source;
import io.spinecut.client.Upload;
import io.spinecut.cluster.catalog.proto.Document;
import io.spinecut.cluster.catalog.proto.Version;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What must hold of backups wherever they are kept. */
abstract class BackupCases {
  final Path dir;
  private final List<StorageRig> rigs = new ArrayList<>();

  BackupCases(Path dir) {
    this.dir = dir;
  }

  abstract String target();

  /** Lets the workers with this folder of secrets reach the target. */
  abstract void allow(Path secrets) throws IOException;

  /** The paths of the files in one of the target's folders, in order. */
  abstract List<String> list(String folder) throws IOException;

  abstract byte[] read(String path) throws IOException;

  abstract void write(String path, byte[] content) throws IOException;

  abstract void delete(String path) throws IOException;

  @AfterEach
  void stop() {
    rigs.forEach(StorageRig::close);
  }

  final StorageRig cluster(int workers) throws IOException {
    Path home = Files.createTempDirectory(dir, "rig");
    var rig = new StorageRig(home, workers);
    rigs.add(rig);
    allow(home.resolve("secrets"));
    return rig;
  }

  final BackupTarget backups(StorageRig rig) {
    return rig.client(StorageRig.ADMIN).backups(target());
  }

  static String records(int from, int count) {
    return IntStream.range(from, from + count)
        .mapToObj(n -> "<a n=\"" + n + "\">" + Long.toHexString(n * 0x9e3779b97f4a7c15L) + "</a>")
        .collect(joining("", "<r>", "</r>"));
  }

  final Upload upload(String document, String xml) throws IOException {
    Path file = Files.writeString(Files.createTempFile(dir, "source", ".xml"), xml);
    return Upload.of(document, "xml", Source.of(file));
  }

  static DocumentVersion ingest(StorageRig rig, Upload upload) {
    return rig.client(StorageRig.TOKEN).ingest(upload);
  }

  private static String text(StorageRig rig, String document, long version) throws IOException {
    try (InputStream in = rig.client(StorageRig.TOKEN).export(document, version)) {
      return new String(in.readAllBytes(), UTF_8);
    }
  }

  /** Each version's author, time and text. */
  static Map<String, String> contents(StorageRig rig) throws IOException {
    Map<String, String> contents = new TreeMap<>();
    for (Document document : rig.catalog.documents()) {
      for (Version it : rig.catalog.versions(document.getName())) {
        String text = text(rig, it.getDocument(), it.getNumber());
        contents.put(
            it.getDocument() + " " + it.getNumber(),
            "%s %d %d %d"
                .formatted(it.getUser(), it.getCommittedAt(), text.length(), text.hashCode()));
      }
    }
    return contents;
  }

  static void assertRefused(String code, String words, ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(ApiException.class, it -> assertThat(it.code()).isEqualTo(code))
        .hasMessageContaining(words);
  }

  @Test
  void everyVersionComesBackInAClusterOfAnotherSize() throws IOException {
    StorageRig lost = cluster(4);
    ingest(lost, upload("deep", "<a>".repeat(200_000) + "</a>".repeat(200_000)));
    ingest(lost, upload("log", records(0, 50_000)));
    List<Upload> nights = new ArrayList<>();
    for (int night = 1; night <= 4; night++) {
      nights.add(upload("log", records(night, 20_000)).appending().withId("night-" + night));
      ingest(lost, nights.getLast());
    }
    lost.catalog.removeVersion("log", 3);
    lost.catalog.setRetention("log", 2);
    Map<String, String> before = contents(lost);
    BackupSummary taken = backups(lost).take(null);
    assertThat(List.of(taken.documents(), taken.versions())).containsExactly(2L, 3L);
    long unsaved = ingest(lost, upload("log", "<r/>")).version();

    StorageRig fresh = cluster(3);
    assertThat(backups(fresh).restore(null).id()).isEqualTo(taken.id());
    assertThat(contents(fresh)).isEqualTo(before).containsOnlyKeys("deep 1", "log 4", "log 5");
    assertThat(fresh.catalog.documents().getLast().getRetentionSuspended()).isTrue();
    assertThat(backups(fresh).restore(null).copiedBytes()).isZero();

    assertThat(ingest(fresh, nights.get(0)).version()).isEqualTo(2);
    assertThat(ingest(fresh, nights.get(3)).version()).isEqualTo(5);
    assertRefused("UPLOAD_CLOSED", "removed", () -> ingest(fresh, nights.get(1)));
    long next = ingest(fresh, upload("log", "<r><z/></r>").appending().withId("night-5")).version();
    assertThat(next).isGreaterThan(unsaved);
    assertThat(text(fresh, "log", next))
        .isEqualTo(text(fresh, "log", 5).replace("</r>", "<z/></r>"));
    assertThat(ingest(fresh, upload("new", "<r/>")).version()).isGreaterThan(unsaved);
    assertRefused("CLUSTER_NOT_EMPTY", "--document", () -> backups(fresh).restore(null));

    backups(fresh).take(1);
    StorageRig third = cluster(5);
    backups(third).restore(null);
    assertThat(contents(third)).isEqualTo(contents(fresh));
    assertThat(ingest(third, nights.get(0)).version()).isEqualTo(2);
  }

  @Test
  void theIdsOfRemovedVersionsStoreNothingAfterARestore() throws IOException {
    StorageRig lost = cluster(3);
    ingest(lost, upload("log", records(0, 10)));
    Upload latest = upload("log", records(10, 10)).appending().withId("night-1");
    Upload erased = upload("erased", records(0, 10)).withId("night-1");
    lost.catalog.removeVersion("log", ingest(lost, latest).version());
    ingest(lost, erased);
    lost.catalog.removeDocument("erased");
    backups(lost).take(null);

    StorageRig fresh = cluster(3);
    backups(fresh).restore(null);
    assertRefused("UPLOAD_CLOSED", "removed", () -> ingest(fresh, latest));
    assertRefused("UPLOAD_CLOSED", "removed", () -> ingest(fresh, erased));
    assertThat(contents(fresh)).containsOnlyKeys("log 1");
  }

  @Test
  void onlyWhatIsNewIsCopiedAndOnlyWhatNoBackupNeedsIsDropped() throws IOException {
    StorageRig rig = cluster(3);
    ingest(rig, upload("gone", records(0, 100)));
    ingest(rig, upload("log", records(0, 50_000)));
    BackupSummary first = backups(rig).take(null);
    assertThat(first.copiedBytes()).isEqualTo(first.bytes());
    ingest(rig, upload("log", records(0, 10)).appending());
    BackupSummary second = backups(rig).take(null);
    assertThat(second.copiedBytes()).isPositive().isEqualTo(second.bytes() - first.bytes());
    rig.catalog.removeDocument("gone");
    write("files/a-note.txt", new byte[] {1});
    List<String> files = list("files");

    BackupSummary third = backups(rig).take(2);
    assertThat(third.copiedBytes()).isZero();
    assertThat(backups(rig).list()).containsExactly(second.id(), third.id());
    assertThat(list("files")).isEqualTo(files);
    assertThat(backups(rig).verify(second.id()).documents()).isEqualTo(2);
    assertRefused("NO_SUCH_BACKUP", third.id(), () -> backups(rig).verify(first.id()));

    backups(rig).take(1);
    assertThat(list("files")).hasSize(files.size() - 2).contains("files/a-note.txt");
    assertThat(backups(rig).verify(null).documents()).isOne();
    assertRefused("NOTHING_TO_BACK_UP", "Restore first", () -> backups(cluster(3)).take(1));
  }

  @Test
  void anotherClustersBackupsAreNeitherCountedNorDropped() throws IOException {
    StorageRig first = cluster(3);
    ingest(first, upload("a", "<r/>"));
    ingest(first, upload("b", "<r/>"));
    String whole = backups(first).take(1).id();
    StorageRig inPart = cluster(3);
    backups(inPart).restoreDocument("a", null);
    backups(inPart).take(1);
    String newest = backups(inPart).take(1).id();
    assertThat(backups(first).list()).containsExactly(whole, newest);
    assertThat(backups(first).take(2).backups()).hasSize(3);
    assertThat(backups(first).verify(whole).documents()).isEqualTo(2);
    assertThat(backups(first).verify(newest).documents()).isOne();
  }

  @Test
  void aRestoreNeedsAnAdmin() throws IOException {
    BackupTarget target = cluster(3).client(StorageRig.TOKEN).backups(target());
    assertRefused("ROLE_TOO_WEAK", "admin", () -> target.restoreDocument("log", null));
  }

  @Test
  void aDamagedOrIncompleteBackupIsRefusedByTheFilesName() throws IOException {
    StorageRig rig = cluster(3);
    ingest(rig, upload("a", records(0, 10)));
    ingest(rig, upload("b", records(0, 20)));
    backups(rig).take(null);
    StorageRig fresh = cluster(3);
    List<String> paths = new ArrayList<>(list("files"));
    paths.addAll(list("backups"));
    assertThat(paths).hasSize(5);
    for (String path : paths) {
      byte[] good = read(path);
      byte[] flipped = good.clone();
      flipped[good.length / 2] ^= 1;
      for (byte[] bad : List.of(flipped, Arrays.copyOf(good, good.length - 1))) {
        write(path, bad);
        assertRefused("BAD_BACKUP", path, () -> backups(rig).verify(null));
        assertRefused("BAD_BACKUP", path, () -> backups(fresh).restore(null));
      }
      delete(path);
      boolean isIndex = path.startsWith("backups");
      assertRefused(
          isIndex ? "NO_SUCH_BACKUP" : "BAD_BACKUP",
          isIndex ? "backups/" : path,
          () -> backups(fresh).restore(null));
      write(path, good);
    }
    assertThat(fresh.catalog.documents()).isEmpty();
    assertThat(fresh.catalog.uploadsWithFiles()).isEmpty();

    int lost = read(paths.getFirst()).length;
    delete(paths.getFirst());
    assertThat(backups(rig).take(null).copiedBytes()).isEqualTo(lost);
    backups(fresh).restore(null);
    assertThat(contents(fresh)).isEqualTo(contents(rig));
  }

  @Test
  void oneDocumentComesBackAsANewVersion() throws IOException {
    StorageRig rig = cluster(3);
    ingest(rig, upload("other", "<o/>"));
    ingest(rig, upload("log", records(0, 30_000)));
    ingest(rig, upload("log", records(0, 10)).appending());
    String wanted = text(rig, "log", 2);
    String first = backups(rig).take(null).id();
    rig.catalog.removeDocument("log");
    ingest(rig, upload("log", "<wrong/>"));
    backups(rig).take(null);

    Shell shell = rig.shell(StorageRig.ADMIN);
    assertThat(shell.output("restore", target(), "--document", "log", "--backup", first))
        .contains(first, "version 4");
    assertThat(text(rig, "log", 4)).isEqualTo(wanted);
    assertThat(contents(rig)).containsOnlyKeys("log 3", "log 4", "other 1");
    assertRefused("NO_SUCH_DOCUMENT", "'no'", () -> backups(rig).restoreDocument("no", null));
    assertThat(shell.run("restore", target()).err()).contains("--document");
    assertThat(shell.output("backup", target(), "--keep", "1")).contains("2 documents, 3 versions");
    assertThat(shell.output("backup", target(), "--verify")).contains("is whole");
    assertThat(shell.output("backup", target(), "--list").lines()).hasSize(1);
    assertThat(shell.run("backup", target(), "--keep", "0").status()).isEqualTo(2);
    assertThat(shell.run("backup", "https://example.org/").err()).contains("a folder or s3://");
  }

  @Test
  void workersAndACoordinatorMayFail() throws IOException {
    StorageRig rig = cluster(4);
    ingest(rig, upload("log", records(0, 100_000)));
    rig.workers.get(0).close();
    rig.workers.get(1).close();
    rig.coordinators.getFirst().close();
    backups(rig).take(null);
    StorageRig fresh = cluster(4);
    fresh.workers.getFirst().close();
    backups(fresh).restore(null);
    assertThat(contents(fresh)).isEqualTo(contents(rig));
  }

  /** The writer appends to a and then to b, so at any moment a has as many as b, or one more. */
  @Test
  void backupsBesideAppendsAndEachOtherAreOfOneMoment() throws IOException {
    StorageRig rig = cluster(3);
    List<Upload> appends = new ArrayList<>();
    for (String name : List.of("a", "b")) {
      ingest(rig, upload(name, records(0, 1_000)));
      rig.catalog.setRetention(name, 1);
      appends.add(upload(name, "<r><z/></r>").appending());
    }
    var writing = new AtomicBoolean(true);
    var writer =
        CompletableFuture.runAsync(
            () -> {
              for (int n = 0; writing.get(); n++) {
                ingest(rig, appends.get(n % 2).withId("append-" + n));
              }
            },
            Thread::startVirtualThread);
    Runnable backUp = () -> IntStream.range(0, 3).forEach(_ -> backups(rig).take(2));
    var rival = CompletableFuture.runAsync(backUp, Thread::startVirtualThread);
    try {
      backUp.run();
      rival.join();
    } finally {
      writing.set(false);
    }
    writer.join();
    assertThat(backups(rig).list()).hasSizeGreaterThan(1);
    for (String id : backups(rig).list()) {
      StorageRig fresh = cluster(3);
      backups(fresh).restore(id);
      List<Long> latest =
          fresh.catalog.documents().stream().map(it -> it.getLatest().getNumber()).toList();
      assertThat(latest.getFirst() - latest.getLast()).isBetween(0L, 1L);
      assertThat(text(fresh, "a", latest.getFirst()).strip())
          .isEqualTo(
              records(0, 1_000)
                  .replace("</r>", "<z/>".repeat(latest.getFirst().intValue() - 1) + "</r>"));
    }
  }
}
