package io.spinecut.query.lower;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import io.spinecut.query.Query;
import io.spinecut.query.lower.value.Text;
import io.spinecut.query.model.Answer;
import io.spinecut.query.operator.order.ItemSet;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a user sees of a query besides its answer: its cost, its hints and its errors. */
class PlansTest {
  private static final LocalDocument DOCUMENT =
      xml("<a w='1'><b w='600'><c w='995'/><score>7</score></b><a w='950' k='x'><p:item/></a></a>");

  private static final LocalDocument POSTS =
      LocalIngest.inMemory(
          """
          {"posts": [{"by": "ann", "score": 9, "views": 9}, {"by": "cy", "score": 41, "views": 100}]}
          """,
          IngestOptions.of(Format.JSON));

  private static LocalDocument xml(String text) {
    return LocalIngest.inMemory(
        text, IngestOptions.of(Format.XML).withChunkBytes(text.length() / 3));
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " ~ ",
      quoteCharacter = '`',
      textBlock =
          """
          count(//a[count(.//b) > 0]) ~ count(//a[exists(.//b)])
          count(//a[count(b) lt 1]) ~ count(//a[empty(b)])
          count(//a[substring(@k, 1, 2) = 'xy']) ~ count(//a[starts-with(@k, 'xy')])
          count(//a[matches(@k, 'x+')][@k = '1']) ~ count(//a[@k = '1'][matches(@k, 'x+')])
          count(//a[contains(@k, 'x') or @w = '1']) ~ count(//a[@w = '1' or contains(@k, 'x')])
          """)
  void plansTheSlowSpellingAsTheQuickOne(String slow, String quick) {
    assertThat(Query.parse(slow).explain()).isEqualTo(Query.parse(quick).explain());
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " ~ ",
      textBlock =
          """
          count(//a/b[@w > 500]) ~ 2
          count(//a[@w > 900]//b) ~ 2
          max(//*[not(*)]/sum(ancestor-or-self::*/@w)) ~ 2
          count(//a[.//c[@w > 990]]) ~ 2
          max(//*/(sum(ancestor::a/@w) - sum(ancestor::b/@w))) ~ 2
          count(//*[sum(descendant::*/@w) > sum(ancestor::*/@w)]) ~ 4
          count(//b[score > 5]//c) ~ 2
          count(//*[@w > avg(//@w)]) ~ 4
          count(//*[@w = //c/@w]) ~ 6
          for $n in //* group by $k := $n/@k return [$k, count($n), sum($n/@w)] ~ 2
          count(//nothing//a[. = 'x']) ~ 0
          """)
  void takesNoMoreSuperstepsThanItMust(String query, int supersteps) {
    assertThat(Answers.run(query, DOCUMENT).supersteps()).isLessThanOrEqualTo(supersteps);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "max(//*/(@w - ../@w))",
        "count(//*[number(@w) > ../../@w])",
        "count(//*[preceding-sibling::*[1]/@w lt count(*)])",
        "sum(//item/(price * quantity))"
      })
  void carriesAnotherNodesNumberAndNotItsText(String query) {
    assertThat(Query.parse(query).explain()).doesNotContain("picked text");
  }

  @Test
  void explainsInTheQuerysOwnTerms() {
    assertThat(Query.parse("count(//a[@w > 900]//b)").explain(DOCUMENT.manifest()))
        .startsWith("1 pass, 2 supersteps\n")
        .contains("#1 = any over ancestor(element a and @w and @w > 900)")
        .contains("#2 = sum(1 where element b and #1)");
  }

  @Test
  void readsTheTextOfLeavesWithoutARowForIt() {
    LocalDocument leaves =
        LocalIngest.inMemory("<r><t>x</t><t/><t>y</t></r>", IngestOptions.of(Format.XML));
    String query = "count(//t[text() != 'x'])";
    assertThat(Query.parse(query).explain(leaves.manifest()))
        .contains("reads the values of t\n")
        .doesNotContain("a row for every");
    assertThat(Answers.run(query, leaves).answer())
        .isEqualTo(new Answer.Scalar(new Answer.Atom(Answer.Type.NUMBER, "1")));
  }

  @Test
  void explainsAWalkByItsPath() {
    assertThat(Query.parse("count(//a[preceding::a[2]/@w > 3])").explain())
        .contains("over a walk along preceding::a[2] of ");
    assertThat(Query.parse("max(//a/count(ancestor::a/*//b))").explain())
        .contains("#1 = sum over a walk along ancestor::a/child::*/descendant::b of ");
  }

  @Test
  void expandsOnlyForNodesThatHaveNoRow() {
    assertThat(Query.parse("count(//a/@w/..//(b | c)[1])").explain()).doesNotContain("a row for");
    assertThat(Query.parse("count(//a/text())").explain()).contains("a row for");
  }

  @Test
  void anAnswersFormDoesNotDependOnTheDocument() {
    assertThat(Answers.run("//nothing/name()", DOCUMENT).answer()).isInstanceOf(Answer.Table.class);
    assertThat(Answers.run("(//nothing)[1]/name()", DOCUMENT).answer())
        .isInstanceOf(Answer.Scalar.class);
  }

  @Test
  void namesColumnsAfterTheirExpressions() {
    var table =
        (Answer.Table)
            Answers.run("for $n in //a return [$n, $n/@w, count($n/*), count($n//*)]", DOCUMENT)
                .answer();
    assertThat(table.columns()).containsExactly("n", "w", "count", "count_2");
  }

  @Test
  void aColumnOfTheDataKeepsItsName() {
    String query = "for $n in //a return [1 + 1, count($n/*), $n/@value, number($n/@count)]";
    assertThat(((Answer.Table) Answers.run(query, DOCUMENT).answer()).columns())
        .containsExactly("value_2", "count_2", "value", "count");
  }

  @Test
  void hintsAtNamesThatOccurNowhere() {
    assertThat(Answers.run("count(//a[w][@score] | //item | //Score | //zebra)", DOCUMENT).hints())
        .containsExactly(
            "no element in this document is named w; did you mean @w?",
            "no attribute in this document is named score; did you mean the element score?",
            "no element in this document is named item; did you mean *:item?",
            "no element in this document is named Score; did you mean score?",
            "no element in this document is named zebra");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " ~ ",
      quoteCharacter = '`',
      textBlock =
          """
          for $p in //* order by $p/@w descending return $p ~ number(@w)
          for $p in //* let $s := $p/score[1] order by $s return $p ~ number(score)
          //a[score > @w] ~ number(score)
          //a/b[0] ~ positions start at 1
          """)
  void hintsAtAQueryThatIsValidButHardlyMeant(String query, String hint) {
    assertThat(Answers.run(query, DOCUMENT).hints()).singleElement().asString().contains(hint);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " ~ ",
      quoteCharacter = '`',
      textBlock =
          """
          for $p in //_ order by $p/score descending return $p ~ 2
          for $p in //_ order by number($p/score), $p/by return $p ~ 2
          /json/posts[_]/_[score > 5][score = views or by < by] ~ 1
          """)
  void givesNoHintForASoundQuery(String query, int rows) {
    Query.Result result = Answers.run(query, POSTS);
    assertThat(result.hints()).isEmpty();
    assertThat(((Answer.Table) result.answer()).rows()).hasSize(rows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " ~ ",
      quoteCharacter = '`',
      textBlock =
          """
          //a[b == 1] ~ write '='
          //a[b <> 1] ~ write '!='
          //a[b AND c] ~ write 'and'
          for $a in //a order by $a DESC return $a ~ write 'descending'
          for $a in //a order by $a limit 10 return $a ~ --limit
          for $a in //a group by $a/b return 1 ~ $key :=
          SELECT count(*) FROM a ~ not SQL
          $.a[*].b ~ /json/a/_/b
          .a[0].b ~ /json/a/_/b
          matches(., '\\P{IsBasicLatin}') ~ block names
          matches(., '(a)\\1') ~ back-reference
          count(//Task Info) ~ *[name() = 'a key']
          for $a in //a, $b in $a//b return [$a/@k, $b] ~ outermost(
          for $a in //a return distinct-values($a/ancestor::b) ~ keys of a 'group by'
          for $a at $i in //a return $i-1 ~ a space before the '-'
          """)
  void aHabitFromAnotherLanguageIsToldWhatToWrite(String query, String advice) {
    assertThatThrownBy(() -> Query.parse(query)).hasMessageContaining(advice);
  }

  @Test
  void anErrorNamesTheFirstNodeAndThePlaceInTheQuery() {
    assertThatThrownBy(
            () -> Answers.run("1 + sum(//@v)", xml("<r v='1'><s v='two'/><t v='3x'/></r>")))
        .hasMessage(
            """
            @v has to be a number here; found 'two' (at 's', position 3 in the document)
            at line 1, column 5:
              1 + sum(//@v)
                  ^\
            """);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "sum($a/price * $b/weight) div sum($b/weight)",
        "sum($a/price * $b/weight) * (1 div sum($b/weight))",
        "median(abs($a/price) - number($b/weight))",
        "sum(-$a/price)",
        "sum(($a/price, 0)[. > 0] * 2)"
      })
  void arithmeticOnAGroupIsToldToBindEachPairsValues(String result) {
    var shop =
        xml(
            "<r><o u='a'><price>10</price></o><o u='a'><price>30</price></o><o u='b'><price>4</price></o>"
                + "<u id='a'><weight>2</weight></u><u id='b'><weight>1</weight></u></r>");
    String join = "for $a in //o, $b in //u where $a/@u = $b/@id ";
    String rewrite =
        "let $x := $a/price * $b/weight, $w := $b/weight group by ... return sum($x) div sum($w)";
    assertThatThrownBy(() -> Answers.run(join + "group by $all := 1 return " + result, shop))
        .hasMessageContaining(rewrite);
    assertThat(Answers.of(join + rewrite.replace("...", "$all := 1"), shop)).isEqualTo("16.8");
  }

  @Test
  void aRefusalSaysWhyAndWhatToWrite() {
    assertThatThrownBy(() -> Query.parse("//a[.//@id = ancestor::a/@id]"))
        .hasMessageContainingAll("quadratic", "@id = ancestor::a/@id", "column 12");
    assertThatThrownBy(() -> Query.parse("cuont(//a)")).hasMessageContaining("did you mean count?");
  }

  @Test
  void aLongValueIsSearchedAndUsedWhole() {
    String half = "<t>" + "x".repeat(Text.MAX_BYTES / 2) + "</t>";
    LocalDocument document = xml("<r><fits>" + half + half + "</fits>y</r>");
    assertThat(
            Answers.of(
                "contains(/r, 'xy'), string-length(/r) - string-length(lower-case(//fits))",
                document))
        .isEqualTo("true; 1");
    assertThat(Answers.of("upper-case(/r)", document)).isEqualTo("X".repeat(Text.MAX_BYTES) + "Y");
  }

  @Test
  void aNodesOwnSetOfValuesHasALimit() {
    String items =
        IntStream.rangeClosed(1, ItemSet.MAX_ITEMS)
            .mapToObj("<i k='%d'/>"::formatted)
            .collect(Collectors.joining());
    LocalDocument document = xml("<r k='7'><fits k='7'>" + items + "</fits><i k='0'/></r>");
    assertThat(Answers.of("//*[self::fits]/(@k = .//i/@k, count(distinct-values(i/@k)))", document))
        .isEqualTo("true; " + ItemSet.MAX_ITEMS);
    assertThat(Answers.of("count(//*[@k = .//i/@k])", document)).isEqualTo("2");
    for (String use : List.of("count(distinct-values(.//@k))", "string-join(.//@k)")) {
      assertThat(Answers.of("//*/(" + use + ")", document)).isEqualTo("error TOO_MANY_ITEMS");
    }
  }

  @Test
  void aQueryThatGrowsWhenWrittenOutIsRefused() {
    assertTooComplex(
        repeat("declare function local:f%d($n) { local:f%d($n) + local:f%2$d($n) };")
            + "declare function local:f0($n) { 1 }; local:f40(1)");
    assertTooComplex(
        "//*"
            + IntStream.range(0, 1500).mapToObj("[@a%d]"::formatted).collect(Collectors.joining()));
    assertThat(Answers.of("1 + a" + " ! *".repeat(40), DOCUMENT)).isEqualTo("");
    assertTooComplex("1 + a" + " ! *".repeat(100));
    assertTooComplex(
        "let $v0 := string(/) " + repeat("let $v%d := $v%d || $v%2$d ") + "return $v40");
    assertTooComplex("let $v0 := (1, 2) " + repeat("let $v%d := ($v%d, $v%2$d) ") + "return $v40");
    assertTooComplex(
        "//*[let $v0 := (a, b) " + repeat("let $v%d := ($v%d, $v%2$d) ") + "return a[$v40]]");
    assertTooComplex(
        "//*[let $v0 := 1 " + repeat("let $v%d := [$v%d, $v%2$d] ") + "return a[exists($v40)]]");
    assertTooComplex(
        "//*[let $v0 := a " + repeat("let $v%d := ($v%d/a | $v%2$d//b) ") + "return $v40]");
  }

  @Test
  void nestedPredicatesThatUseTheStartAreTranslatedOnce() {
    String nested = "a[".repeat(14) + "a" + "][@w = $start/@w]".repeat(14);
    assertThat(Answers.of("count(/a[let $start := . return " + nested + "])", DOCUMENT))
        .isEqualTo("0");
  }

  @ParameterizedTest
  @CsvSource({
    "ancestor",
    "descendant",
    "preceding-sibling",
    "following-sibling",
    "preceding",
    "following"
  })
  void takesTheLongestRangeOnEveryAxis(String axis) {
    LocalDocument comb = xml("<a w='1'>".repeat(20) + "<a w='1'/>".repeat(20) + "</a>".repeat(20));
    assertThat(Answers.of("max(//a/sum(" + axis + "::a[position() <= 16]/@w))", comb))
        .isEqualTo("16");
  }

  @Test
  void aDeepQueryRunsOnASmallStack() throws Exception {
    FutureTask<String> deep =
        new FutureTask<>(() -> Answers.of("count(/a" + "/.".repeat(190) + ")", DOCUMENT));
    Thread.ofPlatform().stackSize(256 << 10).start(deep);
    assertThat(deep.get()).isEqualTo("1");
  }

  @Test
  void aListOfAThousandLiteralsIsOneLookUp() {
    String list =
        IntStream.range(0, 1000).mapToObj(Integer::toString).collect(Collectors.joining(","));
    assertThat(Answers.of("count(//*[@w = (" + list + ")])", DOCUMENT)).isEqualTo("4");
  }

  private static String repeat(String format) {
    return IntStream.rangeClosed(1, 40)
        .mapToObj(level -> format.formatted(level, level - 1))
        .collect(Collectors.joining());
  }

  private static void assertTooComplex(String query) {
    assertThat(Answers.of(query, DOCUMENT)).isEqualTo("error QUERY_TOO_COMPLEX");
  }
}
