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

  @ParameterizedTest
  @ValueSource(strings = {"0.6.0", "0.7.0", ""})
  void anUpgradeIsInProgressWhileNodesTellOfTwoReleases(String second) throws IOException {
    String node =
        "{'id':'%s','release':'%s','role':'worker','state':'up','machine':'m','address':'a','freeBytes':0}";
    String body =
        "{'summary':'','acceptsIngest':true,'versions':0,'catalog':{'leader':'c1','voters':5,'votersUp':5},"
            + "'chunks':{'total':0,'underReplicated':0,'unavailable':0},'nodes':["
            + String.join(",", node.formatted("w1", "0.6.0"), node.formatted("w2", second))
            + "]}";
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", exchange -> reply(exchange, 200, body));
    server.start();
    try {
      String url = "http://127.0.0.1:" + server.getAddress().getPort();
      String shown =
          new Shell(Map.of("SPINECUT_URL", url, "SPINECUT_TOKEN", "token"), "").output("status");
      if (second.equals("0.7.0")) {
        assertThat(shown).contains("upgrade in progress", "0.6.0 on w1", "0.7.0 on w2");
      } else {
        assertThat(shown).contains("w2").doesNotContain("upgrade");
      }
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
    reply(exchange, wantsNames ? 503 : 200, body);
  }

  private static void reply(HttpExchange exchange, int status, String body) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(status, 0);
      exchange.getResponseBody().write(body.replace('\'', '"').getBytes(UTF_8));
    }
  }
}
