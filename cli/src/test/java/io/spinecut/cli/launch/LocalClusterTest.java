package io.spinecut.cli.launch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.spinecut.client.ClientSettings;
import io.spinecut.client.ClusterStatus;
import io.spinecut.client.JsonObject;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What {@code up} does about nodes that have run on through a mishap. */
@Timeout(600)
class LocalClusterTest {
  private static final JvmSizing SIZING =
      new JvmSizing(2, 8L << 30, 256 << 20, List.of("-XX:TieredStopAtLevel=1"));
  private static final ClusterPlan PLAN = new ClusterPlan(3, 0, 0, SIZING, false, false);

  @TempDir Path dir;
  private final AtomicInteger checks = new AtomicInteger();

  @Test
  void aNodeThatHasLostItsFolderIsRestarted() throws IOException, InterruptedException {
    LocalCluster cluster = new LocalCluster(dir, PLAN);
    try {
      cluster.up();
      Files.move(dir.resolve("data/w1"), dir.resolve("lost"));

      assertThat(cluster.up()).extracting(NodeProcess::id).containsExactly("w1");
    } finally {
      cluster.group().kill();
    }
  }

  @Test
  void aTokenThatOnlyStatusStillTakesIsRefused() throws IOException, InterruptedException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::serveAfterARestore);
    server.start();
    try {
      String url = "http://127.0.0.1:" + server.getAddress().getPort();
      ClientSettings settings = ClientSettings.of(List.of(url), "token");

      assertThat(new LocalCluster(dir, PLAN).isTokenRefused(settings, List.of())).isTrue();
    } finally {
      server.stop(0);
    }
  }

  @Test
  void aClusterIsNotReadyUntilItCanTakeChanges() throws IOException {
    assertThat(missing(true, true, "up")).isEmpty();
    assertThat(missing(false, true, "up")).containsExactly("the catalog's newest format");
    assertThat(missing(true, false, "up")).containsExactly("workers that take copies");
  }

  @Test
  void fullWorkersAreNotWaitedFor() throws IOException {
    assertThat(missing(true, false, "full")).isEmpty();
  }

  private static Set<String> missing(boolean upgraded, boolean acceptsIngest, String state)
      throws IOException {
    String workers =
        Stream.of("w1", "w2", "w3")
            .map(id ->
                "{'id':'%1$s','role':'worker','machine':'%1$s','state':'%2$s'}"
                    .formatted(id, state))
            .collect(Collectors.joining(","));
    String status =
        "{'acceptsIngest':%b,'catalog':{'leader':'c1','upgraded':%b},'nodes':[%s]}"
            .formatted(acceptsIngest, upgraded, workers);
    return LocalCluster.missing(
        new ClusterStatus(JsonObject.parse(status.replace('\'', '"').getBytes(UTF_8))), List.of());
  }

  /** As a coordinator whose view is from before the restore, and which soon reaches the leader. */
  private void serveAfterARestore(HttpExchange exchange) throws IOException {
    if (exchange.getRequestURI().getPath().equals("/v1/status")) {
      reply(exchange, 200, "{'catalog':{'leader':'c1','upgraded':true},'nodes':[]}");
    } else if (checks.incrementAndGet() == 1) {
      reply(
          exchange, 503, "{'error':{'code':'CATALOG_UNAVAILABLE','message':'','retryable':true}}");
    } else {
      reply(exchange, 401, "{'error':{'code':'TOKEN_INVALID','message':'','retryable':false}}");
    }
  }

  private static void reply(HttpExchange exchange, int status, String body) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(status, 0);
      exchange.getResponseBody().write(body.replace('\'', '"').getBytes(UTF_8));
    }
  }
}
