package io.spinecut.query.lower;

import static org.assertj.core.api.Assertions.assertThat;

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
}
