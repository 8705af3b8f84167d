package io.spinecut.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class StatusTest {
  private volatile String leader = "c1";

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCatalogThatGoesWhileItIsAskedForNamesIsShownAsGone(boolean retryable) throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", exchange -> serve(exchange, retryable));
    server.start();
    try {
      String url = "http://127.0.0.1:" + server.getAddress().getPort();
      var shell = new Shell(Map.of("SPINECUT_URL", url, "SPINECUT_TOKEN", "token"), "");
      assertThat(shell.output("status", "--json")).contains("\"leader\":\"\"");
    } finally {
      server.stop(0);
    }
  }

  private void serve(HttpExchange exchange, boolean retryable) throws IOException {
    boolean wantsNames = exchange.getRequestURI().toString().contains("names=true");
    if (wantsNames) {
      leader = "";
    }
    String body =
        wantsNames
            ? "{'error':{'code':'CATALOG_UNAVAILABLE','message':'','retryable':" + retryable + "}}"
            : "{'catalog':{'leader':'" + leader + "'},'chunks':{'unavailable':1}}";
    try (exchange) {
      exchange.sendResponseHeaders(wantsNames ? 503 : 200, 0);
      exchange.getResponseBody().write(body.replace('\'', '"').getBytes(UTF_8));
    }
  }
}
