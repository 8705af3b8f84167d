package io.spinecut.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Many small appends at once, through several coordinators. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ClusterAppendStreamTest {
  private static final int WRITERS = 24;

  private TestCluster cluster;
  private List<ApiUser> users;

  @BeforeAll
  void start(@TempDir Path dir) {
    cluster = new TestCluster(dir);
    users = List.of(cluster.admin("c1"), cluster.newUser("q1", "ada", "write"));
  }

  @AfterAll
  void stop() {
    cluster.close();
  }

  @Test
  void appendsShareVersionsAndEachIsStoredOnce() {
    users.getFirst().send("PUT", "/v1/documents/lines?format=jsonl", "-1\n").expect(201);
    // Each is sent twice at once, and its text has no line break at its end.
    List<ApiUser.Reply> replies =
        atOnce(2 * WRITERS, at -> append("lines", "jsonl", at % WRITERS, "" + at % WRITERS));

    List<Long> versions = replies.stream().map(it -> number(it.expect(201))).toList();
    assertThat(versions.subList(WRITERS, 2 * WRITERS)).isEqualTo(versions.subList(0, WRITERS));
    assertThat(versions.stream().distinct()).hasSizeLessThan(WRITERS / 2);
    for (int writer = 0; writer < WRITERS; writer++) {
      long version = versions.get(writer);
      assertThat(content("lines", version).lines()).containsOnlyOnce("" + writer);
      assertThat(content("lines", version - 1).lines()).doesNotContain("" + writer);
      assertThat(number(append("lines", "jsonl", writer, "" + writer).expect(201)))
          .isEqualTo(version);
      assertThat(append("lines", "jsonl", writer, "99").refusal(409)).isEqualTo("SOURCE_CHANGED");
    }
    assertThat(latest("lines").lines()).hasSize(WRITERS + 1);
  }

  /** Together, the two halves would be well-formed. */
  @Test
  void aMalformedAppendIsRefusedAloneAndAsItWouldBeAlone() {
    users.getFirst().send("PUT", "/v1/documents/halves?format=jsonl", "-1\n").expect(201);
    IntFunction<String> text = at -> at % 8 == 3 ? "{\"a\":" : at % 8 == 4 ? "1}" : at + "\n";
    List<ApiUser.Reply> replies =
        atOnce(WRITERS, at -> append("halves", "jsonl", at, text.apply(at)));

    for (int at = 0; at < WRITERS; at++) {
      if (text.apply(at).endsWith("\n")) {
        replies.get(at).expect(201);
      } else {
        assertThat(replies.get(at).expect(400))
            .isEqualTo(append("halves", "jsonl", WRITERS + at, text.apply(at)).expect(400));
      }
    }
    assertThat(latest("halves").lines()).hasSize(1 + WRITERS * 6 / 8).doesNotHaveDuplicates();
  }

  @Test
  void rootsAreWrappersWhateverTheirNamesButLoseNoAttribute() {
    users.getFirst().ingest("log", "<log/>");
    IntFunction<String> text =
        at ->
            switch (at % 12) {
              case 5 -> "<other><e>%d</e></other>".formatted(at);
              case 9 -> "<log day='1'><e>%d</e></log>".formatted(at);
              default -> "<log><e>%d</e></log>".formatted(at);
            };
    List<ApiUser.Reply> replies = atOnce(WRITERS, at -> append("log", "xml", at, text.apply(at)));

    String stored = latest("log");
    for (int at = 0; at < WRITERS; at++) {
      if (at % 12 == 9) {
        assertThat(replies.get(at).refusal(400)).isEqualTo("DIFFERENT_ROOTS");
        assertThat(stored).doesNotContain("<e>" + at + "</e>");
      } else {
        replies.get(at).expect(201);
        assertThat(stored).containsOnlyOnce("<e>" + at + "</e>");
      }
    }
  }

  @Test
  void tablesThatRaceGiveANewColumnOneType() {
    users.getFirst().send("PUT", "/v1/documents/table?format=csv", "id\n-1\n").expect(201);
    List<ApiUser.Reply> replies =
        atOnce(
            WRITERS,
            at -> append("table", "csv", at, "id,new\n" + at + (at % 2 == 0 ? ",7\n" : ",word\n")));

    String stored = latest("table");
    assertThat(stored.contains("\"new\":7")).isNotEqualTo(stored.contains("\"new\":\"word\""));
    for (int at = 0; at < WRITERS; at++) {
      boolean isStored = stored.contains("{\"id\":" + at + ",");
      assertThat(isStored).isEqualTo(replies.get(at).status() == 201);
      if (!isStored) {
        assertThat(replies.get(at).refusal(400)).isEqualTo("COLUMN_TYPE");
      }
    }
  }

  private ApiUser.Reply append(String document, String format, int writer, String text) {
    return users
        .get(writer % users.size())
        .send(
            "POST",
            "/v1/documents/" + document + "/append?format=" + format,
            text,
            "Idempotency-Key",
            "writer-" + writer);
  }

  private String content(String document, long version) {
    return users.getFirst().get("/v1/documents/" + document + "/content?version=" + version).body();
  }

  private String latest(String document) {
    return users.getFirst().get("/v1/documents/" + document + "/content").body();
  }

  private static long number(JsonNode version) {
    return version.path("version").asLong();
  }

  private static List<ApiUser.Reply> atOnce(int count, IntFunction<ApiUser.Reply> request) {
    return IntStream.range(0, count)
        .mapToObj(at ->
            CompletableFuture.supplyAsync(() -> request.apply(at), Thread::startVirtualThread))
        .toList()
        .stream()
        .map(CompletableFuture::join)
        .toList();
  }
}
