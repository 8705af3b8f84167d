package io.spinecut.reference.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.query.Query;
import io.spinecut.reference.workload.CheckedQuery;
import io.spinecut.reference.workload.dump.DumpForm;
import io.spinecut.reference.workload.dump.DumpWorkload;
import io.spinecut.synthetic.dump.Dump;
import io.spinecut.synthetic.dump.DumpSchema;
import io.spinecut.synthetic.dump.Model;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Every form of query on the realistic schemas, in a document of several blocks and chunks. */
class EngineAgainstDumpsTest {
  @ParameterizedTest
  @EnumSource
  void everyFormAgrees(DumpSchema schema) {
    Dump dump = new Dump(schema, 2 * Model.BLOCK_ITEMS + 100, 11);
    DumpWorkload workload = new DumpWorkload(dump, null);
    Cut cut = Cut.of(dump.toBytes(), dump.notation(), 1_500_000);
    for (DumpForm form : DumpForm.of(schema)) {
      for (int variant : form.share() > 0 ? new int[] {0, 317, 999} : new int[] {317}) {
        CheckedQuery query = workload.query(form, variant);
        String actual = cut.run(Query.parse(query.text())).toString();
        assertThat(actual.lines().limit(CheckedQuery.ROWS).collect(Collectors.joining("\n")))
            .as("%s on %s", query.text(), dump)
            .isEqualTo(query.expected());
      }
    }
  }
}
