package io.spinecut.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class MixedColumnTest {
  @Test
  void readsANodeThatWasRecordedWithoutATypeOrAMark() throws Exception {
    String reply =
        """
        {"type": "table", "answer": {"columns": ["node"], "types": ["node"], "offset": 0, "total": 1,
         "rows": [[{"position": 2, "depth": 1, "kind": "element", "name": "a", "attributes": {},
                    "text": "7"}]]}}
        """;
    var table = (Answer.Table) Answer.of(JsonObject.parse(reply.getBytes(UTF_8)));
    assertThat(table.rows().getFirst())
        .containsExactly(
            new Answer.Node(2, 1, "element", "a", new TreeMap<>(), "7", "", false, false));
  }

  @Test
  void eachCellKeepsItsOwnType() throws Exception {
    String reply =
        """
        {"type": "table", "answer": {"columns": ["value"], "types": ["mixed"],
         "cellTypes": [["number"], ["string"]], "rows": [["7"], ["7"]], "offset": 0, "total": 2}}
        """;
    var table = (Answer.Table) Answer.of(JsonObject.parse(reply.getBytes(UTF_8)));
    assertThat(table.rows())
        .containsExactly(
            List.of(new Answer.Scalar(Answer.Type.NUMBER, "7")),
            List.of(new Answer.Scalar(Answer.Type.STRING, "7")));
  }
}
