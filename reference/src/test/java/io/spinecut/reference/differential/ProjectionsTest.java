package io.spinecut.reference.differential;

import static io.spinecut.reference.differential.ProjectionTrials.attempt;
import static io.spinecut.reference.differential.ProjectionTrials.build;
import static io.spinecut.reference.differential.ProjectionTrials.checkWanted;
import static io.spinecut.reference.differential.ProjectionTrials.cut;
import static io.spinecut.reference.differential.ProjectionTrials.grammar;
import static io.spinecut.reference.differential.ProjectionTrials.isServed;
import static io.spinecut.reference.differential.ProjectionTrials.isServedByAWish;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.query.ProjectedQuery;
import io.spinecut.query.Query;
import io.spinecut.query.model.Page;
import io.spinecut.query.projection.Column;
import io.spinecut.query.projection.Definition;
import io.spinecut.query.projection.Projection;
import io.spinecut.reference.differential.ProjectionTrials.Built;
import io.spinecut.reference.grammar.Grammar;
import io.spinecut.synthetic.Notation;
import io.spinecut.tree.error.SpinecutException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever a projection answers, its document answers too, and alike. */
class ProjectionsTest {
  /** From a row, and from {@code $r}. {@code U} is the step to the member {@code u}. */
  private static final List<List<String>> KEYS =
      List.of(
          List.of("U", "$r/U"),
          List.of("U", "$r/U"),
          List.of("U", "$r/U"),
          List.of("id", "$r/id"),
          List.of("o/c", "$r/o/c"),
          List.of("app_version", "$r/app_version"),
          List.of("string(U)", "string($r/U)"),
          List.of("lower-case(U)", "$r/lower-case(U)"),
          List.of("number(n)", "number($r/n)"),
          List.of("substring(t, 1, 10)", "substring($r/t, 1, 10)"),
          List.of("concat(U, o/c)", "concat($r/U, $r/o/c)"));

  @Test
  void randomQueriesGetTheSameAnswersFromEither() {
    AtomicInteger asked = new AtomicInteger();
    AtomicInteger served = new AtomicInteger();
    Seeds.forCases(4_000, seed -> check(seed, asked, served));
    assertThat(served.get()).isGreaterThan(asked.get() / 3);
  }

  private static void check(long seed, AtomicInteger asked, AtomicInteger served) {
    var random = new SplittableRandom(seed);
    boolean isXml = random.nextBoolean();
    var records = new KeyedRecords(random, isXml);
    String text = records.text();
    String step = isXml ? "@u" : "u";
    List<String> key =
        KEYS.get(random.nextInt(KEYS.size())).stream().map(it -> it.replace("U", step)).toList();
    Cut source = cut(text, isXml, 100 + random.nextInt(text.length()));
    asked.addAndGet(Cases.QUERIES);
    var definition = new Definition(records.rows(), key.getFirst());
    if (!(attempt(() -> build(source, isXml, definition, 20 + random.nextInt(2_000))).orElse(null)
        instanceof Built built)) {
      return;
    }
    Grammar grammar = grammar(records, isXml, key);
    for (int left = Cases.QUERIES; left > 0; left--) {
      String query = grammar.derive("query", 2, random).toString();
      if (isServed(query, source, built, "seed %d: %s%n%s".formatted(seed, query, built.text()))) {
        served.incrementAndGet();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "join",
        "many-to-many",
        "semi-join",
        "lookup",
        "scalars",
        "declared",
        "ancestors",
        "lets",
        "totals",
        "by-second-key"
      })
  void theProjectionsThatAQueryWantsGiveTheSameAnswers(String kind) {
    AtomicInteger asked = new AtomicInteger();
    AtomicInteger served = new AtomicInteger();
    Seeds.forCases(600, seed -> checkWanted(kind, false, seed, asked, served));
    assertThat(served.get()).isGreaterThan(asked.get() / 6);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "several-keys",
        "distinct-in-groups",
        "reaches",
        "nested-loops",
        "group-spellings",
        "filtered-steps",
        "words",
        "pruned"
      })
  void soDoThoseOfOtherGroups(String kind) {
    AtomicInteger asked = new AtomicInteger();
    AtomicInteger served = new AtomicInteger();
    Seeds.forCases(300, seed -> checkWanted(kind, false, seed, asked, served));
    assertThat(served.get()).isGreaterThan(asked.get() / 6);
  }

  @ParameterizedTest
  @ValueSource(strings = {"correlated", "listed-pairs", "join-rows", "join-spellings", "join-keys"})
  void soDoThoseOfJoinsThatUseBothSidesAtOnce(String kind) {
    AtomicInteger asked = new AtomicInteger();
    AtomicInteger served = new AtomicInteger();
    Seeds.forCases(240, seed -> checkWanted(kind, false, seed, asked, served));
    assertThat(served.get()).isGreaterThan(asked.get() / 6);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "count(for $a in /json/_ where some $b in /json/_ satisfies $b/u = $a/u and $b/s < $a/s and $a/n - $b/n = 1 return $a)",
        "for $a in /json/_[n > 2], $b in /json/_ where $a/u = $b/u and $a/s > $b/s group by $k := $b/n return [$k, count($a), sum($a/n), sum($b/n)]",
        "for $a in /json/_[n = 1], $b in /json/_ where $a/u = $b/u and $a/n < $b/n order by $b/n return [$a/s, $b/s]"
      })
  void aHotKeysPairsAreTheSameHoweverTheyAreCut(String text) {
    checkUnderManyCuts(skewed(70), false, text);
  }

  /** Most keys then lie within a tile, beside some that go on in the next. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "count(for $a in ROWS where some $b in ROWS satisfies $b/u = $a/u and $b/o/t < $a/o/t return $a)",
        "sum(for $a in ROWS[n > 1], $b in ROWS[n < 9] where $a/u = $b/u and $a/s != $b/s return $a/n * $b/n)",
        "for $a in ROWS, $b in ROWS where $a/u = $b/u and $a/n < $b/n group by $k := $b/s return [$k, count($a), max($b/n), min($a/string(o/t))]",
        "for $a in ROWS[n = 1], $b in ROWS where $a/u = $b/u and $a/s < $b/s return [concat($a/o/t, $b/s), $b/n + 1]",
        "count(for $a in ROWS, $b in ROWS where $a/u = $b/u and $b/n > $a/n div 3 return $a)",
        "sum(for $a in ROWS let $m := ROWS[u = $a/u][contains(s, $a/s)] return sum($m/n))"
      })
  void soAreThoseOfManySmallKeys(String text) {
    var random = new SplittableRandom(1);
    var json = new StringJoiner(",", "[", "]");
    var xml = new StringJoiner("", "<d>", "</d>");
    for (int at = 0; at < 400; at++) {
      String key = "u" + random.nextInt(1 + random.nextInt(90));
      String word = "s" + random.nextInt(30);
      String number =
          at == 77 ? "1" + "0".repeat(25) : random.nextInt(12) + (at % 7 == 0 ? ".5" : "");
      String day = "2020-01-" + (10 + random.nextInt(20));
      boolean isBare = random.nextInt(8) == 0;
      json.add(
          isBare
              ? "{\"u\":\"%s\",\"s\":\"%s\"}".formatted(key, word)
              : "{\"u\":\"%s\",\"s\":\"%s\",\"n\":%s,\"o\":{\"t\":\"%s\"}}"
                  .formatted(key, word, number, day));
      xml.add(
          "<p><u>%s</u><s>%s</s>%s</p>"
              .formatted(
                  key, word, isBare ? "" : "<n>%s</n><o><t>%s</t></o>".formatted(number, day)));
    }
    checkUnderManyCuts(json.toString(), false, text.replace("ROWS", "/json/_"));
    checkUnderManyCuts(xml.toString(), true, text.replace("ROWS", "/d/p"));
  }

  private static void checkUnderManyCuts(String document, boolean isXml, String text) {
    Cut source = cut(document, isXml, 500);
    Query query = Query.parse(text);
    Built built = build(source, isXml, query.wantedProjections().getFirst(), 500);
    ProjectedQuery projected = query.on(built.projection(), source.layout()).orElseThrow();
    Page page = new Page(0, Page.MAX_LIMIT);
    var expected = query.run(source.layout(), page, source.oneThread()).answer();
    Notation notation = isXml ? Notation.XML : Notation.JSON;
    for (Cut cut : Cut.of(built.text().getBytes(UTF_8), notation, IntStream.of(90, 700, 9_000))) {
      assertThat(projected.run(cut.layout(), page, cut.flakyWorkers(1)).answer())
          .as(cut.toString())
          .isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      quoteCharacter = '`',
      textBlock =
          """
          <d><p tags="a a b"><o z="5"/></p></d> ~ for $r in /d/p, $w in tokenize($r/@tags) let $x := $r/o group by $w return [$w, sum($x/@z)]
          <d><p tags="a a b"><o z="5"/></p></d> ~ for $r in /d/p, $w in tokenize($r/@tags) let $x := $r group by $w return [$w, count($x/o)]
          <d><p tags="a b" n="1"><o z="5"/></p><p tags="x" n="0"><o z="7"/></p></d> ~ for $r in /d/p, $w in tokenize($r/@tags) group by $w group by $n := string-length($w) return [$n, sum($r/o/@z)]
          <d><p tags="a b" n="1"><o z="5"/></p><p tags="x" n="0"><o z="7"/></p></d> ~ sum((for $r in /d/p, $w in tokenize($r/@tags) group by $w return $r/o)/@z)
          <d><p tags="a b" n="1"><o z="5"/></p><p tags="x" n="0"><o z="7"/></p></d> ~ sum((for $r in /d/p, $w in tokenize($r/@tags) let $x := $r/o group by $w return $x)/@z)
          <d><p tags="a b" n="1"><o z="5"/></p><p tags="x" n="0"><o z="7"/></p></d> ~ for $w in /d/p/tokenize(concat(@tags, position())) group by $k := $w return [$k, count($w)]
          <d><t><t><l fk="1" s="inner" n="1"/></t><l fk="1" s="outer" n="2"/></t><c k="1"/></d> ~ for $a in //t, $l in $a/l, $c in /d/c where $l/@fk = $c/@k return string($l/@s)
          <d><t><t><l fk="1" s="inner" n="1"/></t><l fk="1" s="outer" n="2"/></t><c k="1"/></d> ~ (for $a in //t, $l in $a/l, $c in /d/c where $l/@fk = $c/@k return $l/@n + 1)[1]
          <d><t><t><l fk="1" s="inner" n="1"/></t><l fk="1" s="outer" n="2"/></t><c k="1"/></d> ~ for $a in //t, $l in $a/l return for $c in /d/c where $l/@fk = $c/@k return [$l/@s]
          <d><p s="a"/><p s="a"/><p s="b"/><c s="a"/><c s="b"/><c s=""/></d> ~ for $r in /d/p group by $k := $r/@s let $j := if (count($r) > 1) then 'other' else $k return [$j, count(/d/c[@s = $j])]
          <d><p s="a"/><p s="a"/><p s="b"/><c s="a"/><c s="b"/><c s=""/></d> ~ for $r in /d/p group by $k := $r/@s let $j := $k[count($r) > 1] where $j = /d/c/@s return [$k]
          <d><p s="a"/><p s="a"/><p s="b"/><c s="a"/><c s="b"/><c s=""/></d> ~ for $r in /d/p group by $k := $r/@s let $j := (2 to count($r)) ! $k return [$k, count(/d/c[@s = $j])]
          <d><p s="a"/><p s="a"/><p s="b"/><c s="a"/><c s="b"/><c s=""/></d> ~ for $r in /d/p group by $k := $r/@s group by $n := 1 return [$n, count(/d/c[@s eq $k])]
          <d><p s="a"/><p s="a"/><p s="b"/><c s="a"/><c s="b"/><c s=""/></d> ~ sum(for $r in /d/p let $m := $r[@s = 'b'] return count(/d/c[string(@s) = string($r/@s)]) + count(/d/c[string(@s) = string($m/@s)]))
          <d><t><t><p><l fk="1"/><l fk="2"/></p></t></t><c k="1"/></d> ~ count(for $a in //t return $a//p[l/@fk = /d/c/@k])
          <d><p><l k="a"/></p><p/></d> ~ for $p in /d/p let $share := 1 div count($p/l) for $l in $p/l group by $k := $l/@k return [$k, sum($share)]
          <d><p s="a" n="1"/><p s="a" n="2"/><p s="b" n="0"/></d> ~ for $k in distinct-values(/d/p/concat(@s, position())) return [$k]
          <d><p s="a" n="1"/><p s="a" n="2"/><p s="b" n="0"/><c s="a2"/><c s="b3"/></d> ~ count(distinct-values(/d/p/concat(@s, position())))
          <d><p s="a" n="1"/><p s="a" n="2"/><p s="b" n="0"/><c s="a2"/><c s="b3"/></d> ~ count(/d/c[string(@s) = /d/p/concat(@s, position())])
          <d><p k="b" id="1"/><p k="a" id="2"/><p k="b" id="3"/></d> ~ (for $r in /d/p group by $k := $r/@k return $r[1])/@id/string()
          <d><p k="b" id="1"/><p k="a" id="2"/><p k="b" id="3"/></d> ~ let $g := (for $r in /d/p group by $k := $r/@k return $r) return string-join($g/@id)
          <d><p k="a" n="5"/><p k="b" n="1"/><e z="100"><c k="a" n="9"/><c k="b" n="2"/></e></d> ~ let $g := (for $k in distinct-values(/d/p/@k) return /d/e/c[@k = $k]) return sum($g/../@z)
          <d><p k="a" n="5"/><p k="b" n="1"/><e z="100"><c k="a" n="9"/><c k="b" n="2"/></e></d> ~ let $g := (for $r in /d/p group by $k := $r/@k return /d/e/c[@k = $k]) return count($g/ancestor::*)
          """)
  void repeatsOrderAndErrorsAreThoseOfTheSource(String text, String query) {
    var _ = isServedByAWish(text, query);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      quoteCharacter = '`',
      textBlock =
          """
          <d><p tags="a a b"><o z="5"/></p></d> ~ for $r in /d/p, $w in tokenize($r/@tags) let $x := $r/o/@z group by $w return [$w, sum($x), count($r)]
          <d><p tags="a b" n="1"><o z="5"/></p><p tags="x" n="0"><o z="7"/></p></d> ~ for $r in /d/p, $w in tokenize($r/@tags) let $x := $r/o group by $w return [$w, sum($x/@z)]
          <d><t><t><l fk="1" s="inner" n="1"/></t><l fk="1" s="outer" n="2"/></t><c k="1"/></d> ~ sum(for $a in //t, $l in $a/l, $c in /d/c where $l/@fk = $c/@k return $l/@n * 2)
          <d><p s="a"/><p s="a"/><p s="b"/><c s="a"/><c s="b"/><c s=""/></d> ~ for $r in /d/p group by $k := $r/@s let $j := $k return [$j, count(/d/c[@s = $j])]
          <d><t><t><p><l fk="1"/><l fk="2"/></p></t></t><c k="1"/></d> ~ count(for $a in //t return $a/p[l/@fk = /d/c/@k])
          <d><p><l k="a"/></p><p/></d> ~ for $p in /d/p let $n := count($p/l) for $l in $p/l group by $k := $l/@k return [$k, sum($n)]
          """)
  void formsThatKeepThoseAreServed(String text, String query) {
    assertThat(isServedByAWish(text, query)).isTrue();
  }

  @Test
  void aKeyWithMillionsOfPairsIsLeftToTheSource() {
    Cut source = cut("[" + "{\"u\":1,\"n\":2},".repeat(1_500) + "{}]", false, 1 << 20);
    Query query =
        Query.parse(
            "count(for $a in /json/_, $b in /json/_ where $a/u = $b/u and $a/n < $b/n return $a)");
    Built built = build(source, false, query.wantedProjections().getFirst(), 1 << 20);
    ProjectedQuery projected = query.on(built.projection(), source.layout()).orElseThrow();
    assertThatThrownBy(
            () -> projected.run(built.cut().layout(), Page.FIRST, built.cut().oneThread()))
        .isInstanceOfSatisfying(
            SpinecutException.class, it -> assertThat(it.code()).isEqualTo("TOO_MANY_PAIRS"));
  }

  /** Half of them have one key, and some have none, or no number. */
  private static String skewed(int records) {
    return IntStream.range(0, records)
        .mapToObj(at ->
            "{\"u\":%s,\"n\":%s,\"s\":\"s%d\"}"
                .formatted(
                    at % 2 == 0 ? "\"hot\"" : at % 9 == 0 ? "null" : "\"u" + at % 11 + "\"",
                    at % 13 == 0 ? "null" : at % 5,
                    at * 37 % 101))
        .collect(Collectors.joining(",", "[", "]"));
  }

  @Test
  void rowsAreNestedUnderTheirKeysWithTheirNarrowColumns() {
    String wide = "\"body\":\"" + "word ".repeat(99) + "\"";
    String text =
        "[{\"u\":\"b\",\"o\":{\"z\":2.50,%s}},{\"u\":null},{\"u\":\"a\",%s},{},{\"u\":\"b\"}]"
            .formatted(wide, wide);
    Built built = build(cut(text, false, 50), false, new Definition("/json/_", "u"), 50);
    assertThat(built.text())
        .isEqualTo(
            """
            [{"rows":[{"u":null},{}]},{"u":"a","rows":[{"u":"a"}]},\
            {"u":"b","rows":[{"u":"b","o":{"z":2.50}},{"u":"b"}]}]\
            """);
    assertThat(Column.all(built.projection().columns()).map(Column.Located::path))
        .containsExactly("u", "o", "o/z");
  }

  @Test
  void aListKeepsItsItemsWithOnlyWhatIsRead() {
    String text =
        """
        [{"u":1,"l":[{"a":"\\"","z":1,"o":{"b":2.50,"z":1}},null,{"z":1},{"o":null,"a":[1],"a":2}]},
         {"u":1,"l":null},{"u":2,"l":[]},{"u":2}]\
        """;
    String query = "count(distinct-values(/json/_[l/_[2]/o or l/_[exists(a)]/o/b > 1]/u))";
    Cut source = cut(text, false, 30);
    Built built = build(source, false, Query.parse(query).wantedProjections().getFirst(), 50);
    assertThat(built.text())
        .isEqualTo(
            """
            [{"u":1,"rows":[{"l":[{"a":"\\"","o":{"b":2.50}},null,{},{"a":[1],"a":2,"o":null}]},\
            {"l":null}]},{"u":2,"rows":[{"l":[]},{}]}]\
            """);
    assertThat(isServed(query, source, built, query)).isTrue();
    for (String more : List.of("l/_/z", "l/_/*", "l/*/a", "l//b", "l/a", "string(l/_[1])")) {
      String other = "count(distinct-values(/json/_[%s]/u))".formatted(more);
      assertThat(isServed(other, source, built, other)).as(other).isFalse();
    }
  }

  @Test
  void aRepeatedElementKeepsOnlyWhatIsRead() {
    String value = "&amp;lt;&lt;&quot;'&#9;&#10;&#13;é$1\\";
    String text =
        "<all><p u='1'><t a=\"%s\" z='1'>x<b>1</b><z/><b>2</b></t><t/><t a=''/></p><p u='2'/></all>"
            .formatted(value);
    String query =
        "for $p in /all/p group by $k := $p/@u return [$k, max($p/t[b = 2]/string(@a)), count($p/t)]";
    Cut source = cut(text, true, 30);
    Built built = build(source, true, Query.parse(query).wantedProjections().getFirst(), 50);
    assertThat(built.text())
        .contains("<t a=\"%s\"><b>1</b><b>2</b></t><t></t><t a=\"\"></t>".formatted(value));
    assertThat(isServed(query, source, built, query)).isTrue();
    for (String more : List.of("t/@z", "t/@*", "t/*[2]", "t/text()", "t//b", "t = 'x12'")) {
      String other = "count(distinct-values(/all/p[%s]/@u))".formatted(more);
      assertThat(isServed(other, source, built, other)).as(other).isFalse();
    }
  }

  @ParameterizedTest
  @CsvSource({"6, false", "24, true"})
  void anElementOfWhichManyAttributesAreReadIsWhole(int attributes, boolean isWhole) {
    String named =
        IntStream.range(0, attributes)
            .mapToObj(it -> "[t/@a" + it + "]")
            .collect(Collectors.joining());
    Cut source = cut("<all><p u='1'><t a1='1'><z/></t><t/></p></all>", true, 30);
    Built built = build(source, true, new Definition("/all/p" + named, "@u"), 50);
    assertThat(built.text().contains("<z")).isEqualTo(isWhole);
  }

  @Test
  void eachSideOfAGroupHasItsRowsTogether() {
    String text = "[{\"a\":1,\"b\":2},{\"a\":2,\"b\":1},{\"a\":1,\"b\":3},{},{}]";
    var definition = new Definition("/json/_[.], /json/_[.]", "a, b");
    Built built = build(cut(text, false, 20), false, definition, 50);
    assertThat(built.text())
        .contains("{\"first\":{\"a\":1,\"rows\":[{},{}]},\"second\":{\"b\":1,\"rows\":[{}]}}");
    assertThat(built.projection().parts()).map(Projection.Part::mostRows).containsExactly(2L, 1L);
  }

  @Test
  void namesThatOnlyMayMisleadAreCheckedOnTheSource() {
    Cut source = cut("[{\"u\":1,\"at\":[[2,3]],\"l\":[{\"n\":4}]}]", false, 50);
    Built built = build(source, false, new Definition("/json/_", "u"), 50);
    String sound = "count(distinct-values(/json/_/u))";
    String slip = "count(distinct-values(/json/_[l/n > 1]/u))";
    assertThat(Query.parse(sound).on(built.projection(), source.layout()).orElseThrow().nameCheck())
        .isPresent();
    assertThat(isServed(sound, source, built, sound)).isTrue();
    assertThat(isServed(slip, source, built, slip)).isFalse();
  }

  @Test
  void aKeyThatIsANumberIsSpelledAsItPrints() {
    Cut source = cut("[{\"u\":9.50},{\"u\":20.0},{\"u\":null}]", false, 50);
    Built built = build(source, false, new Definition("/json/_", "u"), 50);
    String query = "for $r in /json/_ group by $k := $r/u return [$k, concat($k, '!')]";
    assertThat(isServed(query, source, built, query)).isTrue();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
          [{"u":7},{"u":7.0}]    ~ written in several ways
          [{"u":7},{"u":"a"}]    ~ several types
          [{"v":7}]              ~ short attributes or members that the rows have
          [[{"u":7}]]            ~ some rows are arrays
          []                     ~ selects no rows
          """)
  void rowsThatItCannotStandForAreRefused(String text, String reason) {
    assertThatThrownBy(() -> build(cut(text, false, 50), false, new Definition("/json/_", "u"), 50))
        .hasMessageContaining(reason);
  }
}
