package io.spinecut.reference.differential;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.synthetic.Notation;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The uses of sets that columns answer, on trees with repeats, ties and missing values. */
class SetsWithinTileTest {
  private static final SplittableRandom RANDOM = new SplittableRandom(3);
  private static final List<String> WORDS =
      List.of("a", "b", "ab", "", "é", "z", "😀", "ﬁ", "c", "d");
  private static final Trial TREES =
      Trial.of(list(16, () -> node(3)), Notation.JSON, IntStream.of(700, 3_000));

  @ParameterizedTest
  @ValueSource(
      strings = {
        "k = preceding-sibling::_/k",
        "k = following-sibling::_/tags/_",
        "tags/_ = ancestor::_/k",
        "k = .//_/k",
        "n = ../_[k = 'a']/n",
        "tags/_ = tokenize(text, ' ')",
        "count(distinct-values(tokenize(text, ' ')))",
        "count(distinct-values(tags/_))",
        "count(distinct-values(c/_/k))",
        "count(distinct-values(c/_/c/_/n))",
        "string-join(distinct-values(tags/_), ',')",
        "string-join(distinct-values(tokenize(text, ' ')), ',')",
        "string-join(distinct-values(.//k), ',')",
        "string-join(sort(tags/_), ',')",
        "string-join(for $c in c/_ order by $c/k return $c/text, ',')",
        "(for $c in c/_ order by $c/n return $c/string(text))[1]",
        "(for $c in c/_ order by $c/n return $c/string(text))[last()]",
        "(for $c in c/_ order by $c/n descending return $c/string(text))[1]",
        "(for $c in c/_ order by number($c/n) empty greatest return $c/string(text))[1]",
        "(for $c in c/_ order by $c/n descending empty greatest return $c/string(text))[1]"
      })
  void ofEachNode(String use) {
    check("string-join(//_[text] ! string((" + use + ", '-')[1]), '|')");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "$r[1]/text",
        "$r[last()]/text",
        "min($r/string(text))",
        "max($r/tags/_/string())",
        "(for $x in $r order by $x/n descending return $x/text)[1]",
        "(for $x in $r order by $x/n empty greatest return $x/text)[2]",
        "(for $x in $r order by $x/text return $x/n)[last()]",
        "let $m := max($r/n) return count($r[n = $m])"
      })
  void ofEachGroup(String use) {
    check("for $r in //_[text] group by $k := $r/k return [$k, " + use + "]");
  }

  /** Each is stored in another form: by a dictionary, as integers, as times, or in several. */
  @ParameterizedTest
  @ValueSource(strings = {"w%d", "6016%d", "-%d", "%d000000000", "2020-01-1%d", "0%d", "%d.0"})
  void distinctValuesOfRecords(String pattern) {
    var random = new SplittableRandom(5);
    Supplier<String> line =
        () ->
            "{\"v\":\"%s\",\"mixed\":\"%s\"}"
                .formatted(
                    pattern.formatted(random.nextInt(10)),
                    (random.nextBoolean() ? pattern : "%d").formatted(random.nextInt(4)));
    String text = list(200, () -> "{\"l\":" + list(random.nextInt(7), line) + "}");
    Trial records = Trial.of(text, Notation.JSON, IntStream.of(3_000));
    for (String path : List.of("l/_/v", "l/_/mixed", "l/_[mixed != '1']/v")) {
      check(records, "string-join(/json/_ ! string(count(distinct-values(" + path + "))), '|')");
    }
  }

  private static void check(String query) {
    check(TREES, query);
  }

  private static void check(Trial trial, String query) {
    Trial.Verdict verdict = trial.judge(query);
    assertThat(verdict.name()).as(verdict.detail()).isEqualTo(Trial.ANSWERED);
  }

  private static String node(int levels) {
    return "{\"k\":\"%s\",\"n\":%s,\"text\":\"%s %s %s\",\"tags\":%s,\"c\":%s}"
        .formatted(
            word(),
            RANDOM.nextInt(4) == 0 ? "null" : Integer.toString(RANDOM.nextInt(4)),
            word(),
            word(),
            word(),
            list(RANDOM.nextInt(4), () -> '"' + word() + '"'),
            list(levels == 0 ? 0 : RANDOM.nextInt(4), () -> node(levels - 1)));
  }

  private static String word() {
    return WORDS.get(RANDOM.nextInt(WORDS.size()));
  }

  private static String list(int count, Supplier<String> item) {
    return Stream.generate(item).limit(count).collect(joining(",", "[", "]"));
  }
}
