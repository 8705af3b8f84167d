package io.spinecut.cluster.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.CatalogView;
import io.spinecut.cluster.catalog.InProcessCatalog;
import io.spinecut.cluster.catalog.Samples;
import io.spinecut.cluster.storage.Concurrency;
import io.spinecut.cluster.storage.Peers;
import io.spinecut.cluster.storage.StorageSettings;
import io.spinecut.cluster.storage.simulation.Scheduler;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Five coordinators take turns at one document, on a simulated clock. */
final class TurnsTest {
  private static final int COORDINATORS = 5;
  private static final int APPENDS_EACH = 20;

  private final Scheduler scheduler = new Scheduler(1);
  private final Concurrency clock = scheduler.driver();
  private final Catalog catalog = InProcessCatalog.create(() -> clock.nanoTime() / 1_000_000);
  private final List<Turns> coordinators =
      Stream.generate(this::coordinator).limit(COORDINATORS).toList();
  private int commands;
  private int begun;
  private int atWork;
  private int mostAtWork;
  private int mostPassed;

  TurnsTest() {
    Samples.registerWorkers(catalog, 3);
    Samples.ingest(catalog, "d");
  }

  @AfterEach
  void stop() {
    scheduler.finish();
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 1_000, 8_000})
  void noAppendIsPassedByManyOthers(int workMillis) {
    appendEverywhere(Duration.ofMillis(workMillis));
    assertThat(mostPassed).isLessThanOrEqualTo(2 * COORDINATORS);
  }

  @Test
  void aLongLineThatMovesIsNotJumped() {
    appendEverywhere(Duration.ofSeconds(8));
    assertThat(mostAtWork).isOne();
  }

  @Test
  void waitingAddsLittleToTheCatalogsLog() {
    appendEverywhere(Duration.ofSeconds(2));
    assertThat(commands / Duration.ofNanos(clock.nanoTime()).toSeconds())
        .as("a simulated second")
        .isLessThan(50);
  }

  @Test
  void anAppendGoesAheadIfTheOneAtWorkIsStuck() {
    try (var _ = coordinators.getFirst().take("d", "stuck", () -> {});
        var _ = coordinators.getLast().take("d", "next", () -> {})) {
      assertThat(Duration.ofNanos(clock.nanoTime()).toSeconds()).isBetween(20L, 30L);
    }
  }

  @Test
  void aTurnWithAnEndPassesOnThoughItsWorkGoesOn() {
    try (Turns.Turn turn = coordinators.getFirst().take("d", "long", () -> {})) {
      turn.endAfter(Duration.ofSeconds(5));
      for (Turns turns : coordinators) {
        turns.take("d", "next", () -> {}).close();
      }
      assertThat(Duration.ofNanos(clock.nanoTime()).toSeconds()).isBetween(5L, 7L);
    }
  }

  @Test
  void oneThatGivesUpLeavesItsPlace() {
    try (var _ = coordinators.getFirst().take("d", "first", () -> {})) {
      Runnable abort =
          () -> {
            throw new IllegalStateException("aborted");
          };
      assertThatThrownBy(() -> coordinators.get(1).take("d", "second", abort))
          .hasMessage("aborted");
    }
    long before = clock.nanoTime();
    coordinators.getLast().take("d", "third", () -> {}).close();
    assertThat(Duration.ofNanos(clock.nanoTime() - before)).isLessThan(Duration.ofSeconds(1));
  }

  /** Each coordinator has its next append as soon as the last is done. */
  private void appendEverywhere(Duration work) {
    var _ =
        clock.map(
            IntStream.range(0, COORDINATORS).boxed().toList(),
            COORDINATORS,
            at -> {
              for (int number = 0; number < APPENDS_EACH; number++) {
                append(coordinators.get(at), at + "-" + number, work);
              }
              return true;
            });
  }

  private void append(Turns turns, String upload, Duration work) {
    int before = begun;
    try (var _ = turns.take("d", upload, () -> {})) {
      mostPassed = Math.max(mostPassed, begun++ - before);
      mostAtWork = Math.max(mostAtWork, ++atWork);
      clock.sleep(work);
      Samples.ingest(catalog, "d");
      atWork--;
    }
  }

  private Turns coordinator() {
    InvocationHandler slowly =
        (_, method, arguments) -> {
          commands++;
          clock.sleep(Duration.ofMillis(2));
          return method.invoke(catalog, arguments);
        };
    var remote =
        (Catalog)
            Proxy.newProxyInstance(
                Catalog.class.getClassLoader(), new Class<?>[] {Catalog.class}, slowly);
    return new Turns(
        new Peers(
            remote,
            new CatalogView(catalog),
            _ -> {
              throw new AssertionError("no worker is called");
            },
            clock,
            StorageSettings.fromSystemProperties()));
  }
}
