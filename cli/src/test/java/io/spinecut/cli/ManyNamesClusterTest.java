package io.spinecut.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cli.launch.ClusterPlan;
import io.spinecut.cli.launch.JvmSizing;
import io.spinecut.cli.launch.LocalCluster;
import io.spinecut.cli.launch.NodeProcess;
import io.spinecut.cli.launch.TemporaryCluster;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A document whose chunks' reports don't fit a coordinator's heap together: every chunk has a
 * thousand long names. The nodes are told to end if they run out.
 */
class ManyNamesClusterTest {
  private static final int NAMES = 1_100;
  private static final int SLICE_BYTES = 140_000;
  private static final int ROWS = 700 * NAMES;

  @TempDir Path dir;

  @Test
  void itIsIngestedUpdatedAndPurgedWithNoNodeEnding() throws Exception {
    var flags =
        List.of(
            "-Xmx128m",
            "-XX:+ExitOnOutOfMemoryError",
            "-Dspinecut.projections.budgetPercent=0",
            "-Dspinecut.storage.maxSliceBytes=" + SLICE_BYTES);
    var plan = ClusterPlan.ofWorkers(3).withSizing(new JvmSizing(9, 0, 128 << 20, flags));
    try (var temporary = TemporaryCluster.start(dir, plan.withoutWarmup())) {
      LocalCluster cluster = temporary.cluster();
      Shell shell = new Shell(Map.of("SPINECUT_DIR", cluster.group().dir().toString()), "");

      shell.output("ingest", "entities", entities().toString());
      // Every chunk is then read for the next greatest ID.
      shell.output("update", "entities", "delete nodes /json/_[id = " + (ROWS - 1) + "]");
      shell.output("purge", "entities");

      assertThat(shell.output("query", "entities", "max(/json/_/id)")).isEqualTo(ROWS - 2 + "\n");
      for (NodeProcess node : cluster.group().nodes()) {
        assertThat(node.isRunning()).as("%s", node).isTrue();
      }
    }
  }

  private Path entities() throws IOException {
    Path file = dir.resolve("entities.jsonl");
    try (Writer out = Files.newBufferedWriter(file)) {
      for (int id = 0; id < ROWS; id++) {
        out.write("{\"id\":%d,\"p%0105d\":1}\n".formatted(id, id % NAMES));
      }
    }
    return file;
  }
}
