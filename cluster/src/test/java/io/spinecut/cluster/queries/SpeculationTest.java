package io.spinecut.cluster.queries;

import static io.spinecut.cluster.catalog.Samples.LEASE;
import static io.spinecut.cluster.catalog.Samples.USER;
import static io.spinecut.cluster.catalog.Samples.assertRefused;
import static io.spinecut.cluster.catalog.Samples.bytes;
import static io.spinecut.cluster.catalog.Samples.ingest;
import static io.spinecut.cluster.catalog.Samples.query;
import static io.spinecut.cluster.catalog.Samples.registerWorkers;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.InProcessCatalog;
import io.spinecut.cluster.catalog.proto.QueryEntry;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.catalog.state.QueryVersions;
import io.spinecut.cluster.queries.proto.QueryOutcome;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The single write, on the catalog's real state machine. */
class SpeculationTest {
  private final Catalog catalog = InProcessCatalog.create(() -> 0);
  private final Speculation speculation = new Speculation(catalog);
  private final Version first;

  SpeculationTest() {
    registerWorkers(catalog, 3);
    first = ingest(catalog, "doc");
  }

  @Test
  void aNewIdOnTheLatestVersionIsAnsweredByItsPinAndHoldsNothing() {
    Speculation.Pinned pinned = speculation.pin(query("q", "doc"), early(first, "1"));

    assertThat(pinned.recorded()).isTrue();
    assertThat(answerOf("q")).isEqualTo("1");
    assertThat(catalog.recentQueries(USER)).extracting(QueryEntry::getId).containsExactly("q");
    catalog.removeDocument("doc");
    assertThat(catalog.uploadStates(List.of(first.getUploadId())))
        .containsExactly(Upload.State.DELETED);
  }

  @Test
  void anAnswerFromAVersionThatIsNoLongerTheLatestIsDroppedAndTheGuessMoves() {
    speculation.pin(query("before", "doc"), null);
    assertThat(speculation.guess(query("q", "doc"))).contains(QueryVersions.of(first));
    Version second = ingest(catalog, "doc");

    Speculation.Pinned pinned = speculation.pin(query("q", "doc"), early(first, "stale"));

    assertThat(pinned.recorded()).isFalse();
    assertThat(pinned.entry().getState()).isEqualTo(QueryEntry.State.RUNNING);
    assertThat(pinned.entry().getVersion()).isEqualTo(second);
    speculation.pin(query("before", "doc"), null);
    assertThat(speculation.guess(query("next", "doc"))).contains(QueryVersions.of(second));
  }

  @Test
  void catchingUpMovesTheGuessesOfLatestVersionsAndNoOthers() {
    speculation.pin(query("before", "doc"), null);
    assertThat(speculation.catchUp()).isEmpty();
    Version second = ingest(catalog, "doc");
    ingest(catalog, "unasked");

    assertThat(speculation.catchUp()).containsExactly(second);
    assertThat(speculation.guess(query("q", "doc"))).contains(QueryVersions.of(second));
    assertThat(speculation.guess(ofVersionOne("q"))).contains(QueryVersions.of(first));
    assertThat(speculation.guess(query("q", "unasked"))).isEmpty();
  }

  @Test
  void aNamedVersionTakesTheAnswerOnlyWhileItExists() {
    ingest(catalog, "doc");
    assertThat(speculation.pin(ofVersionOne("kept"), early(first, "1")).recorded()).isTrue();

    catalog.removeVersion("doc", 1);
    assertRefused("NO_SUCH_VERSION", () -> speculation.pin(ofVersionOne("q"), early(first, "1")));
    assertThat(catalog.query(USER, "q")).isEmpty();
    assertThat(speculation.guess(ofVersionOne("q"))).isEmpty();
  }

  @Test
  void aKnownIdKeepsItsTextItsStateAndItsAnswer() {
    speculation.pin(query("done", "doc"), early(first, "1"));
    catalog.pin(query("running", "doc"), LEASE);
    catalog.pin(query("cancelled", "doc"), LEASE);
    catalog.cancel(USER, "cancelled");

    for (String id : List.of("done", "running", "cancelled")) {
      QueryEntry before = catalog.query(USER, id).orElseThrow();
      Speculation.Pinned pinned = speculation.pin(query(id, "doc"), early(first, "2"));
      assertThat(pinned.recorded()).isFalse();
      assertThat(pinned.entry().getState()).isEqualTo(before.getState());
      QueryEntry other = query(id, "doc").toBuilder().setText("2").build();
      assertRefused("QUERY_ID_CONFLICT", () -> speculation.pin(other, early(first, "2")));
    }
    assertThat(answerOf("done")).isEqualTo("1");
  }

  private String answerOf(String id) {
    return Outcomes.shown(catalog.query(USER, id).orElseThrow())
        .outcome()
        .getAnswer()
        .toStringUtf8();
  }

  private static QueryEntry ofVersionOne(String id) {
    return query(id, "doc").toBuilder().setRequestedVersion(1).build();
  }

  private static Speculation.Early early(Version version, String answer) {
    return new Speculation.Early(
        QueryVersions.of(version), QueryOutcome.newBuilder().setAnswer(bytes(answer)).build());
  }
}
