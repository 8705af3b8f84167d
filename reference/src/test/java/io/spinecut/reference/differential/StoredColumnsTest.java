package io.spinecut.reference.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.synthetic.Notation;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries that are answered from columns, without a row for each value or its spelling. */
class StoredColumnsTest {
  private static final Trial TRIAL =
      Trial.of(
          IntStream.range(0, 200)
              .mapToObj(at ->
                  "<a n='%d' x='%dE3' t='2020-01-01_10:%02d:%02d MEZ'><b>%s</b><c k='%d'/></a>"
                      .formatted(
                          8_156_111_407_584_044_759L + 7919L * at,
                          at,
                          at / 60,
                          at % 60,
                          at % 9 == 0 ? " " : at % 7 == 0 ? "" : at,
                          at % 3))
              .collect(Collectors.joining("\n", "<r>", "</r>")),
          Notation.XML,
          IntStream.of(300, 5_000));

  @ParameterizedTest
  @ValueSource(
      strings = {
        "count(//a[contains(@t, 'MEZ')])",
        "count(//a[contains(lower-case(@t), '_10:01:07 mez')])",
        "count(//a[matches(@x, '7e3', 'i')])",
        "count(//a[contains(@n, '4475') or contains(@n, 'x')])",
        "count(//a[@n != ''][b = ''])",
        "count(//a[normalize-space(b) = ''])",
        "max(//a/string(b[normalize-space()]))",
        "//a[b > 150]/@t",
        "//a/b/text()",
        "(//b[text()][1], //b/text())",
        "for $a in //a order by $a/c/@k descending return ($a/@x, $a/b/text())",
        "//c ! ../@n"
      })
  void agreesWithTheEvaluator(String query) {
    assertThat(TRIAL.judge(query).name()).isEqualTo(Trial.ANSWERED);
  }

  @Test
  void aListingThatNoLabelCanPassIsEmpty() {
    assertThat(TRIAL.judge("//text()[json-type(.) = 'string']").name()).startsWith(Trial.EQUAL);
  }
}
