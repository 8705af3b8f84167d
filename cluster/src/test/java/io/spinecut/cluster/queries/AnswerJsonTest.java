package io.spinecut.cluster.queries;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.spinecut.query.model.Answer;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

class AnswerJsonTest {
  private static Answer.Atom string(int length) {
    return new Answer.Atom(Answer.Type.STRING, "x".repeat(length));
  }

  @Test
  void aLargePageIsCutShortButKeepsItsTotal() throws IOException {
    List<List<Answer.Cell>> rows = Collections.nCopies(10_000, List.of(string(1_000)));
    byte[] bytes = AnswerJson.encode(new Answer.Table(List.of("s"), rows, 5, 20_000)).toByteArray();
    JsonNode table = new ObjectMapper().readTree(bytes);
    assertThat(bytes.length).isBetween(AnswerJson.MAX_BYTES / 2, AnswerJson.MAX_BYTES);
    assertThat(table.path("offset").asInt()).isEqualTo(5);
    assertThat(table.path("total").asInt()).isEqualTo(20_000);
  }

  @Test
  void aMixedColumnComesWithTheTypeOfEachCell() throws IOException {
    List<List<Answer.Cell>> rows =
        List.of(List.of(string(1)), List.of(new Answer.Atom(Answer.Type.NUMBER, "1")));
    byte[] bytes = AnswerJson.encode(new Answer.Table(List.of("s"), rows, 0, 2)).toByteArray();
    assertThat(new ObjectMapper().readTree(bytes).path("cellTypes").toString())
        .isEqualTo("[[\"string\"],[\"number\"]]");
  }

  @Test
  void aScalarFitsExactly() {
    int longest = (768 << 10) - AnswerJson.write(new Answer.Scalar(string(0))).size();
    assertThat(AnswerJson.encodeForLedger(new Answer.Scalar(string(longest))).size())
        .isEqualTo(768 << 10);
    assertThatThrownBy(() -> AnswerJson.encodeForLedger(new Answer.Scalar(string(longest + 1))))
        .hasMessageContaining("at most");
  }

  @Test
  void aRowFitsExactlyAndIsNeverCut() {
    IntFunction<Answer> row =
        n -> new Answer.Table(List.of("s"), List.of(List.of(string(n))), 0, 1);
    int frame = AnswerJson.write(row.apply(0)).size();
    assertThat(AnswerJson.encodeForLedger(row.apply((768 << 10) - frame)).size())
        .isEqualTo(768 << 10);
    assertThat(AnswerJson.encodeForLedger(row.apply((768 << 10) - frame + 1)).toStringUtf8())
        .contains("\"rows\":[],", "\"total\":1");
    assertThat(AnswerJson.encode(row.apply((8 << 20) - frame)).size()).isEqualTo(8 << 20);
    assertThatThrownBy(() -> AnswerJson.encode(row.apply((8 << 20) - frame + 1)))
        .hasMessageContaining("at most");
  }
}
