package io.spinecut.reference.differential;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.query.Query;
import io.spinecut.query.SerialExecutor;
import io.spinecut.query.model.Page;
import io.spinecut.reference.evaluator.TreeReader;
import io.spinecut.synthetic.Notation;
import io.spinecut.tree.TileLimits;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Values that are reached through lists of pairs, and through records that nest. */
class ReachedValuesTest {
  private static final List<String> ON_PAIRS =
      List.of(
          "count(ROWS[PAIR[KEY = 'source']/VALUE = 's3'])",
          "sum(ROWS/PAIR[KEY = 'size']/VALUE)",
          "count(ROWS/PAIR[KEY = 'a longer key'][xs:date(VALUE) > xs:date('2020-05-01')])",
          "count(ROWS/PAIR[contains(VALUE, '1')])",
          "count(distinct-values(ROWS/PAIR/string(VALUE)))",
          "sum(ROWS/PAIR/string-length(VALUE))",
          "for $r in ROWS group by $s := $r/PAIR[KEY = 'source']/VALUE return [$s, count($r)]",
          "for $p in ROWS/PAIR group by $s := substring($p/VALUE, 1, 2) return [$s, count($p)]",
          "for $p in ROWS/PAIR[1] return [$p/KEY, $p/VALUE]",
          "ROWS/PAIR[KEY = 'size'][VALUE > 900]",
          "ROWS/*[last()]/VALUE");

  private static final List<String> ON_THREADS =
      List.of(
          "count(//_[license != ../../license])",
          "count(//_[by/login = ../../by/login])",
          "count(//_[starts-with(note, by/login)])",
          "sum(//_/(size - ../../size)[. > 0])",
          "for $r in //_ group by $k := $r/../../by/login return [$k, count($r)]",
          "for $r in //_ group by $k := $r/next/_[last()]/note return [$k, count($r)]",
          "for $r in //_ group by $k := $r/license[1] return [$k, median($r/size)]",
          "for $r in //_ return [string(($r//login)[1]), string(($r//license)[last()])]",
          "for $r in //_ return [$r/ancestor-or-self::_[last()]/by/login]",
          "//_[size > 900]/by/login");

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void listsOfPairsInEverySpelling() {
    checkPairs(pairsInXml("<tag k='%s' v='%s'/>", 150), Notation.XML, "/r/e", "tag", "@k", "@v");
    checkPairs(
        pairsInXml("<tag v='%2$s' k='%1$s'/>", 150), Notation.XML, "/r/e", "tag", "@k", "@v");
    checkPairs(pairsInXml("<f code='%s'>%s</f>", 150), Notation.XML, "//e", "f", "@code", "text()");
    String json =
        repeat(150, ",", () -> "[" + pairs("{\"name\":\"%s\",\"value\":\"%s\"}", ",") + "]");
    checkPairs("[" + json + "]", Notation.JSON, "/json/_", "_", "name", "value");
  }

  @Test
  void oneKeysValuesAreReadWithoutTheOthers() {
    Grown stored =
        Grown.of(pairsInXml("<tag k='%s' v='%s'/>", 20_000), IngestOptions.of(Format.XML));
    long read =
        Query.parse("count(distinct-values(//tag[@k = 'source']/@v))")
            .run(stored.manifest(), Page.FIRST, new SerialExecutor(stored.chunks()))
            .reading()
            .bytes();
    assertThat(read).isLessThan(stored.manifest().storedBytes() / 4);
  }

  @Test
  void recordsThatNestWithTheirMembersInAnyOrder() {
    for (int round = 0; round < 4; round++) {
      boolean shuffles = round % 2 == 1;
      check("[" + repeat(6, ",", () -> thread(12, shuffles)) + "]", Notation.JSON, ON_THREADS);
    }
  }

  private void checkPairs(
      String text, Notation notation, String rows, String pair, String key, String value) {
    check(
        text,
        notation,
        ON_PAIRS.stream()
            .map(it ->
                it.replace("ROWS", rows)
                    .replace("PAIR", pair)
                    .replace("KEY", key)
                    .replace("VALUE", value))
            .toList());
  }

  private void check(String document, Notation notation, List<String> queries) {
    byte[] text = document.getBytes(UTF_8);
    List<Cut> cuts =
        List.of(
            Cut.of(text, notation, text.length),
            Cut.of(text, notation, text.length / 7),
            new Cut(text, notation, text.length, TileLimits.ofRows(random.nextInt(20, 200))));
    Trial trial = new Trial(TreeReader.read(text, notation), cuts, Long.MAX_VALUE);
    for (String query : queries) {
      Trial.Verdict verdict = trial.judge(query);
      assertThat(verdict.name()).as("%s: %s", query, verdict.detail()).startsWith(Trial.EQUAL);
    }
  }

  private String pairsInXml(String pair, int records) {
    return "<r>" + repeat(records, "", () -> "<e>" + pairs(pair, "") + "</e>") + "</r>";
  }

  private String pairs(String pair, String separator) {
    return Stream.of(
            pair.formatted("note", word() + word() + word()),
            pair.formatted("source", "s" + random.nextInt(5)),
            pair.formatted("size", random.nextInt(1_000)),
            pair.formatted("a longer key", "2020-0" + random.nextInt(1, 10) + "-11"),
            pair.formatted("rare" + random.nextInt(100), random.nextBoolean() ? "" : "x"))
        .filter(_ -> random.nextInt(4) > 0)
        .collect(Collectors.joining(separator));
  }

  private String thread(int levels, boolean shuffles) {
    String login = "a user's name " + random.nextInt(shuffles ? 4 : 400);
    int children = levels == 0 ? 0 : 1 + random.nextInt(5) / 4;
    List<String> members =
        new ArrayList<>(
            List.of(
                repeat(
                    1 + random.nextInt(30) / 29,
                    ",",
                    () -> "\"license\":\"L" + random.nextInt(3) + "\""),
                "\"by\":{\"login\":\"" + login + "\"}",
                "\"note\":\"" + (random.nextBoolean() ? login : "") + word() + "\"",
                "\"size\":" + random.nextInt(1_000),
                "\"next\":[" + repeat(children, ",", () -> thread(levels - 1, shuffles)) + "]"));
    if (shuffles) {
      Collections.shuffle(members, random);
    }
    return "{" + String.join(",", members) + "}";
  }

  private String word() {
    return "w" + Long.toString(random.nextLong(Long.MAX_VALUE), Character.MAX_RADIX);
  }

  private static String repeat(int times, String separator, Supplier<String> each) {
    return Stream.generate(each).limit(times).collect(Collectors.joining(separator));
  }
}
