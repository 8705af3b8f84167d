package io.spinecut.cluster.catalog;

import static io.spinecut.cluster.catalog.Samples.LEASE;
import static io.spinecut.cluster.catalog.Samples.USER;
import static io.spinecut.cluster.catalog.Samples.ingest;
import static io.spinecut.cluster.catalog.Samples.onCollection;
import static io.spinecut.cluster.catalog.Samples.registerWorkers;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.catalog.state.CatalogState;
import io.spinecut.cluster.catalog.state.MemoryStore;
import io.spinecut.cluster.catalog.state.QueryVersions;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WideCommandsTest {
  private static final Set<Thread.State> AT_REST =
      Set.of(Thread.State.WAITING, Thread.State.TIMED_WAITING, Thread.State.TERMINATED);

  @Test
  void aBurstOnACollectionWaitsOutsideTheLogAndKeepsNobodyElseOut() throws InterruptedException {
    CatalogState state = new CatalogState(new MemoryStore());
    AtomicInteger inTheLog = new AtomicInteger();
    CompletableFuture<Boolean> applied = new CompletableFuture<>();
    Catalog catalog =
        InProcessCatalog.create(
            () -> 0,
            1,
            command -> {
              if (command.getPin().getQuery().getUser().equals(USER)) {
                inTheLog.incrementAndGet();
                applied.join();
              }
              return state.apply(command);
            });
    registerWorkers(catalog, 3);
    ingest(catalog, "a");
    List<Thread> burst =
        IntStream.range(0, 20)
            .mapToObj(at ->
                Thread.ofPlatform()
                    .start(() -> catalog.pin(onCollection("q" + at, "a", "*"), LEASE)))
            .toList();
    try {
      while (!burst.stream().map(Thread::getState).allMatch(AT_REST::contains)) {
        Thread.sleep(1);
      }
      assertThat(inTheLog).hasValueLessThanOrEqualTo(2);
      var other = onCollection("q", "a", "*").toBuilder().setUser("bob").build();
      assertThat(catalog.pin(other, LEASE).getPins()).isOne();
    } finally {
      applied.complete(true);
    }
    for (Thread each : burst) {
      each.join();
    }
    assertThat(catalog.recentQueries(USER)).hasSize(20);
  }

  @Test
  void norDoOneReadersPages() throws InterruptedException {
    CatalogState state = new CatalogState(new MemoryStore());
    Thread test = Thread.currentThread();
    CountDownLatch inTheLog = new CountDownLatch(2);
    CompletableFuture<Boolean> applied = new CompletableFuture<>();
    Catalog catalog =
        InProcessCatalog.create(
            () -> 0,
            1,
            command -> {
              if (!Thread.currentThread().equals(test)) {
                inTheLog.countDown();
                applied.join();
              }
              return state.apply(command);
            });
    registerWorkers(catalog, 3);
    IntStream.range(0, 20).forEach(at -> ingest(catalog, "a" + at));
    QueryVersions wide = QueryVersions.of(catalog.pin(onCollection("q", "a0", "*"), LEASE));
    try {
      for (int page = 0; page < 20; page++) {
        Thread.startVirtualThread(() -> catalog.resolveAgain(USER, wide, LEASE));
      }
      inTheLog.await();
      assertThat(catalog.resolveAgain("bob", wide, LEASE).all()).hasSize(20);
    } finally {
      applied.complete(true);
    }
  }
}
