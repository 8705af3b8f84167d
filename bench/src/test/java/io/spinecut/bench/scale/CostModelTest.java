package io.spinecut.bench.scale;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.spinecut.cli.UsageException;
import java.util.List;
import org.junit.jupiter.api.Test;

class CostModelTest {
  /** A pass costs 5 ms, 0.1 ms a worker and 0.01 ms a chunk; a gigabyte costs a core 200 ms. */
  private static Run run(Run.Use use, int workers, double gigabytes, int chunks) {
    double millis = 2 * (5 + 0.1 * workers + 0.01 * chunks) + 200 * gigabytes / workers;
    return new Run(use, workers, workers, "chain", gigabytes, chunks, "Q5", 4, millis);
  }

  @Test
  void recoversTheCostsAndIgnoresTheRunsKeptForChecking() {
    Run misleading = new Run(Run.Use.CHECK, 9, 9, "chain", 1, 9, "Q5", 4, 1e6);
    CostModel model =
        new CostModel(
            List.of(
                run(Run.Use.OVERHEAD, 4, 0, 4),
                run(Run.Use.OVERHEAD, 16, 0, 16),
                run(Run.Use.WORK, 4, 5, 300),
                misleading),
            0.01);
    Run large = run(Run.Use.CHECK, 500, 4_000, 60_000);
    assertThat(model.warmMillis(large)).isCloseTo(large.millis(), within(1e-6));
    assertThat(model.coldMillis(large, 0.25, 2_000))
        .isCloseTo(large.millis() + 1_000, within(1e-6));
  }

  @Test
  void refusesToFitTheOverheadToOneSizeOfCluster() {
    assertThatThrownBy(() -> new CostModel(List.of(run(Run.Use.OVERHEAD, 4, 0, 4)), 0))
        .isInstanceOf(UsageException.class);
  }
}
