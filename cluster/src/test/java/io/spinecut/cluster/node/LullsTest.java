package io.spinecut.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class LullsTest {
  private long queries;
  private int sleeps;

  /** A query comes during each of its first three sleeps. */
  private final Lulls lulls =
      new Lulls(Duration.ofSeconds(1), () -> queries, _ -> queries += ++sleeps <= 3 ? 1 : 0);

  @Test
  void itWaitsOnlyAfterAQueryAndUntilNoneHasComeForAWhile() {
    assertThat(lulls.await(() -> false)).isTrue();
    assertThat(sleeps).isZero();
    queries++;
    assertThat(lulls.await(() -> false)).isTrue();
    assertThat(lulls.await(() -> false)).isTrue();
    assertThat(sleeps).isEqualTo(4);
  }

  @Test
  void itGivesUpWhileQueriesKeepComing() {
    queries++;
    assertThat(lulls.await(() -> sleeps == 2)).isFalse();
    assertThat(lulls.await(() -> true)).isFalse();
    assertThat(sleeps).isEqualTo(2);
  }
}
