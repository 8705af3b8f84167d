package io.spinecut.query.engine;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import io.spinecut.query.Query;
import io.spinecut.query.SerialExecutor;
import io.spinecut.query.model.Answer;
import io.spinecut.query.model.Page;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The items of a record's arrays take one pass, though the records have their name. */
class NestedRecordsTest {
  private static final String TEXT =
      IntStream.range(0, 6_000).mapToObj(NestedRecordsTest::record).collect(joining());

  private static final LocalDocument WHOLE_RECORDS = ingest(1 << 16, 1_000);

  /** Here arrays lie above holes, so their items do have siblings in other parts. */
  private static final LocalDocument CUT_RECORDS = ingest(61, 8);

  private static String record(int id) {
    return """
    {"id":%d,"tags":["t%d","all"],"issued":{"parts":[[%d,7]]},"by":[{"name":"a"},{"name":"%s"}]}
    """
        .formatted(id, id % 3, 2_000 + id % 2, id % 4 == 0 ? "a" : "b");
  }

  private static LocalDocument ingest(int chunkBytes, int tileRows) {
    return LocalIngest.inMemory(
        chunkBytes < 100 ? TEXT.lines().limit(60).collect(joining("\n")) : TEXT,
        IngestOptions.of(Format.JSONL).withChunkBytes(chunkBytes).withTileRows(tileRows));
  }

  /** Each answer is for sixty records, and grows with their number. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      quoteCharacter = '"',
      textBlock =
          """
          count(/json/_[tags/_[1] = 't0']) ~ 20
          count(/json/_[by/_[last()]/name = 'a']) ~ 15
          sum(/json/_/issued/parts/_[1]/_[2]) ~ 420
          max(for $b in /json/_/by/_ group by $k := $b/../../id mod 3 return count($b)) ~ 40
          count(/json/_[by/_[1]/name = by/_[last()]/name]) ~ 15
          max(for $r in /json/_ group by $y := $r/issued/parts/_[1]/_[1] return count($r)) ~ 30
          max(for $t in /json/_/tags/_ group by $k := string($t) return count($t)) ~ 60
          max(for $r in /json/_, $n in $r/by/_/name group by $k := $n return count($r/id)) ~ 60
          max(for $r in /json/_ group by $k := upper-case($r/by/_[2]/name) return count($r)) ~ 45
          """)
  void takesOnePass(String query, int answer) {
    Query.Result result = run(query, WHOLE_RECORDS);

    assertThat(number(result)).isEqualTo(100 * answer);
    assertThat(result.supersteps()).isEqualTo(2);
    assertThat(number(run(query, CUT_RECORDS))).isEqualTo(answer);
  }

  @Test
  void aKeyFromAnAncestorsArrayTakesASecondPass() {
    String query = "max(for $b in /json/_/by/_ group by $k := $b/../../tags/_[1] return count($b))";
    Query.Result result = run(query, WHOLE_RECORDS);

    assertThat(number(result)).isEqualTo(4_000);
    assertThat(result.supersteps()).isEqualTo(4);
    assertThat(number(run(query, CUT_RECORDS))).isEqualTo(40);
  }

  @Test
  @ExpectedToFail(value = "k/60: a slow case", withExceptions = AssertionError.class)
  void aKeyFromAnAncestorsArrayTakesOnePass() {
    takesOnePass(
        "max(for $b in /json/_/by/_ group by $k := $b/../../tags/_[1] return count($b))", 40);
  }

  private static Query.Result run(String query, LocalDocument document) {
    return Query.parse(query)
        .run(document.manifest(), Page.FIRST, new SerialExecutor(document.chunks()));
  }

  private static int number(Query.Result result) {
    return Integer.parseInt(((Answer.Scalar) result.answer()).value().text());
  }
}
