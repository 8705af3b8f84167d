package io.spinecut.cluster.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.ZstdOutputStream;
import io.spinecut.formats.source.Compression;
import io.spinecut.tree.memory.Room;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An upload of several zstd files, one after another, whose windows differ. */
class JoinedZstdTest {
  private static final String LINE = "{\"a\":1}\n";

  @Test
  void theFirstMayHaveALongWindow() throws IOException {
    assertThat(unpackJoined(31, 20)).isEqualTo(LINE + LINE);
  }

  @Test
  @ExpectedToFail("joined zstd files: only the first one's window is allowed for")
  void soMayALaterOne() throws IOException {
    assertThat(unpackJoined(20, 31)).isEqualTo(LINE + LINE);
  }

  private static String unpackJoined(int... windowLogs) throws IOException {
    var packed = new ByteArrayOutputStream();
    for (int windowLog : windowLogs) {
      var file = new ByteArrayOutputStream();
      try (var out = new ZstdOutputStream(file)) {
        out.write(LINE.getBytes(UTF_8));
      }
      byte[] bytes = file.toByteArray();
      bytes[5] = (byte) ((windowLog - 10) << 3); // The header's window (RFC 8878, 3.1.1.1.2).
      packed.write(bytes);
    }
    try (var share = new DecoderMemory(Room.apart(1 << 20), Room.apart(1 << 20)).share();
        var in = Compression.unpack(new ByteArrayInputStream(packed.toByteArray()), share)) {
      return new String(in.readAllBytes(), UTF_8);
    }
  }
}
