package io.spinecut.cluster.node;

import static io.spinecut.cluster.node.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.spinecut.tree.error.SpinecutException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Queries through the HTTP API of real nodes. */
class ClusterQueriesTest {
  private static final int DEPTH = 100_000;
  private static final String CHAIN = "<a w='1'><b/>".repeat(DEPTH) + "</a>".repeat(DEPTH);
  private static final String SMALL = "<r><a w='1'/><a w='2'/></r>";

  @SuppressWarnings("NullAway.Init")
  private static TestCluster cluster;

  private final ApiUser first = cluster.admin("c1");
  private final ApiUser second = cluster.admin("q1");
  private final AtomicInteger heldTasks = new AtomicInteger();
  private final AtomicBoolean released = new AtomicBoolean();

  @BeforeAll
  static void start(@TempDir Path dir) {
    cluster = new TestCluster(dir);
    assertThat(cluster.admin("c1").ingest("chain", CHAIN).path("chunks").asInt()).isGreaterThan(8);
    cluster.admin("c1").ingest("small", SMALL);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @AfterEach
  void endFaults() {
    cluster.fault = TestCluster.Fault.NONE;
    released.set(true);
    await(() -> heldTasks.get() == 0);
  }

  /** Tasks on these workers hang until they are released or cancelled. */
  private void holdTasks(List<String> workers) {
    cluster.fault =
        (worker, cancelled) -> {
          if (workers.contains(worker)) {
            heldTasks.incrementAndGet();
            await(() -> released.get() || cancelled.getAsBoolean());
            heldTasks.decrementAndGet();
          }
        };
  }

  @Test
  void anIdHasOneAnswerOnEveryCoordinatorWhateverIsIngestedLater() {
    first.ingest("changing", SMALL);
    JsonNode answered = first.query("once", "changing", "sum(//@w)").expect(200);
    assertThat(answered.path("answer").textValue()).isEqualTo("3");

    second.ingest("changing", "<r w='7'/>");
    assertThat(second.query("once", "changing", "sum(//@w)").expect(200)).isEqualTo(answered);
    assertThat(second.get("/v1/queries/once").expect(200)).isEqualTo(answered);
    assertThat(first.query("once", "changing", "count(//a)").refusal(409))
        .isEqualTo("QUERY_ID_CONFLICT");
    assertThat(first.delete("/v1/queries/once").expect(200).path("state").asText())
        .isEqualTo("done");
  }

  @Test
  void aRepeatMayAskForALongerFirstPage() {
    String path = "/v1/queries/limited?wait=60000";
    first.put(path, Map.of("document", "small", "query", "//a", "limit", 1)).expect(200);
    JsonNode longer = second.put(path, Map.of("document", "small", "query", "//a")).expect(200);
    assertThat(longer.findPath("rows")).hasSize(2);
    assertThat(second.put(path, Map.of("document", "small", "query", "//b")).refusal(409))
        .isEqualTo("QUERY_ID_CONFLICT");
  }

  @Test
  void orForAShorterOneThoughItsVersionIsGone() {
    first.ingest("shortened", SMALL);
    String path = "/v1/queries/shortened?wait=60000";
    JsonNode all = first.put(path, Map.of("document", "shortened", "query", "//a")).expect(200);
    first.remove("/v1/documents/shortened").expect(200);
    JsonNode one =
        second.put(path, Map.of("document", "shortened", "query", "//a", "limit", 1)).expect(200);
    assertThat(one.at("/answer/rows")).containsExactly(all.at("/answer/rows/0"));
    assertThat(one.at("/answer/total").asInt()).isEqualTo(2);
  }

  @Test
  void aVersionInTheWrongPartOfARequestIsNotTakenForNone() {
    first.ingest("slipped", SMALL);
    first.ingest("slipped", SMALL);
    for (String body : List.of("{\"version\": 1}", "version=1", " ".repeat(999) + "version=1")) {
      assertThat(first.send("DELETE", "/v1/documents/slipped", body).refusal(400))
          .isEqualTo("BAD_REQUEST");
    }
    Map<String, ?> query = Map.of("document", "slipped", "query", "//a");
    first.put("/v1/queries/slipped?version=1", query).refusal(400);
    first.post("/v1/export?version=1", query).refusal(400);
    assertThat(
            first
                .send("DELETE", first.ticketed("/v1/documents/slipped"), "{}")
                .expect(200)
                .path("versions"))
        .hasSize(2);
  }

  @Test
  void aPartOfAFileIsNotStoredAsTheWhole() {
    String path = "/v1/documents/partial?format=jsonl";
    for (String range : List.of("bytes 2-3/4", "bytes 0-1/4", "bytes 0-1/*")) {
      assertThat(first.send("PUT", path, "1\n", "Content-Range", range).refusal(400))
          .isEqualTo("BAD_REQUEST");
    }
    JsonNode upload = first.send("POST", "/v1/uploads?document=partial", "").expect(200);
    String ranges = "/v1/uploads/" + upload.path("upload").asText();
    first.send("PUT", ranges, "<r/>", "Content-Range", "bytes 2-5/6").refusal(400);
    first.send("PUT", ranges, "<r/>", "Content-Range", "bytes 0-3/4").expect(200);
    first.delete(ranges).expect(200);
    first.get("/v1/documents/partial").refusal(404);
    first.send("PUT", path, "1\n", "Content-Range", "bytes 0-1/2").expect(201);
  }

  @Test
  void anIdIsPinnedToItsParametersAndAnotherCoordinatorPagesWithThem() {
    String text = "declare variable $ids external; //a[@w = $ids]/number(@w)";
    // Nineteen digits each, which comes close to the limit on bytes.
    List<Long> ids =
        LongStream.range(0, 105_000).map(n -> n < 3 ? n : Long.MAX_VALUE - n).boxed().toList();
    Function<Object, Map<String, ?>> body =
        value ->
            Map.of(
                "document", "small", "query", text, "limit", 1, "parameters", Map.of("ids", value));
    String path = "/v1/queries/ids?wait=60000";
    JsonNode answered = first.put(path, body.apply(ids)).expect(200);
    assertThat(answered.at("/answer/total").asInt()).isEqualTo(2);
    assertThat(second.put(path, body.apply(ids)).expect(200)).isEqualTo(answered);
    assertThat(
            second
                .get("/v1/queries/ids?offset=1&wait=60000")
                .expect(200)
                .at("/answer/rows")
                .toString())
        .contains("2");
    assertThat(first.put(path, body.apply(1)).refusal(409)).isEqualTo("QUERY_ID_CONFLICT");
    assertThat(first.put(path, body.apply("x".repeat(2_000_000))).refusal(400))
        .isEqualTo("PARAMETERS_TOO_LARGE");
  }

  @Test
  void exportsSubtreesAndRefusesNestedOnesBeforeItWrites() {
    var subtree = first.post("/v1/export", Map.of("document", "chain", "query", "/a/a"));
    assertThat(subtree.body())
        .isEqualTo("<a w=\"1\"><b/>".repeat(DEPTH - 1) + "</a>".repeat(DEPTH - 1) + "\n");
    assertThat(first.post("/v1/export", Map.of("document", "chain", "query", "//a")).refusal(400))
        .isEqualTo("NESTED_SUBTREES");
    assertThat(
            first
                .post("/v1/export", Map.of("document", "chain", "query", "//a[name() > 1 div 0]"))
                .status())
        .isEqualTo(400);
  }

  @Test
  void aQuerySeesAnIngestThatAnotherCoordinatorJustAcknowledged() {
    for (int version = 1; version <= 5; version++) {
      second.ingest("fresh", "<r w='" + version + "'/>");
      JsonNode reply = first.query("fresh" + version, "fresh", "sum(//@w)").expect(200);
      assertThat(reply.path("answer").asInt()).isEqualTo(version);
      assertThat(reply.path("version").asInt()).isEqualTo(version);
    }
    Map<String, ?> old = Map.of("document", "fresh", "query", "sum(//@w)", "version", 2);
    assertThat(first.put("/v1/queries/old?wait=60000", old).answer()).isEqualTo("2");
    first.remove("/v1/documents/fresh").expect(200);
    assertThat(first.query("gone", "fresh", "sum(//@w)").refusal(404))
        .isEqualTo("NO_SUCH_DOCUMENT");
  }

  @Test
  void aRefusedTextUsesNoIdButAnErrorInTheDataIsTheIdsAnswer() {
    first.query("errors", "small", "count(//a[").refusal(400);
    first.ingest("words", "<r><a w='1'/><a w='many'/></r>");
    JsonNode error = first.query("errors", "words", "sum(//@w)").expect(400);
    first.ingest("words", SMALL);
    assertThat(second.query("errors", "words", "sum(//@w)").expect(400)).isEqualTo(error);
  }

  @Test
  void pagesComeFromThePinnedVersion() {
    String rows =
        IntStream.range(0, 25).mapToObj(i -> "<a w='" + i + "'/>").collect(Collectors.joining());
    first.ingest("rows", "<r>" + rows + "</r>");
    Map<String, ?> request = Map.of("document", "rows", "query", "//a", "limit", 10);
    JsonNode page = first.put("/v1/queries/paged?wait=60000", request).expect(200).path("answer");
    first.ingest("rows", SMALL);
    List<Integer> seen = new ArrayList<>();
    while (!page.path("rows").isEmpty()) {
      assertThat(page.path("total").asInt()).isEqualTo(25);
      page.path("rows").forEach(row -> seen.add(row.at("/0/attributes/w").asInt()));
      String next = "/v1/queries/paged?wait=60000&limit=10&offset=" + seen.size();
      page = second.get(next).expect(200).path("answer");
    }
    assertThat(seen).isEqualTo(IntStream.range(0, 25).boxed().toList());
  }

  @Test
  void aWorkerThatDiesCostsOnlyItsOwnTasks() {
    holdTasks(TestCluster.WORKERS);
    String text = "count(//*[sum(descendant::*/@w) > sum(ancestor::*/@w)])";
    first.submit("killed", "chain", text).expect(202);
    await(() -> heldTasks.get() >= 8);
    cluster.stop("w2");
    released.set(true);
    JsonNode reply = first.query("killed", "chain", text).expect(200);
    cluster.start("w2", Map.of());
    cluster.awaitWorkers();

    assertThat(reply.path("answer").asInt()).isEqualTo(DEPTH / 2);
    int failures = 0;
    for (JsonNode worker : reply.at("/stats/timeline/0/workers")) {
      if (worker.path("worker").asText().equals("w2")) {
        failures = worker.path("failures").asInt();
      } else {
        assertThat(worker.path("failures").asInt()).isZero();
      }
    }
    assertThat(reply.at("/stats/retriedTasks").asInt()).isPositive().isLessThanOrEqualTo(failures);
  }

  @Test
  void aStuckWorkerIsHedgedAndItsTasksAreCancelled() {
    holdTasks(List.of("w3"));
    JsonNode reply = second.query("stuck", "chain", "count(//a/b)").expect(200);
    assertThat(reply.path("answer").asInt()).isEqualTo(DEPTH);
    assertThat(reply.at("/stats/hedgedTasks").asInt()).isPositive();
    await(() -> heldTasks.get() == 0);
  }

  @Test
  void withNoCopyInReachTheErrorIsRetryableNamesTheCauseAndIsNotRecorded() {
    cluster.fault =
        (_, _) -> {
          throw SpinecutException.unavailable("DISK_FAILED", "the disk is on fire");
        };
    ApiUser.Reply refused = first.query("unreachable", "small", "count(//a)");
    assertThat(refused.refusal(503)).isEqualTo("CHUNK_UNAVAILABLE");
    assertThat(refused.body()).contains("the disk is on fire");
    cluster.fault = TestCluster.Fault.NONE;
    assertThat(first.query("unreachable", "small", "count(//a)").answer()).isEqualTo("2");
  }

  @Test
  void anotherCoordinatorAdoptsTheQueryOnItsPinnedVersion() {
    first.ingest("adopted", SMALL);
    cluster.start("q2", Map.of());
    holdTasks(TestCluster.WORKERS);
    JsonNode running = cluster.admin("q2").submit("orphan", "adopted", "sum(//@w)").expect(202);
    assertThat(running.path("state").asText()).isEqualTo("running");
    cluster.stop("q2");
    first.remove("/v1/documents/adopted").expect(200);
    released.set(true);
    assertThat(second.get("/v1/queries/orphan?wait=60000").answer()).isEqualTo("3");
  }

  @Test
  void cancellingOnAnyCoordinatorStopsTheTasksForGood() {
    holdTasks(TestCluster.WORKERS);
    first.submit("unwanted", "small", "count(//a)").expect(202);
    await(() -> heldTasks.get() > 0);
    assertThat(second.delete("/v1/queries/unwanted").expect(200).path("state").asText())
        .isEqualTo("cancelled");
    assertThat(first.get("/v1/queries/unwanted?wait=60000").refusal(409))
        .isEqualTo("QUERY_CANCELLED");
    await(() -> heldTasks.get() == 0);
    released.set(true);
    assertThat(first.query("unwanted", "small", "count(//a)").refusal(409))
        .isEqualTo("QUERY_CANCELLED");
  }

  @Test
  void aDeadlineEndsTheAttemptButNotTheId() {
    holdTasks(TestCluster.WORKERS);
    Map<String, ?> request =
        Map.of("document", "small", "query", "count(//a)", "timeoutMillis", 50);
    assertThat(first.put("/v1/queries/late?wait=60000&reuse=false", request).refusal(503))
        .isEqualTo("DEADLINE_EXCEEDED");
    await(() -> heldTasks.get() == 0);
    released.set(true);
    assertThat(first.query("late", "small", "count(//a)").answer()).isEqualTo("2");
  }

  @Test
  void admissionIsBounded() {
    cluster.start("q3", Map.of("queries.running", "1", "queries.waiting", "1"));
    ApiUser user = cluster.admin("q3");
    holdTasks(TestCluster.WORKERS);
    assertThat(
            user.submit("one", "small", "count(//a)")
                .expect(202)
                .at("/progress/queued")
                .asBoolean())
        .isFalse();
    assertThat(
            user.submit("two", "small", "count(//a)")
                .expect(202)
                .at("/progress/queued")
                .asBoolean())
        .isTrue();
    assertThat(user.submit("three", "small", "count(//a)").refusal(429))
        .isEqualTo("TOO_MANY_QUERIES");
    released.set(true);
    for (String id : List.of("one", "two", "three")) {
      assertThat(user.query(id, "small", "count(//a)").answer()).isEqualTo("2");
    }
    assertThat(user.get("/v1/status").expect(200).at("/queries/running").asInt()).isZero();
    cluster.stop("q3");
  }

  @Test
  void documentsAreListedDescribedExplainedAndThinnedOut() {
    for (int i = 0; i < 3; i++) {
      first.ingest("kept", SMALL);
    }
    JsonNode described = second.get("/v1/documents/kept").expect(200);
    assertThat(described.path("versions").toString()).isEqualTo("[1,2,3]");
    assertThat(described.path("names").findValuesAsText("name")).contains("r", "a", "w");
    assertThat(described.path("names").findValuesAsText("maximum")).contains("2");
    assertThat(second.get("/v1/documents").expect(200).findValuesAsText("document"))
        .contains("kept");
    assertThat(second.get("/v1/documents/kept/content").body()).contains("<a w=\"2\"");
    JsonNode plan =
        first.post("/v1/explain", Map.of("query", "count(//a)", "document", "kept")).expect(200);
    assertThat(plan.path("plan").asText()).containsIgnoringCase("superstep");

    first.get("/v1/documents/kept/content?version=0").refusal(400);
    first.remove("/v1/documents/kept?version=0").refusal(400);
    first.remove("/v1/documents/kept?versions=2").refusal(400);
    first.remove("/v1/documents/kept?version=2").expect(200);
    assertThat(first.get("/v1/documents/kept").expect(200).path("versions").toString())
        .isEqualTo("[1,3]");
    first.keep("kept", 1).expect(200);
    assertThat(first.get("/v1/documents/kept").expect(200).path("versions").toString())
        .isEqualTo("[3]");
  }

  @Test
  void anUploadInRangesFollowsTheDescription() {
    String path =
        "/v1/uploads/"
            + first
                .send("POST", "/v1/uploads?document=ranged", "")
                .expect(200)
                .path("upload")
                .asText();
    first.send("PUT", path, SMALL).expect(200);
    assertThat(second.get(path).expect(200).path("state").asText()).isEqualTo("complete");
    assertThat(second.send("POST", path + "/commit", "").refusal(409))
        .isEqualTo("CHECKSUM_REQUIRED");
    assertThat(second.commit(path, SMALL).expect(201).path("version").asInt()).isEqualTo(1);
    assertThat(second.send("POST", path + "/commit", "").refusal(409))
        .isEqualTo("CHECKSUM_REQUIRED");
  }
}
