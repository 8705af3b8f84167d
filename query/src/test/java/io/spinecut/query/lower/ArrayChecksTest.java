package io.spinecut.query.lower;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import io.spinecut.query.Query;
import io.spinecut.tree.error.SpinecutException;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Paths that meet arrays, under several cuts, and with few names or more than a census lists. */
class ArrayChecksTest {
  private static final String ORDERS =
      """
      {"pad": {%s}, "orders": [
       {"id": 1, "k": "a", "n": 1, "at": [4, 52], "line": {"qty": 3}, "a key": [{"b c": 1}], "geo": {"at": [1, 2]}},
       {"id": 2, "k": "a", "n": 2, "at": [12, 41], "line": [{"qty": 4}, {"qty": 10}], "tag": ["x"], "box": {"part": [{"size": 1}]}},
       {"id": 3, "k": "b", "n": 1, "at": [7, 60], "line": {"qty": 5, "note": "n"}, "tag": "y", "box": {"part": {"size": 2}}, "a key": {}}],
       "ring": [[1, 52], [3, 4]], "grid": [[{"cell": 1}], [[{"deep": 2}]]], "other": {"line": {"qty": 100}, "at": 9}}\
      """;

  /** They are arrays, so that the census suspects every name that it doesn't list. */
  private static final String MANY_NAMES = repeated(1_500, "\"n%d\":[{}]"::formatted, ",");

  private static final List<LocalDocument> DOCUMENTS =
      Stream.of(ORDERS.formatted(""), ORDERS.formatted(MANY_NAMES))
          .flatMap(text -> Stream.of(1, 7, 150).map(chunks -> ingest(text, Format.JSON, chunks)))
          .toList();

  private static final String RECORDS =
      repeated(
          5_000,
          "{\"id\":%d,\"user\":{\"place\":{\"zip\":7},\"name\":\"u\"},\"xs\":[{\"zip\":1}]}"
              ::formatted,
          "\n");

  private static final LocalDocument REGULAR = ingest(RECORDS, Format.JSONL, 9);

  /** The census lists common names first, so these must be common to crowd the records' out. */
  private static final LocalDocument REGULAR_WITH_MANY_NAMES =
      ingest(("{" + MANY_NAMES + "}\n").repeat(64) + RECORDS, Format.JSONL, 9);

  private static String repeated(int count, IntFunction<String> item, String separator) {
    return IntStream.range(0, count).mapToObj(item).collect(joining(separator));
  }

  private static LocalDocument ingest(String text, Format format, int chunks) {
    return LocalIngest.inMemory(
        text, IngestOptions.of(format).withChunkBytes(text.length() / chunks + 1).withThreads(1));
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " ~ ",
      quoteCharacter = '`',
      textBlock =
          """
          count(//orders/_[at[2] > 50]) ~ at/_[2]
          sum(/json/grid/_/cell) ~ /json/_/_/cell
          count(//grid/_[cell > 0]) ~ /json/_/_/cell
          sum(/json/grid/_/_/deep) ~ add a step /_
          string(//orders/_[1]/at[1]) ~ at/_[1]
          count(//geo/at[last()]) ~ at/_[last()]
          count(//at[position() > 1]) ~ at/_[
          count(//at[last() - 1]) ~ at/_[
          count(//at[position() mod 2 = 0]) ~ at/_[
          count(//orders/_/at[data(../n)]) ~ at/_[
          count(//orders/_/at[../n + 1]) ~ at/_[
          let $i := 2 return count(//at[$i]) ~ at/_[
          count(//at[.[2] > 50]) ~ at/_[2]
          max(//orders/_/(geo/at)[2]) ~ at/_[2]
          for $at in //at return $at[2] ~ at/_[2]
          for $o in //orders/_ let $at := $o/at where $at[2] > 50 return $o/id ~ at/_[2]
          for $o in //orders/_ order by $o/at[2] return $o/id ~ at/_[2]
          for $o in //orders/_ group by $g := $o/at[2] return count($o) ~ at/_[2]
          for $o in //orders/_ group by $g := $o/k return max($o/at[2]) ~ at/_[2]
          distinct-values(//orders/_/tag[2]) ~ tag/_[2]
          some $o in //orders/_ satisfies $o/at[2] > 50 ~ at/_[2]
          count((/json/orders)[2]) ~ orders/_[2]
          let $at := //orders/_[id = 1]/at return $at[2] ~ at/_[2]
          count(//orders/_[subsequence(at, 2, 1) > 50]) ~ at/_
          count(//orders/_/tail(at)) ~ at/_
          for $o in //orders/_, $x at $i in $o/at where $i = 2 return $o/id ~ at/_
          declare function local:y($p) { $p[2] }; max(//orders/_/local:y(at)) ~ at/_[2]
          count(//*[name() = 'a key'][2]) ~ *[name() = 'a key']/_[2]
          count(/json[ring/_[1][2] > 50]) ~ _/_[2]
          for $p in //ring/_ where $p[2] > 50 return $p/_[1] ~ _/_[2]
          count(//ring/_[.[2] > 50]) ~ _/_[2]
          count(//orders/_[data(at)[2] > 50]) ~ at/_
          count(//orders/_[(at | place)[2] > 50]) ~ /_[2]
          count(//orders/_[id > 1][(.//at)[2] = 41]) ~ at/_[2]
          for $o in //orders/_ return count(($o//at)[2]) ~ at/_[2]
          count(//orders/_/*[name() = ('at', 'place')][2]) ~ /_[2]
          sum(//*[name() = ('line', 'item')]/qty) ~ //qty
          sum(//*[name() = 'item' or name() = 'line']/qty) ~ //qty
          sum(//line/*[name() = ('count', 'qty')]) ~ line//qty
          sum(//grid/cell) ~ grid//cell
          sum(/json/grid/deep) ~ grid//deep
          sum(//orders/_/line/qty) + sum(/json/other/line/_/qty) ~ line//qty
          sum(//_[k = 'a']/line/qty) + sum(//_[k = 'b']/line/_/qty) ~ line//qty
          sum(//*:line/*:qty) ~ line//qty
          sum(//*[local-name() = 'line']/qty) ~ line//qty
          sum(//line/qty) ~ line//qty
          sum(/json/orders/_/box/part/size) ~ part//size
          count(//orders/_[line/qty > 6]) ~ line//qty
          count(//orders/_[not(line/qty)]) ~ line//qty
          count(//line[qty > 6]) ~ line//qty
          max(//orders/_/(line | box)/qty) ~ //qty
          distinct-values(//line/qty) ~ line//qty
          for $l in //line order by $l/qty return name($l) ~ line//qty
          for $o in //orders/_ group by $g := $o/line/qty return count($o) ~ line//qty
          for $o in //orders/_ let $l := $o/line group by $g := $o/k return sum($l/qty) ~ line//qty
          sum(//orders/_[line/_/qty > 1]/line/qty) ~ line//qty
          declare function local:l($o) { $o/line }; sum(//orders/_/local:l(.)/qty) ~ line//qty
          declare function local:f($n) { sum($n/line/qty) + sum($n/*/local:f(.)) }; local:f(/json) ~ line//qty
          sum(//*[name() = 'a key']/*[name() = 'b c']) ~ *[name() = 'a key']//*[name() = 'b c']
          """)
  void isRefusedWithTheRewrite(String query, String rewrite) {
    for (LocalDocument document : DOCUMENTS) {
      assertThatThrownBy(() -> Answers.run(query, document))
          .isInstanceOfSatisfying(
              SpinecutException.class,
              error -> {
                assertThat(error.code()).isEqualTo("MISLEADING_PATH");
                assertThat(String.valueOf(error.getMessage()).split("\n", 2)[0]).contains(rewrite);
              });
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " ~ ",
      quoteCharacter = '`',
      textBlock =
          """
          count(//orders/_[at/_[2] > 50]) ~ 2
          number(/json/other/at[1]) ~ 9
          sum(//ring/_[1]/_[2]), sum((//ring/_)[2]/_), sum(//ring/_[_ > 0][2]/_) ~ 52; 7; 7
          string(//tag[json-type(.) = 'string'][1]) ~ y
          sum((//at)[2]/_) ~ 3
          sum((//orders)[1]/_/id) ~ 6
          sum(//qty/ancestor::orders[1]/_/id) ~ 6
          count(//orders/_/(.//at)[position() = 2]), count(//orders/_/*[4]), count(//at[_ > 50]) ~ 1; 3; 2
          count(//orders/_/*[self::at][1]) ~ 3
          for $o in //orders/_ let $at := $o/at group by $g := $o/k return sum($at[1]/_) ~ 56; 67
          sum(//orders//line//qty), sum(//orders/_/(line | line/_)/qty) ~ 22; 22
          sum(//orders/_/line/(qty | _/qty)), sum(//line/qty) + sum(//line/_/qty) ~ 22; 122
          count(//orders/_[line/qty > 4 or line/_/qty > 4]) ~ 2
          sum(//line[json-type(.) = 'object']/qty), sum(//orders/_[id != 2]/line/qty) ~ 108; 8
          sum(/json/other/line/qty), count(//line/note) ~ 100; 1
          sum(//orders/_/(at | place)[1]/_[1]), sum(//orders/_/(line/qty, line/_[1]/qty)[1]) ~ 23; 12
          sum(/json/grid/_/_/cell), sum(//grid//_/cell), sum(//grid/_/_/_/deep) ~ 1; 1; 2
          count(//*[qty]), sum(//orders/_/*/qty) ~ 5; 8
          """)
  void aSoundQueryIsAnswered(String query, String answer) {
    for (LocalDocument document : DOCUMENTS) {
      assertThat(Answers.of(query, document)).isEqualTo(answer);
    }
  }

  @Test
  void anItemIsFoundInArraysOfAnyDepth() {
    for (int depth = 1; depth < 9; depth++) {
      String json =
          "{\"line\":"
              + "[".repeat(depth)
              + "{\"qty\":1}"
              + "]".repeat(depth)
              + ",\"o\":{\"line\":{}}}";
      assertThat(Answers.of("sum(//line/qty)", ingest(json, Format.JSON, 3)))
          .isEqualTo("error MISLEADING_PATH");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"sum(/json/_/id)", "count(/json/_[id > 9])", "sum(/json/_[id > 9]/xs/_/zip)"})
  void arraysOfArraysInsideRecordsTakeNoPass(String text) {
    LocalDocument rings = ingest(RECORDS.replace("]}", "],\"ring\":[[1,2]]}"), Format.JSONL, 9);
    assertThat(Answers.of(text, rings)).isEqualTo(Answers.of(text, REGULAR));
    assertThat(Answers.run(text, rings).supersteps())
        .isEqualTo(Answers.run(text, REGULAR).supersteps());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "sum(/json/_/user/place/zip)",
        "count(/json/_[id > 9][user/place/zip = 7])",
        "count(/json/_[user[1]/name = 'u'])"
      })
  void regularDataPaysNothing(String text) {
    assertThat(Query.parse(text).explain(REGULAR.manifest())).doesNotContain("JSON array");
    assertThat(Query.parse(text).explain(REGULAR_WITH_MANY_NAMES.manifest()))
        .contains("user of JSON array");
    assertThat(Answers.run(text, REGULAR_WITH_MANY_NAMES).supersteps())
        .isEqualTo(Answers.run(text, REGULAR).supersteps());
  }
}
