package io.spinecut.cluster.node;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The loss of a whole cluster, through the HTTP API as the manual describes it. */
class ClusterBackupTest {
  private static final String GROUPS = "count(distinct-values(//a/@k))";

  private final Map<String, ByteString> folder = new HashMap<>();

  @Test
  void queriesAndProjectionsAreRightAfterARestore(@TempDir Path dir) {
    Instant before;
    try (var lost = new TestCluster(dir.resolve("lost"))) {
      ApiUser admin = upgraded(lost);
      admin.ingest("doc", "<r>" + "<a k='x'>1</a><a k='y'>2</a>".repeat(5_000) + "</r>");
      admin.send("POST", "/v1/documents/doc/append", "<r><a k='z'>7</a></r>").expect(201);
      admin.post("/v1/documents/doc/projections", Map.of("rows", "//a", "key", "@k"));
      before = Instant.now();
      assertThat(run(admin, "/v1/backups").path("versions").asInt()).isEqualTo(2);
      assertThat(run(admin, "/v1/backups/verify").path("backups")).hasSize(1);
      assertThat(admin.post("/v1/backups", Map.of("target", "client")).refusal(400))
          .isEqualTo("BAD_REQUEST");
      String path = "{\"target\":\"%s\"}".formatted(dir.resolve("on-a-node"));
      assertThat(admin.send("POST", "/v1/backups", path, "Idempotency-Key", "k").refusal(400))
          .isEqualTo("BAD_TARGET");
    }
    try (var fresh = new TestCluster(dir.resolve("fresh"))) {
      ApiUser admin = upgraded(fresh);
      run(admin, "/v1/backups/restore");
      assertThat(admin.query("new", "doc", "sum(//a)").answer()).isEqualTo("15007");
      assertThat(admin.query("old", "doc", "sum(doc('doc', 1)//a)").answer()).isEqualTo("15000");
      String then = "{\"document\":\"doc\",\"query\":\"1\",\"asOf\":\"%s\"}".formatted(before);
      assertThat(admin.send("PUT", "/v1/queries/then", then).body()).contains("was restored");
      TestCluster.await(() ->
          admin
              .get("/v1/documents/doc/projections")
              .json()
              .findValuesAsText("state")
              .contains("ready"));
      assertThat(admin.query("groups", "doc", GROUPS).answer()).isEqualTo("3");
      assertThat(run(admin, "/v1/documents/doc/restore").at("/restored/version").asLong())
          .isGreaterThan(2);
      assertThat(admin.query("again", "doc", GROUPS).answer()).isEqualTo("3");

      admin.remove("/v1/documents/doc").expect(200);
      TestCluster.await(() -> fresh.heldFiles().stream().noneMatch(ClusterBackupTest::isChunk));
    }
  }

  @Test
  void aRepeatedRestoreMakesNoSecondVersionFromANewerBackup(@TempDir Path dir) {
    try (var cluster = new TestCluster(dir)) {
      ApiUser admin = upgraded(cluster);
      admin.ingest("doc", "<r><a/></r>");
      run(admin, "/v1/backups");
      JsonNode made = run(admin, "/v1/documents/doc/restore", "once").path("restored");
      admin.send("POST", "/v1/documents/doc/append", "<r><a/></r>").expect(201);
      run(admin, "/v1/backups");
      admin.send("POST", "/v1/documents/doc/append", "<r><a/></r>").expect(201);

      JsonNode again = run(cluster.admin("q1"), "/v1/documents/doc/restore", "once");
      assertThat(again.at("/restored/version")).isEqualTo(made.path("version"));
      assertThat(admin.query("all", "doc", "count(//a)").answer()).isEqualTo("3");
    }
  }

  private static boolean isChunk(Path file) {
    return file.getFileName().toString().startsWith("chunk");
  }

  private static ApiUser upgraded(TestCluster cluster) {
    ApiUser admin = cluster.admin("c1");
    TestCluster.await(() -> admin.get("/v1/status").json().at("/catalog/upgraded").asBoolean());
    return admin;
  }

  private JsonNode run(ApiUser user, String route) {
    return run(user, route, UUID.randomUUID().toString());
  }

  private JsonNode run(ApiUser user, String route, String key) {
    Map<String, Object> answers = new HashMap<>();
    while (true) {
      JsonNode body = ApiUser.MAPPER.valueToTree(Map.of("target", "client", "answers", answers));
      ApiUser.Reply reply = user.send("POST", route, body.toString(), "Idempotency-Key", key);
      if (reply.status() != 202) {
        return reply.expect(200);
      }
      answers.clear();
      for (JsonNode step : reply.json().path("steps")) {
        answers.put(step.path("id").asText(), Base64.getEncoder().encodeToString(take(step)));
      }
    }
  }

  /** Each file here is of one block. */
  private byte[] take(JsonNode step) {
    String path = step.path("path").asText();
    switch (step.path("action").asText()) {
      case "list" -> {
        return folder.entrySet().stream()
            .filter(it -> it.getKey().startsWith(path))
            .map(it -> it.getKey().replaceFirst(".*/", "") + " " + it.getValue().size() + "\n")
            .collect(joining())
            .getBytes(US_ASCII);
      }
      case "read" -> {
        return Objects.requireNonNull(folder.get(path)).toByteArray();
      }
      case "write" ->
          folder.put(
              path, ByteString.copyFrom(Base64.getDecoder().decode(step.path("data").asText())));
      default -> folder.remove(path);
    }
    return new byte[0];
  }
}
