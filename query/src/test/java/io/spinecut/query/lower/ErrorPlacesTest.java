package io.spinecut.query.lower;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalIngest;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Which node an error names. */
class ErrorPlacesTest {
  @Test
  @ExpectedToFail(
      value = "errors/01: it names the node that led there",
      withExceptions = AssertionError.class)
  void anErrorInASharedNodeNamesThatNode() {
    var record = LocalIngest.inMemory("{\"w\":1}\n", IngestOptions.of(Format.JSONL));
    String query =
        "for $n in /*/* return data(($n/*, $n/..)/(if (w = 1) then * else if (.) then . else 'x'))";
    assertThatThrownBy(() -> Answers.run(query, record)).hasMessageContaining("position 1 ");
  }
}
