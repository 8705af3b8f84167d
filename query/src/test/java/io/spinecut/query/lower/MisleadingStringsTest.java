package io.spinecut.query.lower;

import static io.spinecut.query.OldManifests.withoutForms;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import io.spinecut.query.Query;
import io.spinecut.query.SerialExecutor;
import io.spinecut.query.model.Page;
import io.spinecut.tree.Layout;
import io.spinecut.tree.spine.Manifest;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One odd string among many regular ones, whether or not the census can tell of it. */
class MisleadingStringsTest {
  private static final int RECORDS = 6_000;
  private static final int ODD = 4_321;

  private static final LocalDocument REGULAR = records(0, -1);
  private static final LocalDocument FEW_NAMES = records(0, ODD);
  private static final LocalDocument MANY_NAMES = records(1_500, ODD);

  private static LocalDocument records(int otherNames, int odd) {
    String others =
        IntStream.range(0, otherNames)
            .mapToObj(key -> "{\"k" + key + "\":\"x\"}\n")
            .collect(Collectors.joining());
    String json =
        IntStream.range(0, RECORDS)
            .mapToObj(id ->
                "{\"id\":%d,\"zip\":\"%s\",\"n\":%s,\"at\":\"%s\",\"day\":\"%s\",\"name\":\"u%d\"}\n"
                    .formatted(
                        id,
                        id == odd ? 9 : 10_000 + id,
                        id == odd ? "\"7\"" : id % 10,
                        id == odd ? "1970-01-01T09:00:00+09:00" : Instant.ofEpochMilli(250L * id),
                        id == odd ? "Wed Mar 04 10:00:00 +0000 2015" : "2020-01-0" + (1 + id % 9),
                        id))
            .collect(Collectors.joining("", others, ""));
    return LocalIngest.inMemory(
        json, IngestOptions.of(Format.JSONL).withChunkBytes(1 << 16).withTileRows(500));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      quoteCharacter = '"',
      textBlock =
          """
          for $r in /json/_ order by $r/zip return 1 ~ write number(zip) ~ '10000' (at 'zip' ~ '9' (at
          count(/json/_[zip > '12000']) ~ number(zip), and the number without ~ '10000' ~ '9'
          count(distinct-values(/json/_/n)) ~ write n/number(.) ~ such as 0 ~ '7' (at 'n'
          for $r in /json/_ group by $n := $r/n return 1 ~ write number(n) ~ such as 0 ~ '7' (at 'n'
          for $r in /json/_ order by $r/at return 1 ~ write xs:dateTime(at) ~ 00:00Z' ~ +09:00' (at
          count(/json/_[at < '1970-01-01T00:10:00Z']) ~ xs:dateTime(at), and xs:dateTime('1970 ~ zones ~ +09:00
          count(/json/_[day < '2020-01-05']) ~ parse-ietf-date(day) ~ ('2020-01-05T00:00:00Z') ~ Wed Mar 04
          """)
  void namesTheValueAndTheRewrite(String query, String rewrite, String one, String other) {
    for (LocalDocument document : List.of(FEW_NAMES, MANY_NAMES)) {
      for (Layout layout : List.of(document.manifest(), withoutForms(document.manifest()))) {
        assertThatThrownBy(() -> run(query, document, layout))
            .hasMessageContainingAll(rewrite, one, other);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "for $r in /json/_[id != 4321] order by $r/zip return 1",
        "for $r in /json/_[id != 4321] order by $r/at return 1",
        "count(/json/_[id != 4321 and day < '2020-01-05'])",
        "count(distinct-values(/json/_[id != 4321]/n))"
      })
  void aGuardSparesTheOddOne(String query) {
    var expected = run(query, REGULAR, REGULAR.manifest()).answer();
    for (LocalDocument document : List.of(FEW_NAMES, MANY_NAMES)) {
      assertThat(run(query, document, document.manifest()).answer()).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "for $r in /json/_ order by $r/zip, $r/at, $r/name, $r/day, $r/n return 1",
        "count(/json/_[zip > '12000' and day >= '2020-01' and name > '5' and at > day])",
        "count(/json/_[at >= '1970-01-01T00:10:00Z' and at < '1970-01-01T00:20:00'])",
        "count(distinct-values(/json/_/(n | id)))"
      })
  void regularDataIsNotSurveyedAndAnOlderVersionTakesNoFurtherPass(String query) {
    Manifest older = withoutForms(REGULAR.manifest());
    assertThat(Query.parse(query).explain(REGULAR.manifest())).doesNotContain("what strings mean");
    Query.Result known = run(query, REGULAR, REGULAR.manifest());
    Query.Result surveyed = run(query, REGULAR, older);
    assertThat(surveyed.answer()).isEqualTo(known.answer());
    assertThat(surveyed.supersteps()).isEqualTo(known.supersteps());
  }

  private static Query.Result run(String query, LocalDocument document, Layout layout) {
    return Query.parse(query).run(layout, Page.FIRST, new SerialExecutor(document.chunks()));
  }
}
