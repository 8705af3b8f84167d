package io.spinecut.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.checker.verify.Verifier;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class BackupRunTest {
  @Test
  void aBackupTakenUnderFaultsIsRestored(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir)
      throws IOException {
    int status = Main.run("backup", "--dir=" + dir, "--faults=2");

    Path history = dir.resolve("history.jsonl");
    assertThat(status).as("%s:%n%s", history, Verifier.verify(List.of(history))).isZero();
    assertThat(history)
        .content()
        .contains(
            "a resumed backup",
            "keeping 1 has left",
            "a restore to be stopped",
            "the export of restored edited");
  }
}
