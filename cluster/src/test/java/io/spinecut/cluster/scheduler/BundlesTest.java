package io.spinecut.cluster.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.CatalogView;
import io.spinecut.cluster.catalog.InProcessCatalog;
import io.spinecut.cluster.catalog.Samples;
import io.spinecut.cluster.catalog.proto.GroupChange;
import io.spinecut.cluster.catalog.proto.Placement;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.node.VersionLocations;
import io.spinecut.cluster.scheduler.proto.Order;
import io.spinecut.cluster.scheduler.proto.TaskRequest;
import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import io.spinecut.query.model.Superstep;
import io.spinecut.tree.spine.Manifest;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What is kept of a version's first pass follows its copies, and says nothing of any one query. */
class BundlesTest {
  private final Catalog catalog = InProcessCatalog.create(() -> 0);
  private final CatalogView view = new CatalogView(catalog);
  private final Superstep.Recurring tasks =
      new Superstep.Recurring(List.of(new Superstep.Task(0, new byte[] {7, 8})));
  private final Manifest manifest;
  private final Version version;

  BundlesTest() throws IOException {
    var source = new ByteArrayInputStream("<a/>".getBytes(StandardCharsets.UTF_8));
    try (LocalDocument document = LocalIngest.inMemory(source, IngestOptions.of(Format.XML))) {
      manifest = document.manifest();
    }
    Samples.registerWorkers(catalog, 4);
    Upload upload = Samples.begin(catalog, "doc", "");
    Placement placement = Samples.placement().toBuilder().addChunkGroups(0).build();
    version = catalog.commit(upload.getId(), upload.getAttempt(), placement, ByteString.EMPTY);
  }

  @Test
  void theyAreKeptUntilACopyMovesOrAWorkerLeaves() {
    Bundles first = forNewQuery();
    assertThat(forNewQuery()).isSameAs(first);
    assertThat(holdersIn(first)).containsExactly("w1", "w2", "w3");

    var move =
        GroupChange.newBuilder()
            .setExpected(view.placement(version).getGroups(0))
            .setReplacement(Samples.group(1L, 2L, 4L));
    catalog.changePlacement(version.getUploadId(), List.of(move.build()));
    assertThat(holdersIn(forNewQuery())).containsExactly("w1", "w2", "w4");

    catalog.removeMember("w2");
    assertThat(holdersIn(forNewQuery())).containsExactly("w1", "w4");
  }

  @Test
  void aWorkerReadsAnOrdinaryRequestAndOnlyTheSuspectQuerysIsGuarded()
      throws InvalidProtocolBufferException {
    for (boolean suspect : List.of(false, true, false)) {
      Bundles bundles = forNewQuery();
      Slot slot = new Slot(0, bundles, new Share[0]);
      if (suspect) {
        slot.blame();
      }
      TaskRequest.Builder request = TaskRequest.newBuilder().setQueryId("q");

      byte[] sent = EncodedTasks.order(request, bundles.encode(List.of(slot))).toByteArray();

      request
          .addTasksBuilder()
          .setInput(ByteString.copyFrom(new byte[] {7, 8}))
          .setChecksum(manifest.chunkChecksum(0))
          .setSuspect(suspect);
      assertThat(Order.parseFrom(sent)).isEqualTo(Order.newBuilder().setRequest(request).build());
    }
  }

  private Bundles forNewQuery() {
    view.refresh();
    Locations locations = new VersionLocations(view, version, manifest);
    locations.refresh();
    return Bundles.of(tasks, locations);
  }

  private static List<String> holdersIn(Bundles bundles) {
    return bundles.holders(0).stream().map(Locations.Holder::worker).toList();
  }
}
