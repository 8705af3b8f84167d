package io.spinecut.bench.peers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.spinecut.reference.workload.CheckedQuery;
import io.spinecut.reference.workload.QueryClass;
import io.spinecut.reference.workload.Workload;
import io.spinecut.reference.workload.dump.DumpForm;
import io.spinecut.reference.workload.dump.DumpWorkload;
import io.spinecut.synthetic.Notation;
import io.spinecut.synthetic.Shape;
import io.spinecut.synthetic.SyntheticDocument;
import io.spinecut.synthetic.dump.Dump;
import io.spinecut.synthetic.dump.DumpSchema;
import java.io.IOException;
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

  @ParameterizedTest
  @EnumSource(names = {"COMMENTS", "ENTITIES"})
  void sqlOnRecordsIsRight(DumpSchema schema, @TempDir Path folder) throws IOException {
    assumeTrue(Boolean.getBoolean("peers"), "DuckDB's driver is fetched only with -Dpeers");
    Dump dump = new Dump(schema, 30_000, 1);
    var workload = new DumpWorkload(dump, null);
    try (Peer peer = new DuckDbRecords(dump, folder, 1L << 30)) {
      assertThat(peer.formulations()).hasSizeGreaterThan(5);
      for (Formulation formulation : peer.formulations()) {
        DumpForm form =
            DumpForm.of(schema).stream()
                .filter(each -> each.name().equals(formulation.form()))
                .findFirst()
                .orElseThrow();
        for (int variant : new int[] {0, 3, 600}) {
          CheckedQuery query = workload.query(form, variant);
          String text = formulation.translate(query);
          assertThat(peer.run(text, 60)).as(text).contains(query.expected());
        }
      }
    }
  }

  private static void check(Peer peer, Workload workload) {
    try (peer) {
      assertThat(peer.formulations().stream().map(Formulation::form).distinct()).hasSize(4);
      for (Formulation formulation : peer.formulations()) {
        for (int variant : new int[] {1, 3, 8, 600}) {
          CheckedQuery query = workload.query(QueryClass.valueOf(formulation.form()), variant);
          String text = formulation.translate(query);
          assertThat(peer.run(text, 60)).as(text).contains(query.expected());
        }
      }
    }
  }
}
