package io.spinecut.cluster.storage.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.state.CatalogState;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.ingest.FetchService;
import io.spinecut.cluster.ingest.Fetches;
import io.spinecut.cluster.ingest.Uploads;
import io.spinecut.cluster.ingest.proto.FetchReply;
import io.spinecut.cluster.ingest.proto.FetchRequest;
import io.spinecut.cluster.ingest.proto.RemoteFile;
import io.spinecut.cluster.ingest.proto.SavedFile;
import io.spinecut.cluster.ingest.proto.Segment;
import io.spinecut.cluster.remote.RemoteFiles;
import io.spinecut.cluster.storage.Envelope;
import io.spinecut.cluster.storage.FileName;
import io.spinecut.formats.Format;
import io.spinecut.formats.input.TableOptions;
import io.spinecut.tree.error.SpinecutException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Some workers can't reach a source's server. */
final class CutOffWorkerTest {
  private final Stage stage = new Stage();

  @AfterEach
  void stop() {
    stage.cluster.close();
  }

  @Test
  void anotherWorkerListsTheSourceAndIsAskedFirstNextTime() {
    stage.addWorkers(4);
    // As one that died before an upgrade, it says nothing of the catalog's format.
    Member older =
        stage.coordinator.peers().catalog().members().getFirst().toBuilder()
            .setId("older")
            .setDiskId(99)
            .clearCatalogFormat()
            .build();
    stage.cluster.state.apply(
        Command.newBuilder().setRegister(older).setSenderFormat(CatalogState.FORMAT).build());
    stage.coordinator.peers().catalog().setMemberState("older", 99, Member.State.DEAD);
    List<String> asked = new ArrayList<>();
    var file = RemoteFile.newBuilder().setUrl("s3://data/a.xml").setTag("e").setBytes(4);
    FetchService firstTwoAreCutOff =
        (address, _, replies) -> {
          asked.add(address);
          if (asked.indexOf(address) < 2) {
            throw SpinecutException.unavailable(RemoteFiles.UNAVAILABLE, "no route");
          }
          replies.accept(FetchReply.newBuilder().addFiles(file).build());
        };
    Fetches fetches = stage.coordinator.uploads().fetches(firstTwoAreCutOff);

    for (String key : List.of("first", "second")) {
      var request = new Uploads.Request("ada", "d", key, OptionalLong.empty(), Format.XML, 0);
      var order =
          new Fetches.Order(
              request,
              "",
              List.of(file.getUrl()),
              Optional.empty(),
              false,
              TableOptions.NONE,
              null,
              () -> {});
      assertThat(fetches.begin(order).upload()).isNotEmpty();
    }
    assertThat(asked).hasSize(4);
  }

  @Test
  void aDeadServerDoesNotTieTheNextFetchToOneWorker() {
    stage.addWorkers(3);
    var file = RemoteFile.newBuilder().setUrl("s3://data/a.xml").setTag("e").setBytes(4);
    List<String> readers = new ArrayList<>();
    FetchService onlyLists =
        (address, task, replies) -> {
          if (!task.hasList()) {
            readers.add(address);
            throw SpinecutException.unavailable(RemoteFiles.UNAVAILABLE, "no route");
          }
          replies.accept(FetchReply.newBuilder().addFiles(file).build());
        };
    Fetches fetches = stage.coordinator.uploads().fetches(onlyLists);
    for (String key : List.of("first", "second")) {
      readers.clear();
      var request = new Uploads.Request("ada", "d", key, OptionalLong.empty(), Format.XML, 0);
      var order =
          new Fetches.Order(
              request,
              "",
              List.of(file.getUrl()),
              Optional.empty(),
              false,
              TableOptions.NONE,
              null,
              () -> {});
      assertThatThrownBy(() -> stage.coordinator.run(() -> fetches.fetch(order)))
          .hasMessageContaining("no route");
      assertThat(readers.stream().distinct()).hasSize(3);
    }
  }

  @Test
  void aFileThatWasBegunWholeIsNotResumedInRanges() {
    stage.addWorkers(3);
    var file = RemoteFile.newBuilder().setUrl("s3://data/a.xml").setTag("e").setBytes(4);
    List<FetchRequest> tasks = new ArrayList<>();
    FetchService onlyLists =
        (_, task, replies) -> {
          if (!task.hasList()) {
            tasks.add(task);
            throw SpinecutException.unavailable(RemoteFiles.UNAVAILABLE, "no route");
          }
          replies.accept(FetchReply.newBuilder().addFiles(file).setHasRanges(true).build());
        };
    Fetches fetches = stage.coordinator.uploads().fetches(onlyLists);
    var request = new Uploads.Request("ada", "d", "key", OptionalLong.empty(), Format.XML, 0);
    var order =
        new Fetches.Order(
            request,
            "",
            List.of(file.getUrl()),
            Optional.empty(),
            false,
            TableOptions.NONE,
            null,
            () -> {});
    String checkpoint = FileName.of(FileName.Kind.CHECKPOINT, 0, new byte[1]).toString();
    ByteString lostRun =
        ByteString.copyFrom(
            Envelope.wrap(
                Segment.newBuilder()
                    .setCheckpoint(SavedFile.newBuilder().setFile(checkpoint))
                    .build()));
    stage.cluster.catalog.saveProgress(
        fetches.begin(order).upload(), 1, Conventions.SEGMENT_PREFIX + 0, lostRun);

    assertThatThrownBy(() -> stage.coordinator.run(() -> fetches.fetch(order)))
        .hasMessageContaining("no route");

    assertThat(tasks).isNotEmpty().allMatch(FetchRequest::hasRun);
  }
}
