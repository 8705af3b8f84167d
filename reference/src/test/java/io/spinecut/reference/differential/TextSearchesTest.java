package io.spinecut.reference.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.query.Query;
import io.spinecut.synthetic.Notation;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Searches of text nodes, which have rows under some cuts and none under others. */
class TextSearchesTest {
  private static final List<Trial> DOCUMENTS =
      List.of(
          Trial.of(
              "<r>ab"
                  + "\n <p k='ab'> <t>ab</t> <u>a</u>b<t>AB c</t><!--ab--> ab<e/>c ab</p>"
                      .repeat(30)
                  + "</r>",
              Notation.XML,
              IntStream.of(7, 23, 300)),
          Trial.of(
              "["
                  + "{\"t\":\"ab\",\"p\":[\"AB\",1,\" \",{\"t\":\"c ab\"}]},".repeat(30)
                  + "\"ab\"]",
              Notation.JSON,
              IntStream.of(7, 23, 300)));

  @ParameterizedTest
  @ValueSource(
      strings = {
        "count(//%s)",
        "count(//p//%s)",
        "count(//*/%s)",
        "count(//@k/%s)",
        "count(//node()[%s])",
        "count(//*[.//%s])",
        "count(//p[.//t/%s and not(.//u/%<s)])",
        "sum(//*/count(%s))",
        "sum(//*/count(.//%s))",
        "count(//t[empty(../%s)])",
        "count((//t, //t)/%s)",
        "count(//@*[%s or .//%<s])"
      })
  void theyAgreeWithTheEvaluator(String form) {
    for (String test :
        List.of(
            "contains(., 'ab')",
            "starts-with(lower-case(.), 'ab')",
            "ends-with(., ' ab')",
            "contains(., ' ')")) {
      String query = form.formatted("text()[" + test + "]");
      for (Trial document : DOCUMENTS) {
        Trial.Verdict verdict = document.judge(query);
        assertThat(verdict.name()).as("%s: %s", query, verdict).startsWith(Trial.EQUAL);
      }
    }
  }

  @Test
  void theyTakeNoRowForEachTextNode() {
    assertThat(Query.parse("count(//text()[contains(., ' ')])").explain())
        .contains("a row for every");
    assertThat(Query.parse("count(//text()[contains(., 'a')])").explain())
        .doesNotContain("a row for every");
  }
}
