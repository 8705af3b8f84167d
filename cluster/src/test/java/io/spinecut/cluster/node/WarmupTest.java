package io.spinecut.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.security.TestIdentity;
import java.nio.file.Path;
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
}
