package io.spinecut.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Groups that real workers exchange and spill, while one of those fails. */
class ClusterExchangeTest {
  private static final Map<String, String> PROPERTIES =
      Map.of(
          "spinecut.exchange.inlineGroups", "100",
          "spinecut.exchange.partitionBytes", "20000",
          "spinecut.exchange.memoryBytes", "20000");
  private static final int POSTS = 30_000;

  /** It takes two exchanges: the pairs, and then their counts by author. */
  private static final String QUERY =
      "sum(for $p in /f/p group by $a := $p/@by"
          + " return count(distinct-values($p/@day)) * count($p))";

  @TempDir Path dir;
  private TestCluster cluster;
  private ApiUser user;
  private long expected;

  @BeforeEach
  void start(TestInfo test) {
    Map<String, String> properties = new HashMap<>(PROPERTIES);
    if (test.getTestMethod().orElseThrow().getName().contains("Forwarded")) {
      properties.put("spinecut.exchange.mostHolders", "0");
    }
    properties.forEach(System::setProperty);
    try {
      cluster = new TestCluster(dir);
    } finally {
      properties.keySet().forEach(System::clearProperty);
    }
    Random random = new Random(1);
    Map<Integer, List<Integer>> days = new HashMap<>();
    StringBuilder xml = new StringBuilder("<f>");
    for (int post = 0; post < POSTS; post++) {
      int author = (int) (9_000 * Math.pow(random.nextDouble(), 3));
      int day = random.nextInt(30);
      days.computeIfAbsent(author, _ -> new ArrayList<>()).add(day);
      xml.append("<p by='author ").append(author).append("' day='").append(day).append("'/>");
    }
    expected =
        days.values().stream().mapToLong(it -> (long) it.size() * Set.copyOf(it).size()).sum();
    user = cluster.admin("c1");
    user.ingest("forum", xml + "</f>");
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void anAnalysisHasEverySuperstepThatRanAndItsClauses() {
    Map<String, String> body = Map.of("document", "forum", "query", QUERY);
    JsonNode plain = user.put("/v1/queries/plain?wait=60000", body).expect(200);
    assertThat(plain.has("analysis")).isFalse();
    assertThat(user.put("/v1/queries/plain?analyze=true", body).refusal(409))
        .isEqualTo("QUERY_ID_CONFLICT");

    JsonNode reply = user.put("/v1/queries/why?wait=60000&analyze=true", body).expect(200);

    assertThat(reply.path("answer").asLong()).isEqualTo(expected);
    assertThat(reply.at("/stats/reused").asBoolean()).isFalse();
    JsonNode steps = reply.at("/analysis/steps");
    assertThat(2 * (steps.size() - 1)).isEqualTo(reply.at("/stats/supersteps").asInt());
    for (String figure : List.of("tasks", "bytesRead", "summaryBytes")) {
      assertThat(steps.findValues(figure).stream().mapToLong(JsonNode::asLong).sum())
          .isEqualTo(reply.path("stats").path(figure).asLong());
    }
    assertThat(reply.at("/analysis/text").asText())
        .containsSubsequence(
            "no projection: ",
            "pass 1 over the document",
            "group by $a := $p/@by  -- ",
            "merge by key, on the workers",
            "count(distinct-values($p/@day))  -- ");
    assertThat(user.get("/v1/queries/why").expect(200).path("analysis"))
        .isEqualTo(reply.path("analysis"));
  }

  @Test
  void groupsAreSpilledAndThenDropped() {
    JsonNode reply = ask();
    assertThat(reply.at("/stats/supersteps").asInt()).isGreaterThanOrEqualTo(6);
    TestCluster.await(() -> metric("spilled") > 0 && metric("held") == 0);
    for (String worker : TestCluster.WORKERS) {
      assertThat(dir.resolve(worker).resolve("spill")).isEmptyDirectory();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aWorkerThatDiesCostsOnlyItsShare(int round) {
    checkOneShareIsRepeated(round, cluster::stop);
  }

  /** The first round is the hop, so it dies with rows that others have sent it. */
  @Test
  void aWorkerThatDiesWithForwardedRowsCostsOnlyItsShare() {
    checkOneShareIsRepeated(2, cluster::stop);
  }

  /** It is back under its name before anyone has missed it, with nothing in hand. */
  @Test
  void aWorkerThatRestartsCostsOnlyItsShare() {
    checkOneShareIsRepeated(
        1,
        worker -> {
          cluster.stop(worker);
          cluster.start(worker, Map.of());
        });
  }

  @Test
  @ExpectedToFail("known/8: a query whose coordinator dies starts over")
  void aCoordinatorThatDiesCostsNoFinishedPass() {
    var merging = new CompletableFuture<Boolean>();
    var stopped = new CompletableFuture<Boolean>();
    cluster.beforePartition =
        _ -> {
          merging.complete(true);
          stopped.join();
        };
    var _ = cluster.admin("q1").submit("q", "forum", QUERY);
    TestCluster.await(merging::isDone);
    cluster.stop("q1");
    stopped.complete(true);

    assertThat(ask().at("/stats/timeline/0/superstep").asInt()).isGreaterThan(1);
  }

  /** The fault comes before any task of a round of the exchange has run. */
  private void checkOneShareIsRepeated(int round, Consumer<String> fault) {
    Set<ByteBuffer> rounds = new HashSet<>();
    var done = new CompletableFuture<Boolean>();
    cluster.beforePartition =
        shared -> {
          synchronized (rounds) {
            if (rounds.add(ByteBuffer.wrap(shared)) && rounds.size() == round) {
              var _ =
                  done.completeAsync(
                      () -> {
                        fault.accept(aWorkerWithGroups());
                        return true;
                      },
                      Thread::startVirtualThread);
            }
            if (rounds.size() < round) {
              return;
            }
          }
          done.join();
        };
    JsonNode reply = ask();
    assertThat(done).isCompleted();
    List<JsonNode> timeline = reply.at("/stats/timeline").valueStream().toList();
    int chunks = timeline.getFirst().path("tasks").asInt();
    int repeated =
        timeline.stream()
            .skip(1)
            .filter(it -> it.path("superstep").asInt() == 1)
            .mapToInt(it -> it.path("tasks").asInt())
            .sum();
    assertThat(repeated).as("chunks read again, in %s", timeline).isBetween(1, chunks - 1);
  }

  /** On a busy host others may have taken over all of some worker's first pass. */
  private String aWorkerWithGroups() {
    JsonNode running = user.get("/v1/queries/q?wait=0").expect(202);
    return running
        .findPath("timeline")
        .at("/0/workers")
        .valueStream()
        .filter(it -> it.path("results").asInt() > 0)
        .map(it -> it.path("worker").asText())
        .min(Comparator.naturalOrder())
        .orElseThrow(() -> new AssertionError(running));
  }

  private JsonNode ask() {
    ApiUser.Reply reply = user.query("q", "forum", QUERY);
    assertThat(reply.answer()).isEqualTo(String.valueOf(expected));
    return reply.json();
  }

  private double metric(String name) {
    String line =
        user.get("/metrics")
            .body()
            .lines()
            .filter(it -> it.startsWith("spinecut_exchange_" + name + "_bytes"))
            .findFirst()
            .orElseThrow();
    return Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1));
  }
}
