package io.spinecut.query.lower;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import io.spinecut.query.syntax.Parameters;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ParametersTest {
  private static final String DECLARE = "declare variable $v external; ";
  private static final LocalDocument XML =
      LocalIngest.inMemory(
          IntStream.range(0, 3_000)
              .mapToObj(at -> "<a w='%d' s='k%d'>t<b>%d</b></a>".formatted(at, at, at % 7))
              .collect(joining("", "<r>", "</r>")),
          IngestOptions.of(Format.XML).withChunkBytes(9_000));
  private static final LocalDocument JSON =
      LocalIngest.inMemory(
          """
          [{"w": 1.0, "s": "k1", "b": true}, {"w": "2", "s": 2}, {"w": null, "s": {"x": "k1"}},
           {"w": -3, "s": "ΑΣ", "b": [1, 2]}, {"w": "", "s": null}]
          """,
          IngestOptions.of(Format.JSON).withChunkBytes(30));

  private static String answer(String query, Object value) {
    return Answers.of(DECLARE + query, Map.of("v", value), XML);
  }

  @Test
  void aValueIsALiteralAndNeverQueryText() {
    assertThat(answer("count(//a[@w < $v])", 10)).isEqualTo("10");
    assertThat(answer("string(/r/a[$v]/@s)", 3)).isEqualTo("k2");
    assertThat(answer("$v * 3", new BigDecimal("-0.1"))).isEqualTo("-0.3");
    assertThat(answer("count(//a[$v])", false)).isEqualTo("0");
    assertThat(answer("count(//a[@s = $v])", "k1' or '1' = '1")).isEqualTo("0");
    assertThat(answer("count(//a[matches(@s, $v)])", "^k1.$")).isEqualTo("10");
    assertThat(answer("count(//a[@w = $v])", List.of())).isEqualTo("0");
    assertThat(answer("sum($v)", List.of(1, 2, 3))).isEqualTo("6");
    assertThat(answer("declare function local:f($n) { $n + $v }; local:f(1)", 2)).isEqualTo("3");
    String typed = "declare variable $v as xs:date external; year-from-date($v)";
    assertThat(Answers.of(typed, Map.of("v", "2024-02-29"), XML)).isEqualTo("2024");
  }

  @Test
  void aValueThatSpellsAKeyIsNoSlip() {
    for (String unset : List.of("empty($v)", "$v = 'all'", "not($v)")) {
      String query = DECLARE + "count(/json/_[%s or w = $v])".formatted(unset);
      assertThat(Answers.of(query, Map.of("v", "s"), JSON)).isEqualTo("0");
    }
  }

  @Test
  void aLongListAnswersAndFailsAsTheSameLiteralsDo() {
    List<String> queries =
        List.of(
            "count(//a[@w = %s])",
            "count(//a[%s = @s])",
            "count(//a[not(b = %s)])",
            "count(//a[. = %s])",
            "//a/@w = %s",
            "count(//*[.//b = %s])",
            "2 = %s",
            "count(//a[(@w, b) = %s])",
            "count(//a[number(@s) = %s])",
            "count(//_[w = %s])",
            "count(//_[s = %s])",
            "count(//_[b = %s])",
            "count(//s[lower-case(.) = %s])",
            "count(//a[tokenize(@s, 'k') = %s])",
            "count(//a[following-sibling::a/@w = %s])",
            "for $a in //a group by $b := $a/b where $b = %s return count($a)");
    Map<String, List<Object>> lists =
        Map.of(
            "(1, 2, -3)",
            List.of(1, 2, -3),
            "('k1', '2', 't3', 'ας')",
            List.of("k1", "2", "t3", "ας"));
    lists.forEach((written, few) -> {
      List<Object> many = new ArrayList<>(few);
      IntStream.range(5_000, 7_000)
          .forEach(n -> many.add(few.getFirst() instanceof String ? "x" + n : (Object) n));
      for (LocalDocument document : List.of(XML, JSON)) {
        for (String query : queries) {
          String expected = Answers.of(query.formatted(written), document);
          for (List<Object> values : List.of(few, many)) {
            assertThat(Answers.of(DECLARE + query.formatted("$v"), Map.of("v", values), document))
                .as("%s with %s in %d", query, written, values.size())
                .isEqualTo(expected);
          }
        }
      }
    });
  }

  @Test
  void idsInHexadecimalCountAsTheirBytes() {
    List<String> ids = new ArrayList<>(List.of("0A1B", "0a1B", "abc", "", "-"));
    for (int count = 0; count < 100_000; count++) {
      String id = UUID.nameUUIDFromBytes(Integer.toString(count).getBytes(UTF_8)).toString();
      ids.add(
          count % 2 == 0 ? id : count % 3 == 0 ? id.toUpperCase(Locale.ROOT) : id.replace("-", ""));
    }
    for (String id : ids.subList(0, 12)) {
      assertThat(answer("'" + id + "' = $v", ids)).isEqualTo("true");
    }
    assertThat(answer("'0a1b' = $v", ids)).isEqualTo("false");
    String longest = "ab".repeat(Parameters.MAX_BYTES - "v".length());
    assertThat(answer("count(//a[@s = $v])", longest)).isEqualTo("0");
    assertThat(answer("count(//a[@s = $v])", longest + "ab"))
        .isEqualTo("error PARAMETERS_TOO_LARGE");
  }

  @Test
  void limitsJustUnderAndJustOver() {
    String lookUp = "count(//a[@w = $v])";
    assertThat(answer(lookUp, evens(Parameters.MAX_VALUES))).isEqualTo("1500");
    assertThat(answer(lookUp, evens(Parameters.MAX_VALUES + 1)))
        .isEqualTo("error PARAMETERS_TOO_LARGE");
    String longest = "x".repeat(Parameters.MAX_BYTES - "v".length());
    assertThat(answer("count(//a[@s = $v])", longest)).isEqualTo("0");
    assertThat(answer("count(//a[@s = $v])", longest + "x"))
        .isEqualTo("error PARAMETERS_TOO_LARGE");
    assertThat(answer("count($v)", evens(1_000))).isEqualTo("1000");
    assertThat(answer("count($v)", evens(1_001))).isEqualTo("error QUERY_TOO_COMPLEX");
    assertThat(answer("$v > 1", new BigDecimal("1e399"))).isEqualTo("true");
    assertThat(answer("$v > 1", new BigDecimal("1e400"))).isEqualTo("error TOO_MANY_DIGITS");
  }

  private static List<Integer> evens(int count) {
    return IntStream.range(0, count).map(n -> 2 * n).boxed().toList();
  }

  @Test
  void mistakesAreRefused() {
    List<Object> mixed = new ArrayList<>(Collections.nCopies(1_000, 1));
    mixed.add("1");
    Stream.<Map<String, ?>>of(
            Map.of(),
            Map.of("v", 1, "w", 2),
            Map.of("v", Map.of()),
            Map.of("v", List.of(List.of())),
            Map.of("v", "\ud800"),
            Map.of("v", mixed))
        .forEach(values ->
            assertThat(Answers.of(DECLARE + "1 = $v", values, XML))
                .isEqualTo("error BAD_PARAMETER"));
    assertThat(answer("for $v in //a return $v", 1)).isEqualTo("error QUERY_SYNTAX");
    assertThat(answer("for $a at $v in //a return $v", 1)).isEqualTo("error QUERY_SYNTAX");
    assertThat(Answers.of("declare variable $v := 1; $v", XML)).isEqualTo("error UNSUPPORTED");
  }
}
