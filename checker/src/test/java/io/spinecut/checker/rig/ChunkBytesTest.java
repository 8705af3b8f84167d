package io.spinecut.checker.rig;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalIngest;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.format.NodeDigest;
import io.spinecut.tree.format.v3.ChunkFile;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ChunkBytesTest {
  /** It leaves alone a format that it doesn't know, and the fault would then test nothing. */
  @Test
  void plantsATwinsValuesInAChunkOfTheNewestFormat() {
    byte[] bytes = chunkOf(7);
    assertThat(read(bytes)).isEqualTo(read(chunkOf(7)));
    plant(bytes);
    assertThatThrownBy(() -> ChunkFile.verify(MemorySegment.ofArray(bytes)))
        .isInstanceOfSatisfying(SpinecutException.class, ChunkBytesTest::isCorruption);
    assertThatThrownBy(() -> read(bytes))
        .isInstanceOfSatisfying(SpinecutException.class, ChunkBytesTest::isCorruption);
  }

  /** A planted part is sound under another salt, which is right only if a twin's is another. */
  @Test
  void realTwinsHaveSaltsOfTheirOwn() {
    assertThat(IntStream.rangeClosed(4, 7).mapToObj(v -> new ChunkBytes(chunkOf(v)).firstSalt()))
        .hasSize(4)
        .doesNotHaveDuplicates();
  }

  @Test
  void plantsValuesThatTheChecksumIsBlindToInAChunkWithoutASalt() throws IOException {
    byte[] own = Files.readAllBytes(Path.of("../tree/src/test/resources/twins/1-tables.chunk"));
    byte[] bytes = own.clone();
    plant(bytes);
    assertThat(ChunkFile.verify(MemorySegment.ofArray(bytes)))
        .isEqualTo(ChunkFile.verify(MemorySegment.ofArray(own)));
  }

  private static byte[] chunkOf(int value) {
    String xml = "<r>" + "<a v='1' w='x'/><a v='%d' w='y'/>".formatted(value).repeat(100) + "</r>";
    var chunk =
        (ChunkFile) LocalIngest.inMemory(xml, IngestOptions.of(Format.XML)).chunks().getFirst();
    return chunk.bytes().toArray(ValueLayout.JAVA_BYTE);
  }

  private static String read(byte[] bytes) {
    return HexFormat.of().formatHex(NodeDigest.of(MemorySegment.ofArray(bytes), () -> {}));
  }

  private static void isCorruption(SpinecutException e) {
    assertThat(e.code()).startsWith("CORRUPT");
  }

  private static void plant(byte[] bytes) {
    ChunkBytes file = new ChunkBytes(bytes);
    assertThat(file.hasForeignValues()).isFalse();
    assertThat(file.plantForeignValues()).isTrue();
    assertThat(file.hasForeignValues()).isTrue();
  }
}
