package io.spinecut.query.lower;

import static io.spinecut.query.lower.LongConditionsTest.each;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries that get an error in place of their answer. Each kind follows a form that works. */
class OpenRefusalsTest {
  private static final int ROWS = 50_000;

  /** More than a join may list. */
  private static final String ALL_PAIRS = String.valueOf((long) ROWS * ROWS);

  private static final LocalDocument ONE_KEY =
      json(
          "[{'k':1,'mixed':'1','ks':[1]}%s]"
              .formatted(",{'k':1,'mixed':1,'ks':[1]}".repeat(ROWS - 1)));
  private static final LocalDocument SHOP =
      xml("<shop>" + each(ROWS, "<user id='u%1$d'/><order user='u%1$d'/>", "") + "</shop>");
  private static final String ORDERS =
      "return count(for $o in $shop/order, $u in $shop/user where $o/@user = $u/@id return 1)";
  private static final LocalDocument ONE_WORD =
      json("[{'k':1,'one':1,'v':5},{'k':2,'one':1,'v':'x'}]");
  private static final LocalDocument PARAGRAPHS = xml("<f><t n='1'><p/><p/></t><t><p/></t></f>");
  private static final LocalDocument TWO_CHILDREN = xml("<r w='5'><c w='1'/><c w='2'/></r>");

  @Test
  void pairsAreCountedWithoutListingThem() {
    assertThat(pairs("$a/k = $b/k", ONE_KEY)).isEqualTo(ALL_PAIRS);
  }

  @Test
  void soAreThoseOfAPredicate() {
    String query = "count(for $a in /json/_, $b in /json/_[k = $a/k] return $a)";
    assertThat(Answers.of(query, ONE_KEY)).isEqualTo(ALL_PAIRS);
  }

  @Test
  void soAreThoseOfAKeyThatIsOnceQuoted() {
    assertThat(pairs("$a/mixed = $b/k", ONE_KEY)).isEqualTo(ALL_PAIRS);
  }

  @Test
  void soAreEachItemsMatchesOfSuchAKey() {
    String query = "sum(for $a in /json/_ return count(/json/_[k = $a/mixed]))";
    assertThat(Answers.of(query, ONE_KEY)).isEqualTo(ALL_PAIRS);
  }

  @Test
  void soAreThePairsOfAnArraysFirstItem() {
    assertThat(pairs("$a/ks/_[1] = $b/k", ONE_KEY)).isEqualTo(ALL_PAIRS);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "return for $b in /json/_ where $a/k = $b/k return $b/k",
        "for $b in /json/_[k = $a/k][$a/k > 0] let $x := $a/k * $b/k, $y := $x + 1 return $y - $x",
        "for $b in /json/_ where $a/mixed = $b/mixed and $a/ks/_[1] = $b/mixed return 1"
      })
  void soAreThoseOfOtherSpellings(String rest) {
    assertThat(Answers.of("sum(for $a in /json/_ " + rest + ")", ONE_KEY)).isEqualTo(ALL_PAIRS);
  }

  @Test
  void soAreThoseOfASumThatMeetsNaN() {
    String each =
        "(for $a in /json/_, $b in /json/_ where $a/k = $b/k return $a/k * number($b/no))";
    assertThat(Answers.of("sum" + each + ", avg" + each + ", count" + each, ONE_KEY))
        .isEqualTo("NaN; NaN; " + ALL_PAIRS);
  }

  @Test
  void anEqualityNarrowsAJoinInAGroup() {
    String query =
        "for $p in /shop/* group by $all := 1 return count(for $o in $p, $u in $p where $o/@user = $u/@id return 1)";
    assertThat(Answers.of(query, SHOP)).isEqualTo("" + ROWS);
  }

  @Test
  void aJoinInsideANodeFailsOnlyBesideThatNodesItems() {
    LocalDocument shops = json("[{'o':[1],'u':[1]},{'o':['x'],'u':['x']},{'o':[[]],'u':[]}]");
    assertThat(
            Answers.of(
                "for $s in /json/_ return count(for $o in $s/o/_, $u in $s/u/_ where $o = $u return 1)",
                shops))
        .isEqualTo("1; 1; 0");
  }

  @Test
  void anEqualityNarrowsAJoinBelowALet() {
    assertThat(Answers.of("let $shop := /shop " + ORDERS, SHOP)).isEqualTo("" + ROWS);
  }

  @Test
  void anEqualityNarrowsAJoinBelowAFor() {
    assertThat(Answers.of("for $shop in /shop " + ORDERS, SHOP)).isEqualTo("" + ROWS);
  }

  @Test
  void aConditionOnBothSidesGuardsALaterComparison() {
    assertThat(pairs("$a/one = $b/one and $a/k + $b/k = 2 and $a/v + 0 >= $b/v + 0", ONE_WORD))
        .isEqualTo("1");
  }

  @Test
  void aConditionOnBothSidesGuardsALaterEquality() {
    assertThat(pairs("$a/one = $b/one and $a/k + $b/k = 2 and $a/v + 0 = $b/v + 0", ONE_WORD))
        .isEqualTo("1");
  }

  @Test
  void anEqualityGuardsAConditionBeforeALet() {
    assertThat(pairs("$a/one = $b/k and $b/v > 1 let $n := $b/k where $a/k = $n", ONE_WORD))
        .isEqualTo("1");
  }

  @Test
  void aSharedStepWithADefaultIsListedAsValues() {
    assertThat(Answers.of("for $p in //p return data($p/../p/(../@n, 0)[1])", PARAGRAPHS))
        .isEqualTo("1; 1; 0");
  }

  @Test
  void aSharedStepWithADefaultIsListedAsItIs() {
    String attribute = Answers.of("//@n", PARAGRAPHS);
    assertThat(Answers.of("for $p in //p return $p/../p/(../@n, 0)[1]", PARAGRAPHS))
        .isEqualTo(String.join("; ", attribute, attribute, "0"));
  }

  @Test
  void soIsOneWhoseDefaultIsNaN() {
    assertThat(Answers.of("for $p in //p return data($p/../p/(../@n, number(@v))[1])", PARAGRAPHS))
        .isEqualTo("1; 1; NaN");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      textBlock =
          """
          some $y in $w satisfies $y = $q/@k => true; false
          some $y in $w satisfies $y > $q/@k => false; true
          every $y in $w satisfies $y != $q/@k => false; true
          count($w[. = $q/@k]) => 1; 0
          count($w[. > $q/@k]) => 0; 1
          """)
  void filteredWordsAreTestedOnAJoinsPairs(String test, String answer) {
    String join =
        "for $g in /r/g let $w := tokenize($g/t)[. != 'b'] for $q in /r/q where $q/@n = $g/@n";
    LocalDocument words =
        xml(
            "<r><g n='1'><t>a b</t></g><g n='2'><t>b d</t></g><q n='1' k='a'/><q n='2' k='b'/></r>");
    assertThat(Answers.of(join + " return " + test, words)).isEqualTo(answer);
  }

  @Test
  void anEqualityGuardsTheNextInEachOfManyJoins() {
    String spared =
        "count(for $a in /json/_, $b in /json/_ where $a/one = $b/k and $a/k + %d = $b/v + 0 return 1)";
    assertThat(Answers.of(each(9, spared, " + "), ONE_WORD)).isEqualTo("2");
    String fails =
        " + count(for $a in /json/_, $b in /json/_ where $a/k = $b/k and $a/k = $b/v + 0 return 1)";
    assertThat(Answers.of(each(9, spared, " + ") + fails, ONE_WORD))
        .isEqualTo("error NOT_A_NUMBER");
    assertThat(Answers.of(each(8, spared, " + ") + fails + " + " + spared.formatted(0), ONE_WORD))
        .isEqualTo("error NOT_A_NUMBER");
  }

  @Test
  void aSureErrorIsNotHiddenByOneOfAnUnpairedItem() {
    String spared =
        "count(for $a in /json/_, $b in /json/_ where $a/one = $b/k and $a/k + %d = $b/v + 0 return 1)";
    assertThat(Answers.of(each(8, spared, " + ") + " + 1 div count(//none)", ONE_WORD))
        .isEqualTo("error DIVISION_BY_ZERO");
  }

  @Test
  void equalitiesNarrowFourLoopsInANodeWithRepeatedChildren() {
    LocalDocument shop =
        xml("<h><o><k>0</k><k>x</k></o>" + each(ROWS, "<o><k>k%d</k></o>", "") + "</h>");
    String join =
        "for $a in $h/o, $b in $h/o where $a/k = $b/k for $c in $h/o where $b/k = $c/k for $d in $h/o where $c/k = $d/k";
    assertThat(Answers.of("for $h in //h return count(" + join + " return 1)", shop))
        .isEqualTo("" + (ROWS + 1));
  }

  @Test
  void anEarlyTestOfWholeValuesGuardsThatOfAChild() {
    assertThat(lastReplyAfter(2, "p")).isEqualTo("1");
    assertThat(lastReplyAfter(2, "*[4]")).isEqualTo("1");
  }

  @Test
  void aLateTestOfWholeValuesGuardsThatOfAChild() {
    assertThat(lastReplyAfter(30, "p")).isEqualTo("1");
  }

  @Test
  void soItDoesThatOfAChildOfAnyName() {
    assertThat(lastReplyAfter(30, "*[4]")).isEqualTo("1");
  }

  /** The posts overlap too much to read each whole, and only {@code k = j} picks one. */
  private static String lastReplyAfter(int tests, String child) {
    LocalDocument thread =
        xml(
            "<f><o>%s<k><b/></k><t><b/></t></o>%s%s</f>"
                .formatted(
                    each(tests, "<x%1$d><b/></x%1$d>", ""),
                    each(1_000, "<p><k>%d</k><j>998</j><t>" + "word ".repeat(200) + "</t>", ""),
                    "</p>".repeat(1_000)));
    String earlier = each(tests, "not(x%d = t)", " and ");
    return Answers.of(
        "count(//p[" + earlier + " and k = j and count(tokenize(" + child + ")) > 0])", thread);
  }

  @Test
  void severalItemsPlusNothingAreNothing() {
    assertThat(Answers.of("max((/r/@w, /r/c/@w + /r/@v))", TWO_CHILDREN)).isEqualTo("5");
  }

  @Test
  void severalResultsOfAFoldPlusNothingAreNothing() {
    String query =
        "declare function local:f($n) { max(($n/@w, $n/c/local:f(.) + $n/@v)) }; local:f(/r)";
    assertThat(Answers.of(query, TWO_CHILDREN)).isEqualTo("5");
  }

  private static String pairs(String condition, LocalDocument rows) {
    return Answers.of(
        "count(for $a in /json/_, $b in /json/_ where " + condition + " return $a)", rows);
  }

  private static LocalDocument json(String text) {
    return LocalIngest.inMemory(text.replace('\'', '"'), IngestOptions.of(Format.JSON));
  }

  private static LocalDocument xml(String text) {
    return LocalIngest.inMemory(text, IngestOptions.of(Format.XML));
  }
}
