package io.spinecut.cluster.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.ZstdOutputStream;
import io.spinecut.formats.source.Compression;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.memory.Room;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import org.junit.jupiter.api.Test;
import org.tukaani.xz.LZMA2Options;
import org.tukaani.xz.XZOutputStream;

class DecoderMemoryTest {
  private static final int MB = 1 << 20;

  private final DecoderMemory memory = new DecoderMemory(Room.apart(3 * MB), Room.apart(3 * MB));

  @Test
  void aLongWindowCountsAsItFills() throws IOException {
    assertShared(zstd(2 * MB), 2 * MB);
    try (var share = memory.share()) {
      assertThatThrownBy(() -> unpack(zstd(4 * MB), share))
          .hasMessageContaining("send it unpacked");
    }
  }

  @Test
  void aDictionaryCountsBeforeItIsAllocated() throws IOException {
    assertShared(xz(2 * MB), 1);
    try (var share = memory.share()) {
      assertThatThrownBy(() -> unpack(xz(4 * MB), share)).hasMessageContaining("send it unpacked");
    }
  }

  /** There is room for one at a time. */
  private void assertShared(byte[] packed, int length) throws IOException {
    for (int round = 0; round < 2; round++) {
      try (var first = memory.share();
          var second = memory.share()) {
        assertThat(unpack(packed, first)).isEqualTo(length);
        assertThatThrownBy(() -> unpack(packed, second))
            .isInstanceOfSatisfying(
                SpinecutException.class, e -> assertThat(e.retryable()).isTrue());
      }
    }
  }

  private static long unpack(byte[] packed, Compression.Budget budget) throws IOException {
    try (InputStream in = Compression.unpack(new ByteArrayInputStream(packed), budget)) {
      return in.transferTo(OutputStream.nullOutputStream());
    }
  }

  /** Its header asks for a window of 2 GiB. */
  private static byte[] zstd(int length) throws IOException {
    var packed = new ByteArrayOutputStream();
    try (var out = new ZstdOutputStream(packed)) {
      out.write(new byte[length]);
    }
    byte[] bytes = packed.toByteArray();
    bytes[5] = (byte) ((31 - 10) << 3);
    return bytes;
  }

  private static byte[] xz(int dictionary) throws IOException {
    var options = new LZMA2Options(0);
    options.setDictSize(dictionary);
    var packed = new ByteArrayOutputStream();
    try (var out = new XZOutputStream(packed, options)) {
      out.write(0);
    }
    return packed.toByteArray();
  }
}
