package io.spinecut.cluster.node;

import static io.spinecut.cluster.node.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reuse through the HTTP API of real nodes. On a slow host any one query may miss it. */
class ClusterReuseTest {
  private static final String SUM = "sum(//@w)";

  @SuppressWarnings("NullAway.Init")
  private static TestCluster cluster;

  private final ApiUser first = cluster.admin("c1");

  @BeforeAll
  static void start(@TempDir Path dir) {
    cluster = new TestCluster(dir);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  private static ApiUser.Reply ask(ApiUser user, Map<String, ?> body, String options) {
    return user.put("/v1/queries/" + UUID.randomUUID() + "?wait=60000&" + options, body);
  }

  private static ApiUser.Reply ask(ApiUser user, String document, String text) {
    return ask(user, Map.of("document", document, "query", text), "reuse=true");
  }

  private static void awaitReuse(ApiUser user, String document, String text) {
    await(() -> ask(user, document, text).expect(200).at("/stats/reused").asBoolean());
  }

  @Test
  void anotherUserOnAnotherCoordinatorGetsTheAnswerWithoutATask() {
    first.ingest("same", "<r w='1'><a w='2'/></r>");
    ApiUser reader = cluster.newUser("q1", "reader", "read");
    JsonNode[] again = new JsonNode[1];
    int[] tries = {0};
    await(() -> {
      String text = SUM + " + " + ++tries[0];
      assertThat(ask(first, "same", text).expect(200).at("/stats/tasks").asInt()).isPositive();
      again[0] = ask(reader, "same", text).expect(200);
      assertThat(again[0].path("answer").asInt()).isEqualTo(3 + tries[0]);
      return again[0].at("/stats/reused").asBoolean();
    });

    assertThat(again[0].at("/stats/tasks").asInt()).isZero();
    assertThat(reader.get("/v1/queries/" + again[0].path("id").asText()).expect(200))
        .isEqualTo(again[0]);
    var body = Map.of("document", "same", "query", again[0].path("query").asText());
    assertThat(ask(reader, body, "reuse=false").expect(200).at("/stats/tasks").asInt())
        .isPositive();
    assertThat(ask(reader, body, "reuse=maybe").refusal(400)).isEqualTo("BAD_REQUEST");
  }

  @Test
  void noAnswerOutlivesItsVersionOrItsAskersToken() {
    first.ingest("changing", "<r w='1'/>");
    awaitReuse(first, "changing", SUM);
    cluster.admin("q1").ingest("changing", "<r w='2'/>");
    assertThat(ask(first, "changing", SUM).answer()).isEqualTo("2");

    awaitReuse(first, "changing", SUM);
    cluster.admin("q1").remove("/v1/documents/changing").expect(200);
    assertThat(ask(first, "changing", SUM).refusal(404)).isEqualTo("NO_SUCH_DOCUMENT");
    first.ingest("changing", "<r w='3'/>");
    assertThat(ask(first, "changing", SUM).answer()).isEqualTo("3");

    JsonNode made =
        first.post("/v1/admin/tokens", Map.of("user", "guest", "role", "read")).expect(201);
    ApiUser guest = first.withToken(made.path("token").asText());
    awaitReuse(guest, "changing", SUM);
    first.delete("/v1/admin/tokens/" + made.path("id").asText()).expect(200);
    ask(guest, "changing", SUM).refusal(401);
  }

  @Test
  void afterAnAppendAnotherCoordinatorRunsOnlyTheNewChunks() {
    first.ingest("growing", "<r>" + "<a w='1'/>".repeat(100_000) + "</r>");
    ApiUser other = cluster.admin("q1");
    int[] sum = {100_000};
    await(() -> {
      assertThat(ask(first, "growing", SUM).answer()).isEqualTo(Integer.toString(sum[0]));
      first.send("POST", "/v1/documents/growing/append", "<r><a w='1'/></r>").expect(201);
      JsonNode spared = ask(other, "growing", SUM).expect(200);
      JsonNode whole =
          ask(other, Map.of("document", "growing", "query", SUM), "reuse=false").expect(200);
      assertThat(spared.path("answer").asInt()).isEqualTo(++sum[0]);
      return 2 * spared.at("/stats/tasks").asInt() < whole.at("/stats/tasks").asInt();
    });
  }

  @Test
  void aReusedTableHasItsLaterPages() {
    first.ingest("rows", "<r><a w='1'/><a w='2'/><a w='3'/></r>");
    var body = Map.of("document", "rows", "query", "//a/string(@w)", "limit", 2);
    JsonNode[] reply = new JsonNode[1];
    await(() -> {
      reply[0] = ask(first, body, "reuse=true").expect(200);
      return reply[0].at("/stats/reused").asBoolean();
    });

    assertThat(reply[0].at("/answer/rows").toString()).isEqualTo("[[\"1\"],[\"2\"]]");
    String later = "/v1/queries/" + reply[0].path("id").asText() + "?offset=2&wait=60000";
    assertThat(first.get(later).expect(200).at("/answer/rows").toString()).isEqualTo("[[\"3\"]]");
  }
}
