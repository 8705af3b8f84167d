package io.spinecut.tree;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.file.StoredFormat;
import io.spinecut.tree.format.v3.ChunkFile;
import io.spinecut.tree.spine.ChunkPlan;
import io.spinecut.tree.spine.ChunkReport;
import io.spinecut.tree.spine.DraftReport;
import io.spinecut.tree.spine.Manifest;
import io.spinecut.tree.write.Draft;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every flipped bit and every truncation of every format is noticed. */
class DamageTest {
  private final List<Token> tokens =
      new Documents()
          .open("r")
          .attribute("x", "1")
          .attribute("y", "one")
          .open("a")
          .attribute("y", "two")
          .attribute("x", "2.5")
          .text("text ".repeat(80))
          .close()
          .open("b")
          .content(Token.COMMENT, "note")
          .open("c")
          .text("7")
          .close()
          .close()
          .open("d")
          .text("8")
          .finish();
  private final Ingested ingested = Ingested.of(tokens, TileLimits.ofRows(6), 14);

  @Test
  void verifyingAChunk() {
    for (int chunk = 0; chunk < 2; chunk++) {
      byte[] file = ingested.files().get(chunk);
      assertThat(ChunkFile.verify(MemorySegment.ofArray(file)))
          .isEqualTo(ingested.manifest().chunkChecksum(chunk))
          .isEqualTo(Bytes.checksum(file, 0, file.length));
      assertNoticed(file, bytes -> ChunkFile.verify(MemorySegment.ofArray(bytes)));
    }
  }

  @Test
  void readingAChunk() {
    assertNoticed(
        ingested.files().getFirst(),
        bytes ->
            new Ingested(
                    ingested.plan(),
                    List.of(),
                    List.of(bytes, ingested.files().get(1)),
                    ingested.reports())
                .walk());
  }

  @Test
  void damageAfterAFirstRead() {
    byte[] file = Ingested.of(tokens, TileLimits.DEFAULT).files().getFirst();
    Piece piece = ChunkFile.open(MemorySegment.ofArray(file)).piece(0);
    long[] parentheses = new long[8];
    piece.tile(0).parentheses(parentheses);
    file[8] ^= 2;
    assertCorrupt(() -> piece.tile(0).parentheses(parentheses));
    assertThat(ColumnChecks.strings(piece.tile(0).attribute("x"), piece.tile(0).rows()))
        .contains("1", "2.5");
  }

  @Test
  void aMappedFileThatShrinks(@TempDir Path folder) throws IOException {
    Path path =
        Files.write(
            folder.resolve("chunk"), Ingested.of(tokens, TileLimits.DEFAULT).files().getFirst());
    try (Arena arena = Arena.ofConfined();
        FileChannel channel =
            FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      MemorySegment mapped = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
      Piece piece = ChunkFile.open(mapped).piece(0);
      Tile tile = piece.tile(0);
      channel.truncate(0);
      assertCorrupt(() -> tile.parentheses(new long[8]));
      assertCorrupt(() -> piece.tile(0));
      assertCorrupt(() -> ChunkFile.verify(mapped));
    }
  }

  @Test
  void sealingADraftWithARun() {
    ChunkPlan plan = ingested.plan().chunk(0);
    byte[] draft = ingested.drafts().getFirst();
    byte[] run =
        Ingested.extract(
            Draft.of(MemorySegment.ofArray(ingested.drafts().get(1))), plan.incoming().getFirst());
    assertThat(seal(plan, draft, run)).isEqualTo(ingested.files().getFirst());
    assertNoticed(draft, bytes -> seal(plan, bytes, run));
    assertNoticed(run, bytes -> seal(plan, draft, bytes));
  }

  @Test
  void sealingADraftAlone() {
    ChunkPlan plan = ingested.plan().chunk(1);
    assertNoticed(
        ingested.drafts().get(1),
        bytes ->
            Draft.of(MemorySegment.ofArray(bytes))
                .seal(plan, List.of(), new ByteArrayOutputStream()));
  }

  @Test
  void messages() {
    assertNoticed(ingested.manifest().toBytes(), Manifest::fromBytes);
    assertNoticed(ingested.plan().chunk(0).toBytes(), ChunkPlan::fromBytes);
    assertNoticed(ingested.reports().getFirst().toBytes(), ChunkReport::fromBytes);
    assertCorrupt(() -> DraftReport.fromBytes(ingested.manifest().toBytes()));
    assertCorrupt(() -> ChunkFile.open(MemorySegment.ofArray(ingested.drafts().getFirst())));
  }

  @Test
  void aLaterVersionIsRefusedAndNotTakenForDamage() {
    byte[] manifest = ingested.manifest().toBytes();
    Bytes.setInt(manifest, 8, StoredFormat.MANIFEST.version() + 1);
    Bytes.setInt(manifest, 0, Bytes.checksum(manifest, 4, manifest.length));
    assertThatThrownBy(() -> Manifest.fromBytes(manifest))
        .isInstanceOfSatisfying(
            SpinecutException.class,
            e -> assertThat(e.code()).isEqualTo("UNSUPPORTED_FORMAT_VERSION"));
  }

  private static byte[] seal(ChunkPlan plan, byte[] draft, byte[] run) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    Draft.of(MemorySegment.ofArray(draft)).seal(plan, List.of(MemorySegment.ofArray(run)), out);
    return out.toByteArray();
  }

  private static void assertNoticed(byte[] good, Consumer<byte[]> use) {
    use.accept(good);
    for (int bit = 0; bit < 8 * good.length; bit++) {
      byte[] flipped = good.clone();
      flipped[bit / 8] ^= (byte) (1 << (bit % 8));
      assertCorrupt(() -> use.accept(flipped));
    }
    for (int length = 0; length < good.length; length++) {
      byte[] cut = Arrays.copyOf(good, length);
      assertCorrupt(() -> use.accept(cut));
    }
    assertCorrupt(() -> use.accept(Arrays.copyOf(good, good.length + 1)));
  }

  private static void assertCorrupt(Runnable use) {
    assertThatThrownBy(use::run)
        .isInstanceOfSatisfying(
            SpinecutException.class,
            e -> assertThat(e.kind()).isEqualTo(SpinecutException.Kind.CORRUPT));
  }
}
