package io.spinecut.cluster.storage;

import static io.spinecut.cluster.catalog.Samples.registerWorkers;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.CatalogView;
import io.spinecut.cluster.catalog.InProcessCatalog;
import io.spinecut.tree.error.SpinecutException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** The lease is renewed on a thread of its own, which must not outlive the healing. */
final class HealerLeaseTest implements Concurrency {
  private volatile long nanos;
  private final Catalog catalog = InProcessCatalog.create(() -> nanos / 1_000_000);
  private final StorageSettings settings = StorageSettings.fromSystemProperties();
  private Runnable duringCall = () -> {};

  @Test
  void aSlowPassKeepsItAndOneThatHangsDoesNot() {
    registerWorkers(catalog, 1);
    CatalogView view = new CatalogView(catalog);
    StorageService.Network network =
        _ -> {
          duringCall.run();
          throw SpinecutException.unavailable("NODE_UNREACHABLE", "at last");
        };
    Peers peers = new Peers(catalog, view, network, this, settings);
    Healer healer = new Healer("first", peers, new Manifests(view, network, this));
    boolean[] takenOver = new boolean[2];
    duringCall =
        () -> {
          takenOver[0] = isFreeAfter(Duration.ofMinutes(1), healer);
          takenOver[1] = isFreeAfter(Duration.ofMinutes(2), healer);
        };
    healer.askForLease();
    healer.tick();
    assertThat(takenOver).containsExactly(false, true);
  }

  @Test
  void anErrorEndsNoChore() throws InterruptedException {
    CountDownLatch runs = new CountDownLatch(2);
    Runnable work =
        () -> {
          runs.countDown();
          throw new InternalError("as the test wants");
        };
    try (var _ = new Chore("test", Duration.ZERO, Duration.ofMillis(1), work)) {
      assertThat(runs.await(1, TimeUnit.MINUTES)).isTrue();
    }
  }

  private boolean isFreeAfter(Duration time, Healer healer) {
    for (long end = nanos + time.toNanos(); nanos < end; sleep(settings.healInterval())) {
      healer.askForLease();
    }
    return catalog.acquireLease("healer", "second", Duration.ZERO);
  }

  @Override
  public <T> Pending<T> fork(Supplier<T> work) {
    return Concurrency.system().fork(work);
  }

  @Override
  public synchronized void sleep(Duration time) {
    nanos += time.toNanos();
  }

  @Override
  public long nanoTime() {
    return nanos;
  }
}
