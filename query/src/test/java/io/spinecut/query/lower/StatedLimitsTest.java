package io.spinecut.query.lower;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The limits on sequences that the manual states, just under and just over. */
class StatedLimitsTest {
  private static final String MANY = "TOO_MANY_ITEMS";
  private static final LocalDocument DOCUMENT =
      LocalIngest.inMemory(
          IntStream.rangeClosed(1, 100_001)
              .mapToObj(at -> "<a w='" + at + "'/>")
              .collect(joining("", "<r>", "</r>")),
          IngestOptions.of(Format.XML).withChunkBytes(200_000));

  private static void check(String query, int most, String answer, String code) {
    assertThat(Answers.of(query.formatted(most), DOCUMENT)).isEqualTo(answer);
    assertThat(Answers.of(query.formatted(most + 1), DOCUMENT)).isEqualTo("error " + code);
  }

  @Test
  void itemsInAList() {
    assertThat(Answers.of(list(2000), DOCUMENT)).isEqualTo("2000");
    assertThat(Answers.of(list(2001), DOCUMENT)).isEqualTo("error QUERY_TOO_COMPLEX");
  }

  private static String list(int items) {
    return IntStream.rangeClosed(1, items)
        .mapToObj(Integer::toString)
        .collect(joining(",", "count(//a[@w = (", ")])"));
  }

  @Test
  void wideTablesAndLongConditions() {
    assertThat(
            Answers.of("for $r in /r return [%s]".formatted(each(100, "$r/f%d", ", ")), DOCUMENT))
        .isEqualTo(", ".repeat(99));
    assertThat(Answers.of("count(/r[%s])".formatted(each(18, "f%d > 1", " and ")), DOCUMENT))
        .isEqualTo("0");
    assertThat(Answers.of("count(/r[%s])".formatted(each(8, "f%1$d = g%1$d", " or ")), DOCUMENT))
        .isEqualTo("0");
  }

  @Test
  void wordsThatAreLookedUpInAList() {
    String query = "count(//a[tokenize(@w) = (%s)])".formatted(each(1_000, "'%d'", ","));
    assertThat(Answers.of(query, DOCUMENT)).isEqualTo("999");
  }

  private static String each(int count, String form, String separator) {
    return IntStream.range(0, count).mapToObj(form::formatted).collect(joining(separator));
  }

  @Test
  void itemsThatAreJoined() {
    check("string-length(string-join(//a[@w <= %d]/'x'))", 100_000, "100000", "TOO_MANY_ITEMS");
  }

  @Test
  void aBranchThatIsNotTakenPassesNoLimit() {
    String guarded = "for $r in /r return if (count($r/a) <= %d) then %s else 'too many'";
    for (String use :
        List.of("string-join(//a/'x')", "string-join(for $a in //a order by -$a/@w return 'x')")) {
      assertThat(Answers.of(guarded.formatted(100_000, use), DOCUMENT)).isEqualTo("too many");
      assertThat(Answers.of(guarded.formatted(100_001, use), DOCUMENT)).isEqualTo("error " + MANY);
    }
  }

  @Test
  void charactersThatAreJoined() {
    String item = "x".repeat(100);
    check(
        "string-length(string-join(//a[@w <= %d]/'" + item + "'))",
        40_000,
        "4000000",
        "RESULT_TOO_LARGE");
  }

  @Test
  void itemsThatANodeOrAGroupJoins() {
    check("sum(//r/string-length(string-join(a[@w <= %d]/'x')))", 100_000, "100000", MANY);
    check(
        "sum(for $a in //a[@w <= %d] group by $g := 1 return string-length(string-join($a/'x')))",
        100_000, "100000", MANY);
    check("sum(//*[*]/string-length(string-join(.//a[@w <= %d]/'x')))", 4_096, "4096", MANY);
  }

  @Test
  void charactersThatANodeJoins() {
    String items = "a[@w <= %d]/(if (@w > 2048) then 'x' else '" + "x".repeat(128) + "')";
    for (String path : List.of(items, ".//" + items)) {
      check("sum(//*[*]/string-length(string-join(" + path + ")))", 2_048, "262144", MANY);
    }
  }

  @Test
  void onlyTheCharactersOfAJoinsResultCount() {
    // The later items and their separators are 3,495 times 75, or 262,125 characters.
    String query =
        "a[@w <= 3496]/(if (@w = 1) then substring('%s', 1, %%d) else '%s')"
            .formatted("x".repeat(30), "😀".repeat(65));
    check("sum(//r/string-length(string-join(" + query + ", '0123456789')))", 19, "262144", MANY);
  }

  @Test
  void positionsThatASortedSequenceSkips() {
    check(
        "count((for $a in //a order by -$a/@w return $a)[position() > %d])",
        100_000, "1", "UNSUPPORTED");
  }

  @Test
  void charactersThatAreSortedFromTheEnd() {
    String sorted =
        "(for $a in //a order by '%s' || ($a/@w mod 2) return $a)".formatted("x".repeat(99));
    check("count(" + sorted + "[last() - %d])", 39_999, "1", "RESULT_TOO_LARGE");
  }

  @Test
  void valuesInTheSetOfANodeThatMayNest() {
    check("sum(//*[*]/count(distinct-values(.//a[@w <= %d]/@w)))", 4_096, "4096", MANY);
    check(
        "count(//a[@w = 1][@w = following::a[@w <= %d + 1]/ancestor-or-self::a/(@w - 1)])",
        4_096, "1", MANY);
  }

  @Test
  void distinctValuesThatAreNumbered() {
    check(
        "sum(/r/max(for $w at $i in distinct-values(a[@w <= %d]/@w) return $i))",
        4_096, "4096", MANY);
  }

  @Test
  void nodesThatRowsShare() {
    check(
        "string-length(string-join(for $a in //a[@w = 1] return $a/../a[@w <= %d]/'x'))",
        4_096, "4096", MANY);
    check("sum(for $a in //a[@w <= %d] group by $g := 1 return count($a/..))", 4_096, "1", MANY);
  }

  @Test
  void positionsInASortedSequence() {
    check(
        "(for $a in //a order by number($a/@w) descending return number($a/@w))[%d]",
        100_000, "2", "UNSUPPORTED");
  }

  @Test
  void aSortedSequenceIsNumberedPastTheLimitOnListings() {
    String query =
        "max(for $w at $i in (for $a in //a[@w <= %d] order by -$a/@w return $a) return $i)";
    assertThat(Answers.of(query.formatted(100_000), DOCUMENT)).isEqualTo("100000");
    assertThat(Answers.of(query.formatted(100_001), DOCUMENT)).isEqualTo("100001");
  }
}
