package io.spinecut.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PolledPageTest {
  private static final String LAST_PAGE = "/v1/queries/q?offset=1990&limit=100&wait=0";

  @Test
  void aLaterPageThatEndsBetweenTwoPollsIsGivenToTheSecond(@TempDir Path dir) {
    try (TestCluster cluster = new TestCluster(dir)) {
      ApiUser user = cluster.admin("c1");
      user.ingest("doc", "<r>" + "<a>x</a>".repeat(2_000) + "</r>");
      assertThat(user.query("q", "doc", "/r/a").status()).isEqualTo(200);
      var polled = new CompletableFuture<Boolean>();
      cluster.fault = (_, _) -> polled.join();

      assertThat(user.get(LAST_PAGE).status()).isEqualTo(202);
      polled.complete(true);
      TestCluster.await(() ->
          user.get("/metrics").body().matches("(?s).*\nspinecut_queries_total\\S*OK\\S* 2\\b.*"));
      var never = new CompletableFuture<Boolean>();
      cluster.fault = (_, _) -> never.join();
      ApiUser.Reply second = user.get(LAST_PAGE);
      never.complete(true);

      assertThat(second.status()).isEqualTo(200);
      assertThat(second.json().at("/answer/rows")).hasSize(10);
    }
  }
}
