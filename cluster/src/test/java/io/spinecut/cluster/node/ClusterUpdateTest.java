package io.spinecut.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Updates through the API, on documents of many chunks. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ClusterUpdateTest {
  private static final int ROWS = 6_000;
  private static final String[] KEY = {"Idempotency-Key", "k"};

  private TestCluster cluster;
  private ApiUser user;
  private ApiUser elsewhere;
  private int documents;
  private int queries;
  private String name;

  @BeforeAll
  void start(@TempDir Path dir) {
    cluster = new TestCluster(dir);
    user = cluster.admin("c1");
    elsewhere = cluster.admin("q1");
  }

  @AfterAll
  void stop() {
    cluster.close();
  }

  @BeforeEach
  void ingestRows() {
    name = "d" + ++documents;
    user.send("PUT", path("?format=jsonl"), rows(_ -> true)).expect(201);
  }

  private static String row(int id) {
    return "{\"id\":%d,\"who\":\"user%d\",\"tags\":[1,2]}\n".formatted(id, id % 10);
  }

  private static String rows(IntPredicate kept) {
    return IntStream.range(0, ROWS)
        .filter(kept)
        .mapToObj(id -> row(id))
        .collect(Collectors.joining());
  }

  @Test
  void itEqualsAnIngestOfTheEditedText() {
    JsonNode made =
        update(
                "delete nodes /json/_[who = 'user9'],"
                    + " for $w in //who[. = 'user3'] return replace value of node $w with ()")
            .expect(201);

    assertThat(made.path("deleted").asInt()).isEqualTo(ROWS / 10);
    assertThat(made.path("replaced").asInt()).isEqualTo(ROWS / 10);
    String edited = rows(id -> id % 10 != 9).replace("\"user3\"", "null");
    assertThat(content()).isEqualTo(edited);
    assertThat(user.get(path("/content?version=1")).body()).isEqualTo(rows(_ -> true));
    JsonNode described = user.get(path("")).expect(200);
    user.send("PUT", path("?format=jsonl"), edited).expect(201);
    JsonNode ingested = user.get(path("")).expect(200);
    for (String member : List.of("nodes", "depth", "names", "depths")) {
      assertThat(described.required(member)).isEqualTo(ingested.required(member));
    }
  }

  /**
   * In a cluster of its own, all new files are the update's. A spare copy goes in the background.
   */
  @Test
  void oneNodeTakesOneChunkOnThreeWorkers(@TempDir Path dir) {
    try (var own = new TestCluster(dir)) {
      ApiUser writer = own.admin("c1");
      writer.send("PUT", path("?format=jsonl"), rows(_ -> true)).expect(201);
      Set<String> before =
          own.heldFiles().stream().map(it -> uploadOf(it)).collect(Collectors.toSet());
      String change = body("replace value of node /json/_[id = 3000]/who with 'x'");
      writer.send("POST", path("/update?wait=60000"), change).expect(201);

      Supplier<List<String>> made =
          () ->
              own.heldFiles().stream()
                  .filter(
                      it -> !before.contains(uploadOf(it)) && !it.toString().contains("-drafts"))
                  .map(it -> it.getFileName().toString())
                  .toList();
      TestCluster.await(() -> made.get().size() <= 3 * Set.copyOf(made.get()).size());
      assertThat(made.get())
          .extracting(it -> it.split("-", 2)[0])
          .containsExactlyInAnyOrder("chunk", "chunk", "chunk", "manifest", "manifest", "manifest");
    }
  }

  @Test
  void aChainLosesAllBelowANode() {
    user.ingest(name, "<a w='1'>".repeat(40_000) + "</a>".repeat(40_000));
    JsonNode made = update("delete node //a[count(ancestor::a) = 25000]").expect(201);

    assertThat(made.path("depth").asInt()).isEqualTo(25_000);
    assertThat(ask("max(//a/sum(ancestor-or-self::a/@w))")).isEqualTo("25000");
  }

  @Test
  void anIdMakesOneVersionAndADryRunNone() {
    String change = "delete node /json/_[1]";
    String dry = "{\"query\":\"" + change + "\",\"dryRun\":true}";
    JsonNode counted =
        user.send("POST", path("/update?wait=60000"), dry, KEY[0], "dry").expect(200);
    assertThat(counted.path("deleted").asInt()).isEqualTo(1);
    assertThat(user.get(path("")).json().path("version").asInt()).isEqualTo(1);

    assertThat(update(change, KEY).expect(201).path("version").asInt()).isEqualTo(2);
    JsonNode again =
        elsewhere.send("POST", path("/update?wait=60000"), body(change), KEY).expect(201);
    assertThat(again.path("version").asInt()).isEqualTo(2);
    assertThat(again.path("deleted").asInt()).isEqualTo(1);
    update("delete node /json/_[2]", KEY).expect(409);
    assertThat(content()).isEqualTo(rows(id -> id > 0));
  }

  @Test
  void aRefusalChangesNothing() {
    assertThat(update("delete nodes //who, delete node /json").refusal(400))
        .isEqualTo("BAD_TARGET");
    assertThat(update("for $t in //tags/_ return replace value of node $t/.. with 1").refusal(400))
        .isEqualTo("CONFLICTING_TARGETS");
    assertThat(update("replace value of node //who with 1").body()).contains("for $n in PATH");
    assertThat(update("count(//who)").refusal(400)).isEqualTo("QUERY_SYNTAX");
    assertThat(update("delete nodes //who", "If-Match", "7").refusal(409))
        .isEqualTo("VERSION_MISMATCH");
    assertThat(
            user.post("/v1/documents/none/update", Map.of("query", "delete node //a")).refusal(404))
        .isEqualTo("NO_SUCH_DOCUMENT");
    assertThat(user.get(path("")).json().path("version").asInt()).isEqualTo(1);
  }

  @Test
  void itReadsOtherDocumentsAndParametersButChangesOnlyItsOwn() {
    user.send("PUT", "/v1/documents/a-list?format=jsonl", "{\"id\":5}\n{\"id\":5999}").expect(201);
    String text =
        "declare variable $id external;"
            + " delete nodes /json/_[id = doc('a-list')//id], delete node /json/_[id = $id]";
    user.post(path("/update"), Map.of("query", text, "parameters", Map.of("id", 9))).expect(201);

    assertThat(content()).isEqualTo(rows(id -> id != 5 && id != 9 && id != 5_999));
    assertThat(update("delete nodes doc('a-list')//id").refusal(400)).isEqualTo("BAD_TARGET");
  }

  @Test
  void aTokenUpdatesAndReadsOnlyItsOwnDocuments() {
    user.send("PUT", "/v1/documents/secret?format=jsonl", "{\"id\":5}").expect(201);
    var wanted = Map.of("user", "limited", "role", "write", "documents", name);
    ApiUser limited =
        user.withToken(user.post("/v1/admin/tokens", wanted).expect(201).path("token").asText());
    var own = Map.of("query", "delete node /json/_[1]");

    assertThat(limited.post("/v1/documents/secret/update", own).status()).isIn(403, 404);
    limited
        .post(path("/update"), Map.of("query", "delete node //_[id = doc('secret')//id]"))
        .expect(404);
    cluster.newUser("c1", "reader", "read").post(path("/update"), own).expect(403);
    limited.post(path("/update"), own).expect(201);
  }

  @Test
  void noAppendIsLostBesideIt() {
    var isOver = new AtomicBoolean();
    Supplier<Integer> appender =
        () -> {
          int acknowledged = 0;
          for (; !isOver.get(); acknowledged++) {
            append();
          }
          return acknowledged;
        };
    var appenders =
        Stream.generate(() -> CompletableFuture.supplyAsync(appender, Thread::startVirtualThread))
            .limit(3)
            .toList();
    try {
      for (int id : new int[] {0, 3_000, ROWS - 1}) {
        update("delete node /json/_[id = " + id + "]").expect(201);
      }
    } finally {
      isOver.set(true);
    }

    int appended = appenders.stream().mapToInt(CompletableFuture::join).sum();
    assertThat(content())
        .isEqualTo(rows(id -> id % 3_000 != 0 && id != ROWS - 1) + row(-1).repeat(appended));
  }

  @Test
  void itStartsOverOnAVersionThatComesFirst() {
    var reads = new CompletableFuture<Boolean>();
    var released = new CompletableFuture<Boolean>();
    cluster.fault =
        (_, _) -> {
          reads.complete(true);
          released.join();
        };
    var reply =
        CompletableFuture.supplyAsync(
            () -> update("delete nodes /json/_[who = 'user1']"), Thread::startVirtualThread);
    try {
      CompletableFuture.anyOf(reads, reply).join();
      elsewhere.send("PUT", path("?format=jsonl"), rows(id -> id > 4)).expect(201);
    } finally {
      cluster.fault = TestCluster.Fault.NONE;
      released.complete(true);
    }

    assertThat(reply.join().expect(201).path("sourceVersion").asInt()).isEqualTo(2);
    assertThat(content()).isEqualTo(rows(id -> id > 4 && id % 10 != 1));
  }

  @Test
  void itGoesRoundAWorkerThatIsDown() {
    cluster.stop("w2");
    try {
      update("delete nodes /json/_[who = 'user1']").expect(201);
      assertThat(content()).isEqualTo(rows(id -> id % 10 != 1));
    } finally {
      cluster.start("w2", Map.of());
      cluster.awaitWorkers();
    }
  }

  private static String uploadOf(Path file) {
    return file.getName(file.getNameCount() - 2).toString().split("-", 2)[0];
  }

  private void append() {
    elsewhere.send("POST", path("/append?format=jsonl"), row(-1)).expect(201);
  }

  private ApiUser.Reply update(String text, String... headers) {
    return user.send("POST", path("/update?wait=60000"), body(text), headers);
  }

  private static String body(String text) {
    return ApiUser.MAPPER.valueToTree(Map.of("query", text)).toString();
  }

  private String ask(String query) {
    return user.query("q" + ++queries, name, query).answer();
  }

  private String content() {
    return user.get(path("/content")).body();
  }

  private String path(String rest) {
    return "/v1/documents/" + name + rest;
  }
}
