package io.spinecut.cli;

import static io.spinecut.cli.command.Execution.WRONG_INPUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import io.spinecut.cli.launch.NodeGroup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Small files on which a careless reading gives a plausible wrong number. A line of a table has a
 * file, a query and each outcome that is right: an answer, or {@code error: } and a part of the
 * message.
 */
@Timeout(600)
class DataModelTest {
  private static final String ERROR = "error: ";
  private static final Path OWN = Path.of("../reference/src/test/cases");
  private static final Path CORPUS =
      Path.of(System.getenv().getOrDefault("SPINECUT_CORPUS", "../../shared/corpus"));

  @TempDir static Path folder;

  static Stream<Path> tables() {
    return Stream.of(
        OWN.resolve("values.tsv"),
        OWN.resolve("files.tsv"),
        CORPUS.resolveSibling("cases/cases.tsv"));
  }

  private static Shell shell() {
    return new Shell(Map.of("SPINECUT_DIR", folder.toString()), "");
  }

  @BeforeAll
  static void up() {
    shell()
        .output(
            "up",
            "--workers",
            "3",
            "--port",
            "0",
            "--no-warmup",
            "--jvm-option=-XX:TieredStopAtLevel=1");
  }

  @AfterAll
  static void killAll() throws IOException, InterruptedException {
    new NodeGroup(folder).kill();
  }

  @ParameterizedTest
  @MethodSource("tables")
  void holdsInEval(Path table) throws IOException {
    check(table, (file, query) -> shell().run("eval", file.toString(), query));
    check(
        table, (file, query) -> shell().run("eval", file.toString(), query, "--chunk-size", "16"));
  }

  @ParameterizedTest
  @MethodSource("tables")
  void holdsOnACluster(Path table) throws IOException {
    Map<String, Shell.Result> ingests = new HashMap<>();
    check(
        table,
        (file, query) -> {
          String name = file.getFileName().toString();
          Shell.Result ingest =
              ingests.computeIfAbsent(name, _ -> shell().run("ingest", name, file.toString()));
          return ingest.status() == 0 ? shell().run("query", name, query) : ingest;
        });
  }

  @Test
  void aQueryFindsAVersionByItsTime(@TempDir Path files) throws IOException {
    // Nothing in this name says that it holds JSON Lines.
    String file =
        Files.writeString(files.resolve("RC_2023-01"), "{\"a\":1}\n{\"a\":2}\n").toString();
    shell().output("ingest", "dated", file);
    String between = Instant.now().toString();
    shell().output("ingest", "dated", file, file);
    String sum = "sum(/json/_/a)";
    assertThat(shell().output("query", "dated", sum, "--as-of", between).strip()).isEqualTo("3");
    assertThat(shell().output("query", "dated", sum, "--as-of", "2999-01-01").strip())
        .isEqualTo("6");
    assertThat(shell().error(1, "query", "dated", sum, "--as-of", "2001-01-01"))
        .contains("no version of 'dated'");
    assertThat(shell().error(2, "query", "dated", sum, "--as-of", "yesterday"))
        .contains("takes a date");

    assertThat(shell().output("explain", "--analyze", "dated", sum))
        .containsSubsequence("2 supersteps", "pass 1 over the document", sum + "  -- aggregates");
    assertThat(shell().output("explain", "--verbose", "dated", sum)).contains("#1 = ");
    assertThat(shell().error(2, "explain", "--analyze", sum)).contains("eval --analyze");

    String[] again = {"query", "dated", sum, "--as-of", "2999-01-01", "--id", "dated"};
    assertThat(shell().output(again).strip()).isEqualTo("6");
    shell().output("ingest", "dated", file, file, file);
    assertThat(shell().output(again).strip()).isEqualTo("6");
    shell().output("query", "dated", "doc('dated')/json/_", "--as-of", between, "--into", "then");
    assertThat(shell().output("query", "then", sum).strip()).isEqualTo("3");
  }

  private static void check(Path table, BiFunction<Path, String, Shell.Result> ask)
      throws IOException {
    if (!table.startsWith(OWN)) {
      assumeThat(table).exists();
    }
    List<String> lines = Files.readAllLines(table);
    assertThat(lines).isNotEmpty();
    SoftAssertions softly = new SoftAssertions();
    for (String line : lines) {
      List<String> fields = List.of(line.split("\t", -1));
      Shell.Result result = ask.apply(table.resolveSibling(fields.get(0)), fields.get(1));
      softly
          .assertThat(fields.subList(2, fields.size()))
          .as("%s gave %s", line, result)
          .anyMatch(outcome -> is(outcome, result, fields.get(1)));
    }
    softly.assertAll();
  }

  /** An error also shows the query, which doesn't count as naming the cause. */
  private static boolean is(String outcome, Shell.Result result, String query) {
    return outcome.startsWith(ERROR)
        ? result.status() == WRONG_INPUT
            && result.out().isEmpty()
            && result.err().replace(query, "").contains(outcome.substring(ERROR.length()))
        : result.status() == 0 && result.out().equals(outcome + "\n");
  }
}
