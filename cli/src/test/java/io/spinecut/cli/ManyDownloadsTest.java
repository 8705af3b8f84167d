package io.spinecut.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cli.launch.ClusterPlan;
import io.spinecut.cli.launch.JvmSizing;
import io.spinecut.cli.launch.LocalCluster;
import io.spinecut.cli.launch.NodeProcess;
import io.spinecut.cli.launch.TemporaryCluster;
import java.io.IOException;
import java.io.InputStream;
import java.io.Writer;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Floods of pages, and of downloads that nobody reads, on nodes that end if their 256 MB run out.
 */
class ManyDownloadsTest {
  private static final int ROWS = 12_000;
  private static final int PAGES = 400;
  private static final int DOWNLOADS = 300;

  @TempDir Path dir;

  @Test
  void eachIsServedOrRefusedAndNoNodeEnds() throws Exception {
    var flags = List.of("-Xmx256m", "-XX:+ExitOnOutOfMemoryError");
    var plan = ClusterPlan.ofWorkers(3).withSizing(new JvmSizing(9, 0, 256 << 20, flags));
    try (var temporary = TemporaryCluster.start(dir, plan.withoutWarmup());
        HttpClient http =
            HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .proxy(HttpClient.Builder.NO_PROXY)
                .build()) {
      LocalCluster cluster = temporary.cluster();
      new Shell(Map.of("SPINECUT_DIR", cluster.group().dir().toString()), "")
          .output("ingest", "noise", noise().toString());
      var query = BodyPublishers.ofString("{\"document\":\"noise\",\"query\":\"//p/string(.)\"}");
      http.send(request(cluster, "/v1/queries/all").PUT(query).build(), BodyHandlers.discarding());
      HttpRequest download = request(cluster, "/v1/queries/all/rows?format=jsonl").build();
      assertThat(http.send(download, BodyHandlers.ofLines()).body().count()).isEqualTo(ROWS);

      for (String page : List.of("", "?offset=1&limit=10000")) {
        HttpRequest get = request(cluster, "/v1/queries/all" + page).build();
        var replies =
            Stream.generate(() -> http.sendAsync(get, BodyHandlers.discarding()))
                .limit(PAGES)
                .toList();
        assertThat(replies)
            .extracting(it -> it.join().statusCode())
            .contains(200)
            .isSubsetOf(200, 429);
        // More than the share holds, so each must have given its part back.
        for (int again = 0; again < 50; again++) {
          assertThat(http.send(get, BodyHandlers.discarding()).statusCode()).isEqualTo(200);
        }
      }

      try {
        List<HttpResponse<InputStream>> replies =
            Stream.generate(() -> http.sendAsync(download, BodyHandlers.ofInputStream()))
                .limit(DOWNLOADS)
                .toList()
                .stream()
                .map(CompletableFuture::join)
                .toList();

        assertThat(replies).extracting(HttpResponse::statusCode).containsOnly(200, 429);
        assertThat(lastBody(replies, 200).lines().count()).isEqualTo(ROWS);
        assertThat(lastBody(replies, 429)).contains("TOO_MANY_TRANSFERS");
      } finally {
        http.shutdownNow();
      }
      for (NodeProcess node : cluster.group().nodes()) {
        assertThat(node.isRunning()).as("%s", node).isTrue();
      }
    }
  }

  private static String lastBody(List<HttpResponse<InputStream>> replies, int status)
      throws IOException {
    var last = replies.stream().filter(reply -> reply.statusCode() == status).toList().getLast();
    return new String(last.body().readAllBytes(), UTF_8);
  }

  private static HttpRequest.Builder request(LocalCluster cluster, String path) throws IOException {
    var settings = cluster.clientSettings();
    return HttpRequest.newBuilder(settings.urls().getFirst().resolve(path))
        .header("Authorization", "Bearer " + settings.token());
  }

  /** 24 MB, which is more than a connection's buffers take, and hardly compresses. */
  private Path noise() throws IOException {
    Path file = dir.resolve("noise.xml");
    Random random = new Random(1);
    byte[] bytes = new byte[1_500];
    try (Writer out = Files.newBufferedWriter(file)) {
      out.write("<r>");
      for (int row = 0; row < ROWS; row++) {
        random.nextBytes(bytes);
        out.write("<p>" + Base64.getEncoder().encodeToString(bytes) + "</p>");
      }
      out.write("</r>");
    }
    return file;
  }
}
