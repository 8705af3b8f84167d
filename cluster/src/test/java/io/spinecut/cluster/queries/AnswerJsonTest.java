package io.spinecut.cluster.queries;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.spinecut.query.model.Answer;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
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
  void aValueIsNeverCut() {
    assertThatThrownBy(() -> AnswerJson.encode(new Answer.Scalar(string(AnswerJson.MAX_BYTES))))
        .hasMessageContaining("at most");
  }
}
