package io.spinecut.cli;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.client.BackupSummary;
import io.spinecut.client.BackupTarget;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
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
  void onlyAnAdminRestoresFromAFolder() throws IOException {
    BackupTarget target = cluster(3).client(StorageRig.TOKEN).backups(target());
    assertRefused("ROLE_TOO_WEAK", "admin", () -> target.restoreDocument("log", null));
  }

  /** The stored backup has a document that was appended to, and whose first version was removed. */
  @Test
  void aBackupOfFormat1IsRestoredAndOneOfALaterFormatIsRefused() throws IOException {
    try (InputStream stored = getClass().getResourceAsStream("/stored/backup-1.zip");
        var zip = new ZipInputStream(Objects.requireNonNull(stored))) {
      for (ZipEntry entry; (entry = zip.getNextEntry()) != null; ) {
        if (!entry.isDirectory()) {
          write(entry.getName(), zip.readAllBytes());
        }
      }
    }
    StorageRig fresh = cluster(3);
    backups(fresh).restore(null);
    assertThat(fresh.shell().output("export", "doc")).contains("<r><a>one</a><a>two</a></r>");

    String index = list("backups").getFirst();
    write(index, "spinecut backup 2\n".getBytes(US_ASCII));
    assertRefused("BAD_BACKUP", "later release", () -> backups(fresh).verify(null));
  }
}
