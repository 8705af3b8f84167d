package io.spinecut.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** {@code drain --wait} among coordinators that are cut off from the catalog. */
final class DrainTest {
  private static final String DRAINED = "{'id':'w','role':'worker','machine':'','state':'drained'}";

  private final Queue<String> statuses = new ConcurrentLinkedQueue<>();
  private final HttpServer server;
  private final Shell shell;

  DrainTest() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", it -> serve(it, statuses::remove));
    server.start();

    shell = new Shell(Map.of("SPINECUT_URL", url(server), "SPINECUT_TOKEN", "token"), "");
  }

  @AfterEach
  void stop() {
    server.stop(0);
  }

  @Test
  void itTakesNoWordOfOneThatIsOutOfTouch() {
    statuses.addAll(
        List.of(
            status("'leader':'c1','inTouch':false", ""),
            // As the first release says it.
            status("'leader':''", DRAINED),
            status("'leader':'c1','inTouch':true", DRAINED)));
    assertThat(shell.output("drain", "w", "--wait")).isEqualTo("drained\n");
    assertThat(statuses).isEmpty();
  }

  @Test
  void itDoesNotStayWithSuchACoordinator() throws IOException {
    statuses.add(status("'leader':'c1','inTouch':true", DRAINED.replace("drained", "draining")));
    statuses.add(status("'leader':'c1','inTouch':true", DRAINED));
    HttpServer cutOff =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    cutOff.createContext("/", it -> serve(it, () -> status("'leader':'c1','inTouch':false", "")));
    cutOff.start();
    try {
      var both =
          new Shell(
              Map.of("SPINECUT_URL", url(cutOff) + "," + url(server), "SPINECUT_TOKEN", "token"),
              "");
      assertThat(both.output("drain", "w", "--wait")).isEqualTo("drained\n");
    } finally {
      cutOff.stop(0);
    }
  }

  @Test
  void itEndsIfTheWorkerHasLeft() {
    statuses.add(status("'leader':'c1','inTouch':true", ""));
    assertThat(shell.error(1, "drain", "w", "--wait")).contains("w has left");
  }

  private static String status(String catalog, String node) {
    return "{'catalog':{" + catalog + "},'nodes':[" + node + "]}";
  }

  private static String url(HttpServer coordinator) {
    return "http://127.0.0.1:" + coordinator.getAddress().getPort();
  }

  private static void serve(HttpExchange exchange, Supplier<String> status) throws IOException {
    String body =
        exchange.getRequestURI().getPath().equals("/v1/status")
            ? status.get()
            : "{'ticket':'t','state':'draining'}";
    try (exchange) {
      exchange.sendResponseHeaders(200, 0);
      exchange.getResponseBody().write(body.replace('\'', '"').getBytes(UTF_8));
    }
  }
}
