package io.spinecut.checker;

import org.junit.jupiter.api.io.CleanupMode;
import io.spinecut.checker.history.Event;
import io.spinecut.checker.history.History;
import java.io.IOException;
import java.util.List;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.Test;
import io.spinecut.checker.verify.Verifier;
import static org.assertj.core.api.Assertions.assertThat;
class ShortRunTest {
  @Test
  void keepsEveryPromiseUnderTheFaultsThatNeedNoRoot(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir)
      throws IOException {
    int status =
        Main.run("faults", "--dir=" + dir, "--faults=4", "--only=pause,wipe,roll-back,flip-worker-bits", "--rest=400");

    Path history = dir.resolve("history.jsonl");
    assertThat(status).as("%s:%n%s", history, Verifier.verify(List.of(history))).isZero();
    assertThat(History.read(history)).filteredOn(Event.Injection.class::isInstance).hasSize(4);
  }
}
