package io.spinecut.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.security.TestIdentity;
import io.spinecut.tree.error.SpinecutException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WarmupTest {
  /** A node only logs a failed warm-up, so a query that the engine refuses must be caught here. */
  @Test
  void everyQueryRuns(@TempDir Path dir) {
    for (Warmup.Course course : Warmup.Course.values()) {
      assertThat(
              new Warmup(course, dir, () -> {}).exercise(TestIdentity.NODE, rounds -> rounds < 2))
          .isEqualTo(2);
      assertThat(dir).isEmptyDirectory();
    }
  }

  @Test
  void itStartsAgainAfterItsProcessStoodStill(@TempDir Path dir) {
    var hasFailed = new AtomicBoolean();
    Runnable failingOnce =
        () -> {
          if (!hasFailed.getAndSet(true)) {
            throw SpinecutException.unavailable("CHUNK_UNAVAILABLE", "here: silent for 5000 ms");
          }
        };
    var warmup = new Warmup(Warmup.Course.WORKER, dir, failingOnce);
    assertThat(warmup.exercisePersistently(TestIdentity.NODE, _ -> false)).isEqualTo(1);
    assertThat(hasFailed).isTrue();
  }
}
