package io.spinecut.bench.peers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.spinecut.reference.workload.CheckedQuery;
import io.spinecut.reference.workload.Workload;
import io.spinecut.synthetic.Notation;
import io.spinecut.synthetic.Shape;
import io.spinecut.synthetic.SyntheticDocument;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Every formulation gives the right answers. DuckDB's are tried only with {@code -Dpeers}. */
class PeersTest {
  @ParameterizedTest
  @EnumSource(names = {"BALANCED", "RANDOM", "CHAIN", "CATERPILLAR"})
  void xqueryFormulationsAreRight(Shape shape) {
    var document = new SyntheticDocument(shape, Notation.XML, 5_000, 40, 1);
    check(new SaxonPeer(document), Workload.of(document));
    check(new BaseXPeer(document), Workload.of(document));
  }

  @ParameterizedTest
  @EnumSource(names = {"BALANCED", "RANDOM", "CHAIN", "CATERPILLAR"})
  void sqlFormulationsAreRight(Shape shape, @TempDir Path folder) {
    assumeTrue(Boolean.getBoolean("peers"), "DuckDB's driver is fetched only with -Dpeers");
    var document = new SyntheticDocument(shape, Notation.XML, 200_000, 0, 1);
    Workload workload = Workload.of(document);
    check(new DuckDbPeer(document, workload.depth(), folder, 1L << 30), workload);
  }

  private static void check(Peer peer, Workload workload) {
    try (peer) {
      assertThat(peer.formulations().stream().map(Formulation::queryClass).distinct()).hasSize(4);
      for (Formulation formulation : peer.formulations()) {
        for (int variant : new int[] {1, 3, 8, 600}) {
          CheckedQuery query = workload.query(formulation.queryClass(), variant);
          String text = formulation.translate(query);
          assertThat(peer.run(text, 60)).as(text).contains(query.expected());
        }
      }
    }
  }
}
