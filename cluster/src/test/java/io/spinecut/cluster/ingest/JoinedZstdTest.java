package io.spinecut.cluster.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.ZstdOutputStream;
import io.spinecut.formats.source.Compression;
import io.spinecut.tree.memory.Room;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** An upload of several zstd files, one after another, whose windows differ. */
class JoinedZstdTest {
  private static final String LINE = "{\"a\":1}\n";
  private static final byte[] SKIPPABLE_FRAME = {0x50, 0x2a, 0x4d, 0x18, 1, 0, 0, 0, 7};

  @Test
  void theFirstMayHaveALongWindow() throws IOException {
    assertThat(unpackJoined(31, 20)).isEqualTo(LINE + LINE);
  }

  @Test
  void soMayALaterOne() throws IOException {
    assertThat(unpackJoined(20, 31)).isEqualTo(LINE + LINE);
  }

  @Test
  void aLaterWindowCountsAsItFills() throws IOException {
    var random = new Random(1);
    String text =
        random.ints(150_000).mapToObj(Integer::toString).collect(joining()) + " ".repeat(300_000);
    assertThat(unpackJoined(text, SKIPPABLE_FRAME, 19, 19, 19).equals(text.repeat(3))).isTrue();
    assertThatThrownBy(() -> unpackJoined(text, SKIPPABLE_FRAME, 19, 19, 31))
        .hasMessageContaining("takes over 1 MiB");
  }

  private static String unpackJoined(int... windowLogs) throws IOException {
    String adjacent = unpackJoined(LINE, new byte[0], windowLogs);
    assertThat(unpackJoined(LINE, SKIPPABLE_FRAME, windowLogs)).isEqualTo(adjacent);
    return adjacent;
  }

  private static String unpackJoined(String text, byte[] between, int... windowLogs)
      throws IOException {
    var packed = new ByteArrayOutputStream();
    for (int windowLog : windowLogs) {
      var file = new ByteArrayOutputStream();
      try (var out = new ZstdOutputStream(file).setWindowLog(19).setChecksum(true)) {
        out.write(text.getBytes(UTF_8));
      }
      byte[] bytes = file.toByteArray();
      bytes[5] = (byte) ((windowLog - 10) << 3); // The header's window (RFC 8878, 3.1.1.1.2).
      packed.write(bytes);
      packed.write(between);
    }
    try (var share = new DecoderMemory(Room.apart(1 << 20), Room.apart(1 << 20)).share();
        var in = Compression.unpack(new ByteArrayInputStream(packed.toByteArray()), share)) {
      return new String(in.readAllBytes(), UTF_8);
    }
  }
}
