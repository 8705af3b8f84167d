package io.spinecut.cluster.storage.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.ingest.Uploads;
import io.spinecut.cluster.storage.simulation.SimulatedCluster.Coordinator;
import io.spinecut.formats.Format;
import io.spinecut.tree.error.SpinecutException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Small appends that are committed together, while calls are lost and nodes fail. */
final class AppendStreamTest {
  private static final int WRITERS = 8;
  private static final int EACH = 4;

  /** Each try goes to any coordinator, so the same append may be in two batches at once. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void eachAppendIsStoredOnceAndOnThreeMachines(long seed) {
    try (SimulatedCluster cluster = started(seed)) {
      cluster.check = new Invariants(cluster)::durable;
      cluster.unreliability = 0.02;
      Coordinator doomed = cluster.addCoordinator();
      var driver = cluster.scheduler.driver();
      var faults =
          driver.fork(() -> {
            for (int fault = 0; fault < 5; fault++) {
              driver.sleep(Duration.ofMillis(170));
              var node = fault % 2 == 0 ? doomed : cluster.workers.get(fault);
              node.kill();
              node.start();
            }
            return true;
          });
      List<List<Long>> versions =
          driver.map(
              IntStream.range(0, WRITERS).boxed().toList(),
              WRITERS,
              writer ->
                  IntStream.range(0, EACH)
                      .mapToObj(at -> persist(cluster, EACH * writer + at).getNumber())
                      .toList());
      faults.join();
      cluster.unreliability = 0;

      assertThat(versions.stream().flatMap(List::stream).distinct())
          .hasSizeLessThan(WRITERS * EACH);
      assertThat(lines(cluster, 0)).hasSize(1 + WRITERS * EACH);
      for (int line = 0; line < WRITERS * EACH; line++) {
        long version = versions.get(line / EACH).get(line % EACH);
        assertThat(lines(cluster, version)).containsOnlyOnce("" + line);
        assertThat(lines(cluster, version - 1)).doesNotContain("" + line);
      }
    }
  }

  @Test
  void aSlowWorkerSoonGetsNoMoreAppends() {
    try (SimulatedCluster cluster = started(1)) {
      SimulatedCluster.Worker slow = cluster.workers.getFirst();
      slow.disk.beforeStep = () -> slow.process.sleep(Duration.ofMillis(15));
      long taken =
          IntStream.range(0, 30)
              .mapToObj(line -> persist(cluster, line).getUploadId())
              .filter(upload -> !Stage.paths(slow, upload).isEmpty())
              .count();
      // An even share would be 18.
      assertThat(taken).isBetween(1L, 9L);
    }
  }

  private static SimulatedCluster started(long seed) {
    var cluster = new SimulatedCluster(seed);
    for (int worker = 0; worker < 5; worker++) {
      cluster.addWorker("m" + worker, "");
    }
    put(cluster.addCoordinator(), -1, Optional.empty());
    return cluster;
  }

  private static Version persist(SimulatedCluster cluster, int line) {
    var random = cluster.scheduler.random;
    for (int tries = 1; ; tries++) {
      try {
        var coordinator = cluster.coordinators.get(random.nextInt(cluster.coordinators.size()));
        return put(coordinator, line, Optional.of(""));
      } catch (SpinecutException e) {
        if (!e.retryable() || tries == 100) {
          throw e;
        }
      }
    }
  }

  private static Version put(Coordinator coordinator, int line, Optional<String> under) {
    var request =
        new Uploads.Request("ada", "d", "k" + line, OptionalLong.empty(), Format.JSONL, 0, under);
    return coordinator.run(() -> {
      try {
        var body = new ByteArrayInputStream((line + "\n").getBytes(UTF_8));
        return coordinator.uploads().put(request, null, body);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    });
  }

  private static List<String> lines(SimulatedCluster cluster, long number) {
    Coordinator reader = cluster.coordinators.getFirst();
    Version version = cluster.catalog.resolve("d", number, Duration.ZERO);
    return reader.run(() -> {
      var text = new ByteArrayOutputStream();
      try {
        reader.uploads().exports().export(version, Format.JSONL, text);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      return text.toString(UTF_8).lines().toList();
    });
  }
}
