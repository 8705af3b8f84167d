package io.spinecut.cluster.node;

import static io.spinecut.cluster.node.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.spinecut.cluster.api.Routes;
import io.spinecut.cluster.security.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An admin's hold on other users' queries, and tokens that may read more than they may change. */
class ClusterAdminTest {
  private static final String TOKENS = "/v1/admin/tokens";
  private static final String QUERIES = "/v1/admin/queries";

  @SuppressWarnings("NullAway.Init")
  private static TestCluster cluster;

  /** Users ask the other coordinator. */
  private final ApiUser admin = cluster.admin("c1");

  private final AtomicInteger heldTasks = new AtomicInteger();

  @BeforeAll
  static void start(@TempDir Path dir) {
    cluster = new TestCluster(dir);
    cluster.admin("c1").ingest("shared-a", "<r><a/><a/></r>");
    cluster.admin("c1").ingest("secret", "<r><a/></r>");
  }

  @AfterEach
  void releaseTasks() {
    cluster.fault = TestCluster.Fault.NONE;
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  private void holdTasks() {
    cluster.fault =
        (_, cancelled) -> {
          heldTasks.incrementAndGet();
          while (!cancelled.getAsBoolean() && !TestCluster.Fault.NONE.equals(cluster.fault)) {
            LockSupport.parkNanos(1_000_000);
          }
          heldTasks.decrementAndGet();
        };
  }

  private JsonNode create(Map<String, Object> grant) {
    return admin.post(TOKENS, grant).expect(201);
  }

  private static ApiUser holderOf(JsonNode created) {
    return cluster.admin("q1").withToken(created.path("token").asText());
  }

  private List<String> listed(String parameters) {
    List<String> rows = new ArrayList<>();
    for (JsonNode it : admin.get(QUERIES + parameters).expect(200).path("queries")) {
      rows.add(
          String.join(
              " ", it.path("user").asText(), it.path("id").asText(), it.path("state").asText()));
    }
    return rows;
  }

  private static List<String> auditLines() throws IOException {
    List<String> lines = new ArrayList<>();
    try (Stream<Path> files = Files.list(cluster.dir.resolve("c1/audit"))) {
      for (Path file : files.toList()) {
        lines.addAll(Files.readAllLines(file));
      }
    }
    return lines;
  }

  @Test
  void anAdminListsAndCancelsWhatAnotherCoordinatorRuns() throws IOException {
    ApiUser ada = holderOf(create(Map.of("user", "ada", "role", "read", "documents", "shared-*")));
    ApiUser bo = holderOf(create(Map.of("user", "bo", "role", "read")));
    bo.query("same", "shared-a", "count(//a)").expect(200);
    holdTasks();
    ada.submit("same", "shared-a", "count(//r/a) + 1").expect(202);
    await(() -> heldTasks.get() > 0);
    assertThat(listed("")).startsWith("ada same running", "bo same done");
    assertThat(listed("?user=ada")).containsExactly("ada same running");

    assertThat(admin.delete(QUERIES + "/same").refusal(400)).isEqualTo("BAD_REQUEST");
    assertThat(admin.delete(QUERIES + "/same?user=cy").refusal(404)).isEqualTo("NO_SUCH_QUERY");
    assertThat(admin.delete(QUERIES + "/same?user=bo").expect(200).has("answer")).isFalse();
    admin.delete(QUERIES + "/same?user=ada").expect(200);
    assertThat(listed("")).startsWith("ada same cancelled", "bo same done");
    assertThat(ada.get("/v1/queries/same?wait=60000").body()).contains("QUERY_CANCELLED");
    await(() -> heldTasks.get() == 0);
    assertThat(auditLines())
        .anyMatch(it -> it.contains("DELETE " + QUERIES) && it.contains("\"owner\":\"ada\""))
        .anyMatch(it -> it.contains("GET " + QUERIES));
  }

  @Test
  void aRevocationEndsTheQueriesOfThatTokenAlone() throws IOException {
    JsonNode leaked = create(Map.of("user", "eve", "role", "read"));
    ApiUser kept = holderOf(create(Map.of("user", "eve", "role", "read")));
    holderOf(leaked).query("early", "shared-a", "count(//a) + 2").expect(200);
    holdTasks();
    holderOf(leaked).submit("doomed", "shared-a", "count(//r/a) + 3").expect(202);
    kept.submit("spared", "shared-a", "count(//r/a) + 4").expect(202);
    JsonNode revoked = admin.remove(TOKENS + "/" + leaked.path("id").asText()).expect(200);
    assertThat(revoked.path("cancelledQueries").toString()).isEqualTo("[\"doomed\"]");
    assertThat(kept.get("/v1/queries/doomed?wait=60000").body()).contains("QUERY_CANCELLED");
    releaseTasks();
    assertThat(kept.get("/v1/queries/spared?wait=60000").answer()).isEqualTo("6");
    assertThat(kept.get("/v1/queries/early").answer()).isEqualTo("4");
    assertThat(auditLines())
        .anyMatch(it -> it.contains("cancelledQueries") && it.contains("doomed"));
  }

  @Test
  void aTokenSavesResultsButCannotChangeTheirSource() {
    ApiUser fay =
        holderOf(
            create(
                Map.of(
                    "user", "fay", "role", "write", "documents", "shared-*", "writes", "fay-*")));
    var saving = Map.of("document", "shared-a", "query", "//a/name()");
    fay.post("/v1/documents/fay-names/from-query", saving).expect(201);
    String everything = "count(collection('*'))";
    assertThat(fay.query("both", "fay-names", everything).answer()).isEqualTo("2");
    assertThat(fay.query("hidden", "fay-names", "count(doc('secret'))").refusal(404))
        .isEqualTo("NO_SUCH_DOCUMENT");
    assertThat(fay.get("/v1/documents").body())
        .contains("shared-a", "fay-names")
        .doesNotContain("secret");
    assertThat(fay.get("/v1/whoami").expect(200).path("writes").asText()).isEqualTo("fay-*");

    List<Routes.Route> changes =
        cluster.node("q1").api().orElseThrow().routes().all().stream()
            .filter(it -> it.role() == Role.WRITE && it.path().contains("{name}"))
            .toList();
    assertThat(changes).hasSizeGreaterThan(12);
    for (Routes.Route route : changes) {
      assertThat(call(fay, route, "shared-a").refusal(403)).isEqualTo("NAME_NOT_ALLOWED");
      assertThat(call(fay, route, "secret").body().replace("secret", "absent"))
          .isEqualTo(call(fay, route, "absent").body());
    }
    assertThat(fay.post("/v1/uploads?document=shared-a", Map.of()).refusal(403))
        .isEqualTo("NAME_NOT_ALLOWED");
    fay.remove("/v1/documents/fay-names").expect(200);
    assertThat(admin.get("/v1/documents/shared-a").expect(200).path("version").asInt()).isOne();
  }

  private static ApiUser.Reply call(ApiUser user, Routes.Route route, String document) {
    return user.send(route.method().name(), route.path().replaceAll("\\{\\w+}", document), "");
  }

  @Test
  void aTokenCannotFinishTheUploadOfAWiderOne() {
    ApiUser wide = holderOf(create(Map.of("user", "gil", "role", "write")));
    ApiUser narrow = holderOf(create(Map.of("user", "gil", "role", "write", "writes", "gil-*")));
    JsonNode begun = wide.send("POST", "/v1/uploads?document=secret", "").json();
    String upload = "/v1/uploads/" + begun.path("upload").asText();
    wide.get(upload).expect(200);
    narrow.get(upload).expect(404);
    assertThat(narrow.query("all", "secret", "count(//a)").answer()).isEqualTo("1");
  }

  @Test
  void onlyItsOwnerFollowsAQueryUpAndNotAfterARemoval() {
    admin.ingest("passing", "<r><a/></r>");
    ApiUser ida = holderOf(create(Map.of("user", "ida", "role", "read", "documents", "passing")));
    var query = Map.of("document", "passing", "query", "//a");
    ida.put("/v1/queries/rows?wait=60000&hold=true", query).expect(200);
    String path = "/v1/queries/rows/follow-up";
    var count = Map.of("query", "count(//*)");
    assertThat(ida.post(path, count).answer()).isEqualTo("2");
    assertThat(admin.post(path, count).refusal(404)).isEqualTo("NO_SUCH_QUERY");
    assertThat(admin.get("/v1/queries/rows/parameters").refusal(404)).isEqualTo("NO_SUCH_QUERY");
    ida.post(path, Map.of("query", "count(doc('secret')//a)")).expect(400);
    ida.post(path, Map.of("query", "delete nodes //a")).expect(400);
    admin.remove("/v1/documents/passing").expect(200);
    ida.post(path, count).expect(404);
  }

  @Test
  void onlyAWritersTokenHasAGlobToWrite() {
    for (String role : List.of("read", "admin")) {
      admin.post(TOKENS, Map.of("user", "hal", "role", role, "writes", "*")).expect(400);
    }
    for (String glob : List.of("", "a,b", "x".repeat(120))) {
      var grant = Map.of("user", "hal", "role", "write", "documents", "d", "writes", glob);
      admin.post(TOKENS, grant).expect(400);
    }
  }
}
