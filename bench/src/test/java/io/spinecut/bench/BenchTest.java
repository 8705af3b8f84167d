package io.spinecut.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cli.command.Execution;
import io.spinecut.cli.launch.ClusterPlan;
import io.spinecut.cli.launch.JvmSizing;
import io.spinecut.cli.launch.TemporaryCluster;
import io.spinecut.cli.output.Terminal;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BenchTest {
  @TempDir Path folder;

  private static List<String> bench(Path dir, String line) {
    List<String> arguments = new ArrayList<>(List.of(line.split(" ")));
    arguments.addAll(List.of("--dir", dir.toString(), "--seed", "1"));
    arguments.addAll(line.startsWith("keys") ? List.of() : List.of("--size", "300KB"));
    var out = new ByteArrayOutputStream();
    var terminal = new Terminal(InputStream.nullInputStream(), out, System.err, Map.of(), false);
    assertThat(Bench.run(terminal, arguments.toArray(String[]::new))).isZero();
    return out.toString(UTF_8).lines().toList();
  }

  @Test
  void aCoordinatorOverSimulatedWorkersGivesTheRightAnswers() {
    var out = new ByteArrayOutputStream();
    var terminal = new Terminal(InputStream.nullInputStream(), out, System.err, Map.of(), false);
    String line =
        "full-size --workers 12 --documents 5 --chunks 200 --rates 20 --seconds 1 --seed 1";
    assertThat(Bench.run(terminal, line.split(" "))).isZero();
    assertThat(out.toString(UTF_8)).contains("12 workers: ").containsPattern("\\n *20 +20 ");
  }

  @Test
  void aHuntTimesEachQueryOfAFileOnEveryShape() throws IOException {
    Path file = Files.write(folder.resolve("queries"), List.of("count(//a)", "count(//a"));
    var out = new ByteArrayOutputStream();
    var terminal = new Terminal(InputStream.nullInputStream(), out, System.err, Map.of(), false);
    assertThat(
            Bench.run(terminal, "hunt", "--from", file.toString(), "--megabytes=1", "--millis=0"))
        .isZero();
    assertThat(out.toString(UTF_8))
        .containsPattern("( +[0-9]+){5}  count\\(//a\\)\n")
        .contains("SYNTAX");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "hunt --megabytes 0",
        "matrix --megabytes 1 --runs 0",
        "matrix --shapes square",
        "matrix --forms C99",
        "matrix --schemas events",
        "shapes --parts 2",
        "busy-hour --prepare --sets 1 --size 1MB --answers none --shares 2 --share 3",
        "chunks --shapes square",
        "ingest --shapes square",
        "designs pairing --items 100 --runs 0",
        "designs generated-code --shapes square"
      })
  void aBadOptionIsAUsageError(String line) {
    var ignored = OutputStream.nullOutputStream();
    var terminal =
        new Terminal(
            InputStream.nullInputStream(), ignored, new PrintStream(ignored), Map.of(), false);
    assertThat(Bench.run(terminal, line.split(" "))).isEqualTo(Execution.USAGE);
  }

  @Test
  @Timeout(600)
  void measuresARunningClusterThroughAFaultAndLeavesItAsItWas()
      throws IOException, InterruptedException {
    var quickStart =
        new JvmSizing(2, 0, JvmSizing.AUTOMATIC_HEAP, List.of("-XX:TieredStopAtLevel=1"));
    ClusterPlan plan = ClusterPlan.ofWorkers(4).withSizing(quickStart).withoutWarmup();
    try (var temporary = TemporaryCluster.start(folder, plan)) {
      Path dir = temporary.cluster().group().dir();
      bench(dir, "shapes --shapes random,chain --ingest-only --document 2");
      List<String> shapes = bench(dir, "shapes --shapes balanced,chain --runs 1 --warmups 0");
      assertThat(shapes).anyMatch(line -> line.startsWith("worst deep ÷ balanced, Q1 to Q4"));
      assertThat(shapes.getLast()).matches("slowest median: [0-9.]+ ms");

      List<String> forms = bench(dir, "forms --forms C1,G7 --runs 1 --warmups 0");
      assertThat(forms.getLast()).matches("busy-hour forms \\(2\\): .* geometric mean [0-9.]+");

      assertThat(bench(dir, "keys --posts 70000 --runs 1").getLast())
          .isEqualTo("every answer was right");

      assertThat(bench(dir, "busy-hour --alone 1 --warmups 0 --phases first-hour,settled"))
          .containsSubsequence("first-hour", "settled");

      List<String> busy = bench(dir, "busy-hour --seconds 4 --fault kill-worker --fault-seconds 2");
      assertThat(busy).anyMatch(line -> line.startsWith("kill-worker (w"));
      assertThat(busy.getLast()).matches("busy-hour p99: [0-9.]+ ms");
      assertThat(temporary.cluster().client().documents())
          .singleElement()
          .matches(kept -> kept.document().startsWith("bench-chain"));

      String spines = "shapes --shapes caterpillar --depth 1000 --parts 2";
      var second = CompletableFuture.runAsync(() -> bench(dir, spines + " --ingest-only --part 2"));
      bench(dir, spines + " --ingest-only --part 1");
      second.join();
      assertThat(bench(dir, spines + " --await --runs 1 --warmups 0").getLast())
          .startsWith("slowest median");
    }
  }
}
