package io.spinecut.cluster.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.CatalogView;
import io.spinecut.cluster.catalog.InProcessCatalog;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which of two coordinators ends up with a chore's lease. */
final class StandingTest implements Concurrency {
  private long nanos;
  private final Catalog catalog = InProcessCatalog.create(() -> nanos / 1_000_000);
  private final Map<String, Peers> coordinators = new TreeMap<>();

  @ParameterizedTest
  @CsvSource({"0,1", "1,2", "1,6", "0,900", "30,900"})
  void oneThatMissesMoreWorkersGivesWayAndTakesOverWhenItIsAlone(long few, long many) {
    assertThat(leadersAfter(30, Map.of("blind", many))).containsExactly("blind");
    assertThat(leadersAfter(30, Map.of("blind", many, "sound", few))).containsExactly("sound");
    assertThat(leadersAfter(30, Map.of("blind", many))).containsExactly("blind");
  }

  @Test
  void theFirstToNoticeADeadWorkerKeepsTheLease() {
    assertThat(leadersAfter(9, Map.of("a", 0L, "b", 0L))).containsExactly("a");
    assertThat(leadersAfter(3, Map.of("a", 1L, "b", 0L))).containsExactly("a");
    assertThat(leadersAfter(30, Map.of("a", 1L, "b", 1L))).containsExactly("a");
  }

  /** Runs these coordinators, each missing so many workers. */
  private Set<String> leadersAfter(int seconds, Map<String, Long> missed) {
    Set<String> leaders = new HashSet<>();
    for (long end = nanos + Duration.ofSeconds(seconds).toNanos(); nanos < end; ) {
      sleep(Standing.INTERVAL);
      leaders.clear();
      new TreeMap<>(missed)
          .forEach((node, count) -> {
            Peers peers = coordinators.computeIfAbsent(node, _ -> peers());
            var _ = peers.standing().compare(node, count);
            if (peers.acquireLease("healer", node)) {
              leaders.add(node);
            }
          });
    }
    return leaders;
  }

  private Peers peers() {
    return new Peers(
        catalog,
        new CatalogView(catalog),
        address -> {
          throw new AssertionError(address);
        },
        this,
        StorageSettings.fromSystemProperties());
  }

  @Override
  public <T> Pending<T> fork(Supplier<T> work) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void sleep(Duration time) {
    nanos += time.toNanos();
  }

  @Override
  public long nanoTime() {
    return nanos;
  }
}
