package io.spinecut.cluster.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigInteger;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Plants a value wherever one can get to, erases it, and searches every node's files. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ClusterPurgeTest {
  private static final int ROWS = 12_000;

  /** As the greatest of their names, and as a key, these get into the manifest too. */
  private static final String ADDRESS = "zoe@erased.example";

  private static final String PHONE = "987654321012";
  private static final FileSearch SEARCH = new FileSearch(List.of(ADDRESS, PHONE));

  private TestCluster cluster;
  private ApiUser user;
  private ApiUser elsewhere;

  @BeforeAll
  void start(@TempDir Path dir) {
    cluster = new TestCluster(dir, List.of("c1", "c2", "c3"));
    user = cluster.admin("c1");
    elsewhere = cluster.admin("q1");
    for (ApiUser each : List.of(user, elsewhere)) {
      TestCluster.await(() -> each.get("/v1/status").json().at("/catalog/upgraded").asBoolean());
    }
  }

  @AfterAll
  void stop() {
    cluster.close();
  }

  private static String rows(int from, int to) {
    var random = new SplittableRandom(from);
    return IntStream.range(from, to)
        .mapToObj(id ->
            "{\"id\":%d,\"who\":\"a%d\",\"phone\":%1$d,\"note\":\"%s\"}\n"
                .formatted(id, id % 10, new BigInteger(512, Random.from(random)).toString(36)))
        .collect(Collectors.joining());
  }

  @Test
  void anErasedValueIsLeftInNoFileThoughNodesWereDown() {
    String kept = rows(0, ROWS);
    // A key whose value spans chunks is among the labels that an update's manifest inherits.
    String erased =
        "{\"id\":-1,\"who\":\"%s\",\"phone\":%s,\"friends\":{\"%1$s\":[%s1]}}\n"
            .formatted(ADDRESS, PHONE, "{\"n\":[1]},".repeat(20_000));
    user.send("PUT", "/v1/documents/people?format=jsonl", kept + erased).expect(201);
    user.send("PUT", "/v1/documents/other?format=jsonl", "{\"id\":-1}").expect(201);
    ApiUser reader = cluster.newUser("c1", "reader", "read");
    plantCopies(reader);
    // This has each voter write its records into a snapshot's tables.
    user.ingest("bystander", "<r/>");
    assertThat(purge("bystander")).isEmpty();
    var erasure = Map.of("query", "delete node /json/_[id = -1]");
    user.post("/v1/documents/people/update?wait=60000", erasure).expect(201);
    String added = rows(ROWS, ROWS + 10);
    user.send("POST", "/v1/documents/people/append?format=jsonl", added).expect(201);
    JsonNode described = user.get("/v1/documents/people").expect(200);
    assertThat(user.query("groups-after", "people", GROUPS).body()).doesNotContain(ADDRESS);
    assertThat(user.query("check", "people", "count(//who[. = '" + ADDRESS + "'])").answer())
        .isEqualTo("0");
    List<String> found = SEARCH.in(cluster.dir);
    for (String kind : List.of("/chunk-", "/manifest-", "/rows-", "/log_", ".sst")) {
      assertThat(found).anyMatch(it -> it.contains(kind));
    }
    String worker =
        found.stream()
            .filter(it -> it.contains("/chunk-"))
            .findFirst()
            .orElseThrow()
            .split("/", 2)[0];
    cluster.stop(worker);
    cluster.stop("c3");

    assertThat(purge("people")).containsExactlyInAnyOrder("c3", worker);

    assertThat(SEARCH.in(cluster.dir))
        .isNotEmpty()
        .allMatch(it -> it.startsWith("c3/") || it.startsWith(worker + "/"));
    for (ApiUser through : List.of(user, elsewhere)) {
      ApiUser asker = through.withToken(reader.token());
      for (String id : List.of("answer", "named", "error", "table", "table/rows")) {
        assertThat(asker.get("/v1/queries/" + id).refusal(410)).isEqualTo("QUERY_EXPIRED");
      }
      assertThat(asker.query("answer", "people", WHO).refusal(410)).isEqualTo("QUERY_EXPIRED");
      assertThat(asker.get("/v1/queries/unrelated").answer()).isEqualTo("1");
      through.get("/v1/documents/people/content?version=1").expect(404);
      assertThat(through.get("/v1/documents/people/content").body()).isEqualTo(kept + added);
    }
    JsonNode after = user.get("/v1/documents/people").expect(200);
    assertThat(after.path("versions").toString()).isEqualTo("[3]");
    for (String member : List.of("version", "nodes", "depth", "names", "depths", "created")) {
      assertThat(after.required(member)).isEqualTo(described.required(member));
    }

    cluster.start(worker, Map.of());
    cluster.start("c3", Map.of());
    TestCluster.await(() -> SEARCH.in(cluster.dir).isEmpty());
    cluster.awaitWorkers();
    assertThat(purge("people")).isEmpty();
    user.send("POST", "/v1/documents/people/append?format=jsonl", added).expect(201);
    assertThat(user.query("count", "people", "count(/json/_)").answer())
        .isEqualTo("" + (ROWS + 20));

    // What each voter has left is enough to start from.
    for (String voter : List.of("c2", "c3")) {
      cluster.stop(voter);
      cluster.start(voter, Map.of());
    }
    assertThat(user.query("again", "people", "count(/json/_)").answer())
        .isEqualTo("" + (ROWS + 20));
  }

  private static final String WHO = "string(/json/_[id = -1]/who)";
  private static final String GROUPS =
      "for $r in /json/_ group by $w := $r/who return [$w, count($r)]";

  /** In a projection, in answers and an error, in a stored result and in a broken-off append. */
  private void plantCopies(ApiUser reader) {
    user.post("/v1/documents/people/projections", Map.of("rows", "/json/_", "key", "who"));
    TestCluster.await(
        () -> user.get("/v1/documents/people/projections").body().contains("\"ready\""));
    assertThat(reader.query("groups", "people", GROUPS).body()).contains(ADDRESS);
    assertThat(reader.query("answer", "people", WHO).answer()).isEqualTo(ADDRESS);
    assertThat(reader.query("named", "other", "string(doc('people')/json/_[id = -1]/who)").answer())
        .isEqualTo(ADDRESS);
    assertThat(reader.query("error", "people", "/json/_[id = -1]/who + 1").body())
        .contains(ADDRESS);
    assertThat(reader.query("unrelated", "other", "count(/json/_)").answer()).isEqualTo("1");
    reader.query("table", "people", "for $r in /json/_ return [$r/who, $r/note]").expect(200);
    assertThat(reader.get("/v1/queries/table/rows").body()).contains(ADDRESS);
    String under = URLEncoder.encode("/json/_[who = '" + ADDRESS + "']/none", UTF_8);
    user.send("POST", "/v1/documents/people/append?format=json&under=" + under, "[1]").expect(400);
  }

  @Test
  void aRemovedDocumentGoesWhole() {
    var search = new FileSearch(List.of("gone-for-good"));
    user.ingest("removed", "<r><a>gone-for-good</a></r>");
    assertThat(user.query("removed", "removed", "string(//a)").answer()).isEqualTo("gone-for-good");
    user.remove("/v1/documents/removed").expect(200);
    assertThat(search.in(cluster.dir)).isNotEmpty();

    assertThat(purge("removed")).isEmpty();

    assertThat(search.in(cluster.dir)).isEmpty();
    user.get("/v1/queries/removed").expect(410);
    assertThat(user.ingest("removed", "<r/>").path("version").asInt()).isEqualTo(2);
  }

  @Test
  void ofOtherDocumentsRefusalsOnlyThoseThatReadItLoseTheirMessages() {
    user.ingest("unrelated", "<r>quoted</r>");
    user.ingest("contested", "<r/>");
    String[] loser = {"Idempotency-Key", "loser", "If-Match", "1"};
    String upload =
        "/v1/uploads/"
            + user.send("POST", "/v1/uploads?document=contested&format=xml", "", loser)
                .expect(200)
                .path("upload")
                .asText();
    user.send("PUT", upload + "?offset=0", "<r/>").expect(200);
    user.ingest("contested", "<r><a/></r>");
    Supplier<ApiUser.Reply> malformed =
        () -> user.send("PUT", "/v1/documents/bad?format=xml", "<r></zoe>", "Idempotency-Key", "k");
    ApiUser.Reply refused = malformed.get();
    assertThat(refused.body()).contains("MISMATCHED_", "zoe");
    assertThat(user.commit(upload, "<r/>").body()).contains("VERSION_MISMATCH");

    String quoting = "{\"document\":\"unrelated\",\"query\":\"[xs:integer(/r)]\"}";
    String into = "/v1/documents/derived/from-query?wait=60000";
    Supplier<ApiUser.Reply> derived =
        () -> user.send("POST", into, quoting, "Idempotency-Key", "d");
    ApiUser.Reply failed = derived.get();
    assertThat(failed.body()).contains("quoted");

    assertThat(purge("unrelated")).isEmpty();

    assertThat(user.commit(upload, "<r/>").body()).contains("VERSION_MISMATCH");
    assertThat(malformed.get().body()).contains("MISMATCHED_", "zoe");
    assertThat(derived.get().body()).contains("purge").doesNotContain("quoted");
    assertThat(derived.get().refusal(failed.status())).isEqualTo(failed.refusal(failed.status()));
  }

  @Test
  void aFollowUpThatAPurgeOvertakesShowsNothing() {
    var asked = Map.of("query", "string-join(//a)");
    overtake("followed", () -> user.post("/v1/queries/followed/follow-up", asked));
  }

  @Test
  void norDoesALaterPage() {
    overtake("paged", () -> user.get("/v1/queries/paged?offset=1&limit=1&wait=60000"));
  }

  /** Purges while a request about an earlier query, whose ID is the document's name, is at work. */
  private void overtake(String document, Supplier<ApiUser.Reply> request) {
    user.ingest(document, "<r><a>secret</a><a>secret</a></r>");
    var listing = Map.of("document", document, "query", "//a", "limit", 1);
    user.put("/v1/queries/" + document + "?wait=60000&hold=true", listing).expect(200);
    user.ingest(document, "<r/>");
    var purged = new CompletableFuture<Void>();
    var begun = new CompletableFuture<Void>();
    cluster.fault =
        (_, _) -> {
          begun.complete(null);
          purged.join();
        };
    var reply = CompletableFuture.supplyAsync(request);
    try {
      CompletableFuture.anyOf(begun, reply).join();
      assertThat(purge(document)).isEmpty();
    } finally {
      cluster.fault = TestCluster.Fault.NONE;
      purged.complete(null);
    }

    assertThat(begun).isDone();
    assertThat(reply.join().refusal(410)).isEqualTo("QUERY_EXPIRED");
  }

  @Test
  void itNeedsATicketRightsAndADocument() {
    user.ingest("guarded", "<r/>");
    String late = user.ticketed("/v1/documents/guarded/purge");
    user.ingest("guarded", "<s/>");
    ApiUser reader = cluster.newUser("c1", "only-reader", "read");
    var grant = Map.of("user", "limited", "role", "write", "documents", "x*");
    ApiUser limited =
        user.withToken(user.post("/v1/admin/tokens", grant).expect(201).path("token").asText());

    assertThat(user.send("POST", late, "").refusal(409)).isEqualTo("REQUEST_OVERTAKEN");
    assertThat(user.send("POST", "/v1/documents/guarded/purge", "").body()).contains("ticket");
    user.send("POST", "/v1/documents/guarded/purge/wait", "").expect(404);
    user.send("POST", user.ticketed("/v1/documents/never/purge"), "").expect(404);
    reader.send("POST", reader.ticketed("/v1/documents/guarded/purge"), "").expect(403);
    assertThat(limited.send("POST", limited.ticketed("/v1/documents/guarded/purge"), "").status())
        .isIn(403, 404);
    assertThat(user.get("/v1/documents/guarded").json().path("versions").toString())
        .isEqualTo("[1,2]");
  }

  /** Begins on one coordinator, and goes on on both. */
  private List<String> purge(String document) {
    String path = "/v1/documents/" + document + "/purge";
    ApiUser.Reply reply = user.send("POST", user.ticketed(path + "?wait=0"), "");
    while (reply.status() == 202) {
      reply = elsewhere.send("POST", path + "/wait?wait=60000", "");
    }
    return reply.expect(200).required("pending").valueStream().map(JsonNode::asText).toList();
  }
}
