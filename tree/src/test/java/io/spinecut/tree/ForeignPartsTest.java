package io.spinecut.tree;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.file.BlobFile;
import io.spinecut.tree.file.StoredFormat;
import io.spinecut.tree.format.v3.ChunkFile;
import io.spinecut.tree.spine.Run;
import io.spinecut.tree.write.Draft;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Twins have the same values in another order, so one's parts fit in the other's file. */
class ForeignPartsTest {
  @ParameterizedTest
  @ValueSource(strings = {"", "id-", "99999999999"})
  void aTwinsPartsAreNotRead(String prefix) {
    byte[] own = twin(1, prefix).files().getFirst();
    byte[] twin = twin(2, prefix).files().getFirst();
    assertThat(twin).hasSameSizeAs(own);
    byte[] file = own.clone();
    Piece piece = open(file);
    List<String> values = values(piece);

    System.arraycopy(twin, 0, file, 0, endOfTiles(own));
    assertCorrupt(() -> values(piece));
    System.arraycopy(twin, 0, file, 0, twin.length);
    assertCorrupt(() -> values(piece));
    System.arraycopy(own, 0, file, 0, own.length);
    assertThat(values(piece)).isEqualTo(values);
  }

  /** A tile that is open has its own header, whatever happens to the rest. */
  @Test
  void aTwinsTableDoesNotVouchForItsParts() throws IOException {
    replaceUnderAnOpenTile(withTables(1), withTables(2));
    replaceUnderAnOpenTile(twin(1, "").files().getFirst(), twin(2, "").files().getFirst());
  }

  private static void replaceUnderAnOpenTile(byte[] file, byte[] twin) {
    Tile tile = open(file).tile(0);
    ValueColumn column = tile.attribute("v");
    System.arraycopy(twin, 0, file, 0, twin.length);
    assertCorrupt(() -> ColumnChecks.strings(column, tile.rows()));
  }

  @Test
  void aDraftWithATwinsPartsIsNeitherSealedNorShipped() {
    byte[] file = unfinishedDraft(1);
    byte[] twin = unfinishedDraft(2);
    Draft draft = Draft.of(MemorySegment.ofArray(file));
    Run opens = new Run(0, 1, true, 0, 2);
    draft.extract(opens, OutputStream.nullOutputStream());
    System.arraycopy(twin, 0, file, 0, indexStart(file));
    assertCorrupt(() -> draft.extract(opens, OutputStream.nullOutputStream()));

    Ingested own = twin(1, "");
    byte[] whole = own.drafts().getFirst();
    System.arraycopy(twin(2, "").drafts().getFirst(), 0, whole, 0, indexStart(whole));
    assertCorrupt(() ->
        Draft.of(MemorySegment.ofArray(whole))
            .seal(own.plan().chunk(0), List.of(), OutputStream.nullOutputStream()));
  }

  /** Its root is left open above a finished tile, which has all the values. */
  private static byte[] unfinishedDraft(int seed) {
    Documents document = withValues(seed, "");
    IntStream.range(0, 20_000).forEach(_ -> document.open("q").close());
    List<Token> tokens = document.finish();
    return Ingested.of(tokens, TileLimits.ofRows(8_000), tokens.size() - 2).drafts().getFirst();
  }

  private static int indexStart(byte[] file) {
    return file.length - 4 - Bytes.getInt(file, file.length - 4);
  }

  @Test
  void aChunkWithoutTablesIsCheckedAsAWhole() throws IOException {
    byte[] file = released(1);
    assertThat(values(open(file))).contains("1000", "2999");
    System.arraycopy(released(2), 0, file, 0, endOfTiles(file));
    assertCorrupt(() -> values(open(file)));
  }

  @Test
  void aChunkWithoutTablesIsNotReadOnceItHasChanged() throws IOException {
    byte[] file = released(1);
    Piece piece = open(file);
    assertThat(values(piece)).contains("1000", "2999");
    System.arraycopy(released(2), 0, file, 0, endOfTiles(file));
    assertCorrupt(() -> values(piece));
  }

  @Test
  void aChunkWithTablesDoesNotReadATwinsParts() throws IOException {
    byte[] file = withTables(1);
    Piece piece = open(file);
    assertThat(values(piece)).contains("1000", "2999");
    System.arraycopy(withTables(2), 0, file, 0, endOfTiles(file));
    assertCorrupt(() -> values(piece));
  }

  /** A twin as release a5670f57 stored it. */
  private static byte[] withTables(int seed) throws IOException {
    return Files.readAllBytes(Path.of("src/test/resources/twins", seed + "-tables.chunk"));
  }

  /** A twin as build 65baa26b stored it. */
  private static byte[] released(int seed) throws IOException {
    return Files.readAllBytes(Path.of("src/test/resources/twins", seed + ".chunk"));
  }

  private static Ingested twin(int seed, String prefix) {
    return Ingested.of(withValues(seed, prefix).finish(), TileLimits.DEFAULT);
  }

  private static Documents withValues(int seed, String prefix) {
    List<Integer> numbers = new ArrayList<>(IntStream.range(1_000, 3_000).boxed().toList());
    Collections.shuffle(numbers, new Random(seed));
    Documents document = new Documents().open("r");
    numbers.forEach(number -> document.open("p").attribute("v", prefix + number).close());
    return document;
  }

  private static int endOfTiles(byte[] chunk) {
    return new BlobFile(MemorySegment.ofArray(chunk), StoredFormat.CHUNK).index().readCount();
  }

  private static Piece open(byte[] chunk) {
    return ChunkFile.open(MemorySegment.ofArray(chunk)).piece(0);
  }

  private static List<String> values(Piece piece) {
    Tile tile = piece.tile(0);
    return Arrays.asList(ColumnChecks.strings(tile.attribute("v"), tile.rows()));
  }

  private static void assertCorrupt(Runnable use) {
    assertThatThrownBy(use::run)
        .isInstanceOfSatisfying(
            SpinecutException.class,
            e -> assertThat(e.kind()).isEqualTo(SpinecutException.Kind.CORRUPT));
  }
}
