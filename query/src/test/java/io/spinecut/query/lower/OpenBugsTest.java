package io.spinecut.query.lower;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Queries that the manual accepts, and that are not yet answered. */
class OpenBugsTest {

  @Test
  @ExpectedToFail("known/14: a let raises its errors for the tuples that never use it")
  void aLetRaisesNoErrorWhereItIsNotUsed() {
    String query = "count(for $p in //p let $r := 1 div count($p/x) where $p/x return $r)";
    assertThat(Answers.of(query, ChosenValuesTest.LONG)).isEqualTo("0");
  }

  @Test
  @ExpectedToFail("known/14: a sort raises its errors though nothing can see its order")
  void aSortThatIsOnlyCountedRaisesNoError() {
    String query = "exists(for $p in //p order by 1 div count($p/x) return $p)";
    assertThat(Answers.of(query, ChosenValuesTest.LONG)).isEqualTo("true");
  }
}
