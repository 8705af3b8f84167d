package io.spinecut.bench.designs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.bench.Bench;
import io.spinecut.bench.designs.Exchange.Design;
import io.spinecut.cli.output.Terminal;
import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import io.spinecut.reference.workload.CheckedQuery;
import io.spinecut.reference.workload.QueryClass;
import io.spinecut.reference.workload.Workload;
import io.spinecut.synthetic.Notation;
import io.spinecut.synthetic.Shape;
import io.spinecut.synthetic.SyntheticDocument;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class DesignsTest {
  private static SyntheticDocument document(Shape shape, long depth) {
    return new SyntheticDocument(shape, Notation.XML, 20_000, depth, 1);
  }

  private static TileLayout smallTiles(SyntheticDocument source) {
    IngestOptions options = IngestOptions.of(Format.XML).withChunkBytes(20_000).withTileRows(300);
    LocalDocument document = LocalIngest.inMemory(source.toBytes(), options);
    return new TileLayout(document.manifest(), document.chunks());
  }

  private static long bytes(Design design, long depth) {
    SyntheticDocument source = document(Shape.CATERPILLAR, depth);
    CheckedQuery query = Workload.of(source).query(QueryClass.Q3, 0);
    return Exchange.measure(design, ContiguousChunks.of(source, 20_000), query).bytes();
  }

  /** {@link Exchange#measure} throws on a wrong answer. */
  @ParameterizedTest
  @EnumSource(names = {"BALANCED", "RANDOM", "CHAIN", "CATERPILLAR", "LEFT_COMB", "RIGHT_COMB"})
  void everyExchangeIsRightAtAnyCut(Shape shape) {
    SyntheticDocument source = document(shape, 0);
    Workload workload = Workload.of(source);
    for (int chunkBytes : List.of(1, 100, 7_000, 100_000)) {
      var matches = ContiguousChunks.of(source, chunkBytes);
      for (Design design : Design.values()) {
        for (int variant : List.of(0, 400)) {
          assertThat(
                  Exchange.measure(design, matches, workload.query(QueryClass.Q1, variant)).bytes())
              .isPositive();
          assertThat(
                  Exchange.measure(design, matches, workload.query(QueryClass.Q3, variant)).bytes())
              .isPositive();
        }
      }
    }
  }

  @Test
  void onlyPairingKeepsTrafficFromGrowingWithDepth() {
    assertThat(bytes(Design.PAIRED, 0)).isLessThan(2 * bytes(Design.PAIRED, 10));
    assertThat(bytes(Design.PUBLISHED, 0)).isGreaterThan(5 * bytes(Design.PUBLISHED, 10));
    assertThat(bytes(Design.MERGED, 0)).isGreaterThan(bytes(Design.PUBLISHED, 0));
  }

  @ParameterizedTest
  @EnumSource(names = {"BALANCED", "RANDOM", "CHAIN", "CATERPILLAR", "LEFT_COMB", "RIGHT_COMB"})
  void generatedCodeIsRight(Shape shape) throws IOException {
    SyntheticDocument source = document(shape, 0);
    Workload workload = Workload.of(source);
    TileLayout tiles = smallTiles(source);
    for (QueryClass queryClass : List.of(QueryClass.Q1, QueryClass.Q3, QueryClass.Q5)) {
      for (int variant : List.of(0, 1, 400)) {
        CheckedQuery query = workload.query(queryClass, variant);
        assertThat(new Generator(queryClass).generate(query).run(tiles))
            .hasToString(query.expected());
      }
    }
  }

  @Test
  void aSharedScanAnswersEveryClassAndNoticesAWrongAnswer() {
    SyntheticDocument source = new SyntheticDocument(Shape.THREADS, Notation.XML, 2_000, 0, 1);
    Workload workload = Workload.of(source);
    SharedScan scan = new SharedScan(smallTiles(source));
    List<CheckedQuery> queries =
        Stream.of(QueryClass.values()).map(queryClass -> workload.query(queryClass, 0)).toList();
    assertThat(scan.run(queries)).hasSize(QueryClass.values().length);

    CheckedQuery wrong = new CheckedQuery(QueryClass.Q1, queries.getFirst().text(), "-1");
    assertThatThrownBy(() -> scan.run(List.of(queries.getLast(), wrong)))
        .hasMessageContaining("not -1");
  }

  @Test
  void theCommandsRun() {
    assertThat(bench("pairing --items 20000 --chunk-bytes 30000 --depths 0 --runs 1"))
        .contains("Q3 published");
    assertThat(bench("generated-code --megabytes 1 --shapes chain --runs 1")).contains("1 Q5");
    assertThat(bench("row-order --megabytes 1 --shapes random,caterpillar --schemas threads"))
        .contains("threads");
  }

  private static String bench(String line) {
    var out = new ByteArrayOutputStream();
    var terminal = new Terminal(InputStream.nullInputStream(), out, System.err, Map.of(), false);
    assertThat(Bench.run(terminal, ("designs " + line).split(" "))).isZero();
    return out.toString(UTF_8);
  }
}
