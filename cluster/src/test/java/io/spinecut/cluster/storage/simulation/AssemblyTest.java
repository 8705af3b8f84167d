package io.spinecut.cluster.storage.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.catalog.state.Refusals;
import io.spinecut.cluster.ingest.Assembly;
import io.spinecut.cluster.ingest.Delivery;
import io.spinecut.tree.error.SpinecutException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The rounds and the lease of a document that the workers make, in simulated time. */
final class AssemblyTest {
  private static final int TASKS = 40;

  private final Delivery direct = new Delivery(Optional.empty(), () -> false, () -> false, true);
  private final Stage stage = new Stage();
  private final AtomicInteger begun = new AtomicInteger();
  private final AtomicInteger ended = new AtomicInteger();

  AssemblyTest() {
    stage.addWorkers(4);
  }

  @AfterEach
  void stop() {
    stage.cluster.close();
  }

  @Test
  void aRoundDoesNotWaitForASlowWorker() {
    round(Duration.ofMinutes(4), Duration.ofMillis(100));

    assertThat(begun).hasValueGreaterThan(TASKS);
    assertThat(ended).hasValue(TASKS);
  }

  @Test
  void tasksThatAreAllSlowRunOnce() {
    round(Duration.ofSeconds(12), Duration.ofSeconds(6));

    assertThat(begun).hasValue(TASKS);
  }

  @Test
  void aRequestThatWaitsForItsPlaceKeepsItsUploadOpen() {
    String upload = assemble(direct).id();
    for (int retry = 0; retry < 4; retry++) {
      stage.cluster.sleep(Duration.ofMinutes(4));
      assemble(direct.naming(upload));
    }

    assertThat(stage.cluster.catalog.upload(upload).orElseThrow().getState())
        .isEqualTo(Upload.State.OPEN);
  }

  @ParameterizedTest
  @CsvSource({"true, OPEN", "false, ABORTED"})
  void anErrorIsFinalOnlyWhileTheSourceIsStillThere(boolean isGone, Upload.State state) {
    Version source = stage.ingest(Sample.xml("<a/>"));
    if (isGone) {
      stage.cluster.catalog.removeDocument("d");
      stage.cluster.sleep(Duration.ofMinutes(20));
    }
    Assembly assembly = assemble(direct);
    Supplier<Boolean> fails =
        () -> {
          throw Refusals.noSuchVersion("d", 1);
        };

    assertThatThrownBy(() ->
            stage.coordinator.run(
                () -> assembly.attempt(() -> assembly.reading(List.of(source), fails))))
        .isInstanceOfSatisfying(
            SpinecutException.class, e -> assertThat(e.retryable()).isEqualTo(isGone));
    assertThat(stage.cluster.catalog.upload(assembly.id()).orElseThrow().getState())
        .isEqualTo(state);
  }

  private void round(Duration onFirstWorker, Duration onOthers) {
    Assembly assembly = assemble(direct);
    String first = stage.cluster.workers.getFirst().id;
    List<Integer> results =
        stage.coordinator.run(() ->
            assembly.compute(
                TASKS,
                (at, worker) -> {
                  begun.incrementAndGet();
                  stage
                      .coordinator
                      .peers()
                      .concurrency()
                      .sleep(worker.getId().equals(first) ? onFirstWorker : onOthers);
                  ended.incrementAndGet();
                  return at;
                }));
    assertThat(results).isEqualTo(IntStream.range(0, TASKS).boxed().toList());
  }

  private Assembly assemble(Delivery delivery) {
    return stage.coordinator.run(() ->
        stage
            .coordinator
            .uploads()
            .assemble("ada", "made", "key", OptionalLong.empty(), "recipe", delivery));
  }
}
