package io.spinecut.cluster.queries;

import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.memory.Room;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What admission learns from a costly query that fails before its tasks run. */
class FailedQueryCostTest {
  private static final QueryCosts.Kind COSTLY = new QueryCosts.Kind("large", 1);

  @Test
  @ExpectedToFail("failed queries: admission takes a query that failed for a cheap one")
  void failuresLetNoMoreOfACrowdRun() {
    assertThat(runningUnderOverloadAfter(30)).isEqualTo(runningUnderOverloadAfter(0));
  }

  private static int runningUnderOverloadAfter(int failures) {
    var admission = new Admission(64, 1_024, 1_000, () -> 0);
    admission.leave(admission.enter("first", 0, COSTLY), new Work(1_000_000_000, 0));
    for (int failure = 0; failure < failures; failure++) {
      admission.leave(admission.enter("first", 0, COSTLY), Work.NONE);
    }
    var rush = IntStream.range(0, 96).mapToObj(at -> admission.expect("u" + at, 0)).toList();
    for (int user = 0; user < rush.size(); user++) {
      try {
        admission.enter("u" + user, 0, COSTLY);
      } catch (SpinecutException refused) {
        assertThat(refused.code()).isEqualTo("TOO_MANY_QUERIES");
      }
    }
    rush.forEach(Room.Place::close);
    return admission.running();
  }
}
