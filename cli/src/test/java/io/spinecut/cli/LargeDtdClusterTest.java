package io.spinecut.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cli.launch.ClusterPlan;
import io.spinecut.cli.launch.JvmSizing;
import io.spinecut.cli.launch.NodeProcess;
import io.spinecut.cli.launch.TemporaryCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Workers have 256 MB and coordinators 512 MB, and all are told to end if they run out. */
class LargeDtdClusterTest {
  @TempDir Path dir;

  @Test
  void noDtdEndsANode() throws Exception {
    var sizing = new JvmSizing(9, 0, 256 << 20, List.of("-XX:+ExitOnOutOfMemoryError"));
    var plan = ClusterPlan.ofWorkers(3).withSizing(sizing).withoutWarmup();
    try (var temporary = TemporaryCluster.start(dir, plan)) {
      var group = temporary.cluster().group();
      Shell shell = new Shell(Map.of("SPINECUT_DIR", group.dir().toString()), "");

      shell.output("ingest", "d", document(entities(280_000), 600_000));
      assertThat(shell.output("query", "d", "count(//a[. = 'v77'])")).isEqualTo("600000\n");
      assertThat(shell.error(1, "ingest", "d", document(entities(600_000), 1)))
          .contains("more than this coordinator can spare");
      String bomb = "<!ENTITY % p '" + " ".repeat(200_000) + "'>" + "%p;".repeat(90_000);
      assertThat(shell.error(1, "ingest", "d", document(bomb, 0))).contains("expand past 16 MiB");
      for (NodeProcess node : group.nodes()) {
        assertThat(node.isRunning()).as("%s", node).isTrue();
      }
    }
  }

  private static String entities(int count) {
    return IntStream.range(0, count)
        .mapToObj(n -> "<!ENTITY e" + n + " 'v" + n + "'>")
        .collect(joining());
  }

  private String document(String declarations, int rows) throws IOException {
    String text = "<!DOCTYPE r [" + declarations + "]><r>" + "<a>&e77;</a>".repeat(rows) + "</r>";
    return Files.writeString(dir.resolve("d.xml"), text).toString();
  }
}
