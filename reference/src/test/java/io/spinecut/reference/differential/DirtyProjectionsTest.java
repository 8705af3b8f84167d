package io.spinecut.reference.differential;

import static io.spinecut.reference.differential.ProjectionTrials.attempt;
import static io.spinecut.reference.differential.ProjectionTrials.build;
import static io.spinecut.reference.differential.ProjectionTrials.cut;
import static io.spinecut.reference.differential.ProjectionTrials.isServed;
import static io.spinecut.reference.differential.ProjectionTrials.isServedByAWish;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.query.Query;
import io.spinecut.query.logical.Walks;
import io.spinecut.query.lower.function.Library;
import io.spinecut.query.lower.function.Traits;
import io.spinecut.query.model.Answer;
import io.spinecut.query.model.Page;
import io.spinecut.query.projection.Definition;
import io.spinecut.reference.differential.ProjectionTrials.Built;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Whatever the form, the function and the data, a projection answers as its source, or not. */
class DirtyProjectionsTest {
  /** The parser spells {@code sort} out, and names with spaces are the planner's own. */
  private static final List<String> FUNCTIONS =
      Stream.concat(Library.names().stream(), Stream.of("sort"))
          .filter(it -> !it.contains(" "))
          .sorted()
          .toList();

  @Test
  void randomQueriesGetTheSourcesAnswersErrorsAndHints() {
    List<List<String>> calls = DirtyCases.callsOf(FUNCTIONS);
    assertThat(calls).hasSameSizeAs(FUNCTIONS);
    AtomicInteger asked = new AtomicInteger();
    AtomicInteger served = new AtomicInteger();
    Seeds.forCases(
        4_000,
        seed -> {
          var cases = new DirtyCases(seed, calls);
          for (int left = Cases.QUERIES; left > 0; left--) {
            asked.incrementAndGet();
            served.addAndGet(cases.isServed(cases.nextQuery()) ? 1 : 0);
          }
        });
    assertThat(served.get()).isGreaterThan(asked.get() / 6);
  }

  @Test
  void eachFunctionGivesAsManyItemsAsItDeclares() {
    for (String value : List.of("null", "\"\"", "\"a,b\"", "1", "\"2024-01-01\"")) {
      Cut source = cut("[{\"v\":%1$s},{},{\"v\":%1$s,\"v\":%1$s}]".formatted(value), false, 99);
      for (String name : FUNCTIONS) {
        if (Library.traitsOf(name) instanceof Traits traits) {
          DirtyCases.callsOf(name).forEach(it -> checkCount(source, it.replace("?", "v"), traits));
        }
      }
    }
  }

  private static void checkCount(Cut source, String call, Traits traits) {
    List<String> allowed =
        switch (traits.count()) {
          case ONE -> List.of("1");
          case AT_MOST_ONE -> List.of("0", "1");
          case ANY -> List.of();
        };
    for (int row = 1; row <= 3 && !allowed.isEmpty(); row++) {
      String query = "sum(/json/_[%d]/count(%s))".formatted(row, call);
      attempt(() -> Query.parse(query).run(source.layout(), Page.FIRST, source.oneThread()))
          .ifPresent(it ->
              assertThat(((Answer.Scalar) it.answer()).value().text()).as(query).isIn(allowed));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      quoteCharacter = '`',
      textBlock =
          """
          true  ~ [{"a":1,"s":2},{"a":2,"s":5}] ~ count(/json/_[a = /json/_[s > avg(/json/_/s)]/a])
          true  ~ [{"k":10},{"k":9},{"k":100},{"k":null},{}] ~ for $r in /json/_ group by $k := $r/k/text() return [$k, count($r)]
          true  ~ [{"k":10},{"k":9}] ~ for $r in /json/_ group by $k := $r/k/text()/. return [$k, count($r)]
          false ~ [{"k":"a"}] ~ let $v := '' return count(distinct-values(/json/_[edit-distance(k, $v) = 1]/k))
          true  ~ [{"k":"a"}] ~ count(distinct-values(/json/_[edit-distance(k, '') = 1]/k))
          false ~ [{"k":"b","n":1},{"k":"a","n":2}] ~ string-join((count(distinct-values(/json/_/k)), sum(/json/_[n > 5]/n, /json/_/data(n))), ',')
          false ~ {"p":[{"k":10},{"k":9}],"q":[{"k":9.0},{"k":10.0}]} ~ count(/json/p/_[k/text() = /json/q/_/k/text()])
          true  ~ [{"k":"a","t":["b","a"]}] ~ for $r in /json/_ let $t := $r/sort(t/_) group by $k := $r/k return [$k, string-join($t, ',')]
          true  ~ <d><p k="a"><t>x</t><t>y</t></p><p k="b"><t>y</t><t>x</t></p></d> ~ for $r in /d/p where ($r/reverse(t))[1] = 'x' group by $k := $r/@k return [$k, count($r)]
          false ~ [{"w":"2024-01-01,,2025-01-01"}] ~ for $w in /json/_/tokenize(w, ',') group by $k := format-date($w, '[Y]') return [$k, count($w)]
          false ~ [{"k":1,"t":["x"]}] ~ for $r in /json/_ group by $k := $r/k return [$k, count($r//_[. = 'x']/descendant-or-self::_)]
          true  ~ [{"t":["x"]}] ~ count(distinct-values(/json/_/t/_[descendant-or-self::item]))
          true  ~ [{"k":1,"p":2,"votes":{"1":4}},{"k":2,"p":1}] ~ count(/json/_[p = /json/_/k])
          true  ~ [{"a":1,"b":2,"w":"x y"}] ~ for $w in /json/_/tokenize(w) group by $k := $w return [$k, count($w)]
          """)
  void oddFormsAreServedRightlyOrNotAtAll(boolean isServed, String text, String query) {
    assertThat(isServedByAWish(text, query)).isEqualTo(isServed);
  }

  @Test
  void aNullBesideAKeyIsASecondKey() {
    Cut source = cut("[{\"t\":[\"x\"]},{\"t\":[\"x\",null]}]", false, 50);
    assertThatThrownBy(() -> build(source, false, new Definition("/json/_", "t/_"), 50))
        .hasMessageContaining("several keys");
  }

  /** Each uses the last twice, so the last in full has 2 to the power of their number of nodes. */
  private static String afterLets(int lets, String rest) {
    return IntStream.range(0, lets)
        .mapToObj(it -> "let $y%d := round($y%2$d + $y%2$d * 0.03, 2)".formatted(it + 1, it))
        .collect(
            Collectors.joining(
                " ", "for $r in /json/_ let $y0 := $r/n ", " let $y := $y" + lets + " " + rest));
  }

  @Test
  void matchingGivesUpWhatTakesMoreThanLinearTime() {
    Cut source = cut("[{\"k\":\"a\",\"n\":1}]", false, 50);
    Built built = build(source, false, new Definition("/json/_", "k"), 50);
    String grouped = "group by $k := $r/k return [$k, sum($y)]";
    assertThat(isServed(afterLets(3, grouped), source, built, "three lets")).isTrue();
    for (String rest : List.of(grouped, "return $y")) {
      Query query = Query.parse(afterLets(30, rest));
      assertThat(query.on(built.projection(), source.layout())).isEmpty();
      assertThat(query.wantedProjections()).isEmpty();
    }
  }

  @Test
  void matchingEndsWhenTheQueryIsStopped() {
    Cut source = cut("[{\"k\":\"a\"}]", false, 50);
    Built built = build(source, false, new Definition("/json/_", "k"), 50);
    Query query = Query.parse("count(distinct-values(/json/_/k))");
    for (boolean isStopped : List.of(false, true)) {
      var match = Walks.until(() -> isStopped, () -> query.on(built.projection(), source.layout()));
      assertThat(match.isEmpty()).isEqualTo(isStopped);
    }
  }
}
