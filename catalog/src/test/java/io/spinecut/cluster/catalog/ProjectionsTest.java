package io.spinecut.cluster.catalog;

import static io.spinecut.cluster.catalog.Samples.begin;
import static io.spinecut.cluster.catalog.Samples.commit;
import static io.spinecut.cluster.catalog.Samples.ingest;
import static io.spinecut.cluster.catalog.Samples.registerWorkers;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.Document;
import io.spinecut.cluster.catalog.proto.ProjectionEntry;
import io.spinecut.cluster.catalog.proto.Result;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.catalog.state.CatalogState;
import io.spinecut.cluster.catalog.state.MemoryStore;
import io.spinecut.cluster.catalog.state.ProjectionName;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A build is published only for a version that is kept, and goes with that. */
class ProjectionsTest {
  private final CatalogState state = new CatalogState(new MemoryStore());
  private final Catalog catalog = new CatalogClient(this::apply, new Random(1));
  private final CatalogView view = new CatalogView(catalog);
  private long millis;

  ProjectionsTest() {
    var _ = apply(state.raiseTo(CatalogState.FORMAT));
    registerWorkers(catalog, 3);
    ingest(catalog, "doc");
    catalog.addProjection(ProjectionEntry.newBuilder().setDocument("doc").setId("p").build());
  }

  private Result apply(Command command) {
    var stamp =
        Command.Stamp.newBuilder()
            .setClockId(1)
            .setMonotonicMillis(millis)
            .setWallMillis(StoredLogWriter.WALL + millis);
    return state.apply(command.toBuilder().setStamp(stamp).build());
  }

  private static String build(long version) {
    return new ProjectionName("doc", "p", version).toString();
  }

  private List<Long> sourcesInView() {
    view.refresh();
    return view.projections("doc").stream().map(ProjectionEntry::getSourceVersion).toList();
  }

  private Upload.State stateLater(Version build) {
    millis += 60_000;
    catalog.tokens();
    return catalog.upload(build.getUploadId()).orElseThrow().getState();
  }

  @Test
  void rowsAndKeysMayBeLongerThanNames() {
    String path = "/a".repeat(500);
    var wide = ProjectionEntry.newBuilder().setDocument("doc").setRows(path).setKey(path);
    assertThat(catalog.addProjection(wide.setId("wide").build()).getRows()).isEqualTo(path);
    assertThatThrownBy(() -> catalog.addProjection(wide.setId(path).build()))
        .hasMessageContaining("at most 256 characters");
  }

  @Test
  void aNewerBuildReplacesAnOlderOneAndNeverTheOtherWay() {
    Version first = ingest(catalog, build(1));
    ingest(catalog, "doc");
    Upload late = begin(catalog, build(2), "");
    ingest(catalog, "doc");
    assertThat(sourcesInView()).containsExactly(1L);

    Version third = ingest(catalog, build(3));
    assertThatThrownBy(() -> commit(catalog, late)).hasMessageContaining("out of date");
    assertThat(sourcesInView()).containsExactly(3L);
    assertThat(view.projections().getFirst().getBuild().getUploadId())
        .isEqualTo(third.getUploadId());
    assertThat(stateLater(first)).isEqualTo(Upload.State.DELETED);
    assertThat(catalog.documents()).extracting(Document::getName).containsExactly("doc");
  }

  @Test
  void aRetentionOrARemovalOfItsVersionRemovesABuild() {
    Version first = ingest(catalog, build(1));
    ingest(catalog, "doc");
    catalog.setRetention("doc", 1);
    assertThat(sourcesInView()).containsExactly(0L);
    assertThat(stateLater(first)).isEqualTo(Upload.State.DELETED);

    catalog.setRetention("doc", 0);
    Upload late = begin(catalog, build(2), "");
    ingest(catalog, "doc");
    catalog.removeVersion("doc", 2);
    assertThatThrownBy(() -> commit(catalog, late)).hasMessageContaining("out of date");
  }

  @Test
  void aRemovedDocumentKeepsNoProjectionForItsNextVersion() {
    Upload late = begin(catalog, build(1), "");
    catalog.removeDocument("doc");
    ingest(catalog, "doc");
    assertThatThrownBy(() -> commit(catalog, late)).hasMessageContaining("no projection");
    assertThat(sourcesInView()).isEmpty();
  }

  private Upload.State stateOf(Upload upload) {
    return catalog.upload(upload.getId()).orElseThrow().getState();
  }

  @ParameterizedTest
  @ValueSource(strings = {"removal", "drop", "retention", "version's removal", "later build"})
  void aBuildThatCannotCommitIsAbortedAtOnce(String cause) {
    ingest(catalog, "doc2");
    catalog.addProjection(ProjectionEntry.newBuilder().setDocument("doc2").setId("p").build());
    Upload other = begin(catalog, new ProjectionName("doc2", "p", 1).toString(), "");
    Upload stopped = begin(catalog, build(1), "");
    ingest(catalog, "doc");
    assertThat(stateOf(stopped)).isEqualTo(Upload.State.OPEN);

    switch (cause) {
      case "removal" -> catalog.removeDocument("doc");
      case "drop" -> catalog.dropProjection("doc", "p");
      case "retention" -> catalog.setRetention("doc", 1);
      case "version's removal" -> catalog.removeVersion("doc", 1);
      default -> ingest(catalog, build(2));
    }
    assertThat(stateOf(stopped)).isEqualTo(Upload.State.ABORTED);
    assertThat(stateOf(other)).isEqualTo(Upload.State.OPEN);
    assertThatThrownBy(() -> begin(catalog, build(1), "")).hasMessageContaining("projection");
  }

  private ProjectionEntry add(String id, boolean isAutomatic) {
    return catalog.addProjection(
        ProjectionEntry.newBuilder()
            .setDocument("doc")
            .setId(id)
            .setAutomatic(isAutomatic)
            .build());
  }

  @Test
  void aDroppedOneIsNotChosenForADayButMayBeAskedFor() {
    Version first = ingest(catalog, build(1));
    catalog.dropProjection("doc", "p");
    assertThat(add("p", true).getShelvedUntil()).isPositive();
    assertThat(stateLater(first)).isEqualTo(Upload.State.DELETED);
    assertThatThrownBy(() -> ingest(catalog, build(1))).hasMessageContaining("no projection");
    assertThat(add("p", false).getShelvedUntil()).isZero();

    catalog.dropProjection("doc", "p");
    millis += Duration.ofHours(25).toMillis();
    assertThat(add("p", true)).matches(it -> it.getAutomatic() && it.getShelvedUntil() == 0);
  }

  @Test
  void anAutomaticOneThatFailsStaysShelvedThroughNewVersions() {
    add("a", true);
    catalog.failProjection(new ProjectionName("doc", "a", 1), ByteString.copyFromUtf8("why"));
    ingest(catalog, "doc");
    assertThat(add("a", true).getShelvedUntil()).isPositive();
  }

  @Test
  void automaticOnesTakeNoRoomFromUsersAndCannotUndoWhatTheyAsk() {
    IntStream.range(0, 16).forEach(at -> add("a" + at, true));
    assertThatThrownBy(() -> add("more", true)).hasMessageContaining("at most 16");
    assertThat(add("a0", false).getAutomatic()).isFalse();
    IntStream.range(0, 14).forEach(at -> add("u" + at, false));
    assertThatThrownBy(() -> add("more", false)).hasMessageContaining("at most 16");

    catalog.shelveProjection("doc", "a0", Duration.ofDays(1), "too large");
    assertThat(add("a0", true)).matches(it -> !it.getAutomatic() && it.getShelvedUntil() == 0);
  }

  @Test
  void onlySoManyShelvedOnesAreRemembered() {
    for (int at = 0; at < 50; at++) {
      catalog.dropProjection("doc", add("a" + at, true).getId());
    }
    assertThat(catalog.projections("doc")).hasSize(33);
  }

  @Test
  void aLostBuildIsDiscardedOnceAndItsSuccessorIsTimed() {
    String lost = ingest(catalog, build(1)).getUploadId();
    catalog.discardProjectionBuild("doc", lost);
    assertThat(sourcesInView()).containsExactly(0L);

    catalog.beginProjection(new ProjectionName("doc", "p", 1));
    millis += 700;
    ingest(catalog, build(1));
    catalog.discardProjectionBuild("doc", lost);
    assertThat(sourcesInView()).containsExactly(1L);
    assertThat(view.projections().getFirst().getBuildMillis()).isEqualTo(700);
  }

  @Test
  void aRestoredCatalogTrustsNoBuild() {
    ingest(catalog, build(1));
    state.markRestored();
    assertThat(catalog.projections("doc")).noneMatch(ProjectionEntry::hasBuild).hasSize(1);
  }
}
