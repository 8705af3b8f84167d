package io.spinecut.query;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import io.spinecut.query.engine.Analysis;
import io.spinecut.query.engine.RowCount;
import io.spinecut.query.engine.Trace;
import io.spinecut.query.model.Page;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AnalysisTest {
  private static final LocalDocument POSTS =
      LocalIngest.inMemory(
          IntStream.range(0, 3_000)
              .mapToObj(at -> "<p id='%d' by='u%d'><t>%d</t><t>0</t></p>".formatted(at, at % 7, at))
              .collect(joining("", "<f>", "</f>")),
          IngestOptions.of(Format.XML).withChunkBytes(8 << 10));

  private static final String GROUPS =
      """
      for $p in /f/p
      where $p/@id >= 10
        group by $a := $p/@by
      return [$a, count($p)]
      """;

  private static Query.Result run(String query) {
    return Query.parse(query).run(POSTS.manifest(), Page.FIRST, new LocalExecutor(POSTS.chunks()));
  }

  private static Analysis analyze(String query) {
    Trace trace = new Trace(() -> Analysis.Cost.NONE);
    Query.Result traced = trace.during(() -> run(query));
    assertThat(traced.answer()).isEqualTo(run(query).answer());
    Analysis analysis = trace.analysis();
    assertThat(analysis.text()).startsWith(traced.supersteps() + " supersteps, ");
    return analysis;
  }

  @Test
  void rowsGoToTheClauseThatMadeThem() {
    List<Analysis.Clause> clauses = analyze(GROUPS).steps().getLast().clauses();

    assertThat(clauses)
        .extracting(it -> it.line() + ":" + it.column() + " " + it.text())
        .containsSubsequence(
            "2:1 where $p/@id >= 10", "3:3 group by $a := $p/@by", "4:1 return [$a, count($p)]");
    assertThat(clauses)
        .filteredOn(it -> it.line() == 3)
        .extracting(Analysis.Clause::rows)
        .containsExactly(new RowCount(7, true));
  }

  @Test
  void anOutlineMarksWhatMayTakeMoreSupersteps() {
    assertThat(Query.parse(GROUPS).outline(POSTS.manifest()))
        .startsWith("1 pass, 2 supersteps if the keys are few")
        .containsPattern("group by \\$a := \\$p/@by  -- .*groups \\*")
        .doesNotContain("#1");
    assertThat(Query.parse("count(//p)").outline()).startsWith("1 pass, 2 supersteps\n");
  }

  @Test
  void aPlanThatIsKeptLosesNoClause() {
    var _ = run("count(//p[@id > 5])");
    assertThat(analyze("\n  count(//p[@id>77])").text())
        .contains("2:3    count(//p[@id>77])  -- counts: 2,922 rows", "2:12   [@id>77]");
  }

  @Test
  void aSecondPlanComesWithItsReason() {
    assertThat(analyze("count(for $a in /f/p, $b in /f/p where $a/t = $b/@id return $a)").text())
        .contains("plan again", "several values");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1 + 1",
        "//nothing",
        "/f/p[@id > avg(//@id)]",
        "median(//t)",
        "for $where in //where/return order by $where/order return $where",
        "for $p in /f/p[1] return <a b='({$p/@id}'>] {count($p/t)}</a>",
        "declare function local:size($n) { 1 + sum($n/*/local:size(.)) }; local:size(/f)",
        "count(//p[preceding::p[2]/@id > 3][matches(@by, '[1-3]')])",
        "count(/f/p[@by = //p[@id < 3]/@by]/././././././././././././././././././././././././././././././././././././././././t)"
      })
  void everyClauseIsAtItsPlaceInTheText(String query) {
    assertThat(Query.parse(query).outline()).contains("supersteps");
    for (Analysis.Step step : analyze(query).steps()) {
      assertThat(step.clauses())
          .allSatisfy(it ->
              assertThat(query.substring(it.column() - 1))
                  .startsWith(it.text().replaceFirst("\\.{3}$", "")));
    }
  }
}
