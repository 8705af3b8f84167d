package io.spinecut.cluster.catalog;

import static io.spinecut.cluster.catalog.Samples.assertRefused;
import static io.spinecut.cluster.catalog.Samples.ingest;
import static io.spinecut.cluster.catalog.Samples.restoreOf;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.catalog.proto.Version;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The catalog's rules for versions that come from a backup of the data. */
class RestorationsTest {
  private final Catalog catalog = InProcessCatalog.create();

  @BeforeEach
  void register() {
    Samples.registerWorkers(catalog, 3);
  }

  @Test
  void aSharedSegmentLastsAsLongAsTheVersionThatNamesIt() {
    Command.Restore restore = restoreOf(catalog, "doc", 5);
    List<String> ids = catalog.restore(restore).stream().map(Version::getUploadId).toList();
    assertThat(catalog.restore(restore)).extracting(Version::getUploadId).isEqualTo(ids);
    assertThat(catalog.versions("doc")).extracting(Version::getNumber).containsExactly(5L);
    assertThat(catalog.uploadStates(ids))
        .containsExactly(Upload.State.SHARED, Upload.State.COMMITTED);
    catalog.removeDocument("doc");
    assertThat(catalog.uploadStates(ids)).containsOnly(Upload.State.DELETED);
  }

  @Test
  void aVersionStillTellsThatAppendsShareIt() {
    Command.Restore.Builder restore = restoreOf(catalog, "doc", 5).toBuilder();
    restore.getSegmentsBuilder(1).setAppends(3).setLastSharedNumber(5);
    catalog.restore(restore.build());
    assertThat(catalog.versions("doc").getFirst())
        .extracting(Version::getAppends, Version::getLastSharedNumber)
        .containsExactly(3, 5L);
  }

  @Test
  void noNumberIsGivenTwice() {
    ingest(catalog, "used");
    catalog.removeDocument("used");
    assertRefused("CLUSTER_NOT_EMPTY", () -> catalog.restore(restoreOf(catalog, "used", 5)));
    catalog.restore(restoreOf(catalog, "doc", 5));
    assertRefused("CLUSTER_NOT_EMPTY", () -> catalog.restore(restoreOf(catalog, "doc", 5)));
    var other = restoreOf(catalog, "doc", 7).toBuilder().setBackup("other").build();
    assertRefused("CLUSTER_NOT_EMPTY", () -> catalog.restore(other));
    catalog.restore(restoreOf(catalog, "doc", 7));
    assertThat(ingest(catalog, "doc").getNumber()).isGreaterThan(1_000_000_000_000L);
    assertRefused("CLUSTER_NOT_EMPTY", () -> catalog.restore(restoreOf(catalog, "doc", 9)));
  }

  @Test
  void aRefusalCommitsNoSegment() {
    Command.Restore restore = restoreOf(catalog, "doc", 5);
    var lacking = restore.toBuilder();
    lacking
        .getSegmentsBuilder(1)
        .getCommitBuilder()
        .getPlacementBuilder()
        .setGroups(0, Samples.group(1L, 2L));
    assertRefused("PLACEMENT_STALE", () -> catalog.restore(lacking.build()));
    assertRefused(
        "PLACEMENT_STALE", () -> catalog.restore(restore.toBuilder().removeSegments(0).build()));
    assertRefused(
        "BAD_PLACEMENT", () -> catalog.restore(restore.toBuilder().removeSegments(1).build()));
    assertThat(catalog.uploadsWithFiles()).hasSize(2);
    assertThat(catalog.documents()).isEmpty();
  }
}
