package io.spinecut.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.client.BackupTarget;
import io.spinecut.client.SpinecutClient;
import io.spinecut.cluster.remote.RemoteSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

/** Backups on a real S3 server, which the workers write and read. */
@EnabledIfEnvironmentVariable(named = "SEAWEEDFS", matches = ".+")
final class ObjectStoreBackupTest extends BackupCases {
  private static final String BUCKET = "s3://" + S3Server.BUCKET + "/";

  @SuppressWarnings("NullAway.Init")
  private static S3Server store;

  private final String prefix = "vault/" + UUID.randomUUID() + "/";

  ObjectStoreBackupTest(@TempDir Path dir) {
    super(dir);
  }

  @BeforeAll
  static void startStore(@TempDir Path dir) throws IOException, InterruptedException {
    store = S3Server.start(dir);
  }

  @AfterAll
  static void stopStore() {
    store.close();
  }

  @Override
  String target() {
    return BUCKET + prefix;
  }

  @Override
  void allow(Path secrets) throws IOException {
    Files.write(
        secrets.resolve(RemoteSettings.FILE),
        List.of(
            "allow = " + BUCKET + "in/",
            "backups = " + BUCKET + "vault",
            "s3.endpoint = http://127.0.0.1:" + store.port(),
            "s3.accessKey = " + S3Server.ACCESS_KEY,
            "s3.secretKey = " + S3Server.SECRET_KEY));
  }

  @Override
  List<String> list(String folder) {
    return store.keys(prefix + folder + "/").stream()
        .map(key -> key.substring(prefix.length()))
        .sorted()
        .toList();
  }

  @Override
  byte[] read(String path) {
    return store.get(prefix + path);
  }

  @Override
  void write(String path, byte[] content) {
    store.put(prefix + path, content);
  }

  @Override
  void delete(String path) {
    store.delete(prefix + path);
  }

  @Test
  void onlyThePrefixesForBackupsAreUsed() throws IOException {
    StorageRig rig = cluster(3);
    ingest(rig, upload("log", "<r/>"));
    SpinecutClient admin = rig.client(StorageRig.ADMIN);
    for (String path : List.of("", "in/", "vaulted")) {
      assertRefused("SOURCE_NOT_ALLOWED", "'backups'", () -> admin.backups(BUCKET + path).take(1));
    }
    for (String path : List.of("vault/../in", "vault/*", "vault//x")) {
      assertRefused("BAD_TARGET", "s3://", () -> admin.backups(BUCKET + path).take(1));
    }
    assertThat(store.keys("in/")).isEmpty();
  }

  @Test
  void aTokenForSomeDocumentsReachesNoBackup() throws IOException {
    StorageRig rig = cluster(3);
    ingest(rig, upload("own-1", "<r/>"));
    backups(rig).take(null);
    BackupTarget narrow = rig.client("own-*").backups(target());
    assertRefused("ROLE_TOO_WEAK", "admin", () -> narrow.restoreDocument("own-1", null));
    assertRefused("ROLE_TOO_WEAK", "admin", () -> narrow.take(1));
    assertRefused("ROLE_TOO_WEAK", "admin", () -> narrow.restore(null));
  }
}
