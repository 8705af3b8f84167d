package io.spinecut.query.lower;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalIngest;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Whether an error is raised, and which node it names. */
class ErrorPlacesTest {
  @Test
  void anErrorInASharedNodeMayNameOneThatLedThere() {
    var record = LocalIngest.inMemory("{\"w\":1}\n", IngestOptions.of(Format.JSONL));
    String query =
        "for $n in /*/* return data(($n/*, $n/..)/(if (w = 1) then * else if (.) then . else 'x'))";
    assertThatThrownBy(() -> Answers.run(query, record))
        .hasMessageContainingAll("an array is not one value", "position 2 ");
  }

  @Test
  void aJoinSkipsAValueOfAPairThatALaterWhereDrops() {
    String tables =
        """
        {"a":[{"k":"","v":"x","n":1,"s":"y"}],"b":[{"k":"","n":1,"s":"y"}]}
        """;
    var document = LocalIngest.inMemory(tables, IngestOptions.of(Format.JSON));
    String query =
        """
        sum(for $a in /json/a/_, $b in /json/b/_ where $a/k = $b/k and ($a/v > 2 or $b/s = 'x')
            let $y := $b/v + 0 where $a/n = $y return $b/v + 0)
        """;
    assertThat(Answers.of(query, document)).isEqualTo("0");
  }

  @Test
  @ExpectedToFail(
      value = "errors/02: it is refused once the matches have several parents",
      withExceptions = AssertionError.class)
  void aPositionAfterALookUpCountsWithinEachParent() {
    String tables = "{\"a\":[{\"s\":\"x\"}],\"b\":[{\"s\":\"x\"}]}";
    var document = LocalIngest.inMemory(tables, IngestOptions.of(Format.JSON));
    String query = "for $a in /json/a/_ let $b := //_[s][k = $a/k][1] return [$a/s, $b/s]";
    assertThatCode(() -> Answers.run(query, document)).doesNotThrowAnyException();
  }
}
