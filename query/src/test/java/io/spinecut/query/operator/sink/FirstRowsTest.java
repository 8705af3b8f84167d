package io.spinecut.query.operator.sink;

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
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FirstRowsTest {
  private static final int ROWS = 20_000;
  private static final int KEEP = 1_000;
  private static final String SORTED = "for $a in /r/a order by number($a/@k) return number($a/@k)";

  @Test
  void aSampleSparesTheThirdPass() {
    Query.Result result = run(row -> row * 7919 % ROWS);
    assertThat(keys(result)).isEqualTo(IntStream.range(0, KEEP).boxed().toList());
    assertThat(result.supersteps()).isEqualTo(4);
  }

  /** The sample goes by place, so a document can give the least keys to the rows that it draws. */
  @Test
  void aSampleThatMisleadsCostsAPassAndNoRow() {
    // The only tile is visited by its paths, so these are all the rows of a frame.
    int[] drawn = FirstRows.draw(0, ROWS, FirstRows.spacing(KEEP)).toArray();
    int[] keys = IntStream.range(0, ROWS).map(row -> ROWS + row).toArray();
    IntStream.of(drawn).forEach(row -> keys[row] = row);
    Query.Result result = run(row -> keys[row]);
    assertThat(keys(result)).isEqualTo(IntStream.of(keys).sorted().limit(KEEP).boxed().toList());
    assertThat(result.supersteps()).isEqualTo(6);
  }

  private static Query.Result run(IntUnaryOperator key) {
    String xml =
        IntStream.range(0, ROWS)
            .mapToObj(row -> "<a k='" + key.applyAsInt(row) + "'/>")
            .collect(Collectors.joining("", "<r>", "</r>"));
    LocalDocument document =
        LocalIngest.inMemory(xml, IngestOptions.of(Format.XML).withTileRows(30_000));
    return Query.parse(SORTED)
        .run(document.manifest(), new Page(0, KEEP), new SerialExecutor(document.chunks()));
  }

  private static List<Integer> keys(Query.Result result) {
    return ((Answer.Table) result.answer())
        .rows().stream()
            .map(row -> Integer.valueOf(((Answer.Atom) row.getFirst()).text()))
            .toList();
  }
}
