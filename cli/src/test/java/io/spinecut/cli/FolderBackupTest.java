package io.spinecut.cli;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.client.BackupSummary;
import io.spinecut.client.BackupTarget;
import io.spinecut.client.Upload;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Backups in a folder that only the client can reach. */
final class FolderBackupTest extends BackupCases {
  private final Path root;

  FolderBackupTest(@TempDir Path dir) {
    super(dir);
    root = dir.resolve("my backups");
  }

  @Override
  String target() {
    return root.toString();
  }

  @Override
  void allow(Path secrets) {}

  @Override
  List<String> list(String folder) throws IOException {
    try (Stream<Path> files = Files.list(root.resolve(folder))) {
      return files.map(it -> root.relativize(it).toString()).sorted().toList();
    }
  }

  @Override
  byte[] read(String path) throws IOException {
    return Files.readAllBytes(root.resolve(path));
  }

  @Override
  void write(String path, byte[] content) throws IOException {
    Files.createDirectories(root.resolve(path).resolveSibling(""));
    Files.write(root.resolve(path), content);
  }

  @Override
  void delete(String path) throws IOException {
    Files.delete(root.resolve(path));
  }

  private static BackupTarget leavingHalfway(BackupTarget target) {
    return target.withProgress(it -> {
      if (it.doneBytes() > it.totalBytes() / 4) {
        throw new CancellationException();
      }
    });
  }

  @Test
  void brokenWorkNeverCountsAndGoesOnFromWhereItWas() throws IOException {
    StorageRig rig = cluster(3);
    ingest(rig, upload("log", records(0, 500_000)));
    assertThatThrownBy(() -> leavingHalfway(backups(rig)).take(null))
        .isInstanceOf(CancellationException.class);
    StorageRig fresh = cluster(3);
    assertRefused("NO_SUCH_BACKUP", "has been finished", () -> backups(fresh).restore(null));
    BackupSummary taken = backups(rig).take(1);
    assertThat(taken.copiedBytes()).isBetween(1L, taken.bytes() * 3 / 4);
    assertThat(list("pending")).isEmpty();

    assertThatThrownBy(() -> leavingHalfway(backups(fresh)).restore(null))
        .isInstanceOf(CancellationException.class);
    assertThat(fresh.catalog.documents()).isEmpty();
    List<String> begun = fresh.catalog.uploadsWithFiles();
    backups(fresh).restore(null);
    assertThat(begun).containsExactly(fresh.catalog.versions("log").getFirst().getUploadId());
    assertThat(contents(fresh)).isEqualTo(contents(rig));
  }

  @Test
  void aRestoreThatWasBrokenOffShowsNothingAndCanBeFinished() throws IOException {
    StorageRig lost = cluster(3);
    ingest(lost, upload("log", "<r/>"));
    List<Upload> nights = new ArrayList<>();
    for (int night = 1; night <= 70; night++) {
      nights.add(upload("log", records(night, 1)).appending().withId("night-" + night));
      ingest(lost, nights.getLast());
    }
    Map<String, String> before = contents(lost);
    String id = backups(lost).take(null).id();
    StorageRig fresh = cluster(3);
    BackupTarget leaving =
        backups(fresh)
            .withProgress(it -> {
              if (it.doneBytes() > it.totalBytes() / 2) {
                throw new CancellationException();
              }
            });
    assertThatThrownBy(() -> leaving.restore(null)).isInstanceOf(CancellationException.class);
    assertThat(fresh.catalog.documents()).isEmpty();
    assertThat(fresh.catalog.changes(0, 0).getUnrestoredDocuments()).isOne();
    ingest(fresh, upload("other", "<r/>"));
    assertRefused("RESTORE_UNFINISHED", "'log'", () -> backups(fresh).take(1));

    ingest(lost, upload("later", "<r/>"));
    backups(lost).take(null);
    assertThat(backups(fresh).restore(null).id()).isEqualTo(id);
    assertThat(contents(fresh)).containsAllEntriesOf(before).hasSize(before.size() + 1);
    assertThat(ingest(fresh, nights.getLast()).version()).isEqualTo(71);
  }

  @Test
  void aRestoreOfOneDocumentIsCalledOffAndGoesOnFromWhereItWas() throws IOException {
    StorageRig rig = cluster(3);
    ingest(rig, upload("log", records(0, 500_000)));
    backups(rig).take(null);
    assertThatThrownBy(() -> leavingHalfway(backups(rig)).restoreDocument("log", null))
        .isInstanceOf(CancellationException.class);
    List<String> begun = rig.catalog.uploadsWithFiles();
    assertThat(rig.catalog.versions("log")).hasSize(1);
    backups(rig).restoreDocument("log", null);
    assertThat(begun).containsExactly(rig.catalog.versions("log").getLast().getUploadId());
    backups(rig).restoreDocument("log", null);
    assertThat(rig.catalog.versions("log")).hasSize(3);
  }

  @Test
  void aFolderIsListedInPagesAndOnlyItsBackupsFilesAreDeleted() throws IOException {
    StorageRig rig = cluster(3);
    ingest(rig, upload("log", "<r/>"));
    backups(rig).take(null);
    String name =
        list("files").getFirst().substring(0, "files/0".length()) + "-chunk-%d-1-00000000";
    for (int n = 0; n < 25_000; n++) {
      Files.createFile(root.resolve(name.formatted(n)));
    }
    List<String> files = list("files");
    write(files.getLast() + ".1f", new byte[1]);
    write(list("backups").getFirst() + ".1f", new byte[1]);
    assertThat(backups(rig).take(1).copiedBytes()).isZero();
    assertThat(list("files")).isEqualTo(files);
    assertThat(list("backups")).hasSize(1);
  }

  /** A link to itself can be listed, but not examined. */
  @Test
  void anIndexThatCannotBeExaminedStopsTheBackup() throws IOException {
    StorageRig rig = cluster(3);
    ingest(rig, upload("gone", "<r/>"));
    backups(rig).take(null);
    rig.catalog.removeDocument("gone");
    ingest(rig, upload("log", "<r/>"));
    Path index = root.resolve(list("backups").getFirst());
    Path aside = Files.move(index, dir.resolve("aside"));
    Files.createSymbolicLink(index, index);
    assertThatThrownBy(() -> backups(rig).take(2)).isInstanceOf(UncheckedIOException.class);
    Files.move(aside, index, StandardCopyOption.REPLACE_EXISTING);
    assertThat(backups(rig).verify(index.getFileName().toString()).documents()).isOne();
  }

  /** Release 0.6.0 wrote it. It has appends under IDs, a retention, and a removed document. */
  @Test
  void aBackupOfRelease6IsListedVerifiedAndRestored() throws IOException {
    unpack("/stored/backup-1-of-0.6.0.zip");
    StorageRig fresh = cluster(3);
    assertThat(backups(fresh).list()).hasSize(1);
    assertThat(backups(fresh).verify(null).versions()).isEqualTo(2);
    backups(fresh).restore(null);
    assertThat(contents(fresh)).containsOnlyKeys("log 2", "log 3");
    assertThat(fresh.shell().output("export", "log")).contains("<r><a>1</a><a>2</a><a>3</a></r>");
    assertThat(fresh.catalog.documents().getFirst().getKeepVersions()).isEqualTo(2);
    assertThat(fresh.catalog.projections("log")).hasSize(1);
    assertThat(fresh.catalog.uploadOfKey("admin", "log", "night-2")).isPresent();
    assertThat(fresh.catalog.uploadOfKey("admin", "erased", "night-1")).isPresent();
  }

  private void unpack(String resource) throws IOException {
    try (InputStream stored = getClass().getResourceAsStream(resource);
        var zip = new ZipInputStream(Objects.requireNonNull(stored))) {
      for (ZipEntry entry; (entry = zip.getNextEntry()) != null; ) {
        if (!entry.isDirectory()) {
          write(entry.getName(), zip.readAllBytes());
        }
      }
    }
  }

  /** The stored backup has a document that was appended to, and whose first version was removed. */
  @Test
  void aBackupOfFormat1IsRestoredAndOneOfALaterFormatIsRefused() throws IOException {
    unpack("/stored/backup-1.zip");
    StorageRig fresh = cluster(3);
    backups(fresh).restore(null);
    assertThat(fresh.shell().output("export", "doc")).contains("<r><a>one</a><a>two</a></r>");

    String index = list("backups").getFirst();
    write(index, "spinecut backup 2\n".getBytes(US_ASCII));
    assertRefused("BAD_BACKUP", "later release", () -> backups(fresh).verify(null));
  }
}
