package io.spinecut.query;

import static io.spinecut.query.Shown.answer;
import static io.spinecut.query.Shown.document;
import static io.spinecut.query.Shown.outcome;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.formats.Format;
import io.spinecut.formats.LocalSet;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Dotted numerals under a name such as {@code version}, and {@code natural-key}. */
class VersionNumbersTest {
  private static final String RELEASES = "3.11 3.9 3.12 2.7";

  /** Each gives the records as {@code //_}, and their versions by the step. */
  private record Table(LocalSet read, String step) {
    String outcome(String query) {
      return Shown.outcome(query.replace("%v", step), read);
    }
  }

  private static String rows(String row, String values) {
    return Stream.of(values.split(" ")).map(row::formatted).collect(Collectors.joining("\n"));
  }

  private static LocalSet json(String name, String values) {
    return document(Format.JSONL, rows("{\"" + name + "\":%s}", values));
  }

  private static List<Table> inEachFormat() {
    LocalSet strings = document(Format.JSONL, rows("{\"n\":1.25,\"version\":\"%s\"}", RELEASES));
    LocalSet elements =
        document(Format.XML, "<r>" + rows("<_><version>%s</version></_>", RELEASES) + "</r>");
    return List.of(
        new Table(strings, "version"),
        new Table(strings, "version/text()"),
        new Table(json("appVersion", RELEASES), "appVersion"),
        new Table(elements, "version"),
        new Table(elements, "*:version/text()"),
        new Table(
            document(Format.XML, "<r>" + rows("<_ version='%s'/>", RELEASES) + "</r>"),
            "@version"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "sort(//_/%v)",
        "for $r in //_ order by $r/%v descending return 1",
        "for $r in //_ group by $k := $r/%v order by $k return $k",
        "/*/string-join(sort(distinct-values(_/%v)), ' ')",
        "for $r in //_ group by $k := name($r) return max($r/%v)",
        "count(//_[%v >= '3.9'])",
        "count(//_['3.9' lt %v])",
        "count(//_[%v >= 3.9])",
        "count(//_[%v > (//_)[2]/%v])",
        "max(//_/%v)",
        "quantile(//_/%v, 1)"
      })
  void anOrderIsRefusedInAnyFormat(String query) {
    for (Table table : inEachFormat()) {
      assertThat(table.outcome(query))
          .as(table.step)
          .startsWith("error MISLEADING_STRING")
          .contains("natural-key");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "for $r in //_ order by ($r/%v, '0')[1] return 1",
        "sort(distinct-values(//_/%v))",
        "for $r in //_ group by $k := name($r) return string-join(sort(distinct-values($r/%v)), ' ')"
      })
  void aValueKeepsTheNameOfItsStep(String query) {
    inEachFormat().stream()
        .filter(table -> !table.step.endsWith("text()"))
        .forEach(table -> assertThat(table.outcome(query)).as(table.step).contains("natural-key"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      quoteCharacter = '`',
      textBlock =
          """
          for $r in //_ order by natural-key($r/%v) return string($r/%v) ~ '2.7' '3.9' '3.11' '3.12'
          for $r in //_ group by $k := $r/%v order by natural-key($k) return string($k) ~ '2.7' '3.9' '3.11' '3.12'
          (for $v in //_/%v order by natural-key($v) descending return string($v))[1] ~ '3.12'
          count(//_[natural-key(%v) >= natural-key('3.10')]) ~ 2
          for $r in //_ order by number($r/%v) return string($r/%v) ~ '2.7' '3.11' '3.12' '3.9'
          max(//_/%v/string()), max(//_/%v/number()) ~ '3.9' 3.9
          count(//_[%v >= 3]), count(//_[%v = '3.9']), count(distinct-values(//_/%v)) ~ 3 1 4
          max(//_[%v = ('2.7', '3.9')]/%v) ~ 3.9
          """)
  void theRewritesAndOtherUsesAreAnswered(String query, String expected) {
    for (Table table : inEachFormat()) {
      assertThat(table.outcome(query)).as(table.step).isEqualTo(expected);
    }
  }

  @Test
  void aWildcardGoesByEachValuesOwnName() {
    String many =
        IntStream.range(0, 1300).mapToObj("\"k%d\":0,"::formatted).collect(Collectors.joining());
    for (String before : List.of("", "{" + many + "\"k\":0}\n")) {
      LocalSet read =
          document(Format.JSONL, before + rows("{\"n\":1.25,\"version\":\"%s\"}", RELEASES));
      assertThat(outcome("sort(//_[n]/*[2])", read)).contains("natural-key");
      assertThat(outcome("max(//n | //version)", read)).contains("natural-key");
      assertThat(answer("max(//_[n]/*[1]), max(//n | //version[. = '3.9'])", read))
          .isEqualTo("1.25 3.9");
    }
    LocalSet xml = document(Format.XML, "<r><a n='1.25' version='3.10'/></r>");
    assertThat(outcome("max(//@*)", xml)).contains("natural-key");
    assertThat(answer("max(//@*[name() = 'n'])", xml)).isEqualTo("1.25");
  }

  @ParameterizedTest
  @CsvSource({
    "version,true",
    "python_version,true",
    "APPVERSION,true",
    "minVersion,true",
    "os_ver,true",
    "version_no,true",
    "cost_per_version,true",
    "conversion,false",
    "ad_conversion,false",
    "server,false",
    "version_cost,false",
    "inversion,false"
  })
  void aNameOnlyEverRefuses(String name, boolean refuses) {
    LocalSet read = json(name, "12.3 9.50 12.25");
    assertThat(outcome("data(sort(//_/*))", read))
        .satisfies(it -> assertThat(it).contains(refuses ? "natural-key" : "9.5 12.25 12.3"));
    assertThat(answer("sort(//_/*/number())", read)).isEqualTo("9.5 12.25 12.3");
  }

  @Test
  void wholeNumbersAndTimesAreNoDottedNumerals() {
    assertThat(answer("data(sort(//version))", json("version", "10 9"))).isEqualTo("9 10");
    LocalSet times =
        json("row_version", "\"2024-01-05T10:00:00.5Z\" \"2024-01-05T10:00:00Z\" \"draft\"");
    assertThat(answer("data(sort(//row_version)[1])", times)).isEqualTo("'2024-01-05T10:00:00Z'");
    assertThat(outcome("sort(//version)", json("version", "\"31.12.2019\" \"1.5.2020\"")))
        .contains("dates whose year isn't first");
    assertThat(outcome("sort(//version)", json("version", "\"v9\" \"v10\"")))
        .contains("natural-key");
  }

  @Test
  void aNumberDoesNotFindATenthRelease() {
    LocalSet read = json("version", "\"3.1\" \"3.9\" \"3.10\"");
    assertThat(answer("count(//_[version = 3.9]), count(//_[version = '3.1'])", read))
        .isEqualTo("1 1");
    assertThat(outcome("count(//_[version = 3.1])", read)).contains("in quotes");
  }

  @Test
  void aKeyCountsEachRunOfDigitsAsANumber() {
    String sorted = "0 2024.03.1 2024.6 2024.6.0 2024.11 999999999 1000000000 N/A v9 v10 é1";
    LocalSet read = document(Format.JSONL, rows("{\"x\":\"%s\"}", sorted) + "\n{\"x\":null}\n{}");
    assertThat(
            answer(
                "string-join(for $x in reverse(//x[. != '']) order by natural-key($x) return $x, ' ')",
                read))
        .isEqualTo("'" + sorted + "'");
    assertThat(answer("natural-key('3.09') = natural-key('3.9')", read)).isEqualTo("true");
    assertThat(answer("count(//_[natural-key(x) < natural-key('1')])", read)).isEqualTo("1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "count(//_[natural-key(version) > natural-key(3.10)])",
        "count(//_[natural-key(version) > '3.10'])",
        "count(//_['3.10' = natural-key(version)])",
        "count(//_[natural-key(version) > version])",
        "count(natural-key((//_)[1]))",
        "let $least := '3.10' return count(//_[natural-key(version) >= $least])",
        "count(for $r in //_ let $k := natural-key($r/version) where $k >= '3.10' return $r)",
        "count(//_[natural-key(version) = ('3.9', '3.10')])",
        "count(//_[natural-key(version) = (natural-key('3.9'), '3.10')])",
        "count(//_/natural-key(version)[. < '3.10'])",
        "some $k in //_/natural-key(version) satisfies $k = string(//version)",
        "max(//_/natural-key(version)) > '3.10'",
        "declare function local:k($v) { natural-key($v) }; count(//_[local:k(version) > '3.1'])",
        "declare function local:old($k) { $k < '3.10' }; count(//_[local:old(natural-key(version))])",
        "for $r in //_ order by natural-key($r/version) otherwise '3.10' return 1",
        "count(distinct-values((//_/natural-key(version), '3.9')))"
      })
  void aKeyIsNotTakenOfANumberOrComparedWithAText(String query) {
    assertThat(outcome(query, json("version", "\"3.9\""))).startsWith("error TYPE_ERROR");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "max(//_/natural-key(version))",
        "for $r in //_ group by $k := natural-key($r/version) return [$k, count($r)]",
        "count(//_[starts-with(natural-key(version), '3.')])",
        "count(//_[natural-key(version) ! string() = '3.9'])",
        "sum(//_/number(natural-key(version)))",
        "count(//_[natural-key(natural-key(version)) = natural-key('3.9')])",
        "declare function local:f($k as xs:decimal) { $k }; count(local:f(natural-key('3.9')))"
      })
  void aKeyIsNeitherShownNorReadAsText(String query) {
    assertThat(outcome(query, json("version", "\"3.9\"")))
        .startsWith("error TYPE_ERROR")
        .contains("order by natural-key($v) descending");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "let $least := natural-key('3.10') return count(//_[natural-key(version) >= $least])",
        "count(for $r in //_ let $k := natural-key($r/version) where $k > natural-key('3.9') return $r)",
        "count(//_[natural-key(version) = (natural-key('3.9'), natural-key('3.10'))])",
        "count(//_[natural-key(version) < max(//_/natural-key(version))])",
        "count(distinct-values(//_[version != '3.9']/natural-key(version)))",
        "count(//_[(natural-key(version) otherwise natural-key('0')) > natural-key('3.9')])",
        "declare function local:k($v) { natural-key($v) }; count(//_[local:k(version) > local:k('3.9')])",
        "let $k := natural-key('3.9') let $k := 2 return $k"
      })
  void keysPassThroughVariablesAndFunctions(String query) {
    assertThat(answer(query, json("version", "\"3.9\" \"3.10\" \"3.11\""))).isEqualTo("2");
  }
}
