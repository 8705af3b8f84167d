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
import org.junitpioneer.jupiter.ExpectedToFail;

/** The README's known issues of security that take whole nodes to show. */
class OpenSecurityIssuesTest {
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
  @ExpectedToFail(
      value = "k/19: a reused answer shows that somebody asked before",
      withExceptions = AssertionError.class)
  void aReplyDoesNotShowWhatAnotherUserHasAsked() {
    ApiUser reader = cluster.newUser("c1", "reader", "read");
    for (int number = 0; number < 200; number++) {
      var body = Map.of("document", "doc", "query", "count(//a) + " + number);
      String path = "/v1/queries/q" + number + "?wait=60000&reuse=true";
      admin.put(path, body);
      assertThat(reader.put(path, body).json().at("/stats/reused").asBoolean()).isFalse();
    }
  }

  @Test
  @ExpectedToFail(value = "k/22: nothing limits a rate", withExceptions = AssertionError.class)
  void aCallerWhoGoesOnSendingAWrongTokenIsSlowedDown() {
    ApiUser stranger = admin.withToken("wrong");
    assertThat(IntStream.range(0, 100).map(_ -> stranger.get("/v1/whoami").status())).contains(429);
  }

  @Test
  @ExpectedToFail(value = "k/23: disks aren't encrypted", withExceptions = AssertionError.class)
  void aVotersDiskDoesNotShowAQuerysText() throws IOException {
    admin.query("private", "doc", "count(//a[. = 'a private word'])").expect(200);
    try (Stream<Path> files = Files.walk(cluster.dir.resolve("c1/catalog"))) {
      for (Path file : files.filter(it -> it.toString().contains("log_")).toList()) {
        assertThat(Files.readString(file, ISO_8859_1).contains("a private word")).isFalse();
      }
    }
  }
}
