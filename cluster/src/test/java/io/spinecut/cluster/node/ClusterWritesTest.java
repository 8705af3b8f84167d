package io.spinecut.cluster.node;

import static io.spinecut.cluster.node.TestCluster.await;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Writes that would do more than their senders meant, or are no longer allowed to. */
class ClusterWritesTest {
  @SuppressWarnings("NullAway.Init")
  private static TestCluster cluster;

  private final ApiUser admin = cluster.admin("c1");

  @BeforeAll
  static void start(@TempDir Path dir) {
    cluster = new TestCluster(dir);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({"replaced, PUT, ''", "appended, POST, /append"})
  void aBodyThatEndsAfterItsTokenIsRevokedIsLeftForAnotherToken(
      String name, String method, String suffix) throws IOException {
    String source = "<r><late/></r>";
    String path = "/v1/documents/" + name + suffix;
    admin.ingest(name, "<r/>");
    JsonNode token =
        admin.post("/v1/admin/tokens", Map.of("user", "ada", "role", "write")).expect(201);
    ApiUser other = cluster.newUser("c1", "ada", "write");
    String upload =
        other
            .send("POST", "/v1/uploads" + suffix + "?document=" + name, "", "Idempotency-Key", "k")
            .expect(200)
            .path("upload")
            .asText();
    try (var socket = new Socket(admin.url().getHost(), admin.url().getPort())) {
      String head =
          "%s %s HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\nIdempotency-Key: k\r\nContent-Length: %d\r\n\r\n"
              .formatted(
                  method,
                  path,
                  admin.url().getAuthority(),
                  token.path("token").asText(),
                  source.length());
      socket.getOutputStream().write((head + source.substring(0, 13)).getBytes(US_ASCII));
      await(() -> other.get("/v1/uploads/" + upload).expect(200).path("attempts").asInt() == 2);
      admin.delete("/v1/admin/tokens/" + token.path("id").asText()).expect(200);
      socket.getOutputStream().write(source.substring(13).getBytes(US_ASCII));
      assertThat(new String(socket.getInputStream().readNBytes(12), US_ASCII)).endsWith("401");
    }
    assertThat(admin.get("/v1/documents/" + name).expect(200).path("versions")).hasSize(1);
    other.send(method, path, source, "Idempotency-Key", "k").expect(201);
  }
}
