package io.spinecut.cluster.catalog;

import static io.spinecut.cluster.catalog.Samples.LEASE;
import static io.spinecut.cluster.catalog.Samples.USER;
import static io.spinecut.cluster.catalog.Samples.assertRefused;
import static io.spinecut.cluster.catalog.Samples.beginPurge;
import static io.spinecut.cluster.catalog.Samples.bytes;
import static io.spinecut.cluster.catalog.Samples.endPurge;
import static io.spinecut.cluster.catalog.Samples.ingest;
import static io.spinecut.cluster.catalog.Samples.placement;
import static io.spinecut.cluster.catalog.Samples.query;
import static io.spinecut.cluster.catalog.Samples.registerWorkers;
import static io.spinecut.cluster.catalog.Samples.rewriteForPurge;
import static io.spinecut.cluster.catalog.Samples.rewriteInPart;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.Placement;
import io.spinecut.cluster.catalog.proto.Proposal;
import io.spinecut.cluster.catalog.proto.Purge;
import io.spinecut.cluster.catalog.proto.QueryEntry;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.catalog.state.CatalogState;
import io.spinecut.cluster.catalog.state.MemoryStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a purge leaves in the catalog's state. */
class PurgeTest {
  private static final ByteString SECRET = bytes("the secret");

  private static final ByteString CLEAN = bytes("clean");

  /** More than a page of any table. */
  private static final int MANY = 1_100;

  private final MemoryStore store = new MemoryStore();
  private final CatalogState state = new CatalogState(store);
  private final Catalog catalog = new CatalogClient(state::apply, new Random(1));

  @BeforeEach
  void start() {
    state.apply(Command.newBuilder().setRaiseFormat(CatalogState.FORMAT).build());
    registerWorkers(catalog, 3);
  }

  @Test
  void noRecordKeepsWhatEarlierVersionsHeld() {
    ingest(catalog, "other");
    List<String> earlier = new ArrayList<>(List.of(ingest(catalog, "doc").getUploadId()));
    for (int each = 0; each < MANY; each++) {
      catalog.pin(query("q" + each, "doc"), LEASE);
      catalog.record(USER, "q" + each, SECRET, LEASE);
      catalog.beginResult("r" + each, USER, LEASE);
      catalog.saveProgress("r" + each, 1, "table", SECRET);
      earlier.add(append(earlier.getFirst(), SECRET).getUploadId());
    }
    state.apply(
        Command.newBuilder().setTick(Command.None.getDefaultInstance()).setBacksUp(true).build());
    catalog.pin(query("running", "doc"), LEASE);
    catalog.pin(query("elsewhere", "other"), LEASE);
    catalog.beginResult("of-another", "another", LEASE);
    catalog.abortUpload(beginWithSecret().getId(), 1, SECRET);
    catalog.saveProgress(beginWithSecret().getId(), 1, "part", SECRET);
    Version latest = append(earlier.getFirst(), bytes("clean"));
    earlier.add(latest.getUploadId());

    assertThat(beginPurge(catalog, "doc").getStage()).isEqualTo(Purge.Stage.REWRITING);
    Version anew = rewriteForPurge(catalog, "doc");
    catalog.pin(query("later", "doc"), LEASE);
    assertThat(endPurge(catalog, "doc").getStage()).isEqualTo(Purge.Stage.ENDED);

    assertThat(anew.getNumber()).isEqualTo(latest.getNumber());
    assertThat(catalog.versions("doc")).containsExactly(anew);
    assertThat(catalog.uploadStates(earlier)).containsOnly(Upload.State.DELETED);
    assertThat(keysWithSecret()).isEmpty();
    for (String id : List.of("running", "later")) {
      var late = Command.newBuilder();
      late.getRecordBuilder().setAnswer(SECRET).getQueryBuilder().setUser(USER).setId(id);
      assertThat(state.forLog(late.build()).getRecord().getAnswer().isEmpty())
          .isEqualTo(id.equals("running"));
    }
    assertThat(catalog.record(USER, "running", SECRET, LEASE).getState())
        .isEqualTo(QueryEntry.State.EXPIRED);
    assertThat(catalog.pin(query("q7", "doc"), LEASE).getState())
        .isEqualTo(QueryEntry.State.EXPIRED);
    for (String id : List.of("elsewhere", "later")) {
      assertThat(catalog.query(USER, id).orElseThrow().getState())
          .isEqualTo(QueryEntry.State.RUNNING);
    }
    assertThat(catalog.uploadStates(List.of("of-another"))).containsOnly(Upload.State.OPEN);
  }

  @Test
  void versionsThatAreAppendedMeanwhileStayAndEachGetsNewFiles() {
    Version first = ingest(catalog, "doc");
    append(first.getUploadId(), SECRET);
    Version kept = append(first.getUploadId(), CLEAN);
    beginPurge(catalog, "doc");
    Version second = append(first.getUploadId(), CLEAN);
    Version third = append(first.getUploadId(), CLEAN);

    assertThat(endPurge(catalog, "doc").getNext().getNumber()).isEqualTo(kept.getNumber());
    String anew = rewriteForPurge(catalog, kept).getUploadId();
    assertThat(endPurge(catalog, "doc").getLatest().getNumber()).isEqualTo(third.getNumber());
    String newer = rewriteInPart(catalog, third, anew).getUploadId();
    Version fourth = append(newer, CLEAN);
    assertThat(endPurge(catalog, "doc").hasLatest()).isFalse();
    assertRefused("PLACEMENT_STALE", () -> rewriteInPart(catalog, second, newer));
    assertThat(endPurge(catalog, "doc").getNext().getNumber()).isEqualTo(second.getNumber());
    rewriteInPart(catalog, second, anew);

    assertThat(endPurge(catalog, "doc").getStage()).isEqualTo(Purge.Stage.ENDED);
    assertThat(numbers()).isEqualTo(numbersOf(kept, second, third, fourth));
    assertThat(states(first, kept, second, third)).containsOnly(Upload.State.DELETED);
    assertThat(keysWithSecret()).isEmpty();
  }

  @Test
  void aRewriteMayNotShareWhatIsToBeErased() {
    String first = ingest(catalog, "doc").getUploadId();
    Version kept = append(first, CLEAN);
    beginPurge(catalog, "doc");
    Version later = append(first, CLEAN);
    String anew = rewriteForPurge(catalog, kept).getUploadId();
    assertRefused("PLACEMENT_STALE", () -> rewriteInPart(catalog, later, first));
    catalog.hold(catalog.resolve("doc", kept.getNumber(), Duration.ZERO), LEASE);
    beginPurge(catalog, "doc");
    assertRefused("PLACEMENT_STALE", () -> rewriteInPart(catalog, later, anew));

    rewriteForPurge(catalog, later);
    assertThat(endPurge(catalog, "doc").getStage()).isEqualTo(Purge.Stage.ENDED);
    assertThat(catalog.uploadStates(List.of(first))).containsOnly(Upload.State.DELETED);
  }

  @Test
  void theNewChunksOfAVersionThatRetentionHasRemovedCanBeShared() {
    String first = ingest(catalog, "doc").getUploadId();
    Version kept = append(first, CLEAN);
    catalog.setRetention("doc", 1);
    beginPurge(catalog, "doc");
    catalog.hold(kept, LEASE);
    Version later = append(first, CLEAN);

    String anew = rewriteForPurge(catalog, kept).getUploadId();
    rewriteInPart(catalog, later, anew);

    assertThat(endPurge(catalog, "doc").getStage()).isEqualTo(Purge.Stage.ENDED);
    assertThat(numbers()).isEqualTo(numbersOf(later));
    assertThat(catalog.uploadStates(List.of(first))).containsOnly(Upload.State.DELETED);
    assertThat(catalog.placement(anew)).isPresent();
  }

  @Test
  void aStalledPurgeRemovesNoVersionThatWasStoredAnewMeanwhile() {
    Version kept = append(ingest(catalog, "doc").getUploadId(), CLEAN);
    beginPurge(catalog, "doc");
    Version next = ingest(catalog, "doc");
    Version last = append(next.getUploadId(), CLEAN);

    rewriteForPurge(catalog, kept);

    assertThat(endPurge(catalog, "doc").getStage()).isEqualTo(Purge.Stage.ENDED);
    assertThat(numbers()).isEqualTo(numbersOf(kept, next, last));
    assertThat(states(next, last)).containsOnly(Upload.State.COMMITTED);
  }

  @Test
  void theKeptVersionKeepsItsRecordAndItsReadersThoughItIsRemovedMeanwhile() {
    ingest(catalog, "doc");
    Version kept = ingest(catalog, "doc");
    beginPurge(catalog, "doc");
    Version held = append(kept.getUploadId(), CLEAN);
    append(kept.getUploadId(), CLEAN);
    catalog.hold(held, LEASE);
    catalog.removeVersion("doc", kept.getNumber());
    catalog.removeVersion("doc", held.getNumber());

    endPurge(catalog, "doc");

    assertThat(states(kept, held)).containsExactly(Upload.State.SHARED, Upload.State.REMOVED);
    assertThat(infoOf(kept)).isEqualTo(kept.getInfo());
  }

  @Test
  void otherDocumentsLoseOnlyTheWorkThatReadWhatIsErased() {
    Version erased = ingest(catalog, "doc");
    Version kept = ingest(catalog, "doc");
    Version other = ingest(catalog, "other");
    QueryEntry before = catalog.pin(query("before", "doc"), LEASE);
    QueryEntry elsewhere = catalog.pin(query("elsewhere", "other"), LEASE);
    catalog.beginResult("of-erased", "another", Reads.of(List.of(other, erased)), LEASE);
    catalog.beginResult("of-expired", USER, Reads.of(before), LEASE);
    catalog.beginResult("of-kept", USER, Reads.of(List.of(kept)), LEASE);
    catalog.beginResult("of-other", USER, Reads.of(List.of(other)), LEASE);
    catalog.beginResult("of-elsewhere", USER, Reads.of(elsewhere), LEASE);
    String fromErased = reading(erased);
    String fromKept = reading(kept);
    catalog.abortUpload(reading(erased), 1, SECRET);
    String unrelated = catalog.abortUpload(reading(other), 1, CLEAN).getId();

    beginPurge(catalog, "doc");
    QueryEntry after = catalog.pin(query("after", "doc"), LEASE);
    catalog.beginResult("of-later", USER, Reads.of(after), LEASE);
    endPurge(catalog, "doc");

    assertThat(catalog.uploadStates(List.of("of-erased", "of-expired", fromErased)))
        .containsOnly(Upload.State.ABORTED);
    assertThat(
            catalog.uploadStates(
                List.of("of-kept", "of-other", "of-elsewhere", "of-later", fromKept)))
        .containsOnly(Upload.State.OPEN);
    assertThat(catalog.upload(unrelated).orElseThrow().getReason()).isEqualTo(CLEAN);
    assertThat(keysWithSecret()).isEmpty();
  }

  @Test
  void workOnAnErasedVersionCanNeitherCommitNorBeginLate() {
    Version erased = ingest(catalog, "doc");
    QueryEntry expired = catalog.pin(query("q", "doc"), LEASE);
    ingest(catalog, "doc");
    String into = reading(erased);
    beginPurge(catalog, "doc");

    assertRefused("UPLOAD_CLOSED", () -> catalog.commit(into, 1, placement(), SECRET));
    endPurge(catalog, "doc");
    catalog.beginResult("rows", USER, Reads.of(expired), LEASE);
    assertThat(catalog.uploadStates(List.of(reading(erased), "rows")))
        .containsOnly(Upload.State.ABORTED);
  }

  @Test
  void aRememberedAnswerOfAnErasedVersionStaysOutOfTheLog() {
    Version erased = ingest(catalog, "doc");
    Version kept = ingest(catalog, "doc");
    beginPurge(catalog, "doc");
    endPurge(catalog, "doc");

    assertThat(logged(Proposal.newBuilder().setUploadId(erased.getUploadId()))).isEmpty();
    var ofKept = Proposal.newBuilder().setUploadId(kept.getUploadId());
    assertThat(logged(ofKept)).isEqualTo(SECRET);
    assertThat(logged(ofKept.addNamedUploadIds(erased.getUploadId()))).isEmpty();
  }

  @Test
  void theFeedShowsAPurgeUntilItHasEnded() {
    ingest(catalog, "doc");
    beginPurge(catalog, "doc");
    assertThat(catalog.changes(0, 0).getPurgesList())
        .extracting(Purge::getDocument)
        .containsExactly("doc");

    endPurge(catalog, "doc");
    assertThat(catalog.changes(0, 0).getPurgesList()).isEmpty();
  }

  @Test
  void aPurgeFromBeforeARestoreGivesUpNothingThatTheRestoreForgot() {
    ingest(catalog, "doc");
    Purge stalled = beginPurge(catalog, "doc");
    state.markRestored();

    assertThat(giveUp(stalled, "forgotten")).isEqualTo(Upload.State.UNKNOWN);
    Purge fresh = beginPurge(catalog, "doc");
    assertThat(giveUp(fresh, "forgotten")).isEqualTo(Upload.State.ABORTED);
    assertThat(giveUp(fresh, beginWithSecret().getId())).isEqualTo(Upload.State.OPEN);
  }

  private Upload.State giveUp(Purge purge, String upload) {
    var step = Command.OnPurge.newBuilder().setDocument("doc");
    step.getGiveUpBuilder().setRevision(purge.getRevision()).addUploadIds(upload);
    catalog.purge(step.build());
    return catalog.uploadStates(List.of(upload)).getFirst();
  }

  private ByteString logged(Proposal.Builder proposal) {
    var pin = Command.Pin.newBuilder().setProposal(proposal.setAnswer(SECRET));
    return state
        .forLog(Command.newBuilder().setPin(pin).build())
        .getPin()
        .getProposal()
        .getAnswer();
  }

  /** Opens an upload to another document. */
  private String reading(Version source) {
    Upload into = catalog.beginUpload(USER, "report", "", OptionalLong.empty(), CLEAN, LEASE);
    return catalog.noteReads(into.getId(), 1, List.of(source)).getId();
  }

  private ByteString infoOf(Version version) {
    return catalog.upload(version.getUploadId()).orElseThrow().getVersion().getInfo();
  }

  private List<Upload.State> states(Version... versions) {
    return catalog.uploadStates(Stream.of(versions).map(Version::getUploadId).toList());
  }

  private List<Long> numbers() {
    return numbersOf(catalog.versions("doc").toArray(Version[]::new));
  }

  private static List<Long> numbersOf(Version... versions) {
    return Stream.of(versions).map(Version::getNumber).toList();
  }

  @Test
  void aPurgeThatIsBegunAgainStillEndsItsReadersResults() {
    ingest(catalog, "doc");
    ingest(catalog, "other");
    var reading = query("q", "other").toBuilder().setUser("reader");
    reading.addNamesBuilder().setName("doc");
    catalog.pin(reading.build(), LEASE);
    catalog.beginResult("rows", "reader", LEASE);
    beginPurge(catalog, "doc");
    catalog.purge(Command.OnPurge.newBuilder().setDocument("doc").build());
    beginPurge(catalog, "doc");
    endPurge(catalog, "doc");

    assertThat(catalog.uploadStates(List.of("rows"))).containsOnly(Upload.State.ABORTED);
  }

  @Test
  void aVersionThatSharesNothingKeepsItsFiles() {
    Version old = ingest(catalog, "doc");
    catalog.resolve("doc", old.getNumber(), LEASE);
    Version latest = ingest(catalog, "doc");
    beginPurge(catalog, "doc");

    assertThat(endPurge(catalog, "doc").getStage()).isEqualTo(Purge.Stage.ENDED);
    assertThat(catalog.versions("doc")).containsExactly(latest);
    assertThat(catalog.uploadStates(List.of(old.getUploadId()))).containsOnly(Upload.State.DELETED);
  }

  private Upload beginWithSecret() {
    return catalog.beginUpload(USER, "doc", "", OptionalLong.empty(), SECRET, LEASE);
  }

  private Version append(String shared, ByteString info) {
    String base = catalog.resolve("doc", 0, Duration.ZERO).getUploadId();
    String id = catalog.beginUpload(USER, "doc", "", OptionalLong.empty(), info, LEASE).getId();
    Placement files = placement().toBuilder().setAppended(true).build();
    return catalog.commit(id, 1, files, info, new Catalog.Sharing(base, List.of(shared)));
  }

  private List<String> keysWithSecret() {
    List<String> found = new ArrayList<>();
    store.scan(
        ByteString.EMPTY,
        ByteString.EMPTY,
        (key, value) ->
            !value.toStringUtf8().contains(SECRET.toStringUtf8()) || found.add(key.toStringUtf8()));
    return found;
  }
}
