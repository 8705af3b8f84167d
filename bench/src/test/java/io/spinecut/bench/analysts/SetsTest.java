package io.spinecut.bench.analysts;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import io.spinecut.cli.Main;
import io.spinecut.cli.output.Terminal;
import io.spinecut.client.JsonObject;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

class SetsTest {
  private static final long SIZE = 600_000;

  @TempDir static Path dir;

  @TestFactory
  List<DynamicTest> evalGivesTheExpectedAnswers() throws IOException {
    List<DynamicTest> tests = new ArrayList<>();
    for (int set = 1; set <= Sets.COUNT; set++) {
      for (Document<?> document : Sets.documents(set, 1, SIZE)) {
        Path file = dir.resolve(document.kind() + "." + document.notation());
        Files.copy(document.open(), file);
        for (Question question : document.questions(0)) {
          tests.add(
              dynamicTest(
                  document.kind() + "/" + question.name(),
                  () ->
                      assertThat(eval(file, question))
                          .as(question.query())
                          .isEqualTo(question.expected().get())));
        }
      }
    }
    return tests;
  }

  @Test
  void theSeedDecidesTheTextAndTheQueries() throws IOException {
    assertThat(textAndQueries(7))
        .isEqualTo(textAndQueries(7))
        .doesNotContainAnyElementsOf(textAndQueries(8));
  }

  private static List<String> textAndQueries(long seed) throws IOException {
    List<String> all = new ArrayList<>();
    for (Document<?> document : Sets.documents(1, seed, 20_000)) {
      all.add(new String(document.open().readAllBytes(), UTF_8));
      all.add(document.questions(0).stream().map(Question::query).toList().toString());
    }
    return all;
  }

  private static List<String> eval(Path file, Question question) throws IOException {
    var out = new ByteArrayOutputStream();
    var err = new ByteArrayOutputStream();
    var terminal =
        new Terminal(
            InputStream.nullInputStream(), out, new PrintStream(err, true, UTF_8), Map.of(), false);
    int status =
        Main.run(
            terminal,
            "eval",
            file.toString(),
            question.query(),
            "--chunk-size=128KiB",
            "--output=jsonl",
            "--limit=" + question.limit());
    assertThat(status).as("%s%n%s", question.query(), err.toString(UTF_8)).isZero();
    List<String> rows = new ArrayList<>();
    for (String line : out.toString(UTF_8).lines().toList()) {
      rows.add(
          line.startsWith("{")
              ? Answers.row(JsonObject.parse(line.getBytes(UTF_8)).members().values().toArray())
              : line);
    }
    return rows;
  }
}
