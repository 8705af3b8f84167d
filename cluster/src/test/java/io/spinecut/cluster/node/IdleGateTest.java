package io.spinecut.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class IdleGateTest {
  private long queries;
  private int sleeps;

  /** A query comes during each of its first three sleeps. */
  private final IdleGate idleGate =
      new IdleGate(Duration.ofSeconds(1), () -> queries, _ -> queries += ++sleeps <= 3 ? 1 : 0);

  @Test
  void itWaitsOnlyAfterAQueryAndUntilNoneHasComeForAWhile() {
    assertThat(idleGate.await(() -> false)).isTrue();
    assertThat(sleeps).isZero();
    queries++;
    assertThat(idleGate.await(() -> false)).isTrue();
    assertThat(idleGate.await(() -> false)).isTrue();
    assertThat(sleeps).isEqualTo(4);
  }

  @Test
  void itGivesUpWhileQueriesKeepComing() {
    queries++;
    assertThat(idleGate.await(() -> sleeps == 2)).isFalse();
    assertThat(idleGate.await(() -> true)).isFalse();
    assertThat(sleeps).isEqualTo(2);
  }
}
