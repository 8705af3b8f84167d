package io.spinecut.query.lower;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Keys of one type but for one value. */
class StrayNumbersTest {
  private static final List<LocalDocument> COMMENTS =
      cuts(
          """
          {"name":"t1_a","link":"t3_z","parent":"t3_z"}
          {"name":"t1_b","link":"t3_z","parent":"t1_a"}
          {"name":"t1_c","link":"t3_z","parent":362}
          {"name":null,"link":null,"parent":null}
          {"name":"t1_e","link":"t3_z","parent":"t1_a"}
          """);

  private static List<LocalDocument> cuts(String lines) {
    return Stream.of(1, 60, 1 << 20)
        .map(it -> LocalIngest.inMemory(lines, IngestOptions.of(Format.JSONL).withChunkBytes(it)))
        .toList();
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      textBlock =
          """
          count(for $c in /json/_, $p in /json/_ where %s return $c) => $c/parent => $p/name => 2
          count(for $c in /json/_, $p in /json/_ where %s return $c) => $p/name => $c/parent => 2
          sum(for $c in /json/_ return count(/json/_[%s])) => name => $c/parent => 2
          count(for $c in /json/_, $p in /json/_ where $c/link = $p/link and %s return $c) => $c/parent => $p/name => 2
          count(for $c in //_, $p in //_ let $k := $c/parent where %s return $c) => $k => $p/name => 2
          count(for $c in /json/_ where some $p in /json/_ satisfies %s return $c) => $c/parent => $p/name => 2
          count(/json/_[%s]) => parent => link => 1
          count(/json/_[%s]) => link => parent => 1
          """)
  void aNumberAmongWordsGetsARewriteThatWorks(String form, String a, String b, String answer) {
    String rewrite = "string(%s) = string(%s) and %s != ''".formatted(a, b, a);
    for (LocalDocument cut : COMMENTS) {
      assertThatThrownBy(() -> Answers.run(form.formatted(a + " = " + b), cut))
          .hasMessageStartingWith("'parent' has the number 362,")
          .hasMessageContaining("string(a) = string(b), and a != ''")
          .hasMessageNotContaining("number()");
      assertThat(Answers.of(form.formatted(rewrite), cut)).isEqualTo(answer);
    }
  }

  @Test
  void theNumberIsTheFirstOfTheRowsThatAreJoined() {
    String lines =
        """
        {"kind":"post","name":"a","parent":1,"user":{"parent":2}}
        {"kind":"reply","name":"b","parent":"a"}
        {"kind":"reply","name":"c","parent":3}
        {"kind":"reply","name":"d","parent":4}
        """;
    String join =
        "count(for $c in /json/_[kind = 'reply'], $p in /json/_ where $c/parent = $p/name return $c)";
    for (LocalDocument cut : cuts(lines)) {
      assertThatThrownBy(() -> Answers.run(join, cut))
          .hasMessageStartingWith("'parent' has the number 3,");
    }
  }

  @Test
  void aWordAmongNumbersIsShown() {
    String join = "count(for $c in /json/_, $p in /json/_ where $c/parent = $p/id return $c)";
    for (LocalDocument cut : cuts("{\"id\":1,\"parent\":\"none\"}\n{\"id\":2,\"parent\":1}\n")) {
      assertThatThrownBy(() -> Answers.run(join, cut))
          .hasMessageContainingAll("string(a) = string(b)", "found 'none'");
    }
  }

  @Test
  void aNumberThatMeetsNoWordIsNoError() {
    for (LocalDocument cut : cuts("{\"a\":1,\"b\":1}\n{\"a\":\"x\",\"b\":\"x\"}\n")) {
      assertThat(Answers.of("count(/json/_[a = b])", cut)).isEqualTo("2");
    }
  }
}
