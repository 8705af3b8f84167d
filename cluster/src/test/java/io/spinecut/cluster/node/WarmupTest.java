package io.spinecut.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.security.TestIdentity;
import org.junit.jupiter.api.Test;

class WarmupTest {
  /** A node only logs a failed warm-up, so a query that the engine refuses must be caught here. */
  @Test
  void everyQueryRuns() {
    for (Warmup.Course course : Warmup.Course.values()) {
      assertThat(new Warmup(course, () -> {}).exercise(TestIdentity.NODE, rounds -> rounds < 2))
          .isEqualTo(2);
    }
  }
}
