package io.spinecut.client;

import static io.spinecut.client.FakeCoordinator.error;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.spinecut.client.FakeCoordinator.Reply;
import io.spinecut.client.FakeCoordinator.Seen;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class TransportTest {
  private static final Reply OK = new Reply(200, "{\"ok\":true}");

  private static Transport transport(String... urls) {
    return new Transport(ClientSettings.of(List.of(urls), "token"));
  }

  private static Request request() {
    return new Request("PUT", "queries", "a b/c").json(Map.of("query", "1"));
  }

  @Test
  void repeatsTheSameRequestAfterRetryableErrors() throws IOException {
    try (var server =
        new FakeCoordinator(
            (self, _) -> self.requests.size() < 3 ? error(503, "BUSY", true) : OK)) {
      assertThat(transport(server.url()).call(request()).flag("ok")).isTrue();
      assertThat(server.requests)
          .hasSize(3)
          .containsOnly(new Seen("PUT", "/v1/queries/a%20b%2Fc", "{\"query\":\"1\"}"));
    }
  }

  @Test
  void queriesStayWithACoordinatorForAsLongAsItInvitesThem() throws IOException {
    try (var plain = new FakeCoordinator((_, _) -> OK);
        var near = new FakeCoordinator((_, _) -> OK)) {
      Transport transport = transport(plain.url(), near.url());
      Runnable tenQueries =
          () -> {
            plain.requests.clear();
            IntStream.range(0, 10).forEach(_ -> transport.call(request().whereInvited()));
          };
      near.invites = true;
      tenQueries.run();
      assertThat(plain.requests).hasSizeLessThan(2);
      near.invites = false;
      tenQueries.run();
      assertThat(plain.requests).hasSizeGreaterThan(3);
    }
  }

  @Test
  void reportsARefusalWithoutRetrying() throws IOException {
    try (var server = new FakeCoordinator((_, _) -> error(400, "SYNTAX", false))) {
      assertThatExceptionOfType(ApiException.class)
          .isThrownBy(() -> transport(server.url()).call(request()))
          .matches(e -> e.code().equals("SYNTAX") && e.status() == 400 && !e.retryable());
      assertThat(server.requests).hasSize(1);
    }
  }

  @Test
  void reportsARefusedTokenOnARemoval() throws IOException {
    try (var server = new FakeCoordinator((_, _) -> error(401, "TOKEN_INVALID", false))) {
      var client = new SpinecutClient(ClientSettings.of(List.of(server.url()), "token"));
      assertThatExceptionOfType(ApiException.class)
          .isThrownBy(() -> client.remove("d"))
          .matches(e -> e.code().equals("TOKEN_INVALID") && !e.retryable());
    }
  }

  @Test
  void givesUpWithTheClustersOwnErrorWhenPatienceEnds() throws IOException {
    try (var server = new FakeCoordinator((_, _) -> error(429, "OVERLOADED", true))) {
      var settings = ClientSettings.of(List.of(server.url()), "token");
      var transport = new Transport(settings.withPatience(Duration.ofMillis(100)));
      assertThatExceptionOfType(ApiException.class)
          .isThrownBy(() -> transport.call(request()))
          .matches(e -> e.code().equals("OVERLOADED") && e.retryable());
    }
  }

  @Test
  void aCoordinatorIsNotAskedAgainBeforeItsRetryAfter() throws IOException {
    try (var one = new FakeCoordinator((_, _) -> error(429, "OVERLOADED", true));
        var other = new FakeCoordinator((_, _) -> error(429, "OVERLOADED", true))) {
      one.retryAfterSeconds = 3_600;
      var settings = ClientSettings.of(List.of(one.url(), other.url()), "token");
      var transport = new Transport(settings.withPatience(Duration.ofSeconds(1)));
      assertThatExceptionOfType(ApiException.class).isThrownBy(() -> transport.call(request()));
      assertThat(one.requests).hasSizeLessThan(2);
    }
  }

  @Test
  void patienceMayBeEndless() throws IOException {
    try (var server =
        new FakeCoordinator(
            (self, _) -> self.requests.size() == 1 ? error(429, "OVERLOADED", true) : OK)) {
      var settings = ClientSettings.of(List.of(server.url()), "token");
      var _ =
          new Transport(settings.withPatience(ChronoUnit.FOREVER.getDuration())).call(request());
      assertThat(server.requests).hasSize(2);
    }
  }

  @Test
  void givesUpAQueryThatRunsAndFailsInTurn() throws IOException {
    Reply running = new Reply(202, "{\"state\":\"running\"}");
    try (var server =
        new FakeCoordinator((self, _) ->
            self.requests.size() % 2 == 1 ? running : error(503, "CHUNK_UNAVAILABLE", true))) {
      var settings = ClientSettings.of(List.of(server.url()), "token");
      var client = new SpinecutClient(settings.withPatience(Duration.ofMillis(300)));
      assertThatExceptionOfType(ApiException.class)
          .isThrownBy(() -> client.query("d", "1"))
          .matches(e -> e.code().equals("CHUNK_UNAVAILABLE") && e.retryable());
      assertThat(server.requests).hasSizeGreaterThan(2);
    }
  }

  @Test
  void passesOverAPausedCoordinator() throws IOException {
    // Like a stopped process, this socket completes connections and never reads them.
    try (var paused = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        var server = new FakeCoordinator((_, _) -> OK)) {
      Transport transport = transport("http://127.0.0.1:" + paused.getLocalPort(), server.url());
      for (int i = 0; i < 4; i++) {
        assertThat(transport.call(request()).flag("ok")).isTrue();
      }
      try (var tried = paused.accept()) {
        assertThat(tried.getInputStream().readNBytes(3)).asString().isEqualTo("PUT");
      }
    }
  }

  @Test
  void waitsForASlowReplyWhileTheCoordinatorIsHealthy() throws IOException {
    try (var server =
        new FakeCoordinator((self, _) -> {
          self.probes.acquire(5);
          return OK;
        })) {
      assertThat(transport(server.url()).call(request()).flag("ok")).isTrue();
      assertThat(server.requests).hasSize(1);
    }
  }

  @Test
  void neverPassesOffPartOfABodyAsTheWhole() throws IOException {
    InputStream failing =
        new InputStream() {
          @Override
          public int read() throws IOException {
            throw new IOException("bad disk");
          }

          @Override
          public int read(byte[] buffer, int offset, int length) throws IOException {
            return read();
          }
        };
    var body = new SequenceInputStream(new ByteArrayInputStream(new byte[1 << 20]), failing);
    try (var server = new FakeCoordinator((_, _) -> OK)) {
      Transport transport = transport(server.url());
      assertThatExceptionOfType(UncheckedIOException.class)
          .isThrownBy(() -> transport.call(new Request("PUT", "documents", "d").stream(() -> body)))
          .withMessageContaining("bad disk");
      transport.call(request());
      assertThat(server.requests).extracting(Seen::target).containsExactly(request().target());
    }
  }
}
