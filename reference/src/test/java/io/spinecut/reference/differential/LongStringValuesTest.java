package io.spinecut.reference.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.reference.differential.Trial.Verdict;
import io.spinecut.synthetic.Notation;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each use that reads only part of a value, on values that are abridged under some cuts only. */
class LongStringValuesTest {
  private static final List<String> VALUES =
      List.of("/r", "normalize-space(/r)", "lower-case(/r)", "upper-case(/r)");

  private static final List<String> USES =
      List.of(
          "%s = '111'",
          "%s > '111'",
          "%s <= 'é😀é'",
          "string(%s) = ('1', '11', 'x', 'é😀', 'a', 'b', 'c', 'd', 'e', 'f', 'g', 'h', 'i')",
          "starts-with(%s, '1111')",
          "starts-with(%s, 'x')",
          "ends-with(%s, '1x')",
          "ends-with(%s, '😀x')",
          "ends-with(%s, 'σx')",
          "contains(%s, '1x')",
          "contains(%s, '😀é😀')",
          "contains(%s, ' 1 x')",
          "substring(%s, 1, 3)",
          "substring(%s, 300, 900)",
          "string-length(%s)",
          "%s");

  @ParameterizedTest
  @ValueSource(strings = {"1", " ", " 1 ", "é😀", "AΣ"})
  void theAnswerIsThatOfTheWholeValue(String part) {
    Trial trial = repeated(part);
    for (String value : VALUES) {
      for (String use : USES) {
        Verdict verdict = trial.judge(use.formatted(value));
        assertThat(verdict.name())
            .as("%s: %s", use.formatted(value), verdict.detail())
            .startsWith(Trial.EQUAL);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"1", " ", "é😀"})
  void suchAValueIsNoNumberUnderAnyCut(String part) {
    Trial trial = repeated(part);
    for (String query : List.of("/r/number(.)", "/r + 1", "/r > 0", "sum(/r)", "xs:decimal(/r)")) {
      assertThat(trial.judge(query).name()).as(query).startsWith(Trial.EQUAL);
    }
  }

  private static Trial repeated(String part) {
    String document = "<r>" + ("<p>" + part + "</p>").repeat(1_100) + "<p>x</p></r>";
    return Trial.of(document, Notation.XML, IntStream.of(50, 700, 3_000));
  }
}
