package io.spinecut.cluster.node;

import static io.spinecut.cluster.node.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The requests for all of a table's rows. */
class ClusterResultsTest {
  private static final int DEPTH = 60_000;

  /** Each level has a leaf before the next level and one after it, numbered in document order. */
  private static final String COMB =
      IntStream.range(0, 2 * DEPTH)
          .mapToObj(at -> (at < DEPTH ? "<a><b n='%d'/>" : "<b n='%d'/></a>").formatted(at))
          .collect(Collectors.joining());

  private static final String LEAVES = "//b/number(@n)";

  @SuppressWarnings("NullAway.Init")
  private static TestCluster cluster;

  private final ApiUser first = cluster.admin("c1");
  private final ApiUser second = cluster.admin("q1");

  @BeforeAll
  static void start(@TempDir Path dir) {
    cluster = new TestCluster(dir);
    cluster.admin("c1").ingest("comb", COMB);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @AfterEach
  void endFaults() {
    cluster.fault = TestCluster.Fault.NONE;
  }

  private static String lines(int from, int to) {
    return IntStream.range(from, to).mapToObj(at -> at + "\n").collect(Collectors.joining());
  }

  private static String rows(ApiUser user, String id, String parameters) {
    ApiUser.Reply reply = user.get("/v1/queries/" + id + "/rows?" + parameters);
    assertThat(reply.status()).as(reply.status() == 200 ? "" : reply.body()).isEqualTo(200);
    return reply.body();
  }

  @Test
  void rangesFromAnyCoordinatorMakeOneFileAndRunNoTask() {
    first.query("deep", "comb", LEAVES).expect(200);
    JsonNode result = second.get("/v1/queries/deep/result?wait=60000").expect(200);
    assertThat(result.path("rows").asInt()).isEqualTo(2 * DEPTH);
    assertThat(result.at("/columns/0/type").asText()).isEqualTo("integer");

    AtomicInteger tasks = new AtomicInteger();
    cluster.fault = (_, _) -> tasks.incrementAndGet();
    String file =
        rows(first, "deep", "limit=70001") + rows(second, "deep", "offset=70001&heading=false");
    assertThat(file.equals("value\n" + lines(0, 2 * DEPTH))).isTrue();
    assertThat(rows(first, "deep", "format=jsonl&offset=59999&limit=2"))
        .isEqualTo("59999\n60000\n");
    assertThat(rows(first, "deep", "offset=999999")).isEqualTo("value\n");
    assertThat(rows(first, "deep", "offset=" + Long.MAX_VALUE)).isEqualTo("value\n");
    assertThat(rows(first, "deep", "offset=70001&limit=" + Long.MAX_VALUE))
        .isEqualTo(rows(first, "deep", "offset=70001"));
    first.get("/v1/queries/deep/rows?limit=9223372036854775808").expect(400);
    JsonNode page = first.get("/v1/queries/deep?offset=5&limit=1&whole=true").expect(200);
    assertThat(page.at("/answer/rows/0/0").asText()).isEqualTo("5");
    assertThat(tasks).hasValue(0);

    first.delete("/v1/queries/deep/result").expect(200);
    assertThat(rows(first, "deep", "format=jsonl&limit=3")).isEqualTo(lines(0, 3));
    assertThat(tasks).hasPositiveValue();
  }

  @Test
  void aNumberThatIsCutShortIsStillJson() {
    first.send("PUT", "/v1/documents/long?format=json", "[" + "7".repeat(300) + "]").expect(201);
    first.query("long", "long", "/json/_").expect(200);

    var line = new ApiUser.Reply(200, rows(first, "long", "format=jsonl&whole=false"));

    assertThat(line.json().path("value").textValue()).endsWith("7…");
  }

  @Test
  void theSelectionOfAnExportStopsWhenItsClientHangsUp() throws IOException {
    AtomicBoolean began = new AtomicBoolean();
    AtomicBoolean stopped = new AtomicBoolean();
    cluster.fault =
        (_, cancelled) -> {
          began.set(true);
          await(cancelled);
          stopped.set(true);
        };
    try (var _ = first.begin("POST", "/v1/export", "{\"document\":\"comb\",\"query\":\"//b\"}")) {
      await(began::get);
    }

    await(() -> first.get("/v1/status").expect(200).at("/queries/running").asInt() == 0);
    await(stopped::get);
  }

  @Test
  void aParameterWhoseExponentOverflowsIsRefused() {
    String body = "{\"document\":\"comb\",\"query\":\"$p\",\"parameters\":{\"p\":1e-2147483648}}";

    assertThat(first.send("PUT", "/v1/queries/tiny", body).refusal(400))
        .isEqualTo("TOO_MANY_DIGITS");
  }

  @Test
  void aSlowQueryStoresItsRowsInTheRunThatGivesItsFirstPage() {
    AtomicBoolean released = new AtomicBoolean();
    cluster.fault = (_, cancelled) -> await(() -> released.get() || cancelled.getAsBoolean());
    var body = Map.of("document", "comb", "query", "reverse(" + LEAVES + ")", "limit", 2);
    first.put("/v1/queries/slow?store=true&wait=100", body).expect(202);
    first.get("/v1/queries/slow/result?wait=0").expect(202);
    released.set(true);
    JsonNode done = first.get("/v1/queries/slow?wait=60000").expect(200);
    assertThat(done.at("/answer/rows").toString()).isEqualTo("[[\"119999\"],[\"119998\"]]");

    AtomicInteger tasks = new AtomicInteger();
    cluster.fault = (_, _) -> tasks.incrementAndGet();
    assertThat(rows(second, "slow", "format=jsonl&offset=119998")).isEqualTo("1\n0\n");
    assertThat(tasks).hasValue(0);
  }

  @Test
  void aStoredResultOfARemovedVersionIsNeverCalledMissingWhileItsCopiesAreAway(@TempDir Path dir)
      throws IOException {
    try (TestCluster own = new TestCluster(dir)) {
      hideAndRestoreCopies(own.admin("c1"), dir);
    }
  }

  private static void hideAndRestoreCopies(ApiUser user, Path dir) throws IOException {
    user.ingest("brief", COMB);
    user.query("kept", "brief", "//b/concat(@n, ' ', @n * 7919, ' ', @n * @n)").expect(200);
    user.get("/v1/queries/kept/result?wait=60000").expect(200);
    user.remove("/v1/documents/brief").expect(200);
    String page = "/v1/queries/kept?offset=1&limit=1&whole=true";

    Map<Path, byte[]> copies = new HashMap<>();
    for (Path file : filesOfRows(dir.toFile()).toList()) {
      copies.put(file, Files.readAllBytes(file));
      Files.write(file, new byte[(int) Files.size(file)]);
    }
    for (int attempt = 0; attempt < 4; attempt++) {
      assertThat(user.get(page).refusal(503)).startsWith("RESULT_");
    }
    for (var copy : copies.entrySet()) {
      Files.write(copy.getKey(), copy.getValue());
    }

    assertThat(user.get(page).expect(200).at("/answer/rows/0/0").asText()).isEqualTo("1 7919 1");
  }

  /** Unlike a walk, it bears with the folders that go meanwhile. */
  private static Stream<Path> filesOfRows(File file) {
    return file.getName().startsWith("rows-")
        ? Stream.of(file.toPath())
        : Stream.ofNullable(file.listFiles())
            .flatMap(Stream::of)
            .flatMap(ClusterResultsTest::filesOfRows);
  }

  @Test
  void refusals() {
    first.query("one", "comb", "count(//b)").expect(200);
    assertThat(first.get("/v1/queries/one/rows").refusal(400)).isEqualTo("NOT_A_TABLE");
    first.query("mine", "comb", LEAVES).expect(200);
    assertThat(first.get("/v1/queries/mine/rows?format=xls").refusal(400)).isEqualTo("BAD_REQUEST");
    ApiUser other = cluster.newUser("c1", "other", "read");
    assertThat(other.get("/v1/queries/mine/rows").refusal(404)).isEqualTo("NO_SUCH_QUERY");
    assertThat(other.delete("/v1/queries/mine/result").refusal(404)).isEqualTo("NO_SUCH_QUERY");
    first.query("wrong", "comb", "//b/(1 div @n)").expect(400);
    assertThat(first.get("/v1/queries/wrong/rows").refusal(400)).isEqualTo("DIVISION_BY_ZERO");
  }

  @Test
  void aFirstRowThatIsTooLargeForTheLedgerComesByItself() {
    String image = "A".repeat(1_000_000);
    first.ingest("images", "<d><img src='" + image + "'/><img src='x'/></d>");
    var body = Map.of("document", "images", "query", "//img/string(@src)");
    var answer = first.put("/v1/queries/images?wait=60000", body).expect(200);
    assertThat(answer.at("/answer/rows")).isEmpty();
    var page = first.get("/v1/queries/images?offset=0&wait=60000").expect(200);
    assertThat(page.at("/answer/rows/0/0").asText().equals(image)).isTrue();
    assertThat(rows(first, "images", "heading=false").equals(image + "\nx\n")).isTrue();
  }

  @Test
  void aRowHasAtMostFourMebibytes() {
    first.ingest("wide", "<r><t>a</t><t>" + "x".repeat(250_000) + "</t></r>");
    for (int cells : new int[] {16, 17}) {
      String row = String.join(", ", Collections.nCopies(cells, "string($t)"));
      var body =
          Map.of("document", "wide", "query", "for $t in //t return [" + row + "]", "limit", 1);
      first.put("/v1/queries/wide" + cells + "?store=true&wait=60000", body).expect(200);
    }
    assertThat(rows(first, "wide16", "offset=1&heading=false").length()).isEqualTo(16 * 250_001);
    assertThat(first.get("/v1/queries/wide17/rows").refusal(400)).isEqualTo("ANSWER_TOO_LARGE");
  }
}
