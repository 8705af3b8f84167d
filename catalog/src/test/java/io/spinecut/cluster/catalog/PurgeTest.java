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
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.Placement;
import io.spinecut.cluster.catalog.proto.Purge;
import io.spinecut.cluster.catalog.proto.QueryEntry;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.catalog.state.CatalogState;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.catalog.state.MemoryStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a purge leaves in the catalog's state. */
class PurgeTest {
  private static final ByteString SECRET = bytes("the secret");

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
  void aVersionThatIsAppendedBeforeTheRewriteIsTheOneThatStays() {
    String first = ingest(catalog, "doc").getUploadId();
    Version read = append(first, SECRET);
    beginPurge(catalog, "doc");
    Version appended = append(first, bytes("clean"));

    assertRefused("BASE_CHANGED", () -> rewriteForPurge(catalog, read));
    Version anew = rewriteForPurge(catalog, "doc");
    assertThat(rewriteForPurge(catalog, appended)).isEqualTo(anew);
    assertThat(catalog.uploadStates(List.of(Conventions.purged(read.getUploadId()))))
        .containsOnly(Upload.State.ABORTED);
    Version next = append(anew.getUploadId(), bytes("clean"));
    endPurge(catalog, "doc");

    assertThat(anew.getNumber()).isEqualTo(appended.getNumber());
    assertThat(catalog.versions("doc"))
        .extracting(Version::getNumber)
        .containsExactly(anew.getNumber(), next.getNumber());
    assertThat(keysWithSecret()).isEmpty();
  }

  @Test
  void aStalledPurgeRemovesNoVersionThatWasStoredAnewMeanwhile() {
    Version kept = append(ingest(catalog, "doc").getUploadId(), bytes("clean"));
    beginPurge(catalog, "doc");
    Version next = ingest(catalog, "doc");
    Version last = append(next.getUploadId(), bytes("clean"));

    // It changes the files, and removes nothing.
    rewriteForPurge(catalog, "doc");
    assertRefused("PURGE_OVERTAKEN", () -> endPurge(catalog, "doc"));
    assertThat(catalog.versions("doc"))
        .extracting(Version::getNumber)
        .containsExactly(kept.getNumber(), next.getNumber(), last.getNumber());

    append(Conventions.purged(last.getUploadId()), bytes("clean"));
    beginPurge(catalog, "doc");
    Version anew = rewriteForPurge(catalog, "doc");
    assertThat(endPurge(catalog, "doc").getStage()).isEqualTo(Purge.Stage.ENDED);
    assertThat(catalog.versions("doc")).containsExactly(anew);
  }

  @Test
  void otherDocumentsKeepTheirResultsButNoRefusalThatMayQuoteIt() {
    ingest(catalog, "doc");
    catalog.beginResult("of-other", USER, List.of("other"), LEASE);
    catalog.beginResult("of-both", "another", List.of("other", "doc"), LEASE);
    Upload into = catalog.beginUpload(USER, "report", "k", OptionalLong.empty(), bytes(""), LEASE);
    catalog.abortUpload(into.getId(), 1, SECRET);
    beginPurge(catalog, "doc");
    endPurge(catalog, "doc");

    assertThat(catalog.uploadStates(List.of("of-other"))).containsOnly(Upload.State.OPEN);
    assertThat(catalog.uploadStates(List.of("of-both", into.getId())))
        .containsOnly(Upload.State.ABORTED);
    assertThat(keysWithSecret()).isEmpty();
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
