package io.spinecut.client;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.SequenceInputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replies that break off, or that never come, from a server that writes its own bytes. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BrokenRepliesTest {
  private static final String BODY = "{\"ok\":true}";
  private static final String HEAD = "HTTP/1.1 200 OK\r\nConnection: close\r\n";
  private static final String SIZED = HEAD + "Content-Length: 11\r\n\r\n" + BODY;
  private static final String CHUNKED =
      HEAD + "Transfer-Encoding: chunked\r\n\r\nb\r\n" + BODY + "\r\n0\r\n\r\n";
  private static final Silences QUICK = new Silences(Duration.ofMillis(10));

  @ParameterizedTest
  @ValueSource(strings = {SIZED, CHUNKED})
  void aReplyThatIsCutAtAnyByteIsAskedForAgain(String whole) throws IOException {
    try (Server server = new Server(whole)) {
      for (int cut = 0; cut < whole.length(); cut++) {
        Transport transport = new Transport(server.settings());
        Reply part = new Reply(whole.substring(0, cut), true);
        server.next(part);
        assertThat(transport.call(request()).flag("ok")).as("JSON, at %d", cut).isTrue();
        server.next(part);
        assertThat(transport.startFetching(request()).join()).asString().isEqualTo(BODY);
        server.next(part);
        assertThat(export(transport)).as("an export, at %d", cut).isEqualTo(BODY);
      }
    }
  }

  @Test
  void aRefusalThatIsCutIsNotTakenForAFinalOne() throws IOException {
    String error = "{\"error\":{\"code\":\"GONE\",\"message\":\"why\",\"retryable\":false}}";
    String whole =
        "HTTP/1.1 410 Gone\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(error.length(), error);
    try (Server server = new Server(whole)) {
      for (int cut = 0; cut < whole.length(); cut++) {
        server.next(new Reply(whole.substring(0, cut), true));
        assertThatExceptionOfType(ApiException.class)
            .as("at %d", cut)
            .isThrownBy(() -> new Transport(server.settings()).call(request()))
            .extracting(ApiException::code)
            .isEqualTo("GONE");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20, 75})
  void aConnectionThatIsLostWithoutAResetIsLeft(int sent) throws IOException {
    try (Server server = new Server(CHUNKED)) {
      Transport transport = new Transport(server.settings(), QUICK);
      Reply lost = new Reply(CHUNKED.substring(0, sent), false);
      server.next(lost);
      assertThat(transport.call(request().parameter("wait", 1000)).flag("ok")).isTrue();
      server.next(lost);
      assertThat(transport.startFetching(request()).join()).asString().isEqualTo(BODY);
      server.next(lost);
      assertThat(export(transport)).isEqualTo(BODY);
    }
  }

  @Test
  void aCoordinatorThatIsHealthyButNeverRepliesIsGivenUp() throws IOException {
    try (Server server = new Server(SIZED)) {
      server.usual = new Reply("", false);
      var transport = new Transport(server.settings().withPatience(Duration.ofMillis(300)), QUICK);
      assertThatExceptionOfType(ApiException.class)
          .isThrownBy(() -> transport.call(request()))
          .matches(e -> e.code().equals("UNREACHABLE") && e.retryable());
      assertThat(server.requests).hasValueBetween(1, 4);
    }
  }

  private static Request request() {
    return new Request("GET", "documents");
  }

  @Test
  void readingOnAfterANewVersionNeverGivesItsBytes() throws IOException {
    InputStream broken = InputStream.nullInputStream();
    broken.close();
    AtomicInteger requests = new AtomicInteger();
    InputStream old = new SequenceInputStream(bytes("old"), broken);
    try (var in = resuming(() -> requests.getAndIncrement() == 0 ? old : bytes("newer"))) {
      assertThat(in.readNBytes(3)).asString(US_ASCII).isEqualTo("old");
      assertThatThrownBy(in::read).hasMessageContaining("new version");
      assertThatThrownBy(in::read).hasMessageContaining("new version");
    }
  }

  @Test
  void anExportGoesOnWithTheVersionThatItBeganWith() throws IOException {
    String whole = ofVersion(12, SIZED);
    try (Server server = new Server(whole)) {
      var client = new SpinecutClient(server.settings());
      for (int cut = 0; cut < whole.length(); cut++) {
        boolean hasBytes = cut > whole.length() - BODY.length();
        server.next(new Reply(whole.substring(0, cut), true));
        assertThat(client.export("d", null)).hasContent(BODY);
        assertThat(server.last).contains(hasBytes ? "/content?version=12 " : "/content ");
        assertThat(server.last.contains("Spinecut-Resume: files12\r\n")).isEqualTo(hasBytes);
        server.next(new Reply(whole.substring(0, cut), true));
        assertThat(client.exportSubtrees(QueryRequest.of("d", "/r"))).hasContent(BODY);
        assertThat(server.last).endsWith(hasBytes ? "\"version\":12}" : "\"/r\"}");
        assertThat(server.last.contains("Spinecut-Resume: files12\r\n")).isEqualTo(hasBytes);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void andWithTheParametersThatItBeganWith(boolean namesVersion) throws IOException {
    String whole = ofVersion(12, SIZED);
    try (Server server = new Server(whole)) {
      server.next(new Reply(whole.substring(0, whole.length() - 1), true));
      List<Integer> ids = new ArrayList<>(List.of(7));
      QueryRequest query = QueryRequest.of("d", "/r").withParameters(Map.of("ids", ids));
      InputStream export =
          new SpinecutClient(server.settings())
              .exportSubtrees(namesVersion ? query.withVersion(12L) : query);
      ids.clear();

      assertThat(export).hasContent(BODY);
      assertThat(server.last)
          .contains("Spinecut-Resume: files12", "\"ids\":[7]")
          .containsOnlyOnce("\"version\":12");
    }
  }

  @Test
  void anExportWhoseVersionIsGoneSaysThatThereIsANewOne() throws IOException {
    String error =
        "{\"error\":{\"code\":\"NO_SUCH_VERSION\",\"message\":\"why\",\"retryable\":false}}";
    try (Server server = new Server(ofVersion(2, SIZED.replace("ok", "no")))) {
      server.next(new Reply(ofVersion(1, SIZED).replace("e}", ""), true));
      server.next(new Reply("HTTP/1.1 404 Not Found\r\nConnection: close\r\n\r\n" + error, true));
      try (InputStream in = new SpinecutClient(server.settings()).export("d", null)) {
        assertThatThrownBy(in::readAllBytes).hasMessageContaining("new version");
      }
    }
  }

  @Test
  void aHandshakeThatIsGivenUpIsClosed() throws IOException {
    try (var paused = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      var settings = ClientSettings.of(List.of("https://127.0.0.1:" + paused.getLocalPort()), "t");
      var transport = new Transport(settings.withPatience(Duration.ofSeconds(2)));
      assertThatExceptionOfType(ApiException.class).isThrownBy(() -> transport.call(request()));
      // The request's connection and a probe's, in either order.
      for (int count = 0; count < 2; count++) {
        try (Socket each = paused.accept()) {
          each.setSoTimeout(20_000);
          assertThatCode(each.getInputStream()::readAllBytes).doesNotThrowAnyException();
        }
      }
    }
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void anAttemptThatIsGivenUpBeforeItConnectsWaitsForNoHandshake() throws IOException {
    try (var paused = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      var settings = ClientSettings.of(List.of("https://127.0.0.1:" + paused.getLocalPort()), "t");
      var attempt = new Attempt(new Endpoint(settings.urls().getFirst(), settings), request(), "t");
      attempt.abort();
      assertThatExceptionOfType(ApiException.class)
          .isThrownBy(() -> attempt.run(body -> body, true));
    }
  }

  @Test
  void aBodyThatIsSlowToOpenOutlastsTheClosingOfAnIdleConnection() throws IOException {
    try (var server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      Request.Body slow =
          () -> {
            server.accept().close();
            List.of(1, 2, 3, 4, 5).forEach(_ -> Retries.pause());
            Thread.startVirtualThread(() -> answerAfterLastChunk(server));
            return bytes("rows");
          };
      var settings = ClientSettings.of(List.of("http://127.0.0.1:" + server.getLocalPort()), "t");
      var endpoint = new Endpoint(settings.urls().getFirst(), settings);
      var attempt = new Attempt(endpoint, new Request("PUT", "uploads", "u").stream(slow), "t");
      assertThat(attempt.<byte[]>run(InputStream::readAllBytes, true))
          .asString(US_ASCII)
          .isEqualTo("{}");
    }
  }

  private static void answerAfterLastChunk(ServerSocket server) {
    try (Socket client = server.accept()) {
      var lines = new BufferedReader(new InputStreamReader(client.getInputStream(), US_ASCII));
      if (lines.lines().anyMatch("0"::equals) && lines.readLine() != null) {
        client
            .getOutputStream()
            .write("HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}".getBytes(US_ASCII));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String ofVersion(int number, String reply) {
    String headers = "\r\nSpinecut-Version: " + number + "\r\nSpinecut-Resume: files" + number;
    return reply.replace("\r\n\r\n", headers + "\r\n\r\n");
  }

  @Test
  void aClosedExportIsNotAskedForAgain() throws IOException {
    var requests = new AtomicInteger();
    InputStream export =
        resuming(() -> {
          requests.incrementAndGet();
          return new BufferedInputStream(bytes("text"));
        });
    export.close();

    assertThatThrownBy(export::read).isInstanceOf(IOException.class);
    assertThat(requests).hasValue(1);
  }

  private static InputStream resuming(Supplier<InputStream> request) {
    return new ResumingStream(
        _ -> new ResumingStream.Reply(request.get(), ResumingStream.Origin.UNKNOWN));
  }

  private static InputStream bytes(String text) {
    return new ByteArrayInputStream(text.getBytes(US_ASCII));
  }

  private static String export(Transport transport) throws IOException {
    try (InputStream in = resuming(() -> transport.download(request()))) {
      return new String(in.readAllBytes(), US_ASCII);
    }
  }

  private record Reply(String text, boolean closes) {}

  /** Its health is always good. */
  private static final class Server implements AutoCloseable {
    final AtomicInteger requests = new AtomicInteger();
    volatile Reply usual;

    /** The head and the body of the last request. */
    volatile String last = "";

    private final Queue<Reply> planned = new ConcurrentLinkedQueue<>();
    private final Queue<Socket> held = new ConcurrentLinkedQueue<>();
    private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());

    Server(String whole) throws IOException {
      usual = new Reply(whole, true);
      Thread.startVirtualThread(this::serve);
    }

    void next(Reply reply) {
      planned.add(reply);
    }

    ClientSettings settings() {
      return ClientSettings.of(List.of("http://127.0.0.1:" + listener.getLocalPort()), "token");
    }

    private void serve() {
      while (!listener.isClosed()) {
        try {
          Socket caller = listener.accept();
          held.add(caller);
          var lines = new BufferedReader(new InputStreamReader(caller.getInputStream(), US_ASCII));
          List<String> head = lines.lines().takeWhile(line -> !line.isEmpty()).toList();
          Reply reply = new Reply(SIZED, true);
          if (!head.isEmpty() && !head.getFirst().contains("/health")) {
            requests.incrementAndGet();
            last = String.join("\r\n", head) + "\r\n" + body(head, lines);
            reply = Objects.requireNonNullElse(planned.poll(), usual);
          }
          caller.getOutputStream().write(reply.text().getBytes(US_ASCII));
          if (reply.closes()) {
            caller.close();
          }
        } catch (IOException | UncheckedIOException callerHasGone) {
          // The next one is served.
        }
      }
    }

    private static String body(List<String> head, BufferedReader rest) throws IOException {
      StringBuilder body = new StringBuilder();
      for (String line : head) {
        if (line.startsWith("Content-Length: ")) {
          for (int left = Integer.parseInt(line.substring(16)); left > 0; left--) {
            body.append((char) rest.read());
          }
        }
      }
      return body.toString();
    }

    @Override
    public void close() throws IOException {
      listener.close();
      for (Socket socket : held) {
        socket.close();
      }
    }
  }
}
