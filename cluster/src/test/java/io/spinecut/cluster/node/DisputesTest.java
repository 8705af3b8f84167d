package io.spinecut.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.InProcessCatalog;
import org.junit.jupiter.api.Test;

/** One coordinator reaches a worker that another misses, and has marked dead once. */
class DisputesTest {
  private long millis;
  private final Catalog catalog = InProcessCatalog.create(() -> millis);
  private final Disputes sound = new Disputes(catalog, "sound");
  private final Disputes blind = new Disputes(catalog, "blind");

  DisputesTest() {
    sound.vouchFor("w1");
    run(15, true, false);
  }

  @Test
  void theWorkerStaysAliveUntilNobodyReachesIt() {
    assertThat(blind.mayCallDead("w1")).isFalse();
    assertThat(blind.mayCallDead("w2")).isTrue();
    run(600, true, false);
    assertThat(blind.isConceded("w1")).isTrue();

    run(9, false, false);
    assertThat(blind.isConceded("w1")).isFalse();
    assertThat(blind.mayCallDead("w1")).isTrue();
  }

  @Test
  void bothLeasesEndOnceTheLinkIsMended() {
    assertThat(blind.mayCallDead("w1")).isFalse();
    run(60, true, true);

    assertThat(blind.mayCallDead("w1")).isTrue();
  }

  private void run(int seconds, boolean soundReaches, boolean blindReaches) {
    for (int second = 0; second < seconds; second += 3) {
      millis += 3_000;
      sound.renew(_ -> soundReaches);
      blind.renew(_ -> blindReaches);
    }
  }
}
