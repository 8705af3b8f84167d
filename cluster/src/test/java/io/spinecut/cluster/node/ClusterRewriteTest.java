package io.spinecut.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Work that reads the document that it writes drops no change that came meanwhile. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ClusterRewriteTest {
  private static final String[] KEY = {"Idempotency-Key", "k"};

  private TestCluster cluster;
  private ApiUser user;
  private ApiUser elsewhere;
  private int documents;
  private String name;

  @BeforeAll
  void start(@TempDir Path dir) {
    cluster = new TestCluster(dir);
    user = cluster.admin("c1");
    elsewhere = cluster.admin("q1");
    user.send("PUT", "/v1/documents/other?format=jsonl", "{\"id\":0}").expect(201);
  }

  @AfterAll
  void stop() {
    cluster.close();
  }

  @BeforeEach
  void ingestTwoRows() {
    name = "d" + ++documents + "-rows";
    replace("{\"id\":1}\n{\"id\":2}");
  }

  @Test
  void anAppendWaitsForItAndGoesOnTop() {
    append().expect(201); // A coordinator's first append is slow enough to seem to wait.
    var append = new CompletableFuture<ApiUser.Reply>();
    var reply =
        whileItReads(
            () -> dropFirstRow(user),
            () -> {
              var _ = append.completeAsync(this::append, Thread::startVirtualThread);
              assertThatThrownBy(() -> append.get(2, TimeUnit.SECONDS))
                  .isInstanceOf(TimeoutException.class);
            });

    long rewritten = reply.expect(201).path("version").asLong();
    assertThat(append.join().expect(201).path("version").asLong()).isEqualTo(rewritten + 1);
    assertThat(ids()).isEqualTo("233");
  }

  @Test
  void itTakesATurnAmongSteadyAppendsAndKeepsThemAll() {
    var isOver = new AtomicBoolean();
    Supplier<Integer> appender =
        () -> {
          int acknowledged = 0;
          for (; !isOver.get(); acknowledged++) {
            append().expect(201);
          }
          return acknowledged;
        };
    var appenders =
        Stream.generate(() -> CompletableFuture.supplyAsync(appender, Thread::startVirtualThread))
            .limit(3)
            .toList();
    try {
      for (int dropped = 1; dropped <= 2; dropped++) {
        var body = Map.of("document", name, "query", "/json/_[id != " + dropped + "]");
        append().expect(201);
        user.post(path("/from-query"), body).expect(201);
      }
    } finally {
      isOver.set(true);
    }

    int acknowledged = 2 + appenders.stream().mapToInt(CompletableFuture::join).sum();
    assertThat(ids()).isEqualTo("3".repeat(acknowledged));
  }

  @Test
  void anAppendThatGoesAheadEndsItAndItsIdMayRunAgain() {
    var reply = whileItReads(() -> dropFirstRow(user), () -> append().expect(201));

    assertThat(reply.refusal(409)).isEqualTo("VERSION_MISMATCH");
    assertThat(ids()).isEqualTo("123");
    String upload =
        user.send("POST", path("/from-query/begin"), dropping(), KEY)
            .json()
            .path("upload")
            .asText();
    var again =
        user.send(
            "POST",
            path("/from-query?wait=60000"),
            dropping(),
            "Idempotency-Key",
            "k",
            "Spinecut-Upload",
            upload);
    assertThat(again.expect(201).path("sourceVersion").asInt()).isEqualTo(2);
    assertThat(ids()).isEqualTo("23");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      value = {
        "from-query; {'document':'NAME','query':'/json/_'}",
        "from-query; {'document':'other','query':'doc(\\'NAME\\')/json/_'}",
        "from-query; {'document':'other','query':'collection(\\'NAME*\\')/json/_'}",
        "from-rows; {'document':'NAME','rows':'/json/_','id':'id','parent':'up'}",
        "from-rows; {'document':'other','rows':'doc(\\'NAME\\')/json/_','id':'id','parent':'up'}"
      })
  void aVersionThatCameMeanwhileStaysTheLatest(String route, String body) {
    String json = body.replace("NAME", name).replace('\'', '"');
    var reply =
        whileItReads(() -> user.send("POST", path("/" + route), json), () -> replace("{\"id\":9}"));

    assertThat(reply.refusal(409)).isEqualTo("VERSION_MISMATCH");
    assertThat(ids()).isEqualTo("9");
  }

  @Test
  void workThatReadsOnlyOtherDocumentsReplacesWhateverIsThere() {
    var body = Map.of("document", "other", "query", "/json/_");
    whileItReads(() -> user.post(path("/from-query"), body), () -> append().expect(201))
        .expect(201);

    assertThat(ids()).isEqualTo("0");
  }

  @Test
  void theRowsOfAVersionThatWasRemovedMeanwhileDoNotComeBack() {
    append().expect(201);
    var reply = whileItReads(() -> dropFirstRow(user), () -> remove("&version=2"));

    assertThat(reply.refusal(409)).isEqualTo("VERSION_MISMATCH");
    assertThat(ids()).isEqualTo("12");
  }

  @Test
  void norDoesADocumentThatWasRemoved() {
    var reply = whileItReads(() -> dropFirstRow(user), () -> remove(""));

    reply.expect(409);
    user.get(path("")).expect(404);
  }

  @Test
  void anEarlierVersionIsPutBackOnlyOverTheOneThatIsNamed() {
    append().expect(201);
    String body = "{\"document\":\"" + name + "\",\"version\":1,\"query\":\"/json/_\"}";
    var reply = user.send("POST", path("/from-query"), body);

    assertThat(reply.refusal(409)).isEqualTo("VERSION_MISMATCH");
    assertThat(reply.body()).contains("--if-version 2");
    assertThat(ids()).isEqualTo("123");
    user.send("POST", path("/from-query"), body, "If-Match", "2").expect(201);
    assertThat(ids()).isEqualTo("12");
  }

  @Test
  void twoCoordinatorsUnderOneIdRewriteItOnce() {
    var reply =
        whileItReads(
            () -> dropFirstRow(user),
            () ->
                elsewhere.send("POST", path("/from-query?wait=500"), dropping(), KEY).expect(202));

    assertThat(reply.expect(201).path("version").asInt()).isEqualTo(2);
    append().expect(201);
    assertThat(dropFirstRow(elsewhere).expect(201).path("version").asInt()).isEqualTo(2);
    assertThat(ids()).isEqualTo("23");
  }

  /** Holds the work's tasks back until the other request has ended. */
  private ApiUser.Reply whileItReads(Supplier<ApiUser.Reply> work, Runnable meanwhile) {
    var reads = new CompletableFuture<Boolean>();
    var released = new CompletableFuture<Boolean>();
    cluster.fault =
        (_, _) -> {
          reads.complete(true);
          released.join();
        };
    var reply = CompletableFuture.supplyAsync(work, Thread::startVirtualThread);
    try {
      CompletableFuture.anyOf(reads, reply).join();
      assertThat(reply).isNotDone();
      meanwhile.run();
    } finally {
      cluster.fault = TestCluster.Fault.NONE;
      released.complete(true);
    }
    return reply.join();
  }

  private ApiUser.Reply dropFirstRow(ApiUser through) {
    return through.send("POST", path("/from-query?wait=60000"), dropping(), KEY);
  }

  private String dropping() {
    return "{\"document\":\"" + name + "\",\"query\":\"/json/_[position() > 1]\"}";
  }

  private ApiUser.Reply append() {
    return elsewhere.send("POST", path("/append?format=jsonl"), "{\"id\":3}");
  }

  private void replace(String rows) {
    elsewhere.send("PUT", path("?format=jsonl"), rows).expect(201);
  }

  private void remove(String version) {
    String ticket = elsewhere.get("/v1/ticket").expect(200).path("ticket").asText();
    elsewhere.delete(path("?ticket=" + ticket + version)).expect(200);
  }

  private String path(String rest) {
    return "/v1/documents/" + name + rest;
  }

  private String ids() {
    return user.get(path("/content")).body().replaceAll("\\D", "");
  }
}
