package io.spinecut.cluster.node;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code random()} follows from the document's name, however a query comes to read it. */
class ClusterSamplesTest {
  private static final String SAMPLE = "/json/_[random() < 0.5]";

  @Test
  void aSampleIsTheDocumentsOwnInEveryKindOfRequest(@TempDir Path dir) {
    try (var cluster = new TestCluster(dir)) {
      ApiUser admin = cluster.admin("c1");
      String numbers = IntStream.range(0, 100).mapToObj(it -> it + "\n").collect(joining());
      for (String name : List.of("a", "b")) {
        admin.send("PUT", "/v1/documents/" + name + "?format=jsonl", numbers).expect(201);
      }
      String sample = drawn(admin, "a", "");
      assertThat(drawn(admin, "b", "")).isNotEqualTo(sample);
      assertThat(drawn(admin, "b", "doc('a')")).isEqualTo(sample);
      assertThat(drawn(admin, "b", "collection('a')")).isEqualTo(sample);

      var request = Map.of("document", "a", "query", SAMPLE);
      assertThat(admin.post("/v1/export", request).body().lines().collect(joining(" ")))
          .isEqualTo(sample);
      admin.post("/v1/documents/out/from-query", request).expect(201);
      assertThat(admin.query("out", "out", "string-join(/json/_, ' ')").answer()).isEqualTo(sample);
    }
  }

  private static String drawn(ApiUser user, String document, String start) {
    String text = "string-join(%s%s, ' ')".formatted(start, SAMPLE);
    return user.query(UUID.randomUUID().toString(), document, text).answer();
  }
}
