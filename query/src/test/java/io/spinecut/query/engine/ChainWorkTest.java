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
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Work that would grow with a document's depth. It is counted, and never timed. */
class ChainWorkTest {
  private static final int LEVELS = 300_000;
  private static final String BY_DEPTH = "for $n in //a group by $d := count($n/ancestor::*) ";

  private static final LocalDocument CHAIN = xml(chain(LEVELS));

  /** What a query gave, and how many bytes its tasks sent to the driver. */
  private record Run(Query.Result result, long sent) {
    String firstRow() {
      List<Answer.Cell> cells =
          result.answer() instanceof Answer.Table table
              ? table.rows().getFirst()
              : List.of(((Answer.Scalar) result.answer()).value());
      return cells.stream().map(it -> ((Answer.Atom) it).text()).collect(Collectors.joining(" "));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "count(distinct-values(//a/count(ancestor::*))) | 300000",
        "count(distinct-values(//a/count(descendant-or-self::a))) | 300000",
        "count(distinct-values(//a/(count(ancestor::a) idiv 2))) | 150000",
        BY_DEPTH + "return [$d, count($n)] | 0 1",
        BY_DEPTH + "order by $d descending return [$d, sum($n/@w)] | 299999 1",
        "(" + BY_DEPTH + "order by $d mod 200000 descending return $d)[position() <= 3] | 199999",
        "max(" + BY_DEPTH + "return count($n)) | 1"
      })
  void groupsByDepthStayWhereTheyAreMade(String query, String firstRow) {
    Run run = run(CHAIN, query, new Page(0, 10));
    assertThat(run.firstRow()).isEqualTo(firstRow);
    assertThat(run.sent).isLessThan(LEVELS / 10);
  }

  @Test
  void aLongSideBranchSharesItsDepthsWithTheSpine() {
    String side = chain(5_000);
    LocalDocument forked = xml(("<a>".repeat(4_000) + side).repeat(30) + "</a>".repeat(120_000));
    Run run = run(forked, "count(" + BY_DEPTH + "where count($n) = 3 return $d)", Page.FIRST);
    assertThat(run.firstRow()).isEqualTo("28000");
  }

  private static String chain(int levels) {
    return "<a w='1'>".repeat(levels) + "</a>".repeat(levels);
  }

  private static LocalDocument xml(String source) {
    return LocalIngest.inMemory(source, IngestOptions.of(Format.XML).withChunkBytes(1 << 19));
  }

  private static Run run(LocalDocument document, String query, Page page) {
    SerialExecutor executor = new SerialExecutor(document.chunks());
    long[] sent = {0};
    Query.Result result =
        Query.parse(query)
            .run(
                document.manifest(),
                page,
                superstep -> {
                  List<byte[]> outputs = executor.run(superstep);
                  outputs.forEach(output -> sent[0] += output.length);
                  return outputs;
                });
    return new Run(result, sent[0]);
  }
}
