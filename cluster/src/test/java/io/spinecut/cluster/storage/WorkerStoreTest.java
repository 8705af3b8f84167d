package io.spinecut.cluster.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.cluster.storage.proto.Holding;
import io.spinecut.cluster.storage.proto.Target;
import io.spinecut.formats.Format;
import io.spinecut.formats.SliceReport;
import io.spinecut.formats.Splitter;
import io.spinecut.tree.Chunk;
import io.spinecut.tree.TileLimits;
import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.file.BlobFile;
import io.spinecut.tree.file.StoredFormat;
import io.spinecut.tree.format.NodeDigest;
import io.spinecut.tree.spine.SpinePlan;
import io.spinecut.tree.write.Draft;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** On the real file system. */
final class WorkerStoreTest {
  private final Path dir;
  private final WorkerStore store;
  private final Target target;
  private final byte[] content = sealedChunk("<a><b/><c/></a>");
  private final FileName name = FileName.of(FileName.Kind.CHUNK, 0, content);

  WorkerStoreTest(@TempDir Path dir) throws IOException {
    this.dir = dir;
    this.store = open(0);
    this.target = Holdings.target(store.diskId(), Holdings.of("ab", 2, 0));
    store.write(target, name, out -> out.write(content));
  }

  @Test
  void aDiskKeepsItsIdUntilItIsWiped() throws IOException {
    assertThat(open(0).diskId()).isEqualTo(store.diskId());
    Files.delete(dir.resolve("disk-id"));
    assertRefused("WRONG_DISK", () -> store.missing(target, List.of(name)));
    assertThat(store.inventory().getAcceptsData()).isFalse();
    WorkerStore anew = open(0);
    assertRefused("WRONG_DISK", () -> anew.missing(target, List.of(name)));
  }

  @Test
  void aWorkerWhoseHoldingsAreDeletedTakesCopiesAgain() throws IOException {
    Files.move(dir.resolve(WorkerStore.HOLDINGS), dir.resolve("gone"));
    assertThat(store.missing(target, List.of(name))).containsExactly(name);

    store.write(target, name, out -> out.write(content));

    assertThat(store.missing(target, List.of(name))).isEmpty();
  }

  @Test
  void aChunkStaysMappedUntilItsLastReaderLetsGo() {
    OpenChunk reader = store.open("ab", 0, name.checksum());
    Chunk chunk = reader.chunk();
    store.drop(target);
    assertRefused("NO_COPY", () -> store.open("ab", 0, name.checksum()));
    assertThat(read(chunk)).isPositive();
    reader.close();
    assertThatThrownBy(() -> read(chunk)).isInstanceOf(IllegalStateException.class);
  }

  @Test
  void aFileThatShrinksUnderItsMappingIsSetAside() {
    Path file = dir.resolve("holdings/ab-2-0/" + name);
    assertRefused(
        "CORRUPT_COPY",
        () ->
            store.withMapped(
                target.getHolding(),
                name,
                bytes -> {
                  assertThatCode(() -> Files.write(file, new byte[0])).doesNotThrowAnyException();
                  return Arrays.toString(bytes.toArray(ValueLayout.JAVA_BYTE));
                }));
    assertThat(store.corruptCopies()).isEqualTo(1);
  }

  @Test
  void soIsOneThatAReadFindsShort() throws IOException {
    Files.write(dir.resolve("holdings/ab-2-0/" + name), new byte[1]);
    assertRefused("CORRUPT_COPY", () -> store.read(target.getHolding(), name, 0, 100));
    assertThat(store.corruptCopies()).isOne();
    assertThat(store.files(target.getHolding())).isEmpty();
  }

  @Test
  void anotherAttemptsChunkIsNotMistakenForThisOne() {
    assertRefused("NO_COPY", () -> store.open("ab", 0, name.checksum() + 1));
  }

  @Test
  void aCorruptCopyIsSetAsideAndThenReplaced() throws IOException {
    store.reportCorrupt("ab", 0, name.checksum());
    assertThat(store.missing(target, List.of(name))).as("after a false alarm").isEmpty();

    Files.write(dir.resolve("holdings/ab-2-0/" + name), new byte[9], StandardOpenOption.WRITE);
    store.reportCorrupt("ab", 0, name.checksum());
    assertThat(store.missing(target, List.of(name))).containsExactly(name);
    assertThat(store.corruptCopies()).isOne();

    assertRefused(
        "CORRUPT_COPY",
        () -> store.write(target, name, out -> out.write(new byte[content.length])));
    store.write(target, name, out -> out.write(content));
    assertThat(dir.resolve("holdings/ab-2-0").toFile().list()).containsExactly(name.toString());
  }

  @Test
  void aFileThatDoesNotFitMakesTheDiskCountAsFull() {
    FileName huge = new FileName(FileName.Kind.CHUNK, 1, 1L << 58, 0);
    assertThat(store.acceptsData()).isTrue();
    assertRefused("DISK_FULL", () -> store.write(target, huge, _ -> {}));
    assertThat(store.acceptsData()).isFalse();
    assertThat(store.read(target.getHolding(), name, 0, 1 << 20)).isEqualTo(content);
  }

  @Test
  void probesAtOnceDoNotFailASoundDisk() {
    Runnable probes = () -> IntStream.range(0, 100).forEach(_ -> store.probe());
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      IntStream.range(0, 16).forEach(_ -> threads.execute(probes));
    }
    assertThat(store.faults()).isZero();
  }

  @Test
  void aDraftThatAnEarlierReleaseAddedAChunkToStaysWhole() throws IOException {
    FileName draft = writeDraft();
    Files.write(draftPath(draft), ascii("+chunk"), StandardOpenOption.APPEND);
    Holding drafts = Holdings.drafts("ab");
    assertThat(store.check(drafts, draft, _ -> {})).isTrue();
    assertThat(store.scrub(drafts, draft, _ -> {})).isTrue();
    assertThat(store.missing(Holdings.target(store.diskId(), drafts), List.of(draft))).isEmpty();
  }

  @Test
  void aDraftIsMappedWithoutTheChunkThatSharesItsFile() throws IOException {
    byte[] bytes = tokenize("<a/>").bytes;
    Holding drafts = Holdings.drafts("ab");
    Target folder = Holdings.target(store.diskId(), drafts);
    FileName draft = store.write(folder, FileName.Kind.DRAFT, 0, out -> out.write(bytes));
    Files.write(draftPath(draft), ascii("+chunk"), StandardOpenOption.APPEND);
    assertThat(store.withMapped(drafts, draft, MemorySegment::byteSize)).isEqualTo(draft.length());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anotherChunkUnderThisOnesNameIsRefused(boolean mappedBefore) throws IOException {
    byte[] twin = sealedChunk("<a><b/><d/></a>");
    assertThat(twin).hasSameSizeAs(content);
    if (mappedBefore) {
      store.open("ab", 0, name.checksum()).close();
    }
    Files.write(chunkPath(name), twin, StandardOpenOption.WRITE);
    assertThatThrownBy(() -> store.open("ab", 0, name.checksum()))
        .isInstanceOfSatisfying(SpinecutException.class, e -> assertThat(e.retryable()).isTrue());
    store.reportCorrupt("ab", 0, name.checksum());
    assertThat(store.missing(target, List.of(name))).containsExactly(name);
  }

  /** Values carry checksums of their own, and without a salt a file's CRC-32C is blind to them. */
  @Test
  void anotherChunksValuesAreNeitherKeptByTheScrubNorCopied() throws IOException {
    Path twins = Path.of("../tree/src/test/resources/twins");
    byte[] own = Files.readAllBytes(twins.resolve("1-tables.chunk"));
    byte[] mixed = withBodyOf(Files.readAllBytes(twins.resolve("2-tables.chunk")), own);
    FileName file = store.write(target, FileName.Kind.CHUNK, 1, out -> out.write(own));
    assertThat(mixed).isNotEqualTo(own);
    assertThat(FileName.of(FileName.Kind.CHUNK, 1, mixed)).isEqualTo(file);
    assertNeitherKeptNorCopied(file, mixed);
  }

  @Test
  void anotherSaltedChunksValuesAreNeitherKeptByTheScrubNorCopied() throws IOException {
    byte[] own = sealedChunk(values(1));
    FileName file = store.write(target, FileName.Kind.CHUNK, 1, out -> out.write(own));
    assertNeitherKeptNorCopied(file, withBodyOf(sealedChunk(values(2)), own));
  }

  private void assertNeitherKeptNorCopied(FileName file, byte[] mixed) throws IOException {
    assertRefused("CORRUPT_COPY", () -> store.write(target, file, out -> out.write(mixed)));
    assertThat(store.scrub(target.getHolding(), file, _ -> {})).isTrue();
    Files.write(chunkPath(file), mixed);
    assertThat(store.scrub(target.getHolding(), file, _ -> {})).isFalse();
  }

  @Test
  void anotherChunksValuesAreNotReadByAQuery() throws IOException {
    byte[] own = sealedChunk(values(1));
    FileName file = store.write(target, FileName.Kind.CHUNK, 1, out -> out.write(own));
    Files.write(chunkPath(file), withBodyOf(sealedChunk(values(2)), own));
    assertThatThrownBy(
            () -> {
              try (OpenChunk opened = store.open("ab", 1, file.checksum())) {
                var _ = NodeDigest.of(opened.bytes(), () -> {});
              }
            })
        .isInstanceOf(SpinecutException.class);
  }

  @Test
  void aFileWhoseIndexHasNoSecondChecksumIsSound() throws IOException {
    Map<FileName.Kind, byte[]> files =
        Map.of(FileName.Kind.CHUNK, content, FileName.Kind.DRAFT, tokenize("<a/>").bytes);
    files.forEach((kind, with) -> {
      int start = indexStart(with);
      byte[] without = Arrays.copyOf(with, with.length - 4);
      Bytes.setInt(without, without.length - 4, without.length - 4 - start);
      Bytes.setInt(without, start, Bytes.checksum(without, start + 4, without.length - 4));
      FileName file = FileName.of(kind, 1, without);
      store.write(target, file, out -> out.write(without));
      assertThat(store.check(target.getHolding(), file, _ -> {})).isTrue();
    });
  }

  private static byte[] withBodyOf(byte[] twin, byte[] own) {
    assertThat(twin).hasSameSizeAs(own);
    byte[] mixed = own.clone();
    long tiles = new BlobFile(MemorySegment.ofArray(own), StoredFormat.CHUNK).index().readVarint();
    System.arraycopy(twin, 0, mixed, 0, (int) tiles);
    return mixed;
  }

  private static int indexStart(byte[] file) {
    return file.length - 4 - Bytes.getInt(file, file.length - 4);
  }

  /** The same numbers in another order. */
  private static String values(int seed) {
    List<Integer> numbers = new ArrayList<>(IntStream.range(1_000, 3_000).boxed().toList());
    Collections.shuffle(numbers, new Random(seed));
    return numbers.stream()
        .map(number -> "<p v='" + number + "'/>")
        .collect(Collectors.joining("", "<r>", "</r>"));
  }

  @Test
  void aLinkThatACrashLeftIsNotWrittenThrough() throws IOException {
    FileName draft = writeDraft();
    Files.createLink(dir.resolve("holdings/ab-2-0/partial-1"), draftPath(draft));
    open(0).write(target, name, out -> out.write(content));
    assertThat(draftPath(draft)).hasContent("draft");
  }

  private FileName writeDraft() {
    Target drafts = Holdings.target(store.diskId(), Holdings.drafts("ab"));
    return store.write(drafts, FileName.Kind.DRAFT, 0, out -> out.write(ascii("draft")));
  }

  private Path draftPath(FileName draft) {
    return dir.resolve("holdings/ab-drafts/" + draft);
  }

  private Path chunkPath(FileName chunk) {
    return dir.resolve("holdings/ab-2-0/" + chunk);
  }

  private static byte[] ascii(String text) {
    return text.getBytes(StandardCharsets.US_ASCII);
  }

  @Test
  void aNameFromTheNetworkNeverLeavesTheFolder() {
    assertRefused("BAD_FILE_NAME", () -> FileName.parse("../disk-id"));
    assertRefused("BAD_HOLDING", () -> store.files(Holdings.of("../..", 0, 0)));
  }

  private WorkerStore open(long reserveBytes) throws IOException {
    return WorkerStore.open(new LocalDisk(dir), new Random(), reserveBytes);
  }

  private static int read(Chunk chunk) {
    var tile = chunk.piece(0).tile(0);
    return tile.labels(new int[tile.rows() + 128]).size();
  }

  @SuppressWarnings("ArrayRecordComponent")
  private record Tokenized(byte[] bytes, SliceReport report) {}

  private static Tokenized tokenize(String xml) throws IOException {
    var source = new ByteArrayInputStream(xml.getBytes(StandardCharsets.UTF_8));
    Splitter splitter = Splitter.open(source, Format.XML, null, 1 << 20);
    var draft = new ByteArrayOutputStream();
    SliceReport report =
        splitter
            .prolog()
            .tokenize(Objects.requireNonNull(splitter.next()), draft, TileLimits.DEFAULT);
    return new Tokenized(draft.toByteArray(), report);
  }

  private static byte[] sealedChunk(String xml) throws IOException {
    Tokenized draft = tokenize(xml);
    var chunk = new ByteArrayOutputStream();
    Draft.of(MemorySegment.ofArray(draft.bytes))
        .seal(SpinePlan.of(List.of(draft.report.draft())).chunk(0), List.of(), chunk);
    return chunk.toByteArray();
  }

  private static void assertRefused(String code, ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(SpinecutException.class, e -> assertThat(e.code()).isEqualTo(code));
  }
}
