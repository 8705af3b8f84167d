package io.spinecut.query.lower;

import static io.spinecut.query.lower.LongConditionsTest.each;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Loops inside a node or a group, and paths, at sizes where copying for each row would not end. */
class InnerLoopsTest {
  private static LocalDocument xml(String text) {
    return LocalIngest.inMemory(text, IngestOptions.of(Format.XML).withChunkBytes(100_000));
  }

  @Test
  void eachMemberOfALargeGroupFindsTheOneBeforeIt() {
    String query =
        "sum(for $p in //p order by number($p/@t) descending group by $k := $p/@t mod 2"
            + " for $x at $i in $p return $p[$i - 1]/@t - $x/@t)";
    assertThat(Answers.of(query, xml(each(50_000, "<p t='%d'>", "") + "</p>".repeat(50_000))))
        .isEqualTo("99996");
  }

  @Test
  void aLongTextIsNotSplitAgainForEachWord() {
    String query =
        "sum(for $p in //p let $w := tokenize($p) for $i in 2 to count($w) return number($w[$i]) - number($w[$i - 1]))";
    assertThat(Answers.of(query, xml("<p>" + each(40_000, "%d", " ") + "</p>"))).isEqualTo("39999");
  }

  @Test
  void onlyOneNodeOfADeepChainHasItsPathWritten() {
    LocalDocument chain = xml("<a>".repeat(5_000) + "<b/>" + "</a>".repeat(5_000));
    assertThat(Answers.of("path(//b)", chain)).isEqualTo("/a[1]".repeat(5_000) + "/b[1]");
    assertThat(Answers.of("//a/path()", chain)).isEqualTo("error PATH_TOO_DEEP");
  }

  @Test
  void aPathInJsonLeadsBackToItsNode() {
    LocalDocument json =
        LocalIngest.inMemory(
            "{\"it's\": [1, {\"a b\": [[2, 3]], \"c\": 4}]}", IngestOptions.of(Format.JSON));
    for (String value : List.of("1", "2", "3", "4")) {
      String path = Answers.of("path(//*[text() = " + value + "])", json);
      assertThat(Answers.of("string(" + path + ")", json)).as(path).isEqualTo(value);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "<f xmlns='urn:a' xmlns:a='urn:a' xmlns:b='urn:a'><link a:id='1' b:id='2' id='3'>7</link><a:link>8</a:link></f>",
        "{\"km\": {\"h\": 7}, \"km/h\": 8, \"kg\": {\"m\": {\"s\": 1}}, \"kg/m/s\": 2, \"a&b\": 3, \"&lt;\": 4}",
        "{\"k\": 1, \"k\": [2, 3], \"a b\": {\"k\": 4}, \"a b\": [5], \"k\": {\"k\": 6}}"
      })
  void aPathLeadsToItsNodeAloneThoughPlainNamesWouldMislead(String text) {
    LocalDocument document =
        LocalIngest.inMemory(
            text, IngestOptions.of(text.startsWith("<") ? Format.XML : Format.JSON));
    String[] paths = Answers.of("(//* | //@*)/path()", document).split("; ", -1);
    assertThat(paths).hasSizeGreaterThan(5);
    for (int at = 0; at < paths.length; at++) {
      assertThat(Answers.of("(%s) is (//* | //@*)[%d]".formatted(paths[at], at + 1), document))
          .as(paths[at])
          .isEqualTo("true");
    }
  }

  @Test
  void loopsThatAlternateBetweenTheSidesOfAJoinListOnlyItsPairs() {
    String items = each(20_000, "<m>%d</m>", "");
    String query =
        "count(for $a in /r/a, $b in /r/b, $x in $a/m, $y in $b/m where $x = $y return 1)";
    assertThat(Answers.of(query, xml("<r><a>" + items + "</a><b>" + items + "</b></r>")))
        .isEqualTo("20000");
  }
}
