package io.spinecut.query.lower;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Queries that the manual accepts, and that are not yet answered. */
class OpenBugsTest {
  @Test
  @ExpectedToFail("answers/08: a long string can't be searched once a sort has chosen it")
  void aLongStringIsMeasuredOnceASortHasChosenIt() {
    String longest =
        "(for $p in //p order by string-length($p/body) descending return string($p/body))[1]";
    assertThat(Answers.of("contains(" + longest + ", 'END')", ChosenValuesTest.LONG))
        .isEqualTo("true");
  }

  @Test
  @ExpectedToFail("engine4/01: the last of many tests that need whole values guards no overlap")
  void theLastOfManyTestsOfWholeValuesGuardsAnother() {
    String query =
        "count(//p[%s and concat(k, '!') = '999!' and count(tokenize(.)) > 0])"
            .formatted(LongConditionsTest.each(30, "not(x%d = t)", " and "));
    assertThat(Answers.of(query, LongConditionsTest.THREAD)).isEqualTo("1");
  }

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

  @Test
  @ExpectedToFail("queries2/02: a step with a default can't be listed from nodes that rows share")
  void aStepWithADefaultIsListedFromSiblings() {
    String query = "for $p in //p[@k = 1] return data($p/../p/(../p[1]/@k, '?')[1])";
    assertThat(Answers.of(query, ChosenValuesTest.LONG)).isEqualTo("1");
  }
}
