package io.spinecut.client;

import static io.spinecut.client.FakeCoordinator.error;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.client.FakeCoordinator.Reply;
import io.spinecut.client.FakeCoordinator.Seen;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Sources that change, fail or stall while a coordinator makes the client send them again. */
@Timeout(60)
class UploaderTest {
  private static final Reply BUSY = error(503, "BUSY", true);
  private static final Reply OPEN =
      new Reply(200, "{\"upload\":\"u\",\"state\":\"open\",\"saved\":[],\"checks\":[]}");
  private static final Reply COMMITTED =
      new Reply(200, "{\"upload\":\"u\",\"state\":\"committed\",\"version\":{\"version\":1}}");

  private final Path file;
  private final Path next;

  UploaderTest(@TempDir Path dir) throws IOException {
    file = Files.writeString(dir.resolve("feed"), "\"mon\"\n");
    next = Files.writeString(dir.resolve("next"), "\"tue\"\n");
    Files.setLastModifiedTime(file, FileTime.fromMillis(0));
  }

  @Test
  void aFileThatAnotherReplacesIsSentToItsEnd() throws IOException {
    try (var server = failingOnce(() -> Files.move(next, file, ATOMIC_MOVE))) {
      Source source = Source.of(file);
      ingest(server, source);
      assertThat(bodies(server)).containsExactly("\"mon\"\n", "\"mon\"\n");
      ingest(server, source);
      assertThat(bodies(server)).last().isEqualTo("\"tue\"\n");
    }
  }

  @Test
  void optionsForTablesAreNotSentToAReleaseThatWouldPassOverThem() throws IOException {
    try (var server =
        new FakeCoordinator((_, request) ->
            request.target().contains("/columns")
                ? error(404, "NO_SUCH_ROUTE", false)
                : COMMITTED)) {
      var client = new SpinecutClient(ClientSettings.of(List.of(server.url()), "token"));
      Upload upload = Upload.of("d", "csv", Source.of(file)).withCsv(CsvOptions.NONE.withSkip(1));
      assertThatThrownBy(() -> client.ingest(upload)).hasMessageContaining("0.6.0");
      assertThat(server.requests).hasSize(1);
    }
  }

  @Test
  void aBodyThatOutlastsThePatienceSurvivesASecondBreak() throws IOException {
    Duration patience = Duration.ofSeconds(1);
    var sends = new AtomicInteger();
    FakeCoordinator.Script script =
        (_, request) -> {
          if (!request.target().startsWith("/v1/documents")) {
            return OPEN;
          }
          if (sends.incrementAndGet() == 2) {
            Thread.sleep(patience);
          }
          return sends.get() <= 2 ? BUSY : new Reply(201, "{\"version\":1}");
        };
    try (var server = new FakeCoordinator(script)) {
      var client =
          new SpinecutClient(
              ClientSettings.of(List.of(server.url()), "token").withPatience(patience));
      assertThat(client.ingest(Upload.of("d", "csv", Source.of(file))).version()).isOne();
    }
  }

  @Test
  void aFileThatIsRewrittenInPlaceIsRefused() throws IOException {
    try (var server = failingOnce(() -> Files.writeString(file, "\"tue\"\n", WRITE))) {
      assertThatThrownBy(() -> ingest(server, Source.of(file)))
          .isInstanceOfSatisfying(
              ApiException.class, e -> assertThat(e.code()).isEqualTo("SOURCE_CHANGED"));
      assertThat(bodies(server)).containsExactly("\"mon\"\n");
    }
  }

  @Test
  void aTableThatGrowsAfterALostReplyIsReportedAsStored() throws IOException {
    AtomicBoolean sent = new AtomicBoolean();
    FakeCoordinator.Script script =
        (_, request) -> {
          if (request.target().startsWith("/v1/documents")) {
            sent.set(file.toFile().setLastModified(file.toFile().lastModified() + 5_000));
            return BUSY;
          }
          if (request.target().equals("/v1/ticket")) {
            return new Reply(200, "{\"ticket\":\"t\"}");
          }
          return request.method().equals("DELETE")
              ? error(409, "UPLOAD_IN_USE", false)
              : sent.get() ? COMMITTED : OPEN;
        };
    try (var server = new FakeCoordinator(script)) {
      var client = new SpinecutClient(ClientSettings.of(List.of(server.url()), "token"));
      Upload table = Upload.of("d", "csv", Source.of(file)).appending();
      assertThat(client.ingest(table).version()).isOne();
      sent.set(false);
      assertThatThrownBy(() -> client.ingest(table.withId("shared")))
          .hasMessageContaining("made version 1")
          .hasMessageNotContaining("another ID");
    }
  }

  /** The command's source for a compressed file opens the file's source again for each retry. */
  @Test
  void aSourceMadeFromAFileNeverGetsTheFileThatReplacedIt() throws IOException {
    try (var server = failingOnce(() -> Files.move(next, file, ATOMIC_MOVE))) {
      Source plain = Source.of(file);
      Source derived = offset -> new BufferedInputStream(plain.open(offset));
      assertThatThrownBy(() -> ingest(server, derived)).hasMessageContaining("changed");
      assertThat(bodies(server)).containsExactly("\"mon\"\n");
    }
  }

  @Test
  void aStreamThatHasFailedNeverPassesForEnded() throws IOException {
    AtomicBoolean failed = new AtomicBoolean();
    InputStream reset =
        new PositionedStream(
            0,
            (position, _, _, _) -> {
              if (position > 0 && !failed.getAndSet(true)) {
                throw new EOFException("reset");
              }
              return position == 0 ? 10 : -1;
            });
    var ranges = new SourceRanges(new RewindableSource(Source.of(reset), new Stopwatch()));
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> ranges.open(0, SavedRanges.END, _ -> {}).readAllBytes())
          .hasMessage("reset");
    }
    assertThatThrownBy(() -> ranges.hasByteAt(10)).isInstanceOf(UncheckedIOException.class);
  }

  @Test
  void whatAnUploadLeftOfAStreamIsNotSentByTheNext() throws IOException {
    Source source = Source.of(new ByteArrayInputStream("1\n".repeat(3 << 20).getBytes(UTF_8)));
    try (var server = answeringRanges(_ -> error(409, "NO", false))) {
      assertThatThrownBy(() -> ingest(server, source)).isInstanceOf(ApiException.class);
      assertThatThrownBy(() -> ingest(server, source)).hasMessageContaining("earlier upload");
    }
  }

  @Test
  void aRangeWaitsForItsTurnWhileOthersAdvance() throws IOException {
    Files.writeString(file, "1\n".repeat(2_000_000));
    var refusals = new AtomicInteger();
    FakeCoordinator.Script script =
        (_, request) -> {
          if (request.method().equals("PUT")) {
            return refusals.incrementAndGet() <= 12 ? BUSY : COMMITTED;
          }
          String others =
              "\"saved\":[{\"start\":3000000,\"end\":%d}]".formatted(3_000_000 + refusals.get());
          return refusals.get() == 0
              ? OPEN
              : refusals.get() > 12
                  ? COMMITTED
                  : new Reply(200, OPEN.body().replace("\"saved\":[]", others));
        };
    try (var server = new FakeCoordinator(script)) {
      var client =
          new SpinecutClient(
              ClientSettings.of(List.of(server.url()), "t").withPatience(Duration.ofSeconds(2)));
      assertThat(
              client
                  .ingest(
                      Upload.of("d", "jsonl", Source.of(file))
                          .withId("i")
                          .withParts(new Parts(0, 2, 1)))
                  .version())
          .isOne();
    }
  }

  /** Nothing is saved between the failures, and they are further apart than the patience. */
  @Test
  void waitingForAStreamCostsNoPatience() {
    var waiting = new Stopwatch();
    var retries = new Retries(Duration.ofMillis(1), waiting);
    var broken = new ApiException(0, "UNREACHABLE", "idle for too long", true, null);
    waiting.start();
    for (int failure = 0; failure < 3; failure++) {
      retries.allow(broken, 0);
    }
    waiting.stop();
    assertThatThrownBy(() -> List.of(1, 2).forEach(_ -> retries.allow(broken, 0))).isSameAs(broken);
  }

  @Test
  void aSmallCompressedSourceMayTakeLongToStore() throws IOException {
    AtomicInteger activity = new AtomicInteger();
    try (var server = holdingFirstWholeBody(Duration.ofSeconds(2), activity::incrementAndGet)) {
      assertThat(ingestInHaste(server, Duration.ZERO).version()).isEqualTo(1);
    }
  }

  @Test
  @Timeout(30)
  void aWholeBodyIsSentAgainOnceItsUploadShowsNoActivity() throws IOException {
    try (var server = holdingFirstWholeBody(Duration.ofHours(1), () -> 0)) {
      assertThat(ingestInHaste(server, Duration.ofSeconds(20)).version()).isEqualTo(2);
    }
  }

  /** The number of the version that it replies with tells which body that was. */
  private static FakeCoordinator holdingFirstWholeBody(Duration time, IntSupplier activity)
      throws IOException {
    AtomicInteger bodies = new AtomicInteger();
    return new FakeCoordinator((_, request) -> {
      if (request.target().startsWith("/v1/documents")) {
        int body = bodies.incrementAndGet();
        Thread.sleep(body == 1 ? time : Duration.ZERO);
        return new Reply(201, "{\"version\":" + body + "}");
      }
      String status = OPEN.body().replace("{", "{\"activity\":" + activity.getAsInt() + ",");
      return request.method().equals("PUT")
          ? error(400, "COMPRESSED_SOURCE", false)
          : new Reply(200, status);
    });
  }

  private static DocumentVersion ingestInHaste(FakeCoordinator server, Duration patience) {
    var settings = ClientSettings.of(List.of(server.url()), "token");
    var transport = new Transport(settings, new Silences(Duration.ofMillis(20)));
    Upload upload = Upload.of("d", "jsonl", Source.of(new ByteArrayInputStream(new byte[9])));
    return Uploader.send(transport, patience, upload, _ -> {});
  }

  private static FakeCoordinator failingOnce(Callable<?> meanwhile) throws IOException {
    AtomicInteger ranges = new AtomicInteger();
    return answeringRanges(_ -> {
      if (ranges.getAndIncrement() > 0) {
        return COMMITTED;
      }
      try {
        meanwhile.call();
      } catch (Exception e) {
        throw new IllegalStateException(e);
      }
      return BUSY;
    });
  }

  private static FakeCoordinator answeringRanges(Function<Seen, Reply> script) throws IOException {
    return new FakeCoordinator(
        (_, request) -> request.method().equals("PUT") ? script.apply(request) : OPEN);
  }

  private static List<String> bodies(FakeCoordinator server) {
    return server.requests.stream().filter(r -> r.method().equals("PUT")).map(Seen::body).toList();
  }

  private static void ingest(FakeCoordinator server, Source source) {
    new SpinecutClient(ClientSettings.of(List.of(server.url()), "token"))
        .ingest(Upload.of("d", "jsonl", source));
  }
}
