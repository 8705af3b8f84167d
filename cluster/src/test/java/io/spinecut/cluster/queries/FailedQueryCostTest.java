package io.spinecut.cluster.queries;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.catalog.state.QueryVersions;
import io.spinecut.query.Query;
import io.spinecut.query.model.Page;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.memory.Room;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What admission learns from a costly query that fails before its tasks run. */
class FailedQueryCostTest {
  private static final QueryCosts.Kind COSTLY = new QueryCosts.Kind("large", 1);

  @Test
  void failuresLetNoMoreOfACrowdRun() {
    assertThat(runningUnderOverloadAfter(30)).isEqualTo(runningUnderOverloadAfter(0));
  }

  @Test
  void aRefusalOnAnUnknownDocumentIsPricedOnceItsCostIsKnown() {
    var now = new AtomicLong();
    var admission = new Admission(64, 0, 1_000, now::get);
    var first =
        IntStream.range(0, 64).mapToObj(at -> admission.enter("u" + at, 0, COSTLY)).toList();
    for (int refusal = 0; refusal < 20; refusal++) {
      assertThatThrownBy(() -> admission.enter("greedy", 0, COSTLY))
          .hasMessageContaining("too many");
    }
    first.forEach(ticket -> admission.leave(ticket, new Work(1_000_000_000, 0)));

    assertThat(admission.askedBy("greedy")).isGreaterThan(10 * admission.askedBy("u0"));
  }

  private static Work workOfAFailure() {
    var evaluation =
        new Evaluation(
            new Execution.Key("first", "q", null),
            Query.parse("count(//a)"),
            true,
            Page.FIRST,
            QueryVersions.of(Version.getDefaultInstance()),
            Evaluation.Method.DIRECT,
            Evaluation.Shortcut.NONE);
    evaluation.start(
        (_, _) -> {
          throw SpinecutException.unavailable("CHUNK_UNAVAILABLE", "no manifest");
        },
        Runnable::run,
        new Admission(4, 4, 1_000, () -> 0).enter("first", 0));
    return evaluation.work();
  }

  private static int runningUnderOverloadAfter(int failures) {
    var admission = new Admission(64, 1_024, 1_000, () -> 0);
    admission.leave(admission.enter("first", 0, COSTLY), new Work(1_000_000_000, 0));
    for (int failure = 0; failure < failures; failure++) {
      admission.leave(admission.enter("first", 0, COSTLY), workOfAFailure());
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
