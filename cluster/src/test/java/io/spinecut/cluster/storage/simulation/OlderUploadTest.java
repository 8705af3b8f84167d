package io.spinecut.cluster.storage.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.ingest.Uploads;
import io.spinecut.cluster.ingest.proto.Checkpoint;
import io.spinecut.cluster.ingest.proto.Segment;
import io.spinecut.cluster.storage.Envelope;
import io.spinecut.cluster.storage.FileName;
import io.spinecut.cluster.storage.Holdings;
import io.spinecut.cluster.storage.proto.Holding;
import io.spinecut.synthetic.Notation;
import io.spinecut.synthetic.Shape;
import io.spinecut.tree.bits.Bytes;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** An upload that a release with another format of drafts left open. */
final class OlderUploadTest {
  private static final Sample SAMPLE = Sample.of(Shape.CATERPILLAR, Notation.XML, 24 << 10);
  private static final Uploads.Request REQUEST =
      new Uploads.Request("ada", "d", "key", OptionalLong.empty(), SAMPLE.format(), 0);

  private final SimulatedCluster cluster = new SimulatedCluster(1);

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void startsAgain() {
    List.of("m0", "m1", "m2").forEach(machine -> cluster.addWorker(machine, ""));
    var coordinator = cluster.addCoordinator();
    Uploads uploads = coordinator.uploads();
    String id = coordinator.run(() -> uploads.begin(REQUEST, 0)).upload();
    assertThat(coordinator.run(() -> sendAll(uploads, id))).isTrue();
    cluster.catalog.progress(id).forEach((part, record) -> age(id, part, record));

    assertThat(coordinator.run(() -> uploads.begin(REQUEST, 0)).saved()).isEmpty();
    assertThat(coordinator.run(() -> sendAll(uploads, id))).isTrue();
    new Invariants(cluster)
        .exact(coordinator.run(() -> uploads.commit("ada", id, SAMPLE.checksum())), SAMPLE);
  }

  private static boolean sendAll(Uploads uploads, String id) {
    var body = new ByteArrayInputStream(SAMPLE.source());
    try {
      return uploads.send("ada", id, 0, OptionalLong.empty(), null, body).complete();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Replaces a request's checkpoints by one whose slices have reports of version 1. */
  private void age(String id, String part, ByteString record) {
    Holding drafts = Holdings.drafts(id);
    Segment.Builder segment = Envelope.unwrap(record.toByteArray(), Segment.parser()).toBuilder();
    Checkpoint.Builder all = Checkpoint.newBuilder().setPrevious(segment.getCheckpoint());
    while (all.hasPrevious()) {
      FileName file = FileName.parse(all.getPrevious().getFile());
      byte[] bytes = cluster.workers.getFirst().store().read(drafts, file, 0, 1 << 20);
      all.clearPrevious().mergeFrom(Envelope.unwrap(bytes, Checkpoint.parser()));
    }
    all.getSlicesBuilderList().forEach(slice -> slice.setReport(aged(slice.getReport())));
    byte[] content = Envelope.wrap(all.build());
    FileName file = FileName.of(FileName.Kind.CHECKPOINT, 0, content);
    for (var worker : cluster.workers) {
      var target = Holdings.target(worker.store().diskId(), drafts);
      worker.store().write(target, file, out -> out.write(content));
    }
    segment.getCheckpointBuilder().setFile(file.toString());
    cluster.catalog.saveProgress(id, 1, part, ByteString.copyFrom(Envelope.wrap(segment.build())));
  }

  /** The draft's report lies within the slice's, after its length, and each has a checksum. */
  private static ByteString aged(ByteString report) {
    byte[] bytes = report.toByteArray();
    int magic = new String(bytes, ISO_8859_1).indexOf("SPdp");
    int end = magic - 4 + ByteBuffer.wrap(bytes).getInt(magic - 8);
    Bytes.setInt(bytes, magic + 4, 1);
    Bytes.setInt(bytes, magic - 4, Bytes.checksum(bytes, magic, end));
    ByteBuffer.wrap(bytes).putInt(bytes.length - 4, Bytes.checksum(bytes, 0, bytes.length - 4));
    return ByteString.copyFrom(bytes);
  }
}
