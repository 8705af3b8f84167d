package io.spinecut.query.lower;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import io.spinecut.query.operator.order.ItemSet;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Sets of more values than the random documents have, along a spine, against a plain loop. */
class LargeSetsTest {
  private static final int LEVELS = 20_000;

  @ParameterizedTest(name = "{0} values, in chunks of {1} bytes and tiles of {2} rows")
  @CsvSource({
    "1, 9000, 100",
    "40, 9000, 100",
    "300, 2000, 37",
    "4096, 70000, 1000",
    "4096, 900000, 32768",
    "4400, 9000, 100",
    "4400, 900000, 32768"
  })
  void eachNodeSeesTheValuesAboveAndBelowIt(int range, int chunkBytes, int tileRows) {
    int[] values = new SplittableRandom(range).ints(LEVELS, 0, range).toArray();
    StringBuilder xml = new StringBuilder();
    Set<Integer> above = new HashSet<>();
    Set<Integer> below = new HashSet<>();
    long repeats = 0;
    long distinctAbove = 0;
    long distinctBelow = 0;
    for (int level = 0; level < LEVELS; level++) {
      xml.append("<a k='").append(spelling(values[level])).append("'>");
      distinctAbove += above.size();
      distinctBelow += below.size();
      repeats += above.add(values[level]) ? 0 : 1;
      below.add(values[LEVELS - 1 - level]);
    }
    LocalDocument document =
        LocalIngest.inMemory(
            xml + "</a>".repeat(LEVELS),
            IngestOptions.of(Format.XML).withChunkBytes(chunkBytes).withTileRows(tileRows));
    boolean fits = above.size() <= ItemSet.MAX_ITEMS;
    check(document, "count(//a[@k = ancestor::a/@k])", true, repeats);
    check(document, "sum(//a/count(distinct-values(ancestor::a/@k)))", fits, distinctAbove);
    check(document, "sum(//a/count(distinct-values(.//a/string(@k))))", fits, distinctBelow);
  }

  /** A few are long, on either side of the length that takes one byte. */
  private static String spelling(int value) {
    return "é" + value + "x".repeat(value < 20 ? 240 + value : 0);
  }

  @ParameterizedTest
  @CsvSource({"60, 9000, 100", "900, 900000, 32768"})
  void eachLeafOfACaterpillarSeesTheValuesAfterIt(int range, int chunkBytes, int tileRows) {
    int[] values = new SplittableRandom(range).ints(LEVELS, 0, range).toArray();
    StringBuilder xml = new StringBuilder("<r>");
    for (int leaf = 0; leaf < LEVELS; leaf++) {
      xml.append("<b k='").append(values[leaf]).append(leaf < LEVELS / 2 ? "'/><a>" : "'/></a>");
    }
    LocalDocument document =
        LocalIngest.inMemory(
            xml + "</r>",
            IngestOptions.of(Format.XML).withChunkBytes(chunkBytes).withTileRows(tileRows));
    long lasts = Arrays.stream(values).distinct().count();
    check(document, "count(//b[@k = following::b/@k])", true, LEVELS - lasts);
  }

  @Test
  void nodesThatDoNotNestHaveAnyNumberOfDistinctValues() {
    StringBuilder xml = new StringBuilder("<r>");
    for (int distinct : new int[] {0, 4096, 4097, 3, 9000}) {
      xml.append("<t n='4096'>");
      for (int at = 0; at < 2 * distinct; at++) {
        xml.append("<a k='").append(at % distinct).append("'>");
      }
      xml.append("</a>".repeat(2 * distinct)).append("</t>");
    }
    LocalDocument document =
        LocalIngest.inMemory(xml + "</r>", IngestOptions.of(Format.XML).withChunkBytes(50_000));
    for (String query :
        List.of(
            "/r/t/count(distinct-values(.//@k))",
            "outermost(//t)/count(distinct-values(.//a/number(@k)))",
            "for $t at $i in /r/t group by $i return count(distinct-values($t//@k))")) {
      assertThat(Answers.of(query, document)).as(query).isEqualTo("0; 4096; 4097; 3; 9000");
    }
    assertThat(Answers.of("/r/t/(@n = .//a/@k)", document))
        .isEqualTo("false; false; true; false; true");
    for (String query :
        List.of(
            "/r/t/count(distinct-values(.//@k)[. != 'x'])",
            "/r/t/count(tokenize(string-join(distinct-values(.//@k), ' ')))",
            "/r/t/(count(tokenize(string-join(.//a/@k, ' '))) idiv 2)",
            "/r/t/count(for $k in distinct-values(.//@k) order by $k descending return $k)")) {
      assertThat(Answers.of(query, document)).as(query).isEqualTo("0; 4096; 4097; 3; 9000");
    }
    String listed = "for $t in /r/t, $k in distinct-values($t//a/number(@k)) ";
    assertThat(Answers.of("(" + listed + "return $k)[position() = 8192 to 8196]", document))
        .isEqualTo("4095; 4096; 0; 1; 2");
    assertThat(Answers.of("count(" + listed + "group by $k return $k)", document))
        .isEqualTo("9000");
    assertThat(Answers.of("/r/t/sum(distinct-values(.//a/number(@k)))", document))
        .isEqualTo("0; 8386560; 8390656; 3; 40495500");
  }

  @Test
  void fieldsOfManyValuesAreComparedAndJoinedByKey() {
    StringBuilder xml = new StringBuilder("<r>");
    for (int first : new int[] {5_000, 4_999}) {
      xml.append("<t>");
      for (int at = 0; at < 5_000; at++) {
        xml.append("<a>%d</a><c><b>%d</b></c>".formatted(at, first + at));
      }
      xml.append("</t>");
    }
    LocalDocument document =
        LocalIngest.inMemory(xml + "</r>", IngestOptions.of(Format.XML).withChunkBytes(50_000));
    assertThat(Answers.of("/r/t/(a = .//b)", document)).isEqualTo("false; true");
    assertThat(Answers.of("//t/substring(string-join(reverse(a), ','), 1, 14)", document))
        .isEqualTo("4999,4998,4997; 4999,4998,4997");
    assertThat(
            Answers.of(
                "for $a in //a group by $g := 1 return string-length(string-join($a))", document))
        .isEqualTo("37780");
  }

  @Test
  void wordsListsAndDatesThatHaveOneOwnerHaveNoLimit() {
    StringBuilder xml = new StringBuilder("<r>");
    for (int first : new int[] {5_000, 4_999}) {
      xml.append("<h>");
      for (int at = 0; at < 5_000; at++) {
        xml.append("<p a='%d' k='%d' c='%d' t='w%2$d the'/>".formatted(first, at, first + at));
      }
      xml.append("</h>");
    }
    LocalDocument document =
        LocalIngest.inMemory(xml + "</r>", IngestOptions.of(Format.XML).withChunkBytes(50_000));
    Map.of(
            "count(distinct-values($p/tokenize(@t)))", "5001; 5001",
            "count(distinct-values(($p/@k, $p/@c)))", "10000; 9999",
            "count(distinct-values(reverse($p/@k)))", "5000; 5000",
            "$p/@k = $p/@c", "false; true",
            "$p/from-unix-time(@k) = $p/from-unix-time(@c)", "false; true")
        .forEach((use, expected) -> {
          for (String owners :
              List.of(
                  "for $h in //h let $p := $h/p return ",
                  "for $p in //p group by $a := $p/@a order by $a descending return ")) {
            assertThat(Answers.of(owners + use, document)).as(owners + use).isEqualTo(expected);
          }
        });
  }

  private static void check(LocalDocument document, String query, boolean fits, long expected) {
    assertThat(Answers.of(query, document))
        .as(query)
        .isEqualTo(fits ? Long.toString(expected) : "error TOO_MANY_ITEMS");
  }
}
