package io.spinecut.reference.differential;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.query.Query;
import io.spinecut.synthetic.Notation;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A JSON string that was cut inside a surrogate pair is read as XPath's own parse-json does. */
class HalfSurrogatesTest {
  private static final String JSON =
      "[\"a\\ud83d\", \"a\\ud83e\", \"a\\ufffd\", \"\\ude00b\", \"\\ud83d\\ude00\"]";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "string-join(%s, '|')",
        "count(distinct-values(%s))",
        "string-join(%s ! string(string-length(.)), ' ')"
      })
  void asInSaxon(String query) {
    String standard = query.formatted("parse-json('" + JSON + "')?*");
    String expected = new Saxon("<r/>").rows(standard).orElseThrow().getFirst().getFirst();

    Cut cut = Cut.of(JSON.getBytes(UTF_8), Notation.JSON, 5);
    assertThat(cut.run(Query.parse(query.formatted("/json/_")))).hasToString(expected);
  }
}
