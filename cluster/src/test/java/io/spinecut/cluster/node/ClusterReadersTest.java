package io.spinecut.cluster.node;

import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterReadersTest {
  @Test
  void explainHoldsTheVersionsThatItReads(@TempDir Path dir) {
    try (var cluster = new TestCluster(dir)) {
      ApiUser admin = cluster.admin("c1");
      IntStream.range(0, 30).forEach(at -> admin.ingest("d" + at, "<r/>"));
      admin.put("/v1/documents/d0/retention", Map.of("keepVersions", 1)).expect(200);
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
