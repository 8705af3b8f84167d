package io.spinecut.cli;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.client.ApiException;
import io.spinecut.client.DocumentVersion;
import io.spinecut.client.JsonObject;
import io.spinecut.client.Parts;
import io.spinecut.client.Request;
import io.spinecut.client.Source;
import io.spinecut.client.SpinecutClient;
import io.spinecut.client.Upload;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.formats.Exporter;
import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import io.spinecut.synthetic.Notation;
import io.spinecut.synthetic.Shape;
import io.spinecut.synthetic.SyntheticDocument;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.io.UncheckedIOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The client, the upload routes and the workers together. */
final class UploadTest {
  private static final int MB = 1 << 20;
  private static final String ITEMS = "<a w='1'>x</a>\n".repeat(4 * MB / 15);

  private final Path dir;
  private final StorageRig rig;
  private final SpinecutClient client;

  UploadTest(@TempDir Path dir) {
    this.dir = dir;
    this.rig = new StorageRig(dir, 5);
    this.client = rig.client(StorageRig.TOKEN);
  }

  @AfterEach
  void stop() {
    rig.close();
  }

  @ParameterizedTest
  @CsvSource({"CHAIN,JSON,4", "CATERPILLAR,XML,3", "THREADS,JSON,2", "RECORDS,XML,1"})
  void rangesSentSideBySideMakeTheSameDocument(Shape shape, Notation notation, int connections)
      throws IOException {
    byte[] source = generate(shape, notation);
    var counted = new Counted(source, _ -> {});
    client.ingest(
        Upload.of("d", notation.toString(), counted).withParts(new Parts(0, 1, connections)));
    assertStored(source, Format.parse(notation.toString()));
    assertThat(counted.read.get())
        .as("no range was sent twice")
        .isLessThan(source.length + (2 + 5L * connections) * MB);
  }

  @Test
  void separateUploadersAllGetTheOneVersion() throws IOException {
    byte[] source = generate(Shape.CHAIN, Notation.JSON);
    Upload upload = Upload.of("d", "json", new Counted(source, _ -> {}));
    List<CompletableFuture<DocumentVersion>> uploaders =
        Stream.of(0, 1, 2)
            .map(index -> upload.withParts(new Parts(index, 3, 1)))
            .map(part ->
                CompletableFuture.supplyAsync(
                    () -> client.ingest(part), Thread::startVirtualThread))
            .toList();
    assertThat(uploaders).map(uploader -> uploader.join().version()).containsOnly(1L);
    assertThat(rig.catalog.versions("d")).hasSize(1);
    assertStored(source, Format.JSON);
  }

  @Test
  void aRangeThatStartsInsideACommentIsSentAgain() throws IOException {
    byte[] source = ("<r>" + ITEMS + "<!--" + ITEMS + "-->" + ITEMS + "</r>").getBytes(UTF_8);
    client.ingest(
        Upload.of("d", "xml", new Counted(source, _ -> {})).withParts(new Parts(0, 1, 2)));
    assertStored(source, Format.XML);
  }

  /** More of the value is left than a coordinator reads out before it replies. */
  @Test
  void aRangeThatStartsInsideAHugeValueIsSavedFromItsEnd() throws IOException {
    String before = "<r>" + ITEMS + "x".repeat(80 * MB);
    byte[] source = (before + ITEMS + "</r>").getBytes(UTF_8);
    Request range = new Request("PUT", "uploads", interrupt(source, 4 * MB));
    byte[] body = Arrays.copyOfRange(source, 5 * MB, source.length);
    JsonObject status = client.call(range.parameter("offset", 5 * MB).bytes(body));

    JsonObject last = status.objects("saved").getLast();
    long seamBytes = 32 << 10; // A range chooses its first cut within a sixteenth of a slice.
    assertThat(last.number("start") - before.length()).isBetween(0L, seamBytes + 20);
    assertThat(last.number("end")).isEqualTo(source.length);
    client.ingest(Upload.of("d", "xml", new Counted(source, _ -> {})).withId("key"));
    assertStored(source, Format.XML);
  }

  @Test
  void aSourceThatCannotBeSplitGoesByOneConnection() throws IOException {
    byte[] source = ("<r>" + ITEMS + "é</r>").getBytes(UTF_16);
    client.ingest(
        Upload.of("d", "xml", new Counted(source, _ -> {})).withParts(new Parts(0, 1, 3)));
    assertStored(source, Format.XML);
  }

  @Test
  void anInterruptedUploadGoesOnFromWhatIsSavedAndOnlyWithTheSameSource() throws Exception {
    byte[] source = generate(Shape.CATERPILLAR, Notation.XML);
    String id = interrupt(source, 9 * MB);

    byte[] edited = source.clone();
    edited[5 * MB]++;
    assertThatThrownBy(
            () -> client.ingest(Upload.of("d", "xml", new Counted(edited, _ -> {})).withId("key")))
        .isInstanceOfSatisfying(
            ApiException.class, e -> assertThat(e.code()).isEqualTo("SOURCE_CHANGED"));
    byte[] dtd = "<!ATTLIST a x CDATA 'y'>".getBytes(UTF_8);
    assertThatThrownBy(() ->
            client.ingest(new Upload("key", "d", "xml", new Counted(source, _ -> {}), dtd, null)))
        .hasMessageContaining("another format or DTD");
    assertThatThrownBy(() -> rig.client("eve").call(new Request("GET", "uploads", id)))
        .isInstanceOfSatisfying(ApiException.class, e -> assertThat(e.status()).isEqualTo(404));

    AtomicLong firstSent = new AtomicLong();
    Upload again = Upload.of("d", "xml", Source.of(new ByteArrayInputStream(source))).withId("key");
    assertThat(client.ingest(again, sent -> firstSent.compareAndSet(0, sent)).version())
        .isEqualTo(1);
    assertThat(firstSent.get()).isGreaterThan(8 * MB);
    assertStored(source, Format.XML);
  }

  @ParameterizedTest
  @CsvSource({"UTF-8,1", "UTF-8,3", "UTF-16,1"})
  void aCommittedIdTakesItsOwnSourceAndNoOther(Charset charset, int connections) throws Exception {
    String text = "<r>" + ITEMS + "é</r>";
    byte[] source = text.getBytes(charset);
    Upload first = Upload.of("d", "xml", new Counted(source, _ -> {})).withId("key");
    client.ingest(first.withParts(new Parts(0, 1, connections)));
    List<Function<byte[], DocumentVersion>> ways =
        List.of(
            bytes -> put(bytes),
            bytes -> put(gzip(bytes)),
            bytes -> again(new Counted(bytes, _ -> {}), Parts.WHOLE),
            bytes -> again(new Counted(gzip(bytes), _ -> {}), Parts.WHOLE),
            bytes -> again(new Counted(bytes, _ -> {}), new Parts(0, 1, 3)),
            bytes -> again(new Counted(bytes, _ -> {}), new Parts(0, 4, 1)),
            bytes -> again(Source.of(new ByteArrayInputStream(bytes)), Parts.WHOLE));
    for (var way : ways) {
      assertThat(way.apply(source).version()).isEqualTo(1);
      for (String other : List.of(text.replace('é', 'è'), text + "\n", "<r/>", "")) {
        assertChanged(() -> way.apply(other.getBytes(charset)));
      }
    }
    assertChanged(() -> client.ingest(Upload.of("d", "json", first.source()).withId("key")));
    Path file = Files.write(dir.resolve("d.xml.gz"), gzip(source));
    assertThat(rig.shell().output("ingest", "d", file.toString(), "--id", "key"))
        .startsWith("d version 1:");
    Files.write(file, gzip(text.replace('é', 'è').getBytes(charset)));
    assertThat(rig.shell().error(1, "ingest", "d", file.toString(), "--id", "key"))
        .contains("other bytes");
    assertThat(rig.shell().withInput("<r/>").error(1, "ingest", "d", "-", "--id", "key"))
        .contains("other bytes");
    assertThat(rig.catalog.versions("d")).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"1", "3"})
  void anUploadThatARivalCommitsMeanwhileIsRefused(int connections) {
    byte[] source = ("<r>" + ITEMS + ITEMS + "a</r>").getBytes(UTF_8);
    AtomicBoolean fired = new AtomicBoolean();
    LongConsumer rival =
        position -> {
          if (position > 7 * MB && !fired.getAndSet(true)) {
            put(("<r>" + ITEMS + ITEMS + "b</r>").getBytes(UTF_8));
          }
        };
    assertChanged(() -> again(new Counted(source, rival), new Parts(0, 1, connections)));
  }

  @ParameterizedTest
  @CsvSource({"1", "3"})
  void rangesOfTwoSourcesMakeNoVersion(int connections) {
    byte[] source = ("<r>" + ITEMS + ITEMS + ITEMS + "a</r>").getBytes(UTF_8);
    byte[] other = ("<r>" + ITEMS + ITEMS + ITEMS + "b</r>").getBytes(UTF_8);
    AtomicBoolean fired = new AtomicBoolean();
    LongConsumer rival =
        _ -> {
          if (!fired.getAndSet(true)) {
            Request tail = new Request("PUT", "uploads", interrupt(other, 4 * MB));
            byte[] body = Arrays.copyOfRange(other, 7 * MB, other.length);
            client.call(tail.parameter("offset", 7 * MB).bytes(body));
          }
        };
    assertChanged(() -> again(new Counted(source, rival), new Parts(0, 1, connections)));
    assertThat(rig.catalog.documents()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"UTF-8", "UTF-16LE"})
  void aSourceWithTheSameLengthAndChecksumIsAnother(Charset charset) {
    List<byte[]> twins = twins("<r>" + ITEMS, "</r>", charset);
    byte[] source = twins.getFirst();
    byte[] other = twins.getLast();
    String id = interrupt(source, MB);
    JsonObject status = client.call(new Request("PUT", "uploads", id).bytes(source));
    Request commit =
        new Request("POST", "uploads", id, "commit")
            .parameter("sourceCrc32c", status.number("sourceCrc32c"))
            .parameter("sourceDigest", "0".repeat(64))
            .bytes(new byte[0]);
    List<Function<byte[], DocumentVersion>> ways =
        List.of(
            bytes -> again(new Counted(bytes, _ -> {}), Parts.WHOLE),
            bytes -> again(new Counted(bytes, _ -> {}), new Parts(0, 1, 3)),
            bytes -> again(Source.of(new ByteArrayInputStream(bytes)), Parts.WHOLE));

    ways.forEach(way -> assertChanged(() -> way.apply(other)));
    assertChanged(() -> new DocumentVersion(client.call(commit)));
    assertThat(rig.catalog.documents()).isEmpty();

    ways.forEach(way -> assertThat(way.apply(source).version()).isEqualTo(1));
    ways.forEach(way -> assertChanged(() -> way.apply(other)));
    assertChanged(() -> put(other));
    assertChanged(() -> new DocumentVersion(client.call(commit)));
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "true, true"})
  void aFileThatIsRewrittenLeavesNoVersionAndNoDrafts(boolean renamed, boolean sameBytes)
      throws IOException {
    String text = "<r>" + ITEMS.repeat(3) + "</r>";
    Path file = Files.writeString(dir.resolve("feed.xml"), text);
    Files.setLastModifiedTime(file, FileTime.fromMillis(0));
    AtomicBoolean fired = new AtomicBoolean();
    LongConsumer rewriter =
        sent -> {
          if (sent > 6 * MB && !fired.getAndSet(true)) {
            try {
              Path now = renamed ? Files.move(file, dir.resolve("feed.old")) : file;
              Files.writeString(now, sameBytes ? text : text.replace('x', 'y'), WRITE);
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          }
        };
    Upload upload = Upload.of("d", "xml", Source.of(file));
    if (sameBytes) {
      assertThat(client.ingest(upload, rewriter).version()).isEqualTo(1);
    } else {
      assertChanged(() -> client.ingest(upload, rewriter));
      assertThat(rig.catalog.documents()).isEmpty();
    }
    assertThat(rig.catalog.uploadsWithFiles()).isEmpty();
  }

  @Test
  void norDoesAFileThatCannotBeUnpacked() throws IOException {
    byte[] packed = gzip(("<r>" + ITEMS + "</r>").getBytes(UTF_8));
    Path file = Files.write(dir.resolve("cut.xml.gz"), Arrays.copyOf(packed, packed.length - 99));
    assertThat(rig.shell().error(1, "ingest", "d", file.toString())).contains("BAD_COMPRESSION");
    assertThat(rig.catalog.uploadsWithFiles()).isEmpty();
  }

  @Test
  void aSourceWhoseFirstTagOutrunsEveryRangeGoesByOneConnection() {
    byte[] source = ("<r a='" + "&amp;".repeat(11 * MB) + "'>" + ITEMS + "</r>").getBytes(UTF_8);
    assertThat(again(new Counted(source, _ -> {}), new Parts(0, 1, 2)).version()).isEqualTo(1);
  }

  @Test
  void aDtdWithTheSameChecksumIsAnother() {
    List<byte[]> dtds = twins("<!ATTLIST r a CDATA '", "'>", UTF_8);
    Source source = new Counted("<r/>".getBytes(UTF_8), _ -> {});
    client.ingest(new Upload("key", "d", "xml", source, dtds.getFirst(), null));
    assertChanged(() -> client.ingest(new Upload("key", "d", "xml", source, dtds.getLast(), null)));
  }

  /** Two texts with one CRC-32C, which differ in 16 digits. */
  private static List<byte[]> twins(String before, String after, Charset charset) {
    Map<Long, String> seen = new HashMap<>();
    SplittableRandom random = new SplittableRandom(1);
    while (true) {
      String digits = HexFormat.of().toHexDigits(random.nextLong());
      CRC32C checksum = new CRC32C();
      checksum.update(digits.getBytes(charset));
      if (seen.put(checksum.getValue(), digits) instanceof String twin) {
        return Stream.of(digits, twin).map(it -> (before + it + after).getBytes(charset)).toList();
      }
    }
  }

  @Test
  void aCommitMayInsistOnItsSource() {
    byte[] source = ("<r>" + ITEMS + "</r>").getBytes(UTF_8);
    String id = interrupt(source, MB);
    long checksum =
        client.call(new Request("PUT", "uploads", id).bytes(source)).number("sourceCrc32c");
    LongFunction<DocumentVersion> commit =
        expected -> {
          Request request = new Request("POST", "uploads", id, "commit").bytes(new byte[0]);
          return new DocumentVersion(client.call(request.parameter("sourceCrc32c", expected)));
        };
    assertChanged(() -> commit.apply(checksum ^ 1));
    assertThat(commit.apply(checksum).version()).isEqualTo(1);
  }

  @Test
  void anUploaderWithAnotherFileIsRefusedBeforeItSends() throws IOException {
    byte[] source = ("<r>" + ITEMS + ITEMS + "</r>").getBytes(UTF_8);
    byte[] other = ("<r>" + ITEMS + ITEMS.replace('1', '2') + "</r>").getBytes(UTF_8);
    Upload first = Upload.of("d", "xml", new Counted(source, _ -> {})).withId("key");
    assertThatThrownBy(() ->
            client.ingest(
                first.withParts(new Parts(0, 2, 1)),
                _ -> {
                  throw new IllegalStateException("the first uploader dies");
                }))
        .hasMessageContaining("dies");
    assertChanged(() -> again(new Counted(other, _ -> {}), new Parts(1, 2, 1)));
    client.ingest(first);
    assertStored(source, Format.XML);
  }

  /**
   * The files differ in one byte of each part, and no sample has either. Each is too far from its
   * part's end for the other uploader to send it, which would rightly make a version of one file.
   */
  @Test
  void uploadersWhoseFilesBarelyDifferMakeNoVersion() {
    String half = ITEMS + "<b>%d</b>" + ITEMS.repeat(2) + ITEMS.substring(0, 15 * 100_000);
    String text = "<r>" + half + half + "</r>";
    List<CompletableFuture<DocumentVersion>> uploaders =
        Stream.of(0, 1)
            .map(index -> {
              var source = new Counted(text.formatted(index, index).getBytes(UTF_8), _ -> {});
              return CompletableFuture.supplyAsync(
                  () -> again(source, new Parts(index, 2, 1)), Thread::startVirtualThread);
            })
            .toList();
    for (var uploader : uploaders) {
      assertThatThrownBy(uploader::join).hasMessageContaining("other bytes were saved");
    }
    assertThat(rig.catalog.documents()).isEmpty();
  }

  @Test
  void abortingTwiceIsAbortingOnce() {
    String id = interrupt(("<r>" + ITEMS).getBytes(UTF_8), MB);
    Request abort = new Request("DELETE", "uploads", id);
    assertThat(client.call(abort).toString()).isEqualTo(client.call(abort).toString());
    assertThat(rig.catalog.upload(id).orElseThrow().getState().name()).isEqualTo("ABORTED");
  }

  /** The pipe flows until it is seen on the coordinator that was busy when it began. */
  @Test
  @Timeout(120)
  void aPipeTakesTheIdleCoordinatorAndLeavesItWhenItGetsCrowded() throws Exception {
    String id = interrupt(("<r>" + ITEMS).getBytes(UTF_8), MB);
    byte[] block = ("<a>" + "x".repeat(MB) + "</a>").getBytes(UTF_8);
    AtomicBoolean flowing = new AtomicBoolean(true);
    AtomicLong blocks = new AtomicLong();
    InputStream endless =
        new Pieces(() -> flowing.get() && blocks.incrementAndGet() > 0 ? block : new byte[0]);
    Upload piped = Upload.of("piped", "xml", Source.of(inRoot(endless)));

    CompletableFuture<Void> firstCrowd = crowd(0, id);
    awaitTransfers(0, id, 2);
    var upload =
        CompletableFuture.supplyAsync(() -> client.ingest(piped), Thread::startVirtualThread);
    while (blocks.get() < 8 && !upload.isDone()) {
      Thread.sleep(20);
    }
    awaitTransfers(1, id, 1);
    firstCrowd.complete(null);
    awaitTransfers(0, id, 0);
    CompletableFuture<Void> secondCrowd = crowd(1, id);
    awaitTransfers(0, id, 1);
    flowing.set(false);
    secondCrowd.complete(null);

    assertThat(upload.join().version()).isEqualTo(1);
    try (InputStream stored = client.export("piped", null)) {
      assertThat(stored.transferTo(OutputStream.nullOutputStream()))
          .isEqualTo(blocks.get() * block.length + "<r></r>\n".length());
    }
  }

  private static InputStream inRoot(InputStream content) {
    return new SequenceInputStream(
        new ByteArrayInputStream("<r>".getBytes(UTF_8)),
        new SequenceInputStream(content, new ByteArrayInputStream("</r>".getBytes(UTF_8))));
  }

  /** Holds two transfers open on a coordinator until the result is completed. */
  private CompletableFuture<Void> crowd(int coordinator, String id) {
    CompletableFuture<Void> over = new CompletableFuture<>();
    byte[] head = ("<r>" + ITEMS).getBytes(UTF_8);
    Supplier<byte[]> held = () -> over.thenApply(_ -> new byte[0]).join();
    for (int count = 0; count < 2; count++) {
      Request range = new Request("PUT", "uploads", id).parameter("stop", 2L * head.length);
      range.stream(() -> new SequenceInputStream(new ByteArrayInputStream(head), new Pieces(held)));
      Thread.startVirtualThread(() -> rig.clientOf(coordinator).call(range));
    }
    return over;
  }

  private void awaitTransfers(int coordinator, String id, int count) throws InterruptedException {
    SpinecutClient only = rig.clientOf(coordinator);
    Request status = new Request("GET", "uploads", id);
    while (only.call(status).object("coordinator").number("transfers") != count) {
      Thread.sleep(20);
    }
  }

  private DocumentVersion again(Source source, Parts parts) {
    return client.ingest(Upload.of("d", "xml", source).withId("key").withParts(parts));
  }

  private DocumentVersion put(byte[] body) {
    Request request = new Request("PUT", "documents", "d").header("Idempotency-Key", "key");
    return new DocumentVersion(client.call(request.bytes(body)));
  }

  private static void assertChanged(Supplier<DocumentVersion> upload) {
    assertThatThrownBy(upload::get)
        .isInstanceOfSatisfying(
            ApiException.class,
            e -> assertThat(e.status() + e.code()).isEqualTo("409SOURCE_CHANGED"));
  }

  private static byte[] gzip(byte[] bytes) {
    var packed = new ByteArrayOutputStream();
    try (var out = new GZIPOutputStream(packed)) {
      out.write(bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return packed.toByteArray();
  }

  /** Sends a prefix as a client that then dies would, and returns the upload's ID. */
  private String interrupt(byte[] source, int length) {
    Request begin =
        new Request("POST", "uploads").parameter("document", "d").header("Idempotency-Key", "key");
    String id = client.call(begin.bytes(new byte[0])).text("upload");
    Request range = new Request("PUT", "uploads", id).parameter("stop", source.length);
    JsonObject status = client.call(range.bytes(Arrays.copyOf(source, length)));
    assertThat(status.text("state")).isEqualTo("open");
    return id;
  }

  @Test
  void twoWorkersAndACoordinatorMayDieOnTheWay() throws IOException {
    byte[] source = generate(Shape.CATERPILLAR, Notation.XML);
    AtomicBoolean fired = new AtomicBoolean();
    LongConsumer fault =
        position -> {
          if (position > 10 * MB && !fired.getAndSet(true)) {
            rig.workers.get(0).close();
            rig.workers.get(3).close();
            rig.coordinators.getFirst().close();
          }
        };
    client.ingest(Upload.of("d", "xml", new Counted(source, fault)).withParts(new Parts(0, 1, 2)));
    assertThat(fired).isTrue();
    assertStored(source, Format.XML);
  }

  @Test
  void theFirstErrorIsReportedHoweverTheSourceIsSent() {
    String text = "<r><s>" + ITEMS + ITEMS + "</t>" + ITEMS + "<<" + ITEMS + "</r>";
    byte[] source = text.getBytes(UTF_8);
    String first = Integer.toString(text.indexOf("</t>"));
    String line = Long.toString(1 + 2 * ITEMS.lines().count());
    Upload upload = Upload.of("d", "xml", new Counted(source, _ -> {}));
    assertThatThrownBy(() -> client.ingest(upload.withParts(new Parts(0, 1, 3))))
        .hasMessageContainingAll(first, line);
    assertThatThrownBy(() -> client.call(new Request("PUT", "documents", "d").bytes(source)))
        .hasMessageContainingAll(first, line);
    assertThat(rig.shell().withInput(text).error(1, "ingest", "d", "-")).contains(first, line);
    assertThat(rig.shell().error(1, "ingest", "d", "-")).isNotBlank();
    assertThat(rig.catalog.documents()).isEmpty();
  }

  @Test
  void compressedSourcesAndDtdsWorkFromTheCommandLineAndTheLibrary() throws IOException {
    Path packed = dir.resolve("d.xml.gz");
    try (var out = new GZIPOutputStream(Files.newOutputStream(packed))) {
      out.write(("<!DOCTYPE r SYSTEM 'r.dtd'><r>" + ITEMS + "&who;</r>").getBytes(UTF_8));
    }
    Path dtd = Files.writeString(dir.resolve("r.dtd"), "<!ENTITY who 'Zo&#235;'>");
    Shell shell = rig.shell();
    for (int repeat = 0; repeat < 2; repeat++) {
      assertThat(
              shell.output(
                  "ingest", "d", packed.toString(), "--dtd", dtd.toString(), "--id", "one"))
          .startsWith("d version 1:");
    }
    client.ingest(new Upload("two", "d", "xml", Source.of(packed), Files.readAllBytes(dtd), 1L));
    assertThat(shell.output("export", "d", "--version", "1").strip()).endsWith("Zoë</r>");
    assertThat(shell.output("export", "d", "--version", "2").strip()).endsWith("Zoë</r>");
    assertThat(shell.error(1, "ingest", "d", packed.toString(), "--if-version", "1"))
        .contains("latest version");
    assertThat(
            shell.output(
                "ingest", "d", packed.toString(), "--dtd", dtd.toString(), "--connections", "3"))
        .startsWith("d version 3:");
  }

  @Test
  void anExportThatLosesItsChunksFailsRatherThanEndsEarly() throws IOException {
    client.ingest(
        Upload.of("d", "xml", new Counted(generate(Shape.BALANCED, Notation.XML), _ -> {})));
    var placement =
        rig.catalog.placement(rig.catalog.versions("d").getFirst().getUploadId()).orElseThrow();
    for (Member worker : rig.catalog.members()) {
      if (placement
          .getGroups(placement.getChunkGroups(15))
          .getDisksList()
          .contains(worker.getDiskId())) {
        String holding = placement.getUploadId() + "-" + placement.getChunkGroups(15) + "-0";
        try (var files =
            Files.newDirectoryStream(
                dir.resolve(worker.getId(), "holdings", holding), "chunk-15-*")) {
          for (Path file : files) {
            Files.write(file, new byte[(int) Files.size(file)]);
          }
        }
      }
    }
    assertThat(rig.shell().run("export", "d").status()).isEqualTo(75);
  }

  private static byte[] generate(Shape shape, Notation notation) {
    return SyntheticDocument.ofSize(shape, notation, 14 * MB, 0, 7).toBytes();
  }

  private void assertStored(byte[] source, Format format) throws IOException {
    var expected = new ByteArrayOutputStream();
    try (LocalDocument local = LocalIngest.inMemory(source, IngestOptions.of(format));
        InputStream stored = client.export("d", null)) {
      Exporter.export(local.manifest(), local.chunks()::get, expected);
      assertThat(Arrays.mismatch(stored.readAllBytes(), expected.toByteArray())).isEqualTo(-1);
    }
  }

  /** A stream of pieces that are made as they are read. An empty one ends it. */
  private static final class Pieces extends InputStream {
    private final Supplier<byte[]> next;
    private ByteArrayInputStream piece = new ByteArrayInputStream(new byte[0]);

    Pieces(Supplier<byte[]> next) {
      this.next = next;
    }

    @Override
    public int read() {
      return current().read();
    }

    @Override
    public int read(byte[] into, int at, int length) {
      return current().read(into, at, length);
    }

    private ByteArrayInputStream current() {
      if (piece.available() == 0) {
        piece = new ByteArrayInputStream(next.get());
      }
      return piece;
    }
  }

  /** A source that counts what is read of it, and tells an observer where. */
  private record Counted(byte[] bytes, LongConsumer observer, AtomicLong read) implements Source {
    Counted(byte[] bytes, LongConsumer observer) {
      this(bytes, observer, new AtomicLong());
    }

    @Override
    public InputStream open(long offset) {
      return new ByteArrayInputStream(bytes, (int) offset, bytes.length - (int) offset) {
        @Override
        public synchronized int read(byte[] into, int at, int length) {
          int count = super.read(into, at, length);
          read.addAndGet(Math.max(0, count));
          observer.accept(pos);
          return count;
        }
      };
    }

    @Override
    public OptionalLong size() {
      return OptionalLong.of(bytes.length);
    }
  }
}
