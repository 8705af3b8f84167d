package io.spinecut.checker.rig;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalIngest;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.format.v3.ChunkFile;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class ChunkBytesTest {
  /** It leaves alone a format that it doesn't know, and the fault would then test nothing. */
  @Test
  void plantsATwinsValuesInAChunkOfTheNewestFormat() {
    String xml = "<r>" + "<a v='1' w='x'/><a v='7' w='y'/>".repeat(100) + "</r>";
    var chunk =
        (ChunkFile) LocalIngest.inMemory(xml, IngestOptions.of(Format.XML)).chunks().getFirst();
    byte[] bytes = chunk.bytes().toArray(ValueLayout.JAVA_BYTE);
    plant(bytes);
    assertThatThrownBy(() -> ChunkFile.verify(MemorySegment.ofArray(bytes)))
        .isInstanceOf(SpinecutException.class);
  }

  @Test
  void plantsValuesThatTheChecksumIsBlindToInAChunkWithoutASalt() throws IOException {
    byte[] own = Files.readAllBytes(Path.of("../tree/src/test/resources/twins/1-tables.chunk"));
    byte[] bytes = own.clone();
    plant(bytes);
    assertThat(ChunkFile.verify(MemorySegment.ofArray(bytes)))
        .isEqualTo(ChunkFile.verify(MemorySegment.ofArray(own)));
  }

  private static void plant(byte[] bytes) {
    ChunkBytes file = new ChunkBytes(bytes);
    assertThat(file.hasForeignValues()).isFalse();
    assertThat(file.plantForeignValues()).isTrue();
    assertThat(file.hasForeignValues()).isTrue();
  }
}
