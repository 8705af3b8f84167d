package io.spinecut.query.lower;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Queries that the manual accepts, and that are not yet answered. */
class OpenBugsTest {
  @Test
  @ExpectedToFail(
      "answers/08: a long value that a function gave can't be searched once it is chosen")
  void aGroupsLongValueIsSearchedInLowerCase() {
    assertThat(
            Answers.of(
                "for $p in //p group by $k := $p/@k return contains(lower-case($p/body), 'end')",
                ChosenValuesTest.LONG))
        .isEqualTo("true; false; false");
  }

  @Test
  @ExpectedToFail("answers2/07: one condition takes only about 18 tests of child elements")
  void aConditionTakesThirtyTests() {
    String tests =
        IntStream.range(0, 30).mapToObj("f%d > 1"::formatted).collect(Collectors.joining(" and "));
    assertThat(Answers.of("count(//p[" + tests + "])", ChosenValuesTest.LONG)).isEqualTo("0");
  }

  @Test
  @ExpectedToFail("answers2/08: nested calls of replace that each lengthen a lot are refused")
  void eachOfTwoReplacementsMayBeLong() {
    String query =
        "count(//p[replace(replace(@k, '#', '%1$s'), '&', '%1$s') = '#'])"
            .formatted("x".repeat(40));
    assertThat(Answers.of(query, ChosenValuesTest.LONG)).isEqualTo("0");
  }
}
