package io.spinecut.reference.differential;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.query.Query;
import io.spinecut.reference.workload.CheckedQuery;
import io.spinecut.reference.workload.QueryClass;
import io.spinecut.reference.workload.Workload;
import io.spinecut.synthetic.Notation;
import io.spinecut.synthetic.Shape;
import io.spinecut.synthetic.SyntheticDocument;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The benchmark's queries on every shape, at sizes that fill real tiles and several chunks. */
class EngineAgainstWorkloadTest {
  @ParameterizedTest
  @EnumSource
  void everyClassOfQueryAgrees(Shape shape) {
    for (Notation notation : Notation.values()) {
      if (shape.supports(notation)) {
        check(SyntheticDocument.ofSize(shape, notation, 1_500_000, 0, 11));
      }
    }
  }

  private static void check(SyntheticDocument document) {
    Workload workload = Workload.of(document);
    Cut cut = Cut.of(document.toBytes(), document.notation(), 400_000);
    for (QueryClass queryClass : Stream.of(QueryClass.values()).filter(workload::has).toList()) {
      for (int variant :
          QueryClass.STANDARD.contains(queryClass) ? new int[] {0, 317} : new int[] {317}) {
        CheckedQuery query = workload.query(queryClass, variant);
        String actual = cut.run(Query.parse(query.text())).toString();
        assertThat(
                actual
                    .lines()
                    .limit(CheckedQuery.ROWS)
                    .collect(joining("\n"))
                    .replaceAll("#\\d+", "#"))
            .as("%s on %s", query.text(), document)
            .isEqualTo(query.expected());
      }
    }
  }
}
