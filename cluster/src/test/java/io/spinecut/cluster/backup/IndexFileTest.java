package io.spinecut.cluster.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.backup.proto.BackupIndex;
import io.spinecut.cluster.backup.proto.SavedSegment;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.catalog.proto.UsedKey;
import java.io.IOException;
import java.io.InputStream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;

class IndexFileTest {
  private static UsedKey key(int number, int bytes) {
    var upload = Upload.newBuilder().setSource(ByteString.copyFrom(new byte[bytes]));
    return UsedKey.newBuilder().setKey("night-" + number).setUpload(upload).build();
  }

  @Test
  void itIsTheMessageThatRelease6Reads() throws IOException {
    var segment = SavedSegment.newBuilder().setUpload("ab").setNumber(7).build();
    try (var index = new Index("id");
        var file = new Spool()) {
      index.earlier.add("before");
      index.documents.add(index.newDocument("log"));
      index.documents.getFirst().keepVersions = 2;
      index.documents.getFirst().segments.add(segment);
      index.removed.add(index.newDocument("gone"));
      index.removed.getFirst().keys.add(key(1, 300));
      IndexFile.write(index, file.appender());

      var expected = BackupIndex.newBuilder().setId("id").addEarlier("before");
      expected.addDocumentsBuilder().setName("log").setKeepVersions(2).addSegments(segment);
      expected.addRemovedBuilder().setName("gone").addKeys(key(1, 300).toByteString());
      InputStream in = file.openStream();
      assertThat(in.readNBytes(18)).asString().isEqualTo("spinecut backup 1\n");
      assertThat(BackupIndex.parseFrom(new GZIPInputStream(in))).isEqualTo(expected.build());
    }
  }

  @Test
  void theIdsOfADocumentTakeNoRoomInTheHeap() {
    int count = 4_000;
    int bytes = 50_000;
    try (var file = new Spool()) {
      try (var index = new Index("id")) {
        index.removed.add(index.newDocument("gone"));
        for (int n = 0; n < count; n++) {
          index.removed.getFirst().keys.add(key(n, bytes));
        }
        IndexFile.write(index, file.appender());
      }
      long before = usedHeap();
      try (Index read = IndexFile.read("id", "it", file.openStream())) {
        assertThat(usedHeap() - before).isLessThan((long) count * bytes / 2);
        assertThat(read.removed.getFirst().keys.size()).isEqualTo(count);
        assertThat(read.removed.getFirst().keys.getLast()).isEqualTo(key(count - 1, bytes));
      }
    }
  }

  private static long usedHeap() {
    System.gc();
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }
}
