package io.spinecut.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterReadersTest {
  @Test
  void rowsThatWereAnnouncedOutlastRetentionButNotARemoval(@TempDir Path dir) {
    try (var cluster = new TestCluster(dir)) {
      ApiUser admin = cluster.admin("c1");
      admin.ingest("d", "<r><a n='old'/></r>");
      admin.keep("d", 1).expect(200);
      var body = Map.of("document", "d", "query", "//a/string(@n)");
      // An answer that is reused stores no rows, however slow this host is.
      Supplier<String> unstored =
          () ->
              Stream.generate(() -> "/v1/queries/" + UUID.randomUUID())
                  .limit(1_000)
                  .filter(it ->
                      admin
                          .put(it + "?store=true&reuse=true&wait=60000", body)
                          .expect(200)
                          .at("/stats/reused")
                          .asBoolean())
                  .findFirst()
                  .orElseThrow();
      String first = unstored.get();
      String second = unstored.get();

      admin.ingest("d", "<r><a n='new'/></r>");
      assertThat(admin.get(first + "/rows?format=jsonl").body()).isEqualTo("\"old\"\n");
      admin.remove("/v1/documents/d").expect(200);
      assertThat(admin.get(second + "/rows").refusal(404)).isEqualTo("NO_SUCH_DOCUMENT");
    }
  }

  @Test
  void explainHoldsTheVersionsThatItReads(@TempDir Path dir) {
    try (var cluster = new TestCluster(dir)) {
      ApiUser admin = cluster.admin("c1");
      IntStream.range(0, 30).forEach(at -> admin.ingest("d" + at, "<r/>"));
      admin.keep("d0", 1).expect(200);
      var writer =
          CompletableFuture.runAsync(
              () -> IntStream.range(0, 40).forEach(_ -> admin.ingest("d0", "<r/>")));
      var body = Map.of("document", "d0", "query", "count(collection('d*')//r)");
      try {
        do {
          admin.post("/v1/explain", body).expect(200);
        } while (!writer.isDone());
      } finally {
        writer.join();
      }
    }
  }
}
