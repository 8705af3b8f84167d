package io.spinecut.cli.command;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.spinecut.client.ClientSettings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The deletion of the rows that {@code query} has had stored. */
final class ReleaseTest {
  private final AtomicInteger deletions = new AtomicInteger();

  @ParameterizedTest
  @CsvSource({"REQUEST_OVERTAKEN, 2, 3", "NO_SUCH_QUERY, 99, 1"})
  void itIsTriedAgainIfItIsOvertakenOrACoordinatorIsDown(String code, int refusals, int tries)
      throws IOException {
    String down;
    try (var gone = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      down = "http://127.0.0.1:" + gone.getLocalPort();
    }
    release(code, refusals, List.of(down));
    assertThat(deletions).hasValue(tries);
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void itIsGivenUpIfItIsAlwaysOvertaken() throws IOException {
    release("REQUEST_OVERTAKEN", Integer.MAX_VALUE, List.of());
    assertThat(deletions).hasPositiveValue();
  }

  /** The user's own patience is too long to end the tries. */
  private void release(String code, int refusals, List<String> otherUrls) throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", exchange -> serve(exchange, code, refusals));
    server.start();
    try {
      List<String> urls = new ArrayList<>(otherUrls);
      urls.addFirst("http://127.0.0.1:" + server.getAddress().getPort());
      QueryCommand.release(ClientSettings.of(urls, "token").withPatience(Duration.ofDays(1)), "q");
    } finally {
      server.stop(0);
    }
  }

  private void serve(HttpExchange exchange, String code, int refusals) throws IOException {
    boolean refused =
        exchange.getRequestMethod().equals("DELETE") && deletions.incrementAndGet() <= refusals;
    String body =
        refused
            ? "{'error':{'code':'" + code + "','message':'','retryable':false}}"
            : "{'ticket':'t'}";
    try (exchange) {
      exchange.sendResponseHeaders(refused ? 409 : 200, 0);
      exchange.getResponseBody().write(body.replace('\'', '"').getBytes(UTF_8));
    }
  }
}
