package io.spinecut.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.checker.history.Event;
import io.spinecut.checker.history.History;
import io.spinecut.checker.verify.Verifier;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class ShortRunTest {
  @Test
  void appendsHaveTheirCopiesAndAreCompacted(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir)
      throws IOException {
    int status = Main.run("appends", "--dir=" + dir);

    Path history = dir.resolve("history.jsonl");
    assertThat(status).as("%s:%n%s", history, Verifier.verify(List.of(history))).isZero();
    assertThat(History.read(history)).filteredOn(Event.Injection.class::isInstance).hasSize(4);
  }

  @Test
  void keepsEveryPromiseUnderTheFaultsThatNeedNoRoot(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws IOException {
    int status =
        Main.run(
            "faults",
            "--dir=" + dir,
            "--faults=4",
            "--only=pause,wipe,roll-back,flip-worker-bits",
            "--rest=400");

    Path history = dir.resolve("history.jsonl");
    assertThat(status).as("%s:%n%s", history, Verifier.verify(List.of(history))).isZero();
    assertThat(History.read(history)).filteredOn(Event.Injection.class::isInstance).hasSize(4);
    assertThat(history).content().contains("was compacted", "in Parquet, of fetched parquet");
    assertThat(history).content().contains("has kept version", "an erased version's query");
  }
}
