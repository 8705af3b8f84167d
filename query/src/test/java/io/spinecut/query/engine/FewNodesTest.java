package io.spinecut.query.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import io.spinecut.query.Query;
import io.spinecut.query.SerialExecutor;
import io.spinecut.query.model.Answer;
import io.spinecut.query.model.Page;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A query that wants few nodes of a chain reads only the tiles that those can see. */
class FewNodesTest {
  private static final int LEVELS = 20_000;
  private static final int TILE_ROWS = 32;

  /** The node at each level has that number, from 0. */
  private static final LocalDocument CHAIN =
      LocalIngest.inMemory(
          IntStream.range(0, LEVELS).mapToObj("<a w='%d'>"::formatted).collect(Collectors.joining())
              + "</a>".repeat(LEVELS),
          IngestOptions.of(Format.XML).withChunkBytes(1 << 15).withTileRows(TILE_ROWS));

  private static final long TILES = LEVELS / TILE_ROWS;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "count(//*[*/missing[1] = ../ancestor-or-self::*/@w])",
        "count(//a[preceding::a/following-sibling::*/@missing > 1])",
        "sum(//missing/sum(ancestor::*/@w))"
      })
  void aNameThatTheDocumentLacksTakesNoTask(String query) {
    Query.Result result = run(query, Page.FIRST);
    assertThat(texts(result)).containsExactly("0");
    assertThat(result.supersteps()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"sum(/a/a/a[1]/@w), 2", "count(/*/*[last()]), 1", "sum(/a/a/a/sum(../@w)), 1"})
  void aPathFromTheRootVisitsOnlyTheTop(String query, String answer) {
    Query.Result result = run(query, Page.FIRST);
    assertThat(texts(result)).containsExactly(answer);
    assertThat(result.reading().tiles()).isLessThan(20);
  }

  @ParameterizedTest
  @CsvSource({"0, 0, 0", "7000, 24496500, 24503500", "19998, 199950003, 199970001"})
  void aPageHasItsAncestorsWhereverItLies(long offset, String first, String second) {
    Query.Result result = run("//a/sum(ancestor::a/@w)", new Page(offset, 2));
    assertThat(texts(result)).containsExactly(first, second);
  }

  @ParameterizedTest
  @ValueSource(strings = {"sum(ancestor::a/@w)", "sum(../@w)", "sum(preceding-sibling::a/@w)"})
  void aFirstPageReadsLittleMoreThanItsCount(String value) {
    long counting = run("count(//a)", Page.FIRST).reading().bytes();
    long everyValue = run("sum(//a/sum(@w mod 7))", Page.FIRST).reading().bytes() - counting;
    long listing = run("//a/" + value, new Page(0, 2)).reading().bytes();
    assertThat(listing - counting).isLessThan(everyValue / 4);
  }

  @ParameterizedTest
  @CsvSource({
    "@w = 12345, 1, 2",
    "@w mod 5000 = 7, 4, 2",
    "@w = 0.5, 0, 2",
    "@w < 0, 0, 0",
    "@w < 900, 900, 4"
  })
  void fewRowsComeWithTheirCount(String test, int rows, int supersteps) {
    Query.Result result = run("//a[" + test + "]/string(@w)", Page.FIRST);
    assertThat(texts(result))
        .hasSize(rows)
        .isSortedAccordingTo(Comparator.comparing(Integer::valueOf));
    assertThat(result.supersteps()).isEqualTo(supersteps);
    Query.Result sorted =
        run("for $a in //a[" + test + "] order by -$a/@w return string($a/@w)", Page.FIRST);
    assertThat(texts(sorted)).isEqualTo(texts(result).reversed());
    assertThat(sorted.supersteps()).isEqualTo(supersteps);
  }

  @Test
  void aLookUpReadsNoParentOfOtherTiles() {
    Query.Result result = run("sum(//a[@w = 12345]/sum(../@w))", Page.FIRST);
    assertThat(texts(result)).containsExactly("12344");
    assertThat(result.reading().tiles() - result.reading().skippedTiles()).isLessThan(TILES / 10);
  }

  private static Query.Result run(String query, Page page) {
    return Query.parse(query).run(CHAIN.manifest(), page, new SerialExecutor(CHAIN.chunks()));
  }

  private static List<String> texts(Query.Result result) {
    return result.answer() instanceof Answer.Table table
        ? table.rows().stream().map(row -> ((Answer.Atom) row.getFirst()).text()).toList()
        : List.of(((Answer.Scalar) result.answer()).value().text());
  }
}
