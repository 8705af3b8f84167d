package io.spinecut.cluster.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The limits that the manual's page on security lists. */
class SecurityLimitsTest {
  @SuppressWarnings("NullAway.Init")
  private static TestCluster cluster;

  private final ApiUser admin = cluster.admin("c1");

  @BeforeAll
  static void start(@TempDir Path dir) {
    cluster = new TestCluster(dir);
    cluster.admin("c1").ingest("doc", "<a/>");
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  /** On a slow host any one query may miss the reuse. */
  @Test
  void readersOfADocumentShareItsAnswers() {
    ApiUser reader = cluster.newUser("c1", "reader", "read");
    boolean isReused = false;
    for (int number = 0; number < 200 && !isReused; number++) {
      var body = Map.of("document", "doc", "query", "count(//a) + " + number);
      String path = "/v1/queries/q" + number + "?wait=60000&reuse=true";
      admin.put(path, body);
      isReused = reader.put(path, body).json().at("/stats/reused").asBoolean();
    }
    assertThat(isReused).isTrue();
  }

  @Test
  void aWrongTokenIsRefusedAlikeHoweverOftenItComes() {
    ApiUser stranger = admin.withToken("wrong");
    assertThat(IntStream.range(0, 100).map(_ -> stranger.get("/v1/whoami").status()))
        .containsOnly(401);
  }

  @Test
  void aVotersDiskHasAQuerysTextUnencrypted() throws IOException {
    admin.query("private", "doc", "count(//a[. = 'a private word'])").expect(200);
    try (Stream<Path> files = Files.walk(cluster.dir.resolve("c1/catalog"))) {
      assertThat(files.filter(it -> it.toString().contains("log_")))
          .anySatisfy(it -> assertThat(it).content(ISO_8859_1).contains("a private word"));
    }
  }
}
