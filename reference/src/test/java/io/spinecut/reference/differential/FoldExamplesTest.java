package io.spinecut.reference.differential;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.query.Query;
import io.spinecut.synthetic.Notation;
import io.spinecut.synthetic.Shape;
import io.spinecut.synthetic.SyntheticDocument;
import io.spinecut.tree.error.SpinecutException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** The folds in the manual are accepted and right, and those that have no summary are refused. */
class FoldExamplesTest {
  private static final List<String> SHAPES =
      List.of("balanced", "random", "chain", "caterpillar", "left-comb", "right-comb");

  static List<String> examples() throws IOException {
    return Pattern.compile("```xquery\n(.*?)```", Pattern.DOTALL)
        .matcher(
            Files.readString(Path.of("../docs/reference/folds.md"))
                + Files.readString(Path.of("src/test/resources/more-folds.md")))
        .results()
        .map(match -> match.group(1))
        .toList();
  }

  @ParameterizedTest
  @MethodSource("examples")
  void equalsTheEvaluatorOnEveryShape(String query) {
    Notation notation = query.contains("/json") ? Notation.JSON : Notation.XML;
    var _ = Query.parse(query);
    for (String shape : SHAPES) {
      String document =
          new String(
              new SyntheticDocument(Shape.named(shape), notation, 90, 0, 5).toBytes(), UTF_8);
      // Weights past a long take the path that has no generated kernel.
      String wide = document.replaceAll("(w=\"|\"w\":)(-?[1-9][0-9]*)", "$1$2123456789012345678.5");
      for (String text : List.of(document, wide)) {
        Trial.Verdict verdict =
            Trial.of(text, notation, IntStream.of(40, 150, 400, 700)).judge(query);
        assertThat(verdict.name()).as("%s: %s", shape, verdict.detail()).startsWith(Trial.EQUAL);
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          1 + 2 * sum($n/*/local:f(.))                           | multiplied or divided
          1 + sum($n/*/(local:f(.) + local:f(.)))                | can count twice
          max((0, $n/*/local:f(.))) + sum($n/*/local:f(.))       | isn't linear in that child
          max((1, min($n/*/local:f(.))))                         | max and min can't both
          $n/@w - max($n/*/local:f(.))                           | nor can a maximum be subtracted
          if (sum($n/*/local:f(.)) > 3) then 1 else 2            | can't choose a branch
          1 + sum($n/../local:f(.))                              | the node's children
          1 + local:f($n)                                        | never ends
          abs(sum($n/*/local:f(.)))                              | can only go through
          """)
  void refusesWithTheReason(String body, String reason) {
    assertThatThrownBy(
            () -> Query.parse("declare function local:f($n) { " + body + " }; local:f(/*)"))
        .isInstanceOfSatisfying(
            SpinecutException.class, refusal -> assertThat(refusal.code()).isEqualTo("NOT_A_FOLD"))
        .hasMessageContaining(reason);
  }
}
