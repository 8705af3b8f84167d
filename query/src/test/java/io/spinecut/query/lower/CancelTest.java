package io.spinecut.query.lower;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import io.spinecut.query.Query;
import io.spinecut.query.TaskRunner;
import io.spinecut.query.model.Answer;
import io.spinecut.query.model.Page;
import io.spinecut.query.model.SuperstepExecutor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A task hears a cancel within one tile, if each row reads or makes a long value. */
class CancelTest {
  private static final int ROWS = 2_000;
  private static final String GROWN =
      "replace(replace(replace(@i, '.', '%1$s'), '.', '%1$s'), '.', '%1$s')"
          .formatted("$0".repeat(8));
  private static final LocalDocument DOCUMENT =
      LocalIngest.inMemory(
          IntStream.range(0, ROWS)
              .mapToObj("<p i='%d'/>"::formatted)
              .collect(
                  joining(
                      "",
                      "<r s='%s' n='%s'>".formatted("ab ".repeat(200), "7".repeat(400)),
                      "</r>")),
          IngestOptions.of(Format.XML));

  /** It is cancelled once its tasks have asked half as often as there are rows. */
  private static Answer run(String query) {
    AtomicInteger polls = new AtomicInteger();
    TaskRunner runner = new TaskRunner();
    SuperstepExecutor cancelling =
        superstep ->
            superstep.tasks().stream()
                .map(task ->
                    runner.run(
                        superstep.shared(),
                        DOCUMENT.chunks().get(task.chunk()),
                        task.input(),
                        () -> polls.incrementAndGet() > ROWS / 2))
                .toList();
    return Query.parse(query).run(DOCUMENT.manifest(), Page.FIRST, cancelling).answer();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "sum(//p/string-length(GROWN))",
        "count(//p[contains(../@s, @i)])",
        "sum(//p/string-length(translate(@i, ../@s, 'x')))",
        "sum(//p/string-length(concat(@i, ../@s)))",
        "sum(//p/string-length(substring-before(../@s, @i)))",
        "sum(//p/count(distinct-values(tokenize(concat(@i, ../@s)))))",
        "count(//p[(../@n + @i) * (../@n - @i) mod 7 = 1])"
      })
  void betweenRows(String query) {
    assertThatThrownBy(() -> run(query.replace("GROWN", GROWN))).hasMessageContaining("cancelled");
  }

  @Test
  void replacementsThatMultiplyAreMadeOnlyForTheNodesSelected() {
    var answer = (Answer.Scalar) run("sum(//p[@i = 1000]/string-length(" + GROWN + "))");
    assertThat(answer.value().text()).isEqualTo("2048");
  }
}
