package io.spinecut.cluster.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Appends through the HTTP API. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ClusterAppendTest {
  private static final String RECORDS = "<r>" + "<a w='1'>x</a>".repeat(20_000) + "</r>";

  private TestCluster cluster;
  private ApiUser admin;

  @BeforeAll
  void start(@TempDir Path dir) {
    cluster = new TestCluster(dir);
    admin = cluster.admin("c1");
  }

  @AfterAll
  void stop() {
    cluster.close();
  }

  @Test
  void aChainGrowsAtItsTip() {
    admin.ingest("chain", "<a>".repeat(50_000) + "</a>".repeat(50_000));
    for (int depth = 50_002; depth <= 50_006; depth += 2) {
      JsonNode version = append("chain", "//a[not(a)]", "<new><a><a/></a></new>").expect(201);
      assertThat(version.path("depth").asLong()).isEqualTo(depth);
    }
    assertThat(ask("chain", "max(//a/count(ancestor::a))")).isEqualTo("50005");
    assertThat(content("chain")).isEqualTo("<a>".repeat(50_005) + "<a/>" + "</a>".repeat(50_005));
  }

  @Test
  void theFirstAppendStoresItsSourceAsTheFirstVersion() {
    String path = "/v1/documents/nightly/append?format=csv";
    for (int repeat = 0; repeat < 2; repeat++) {
      JsonNode first = admin.send("POST", path, "k\n1\n", "Idempotency-Key", "monday").json();
      assertThat(first.path("version").asLong()).as("%s", first).isEqualTo(1);
    }
    admin.send("POST", path, "k\n2\n").expect(201);
    assertThat(content("nightly")).isEqualTo("{\"k\":1}\n{\"k\":2}");

    append("guarded", "", "<r/>", "If-Match", "1").expect(404);
    append("guarded", "", "<r k=\"1\"><a/></r>", "If-Match", "0").expect(201);
    assertThat(append("guarded", "", "<r/>", "If-Match", "0").json().toString())
        .contains("VERSION_MISMATCH");
    assertThat(content("guarded")).isEqualTo("<r k=\"1\"><a/></r>");
  }

  @Test
  void racingFirstAppendsAreAllApplied() {
    String large = "<a w='1'>x</a>".repeat(100_000);
    IntStream.range(0, 8)
        .mapToObj(n ->
            CompletableFuture.supplyAsync(
                () ->
                    cluster
                        .admin(n % 2 == 0 ? "c1" : "q1")
                        .send(
                            "POST",
                            "/v1/documents/raced-first/append",
                            "<r><n>%s</n>%s</r>".formatted(1 << n, n < 2 ? large : "")),
                Thread::startVirtualThread))
        .toList()
        .forEach(reply -> reply.join().expect(201));
    assertThat(ask("raced-first", "sum(/r/n) + sum(/r/a/@w)")).isEqualTo("200255");
  }

  @Test
  void linesGoIntoAnArrayOfAJsonDocument() {
    admin.send("PUT", "/v1/documents/j?format=json", "{\"a\":[1],\"b\":2}").expect(201);
    admin.send("POST", "/v1/documents/j/append?format=jsonl&under=/json/a", "2\n{}\n").expect(201);
    admin.send("POST", "/v1/documents/j/append?format=csv&under=/json/a", "k\n3\n").expect(201);
    admin.send("POST", "/v1/documents/j/append?format=json", "{\"c\":4}").expect(201);
    assertThat(content("j")).isEqualTo("{\"a\":[1,2,{},{\"k\":3}],\"b\":2,\"c\":4}");
  }

  @Test
  void aMissingWordIsNullOnlyAmongNumbersThatHaveNoOtherStrings() {
    String append = "/v1/documents/mixed/append?format=";
    admin.send("PUT", "/v1/documents/mixed?format=csv", "a:b c,x\n44,1\n45,inf\n").expect(201);
    admin.send("POST", append + "jsonl", "{\"a:b c\":\"044\",\"x\":2}\n").expect(201);
    admin.send("POST", append + "csv", "a:b c,x\nNA,NA\nEU,3\n").expect(201);
    assertThat(content("mixed")).contains("{\"a:b c\":\"NA\",\"x\":null}");
    assertThat(admin.send("POST", append + "csv", "a:b c,x\nEU,word\n").refusal(400))
        .isEqualTo("COLUMN_TYPE");
  }

  @Test
  void aQueryReadsSeveralDocumentsAndVersionsThatShareChunks() {
    admin.ingest("month-1", RECORDS);
    admin.ingest("month-2", "<r><a w='2'>y</a></r>");
    append("month-1", "", "<r><a w='3'>y</a></r>").expect(201);
    admin.send("PUT", "/v1/documents/names?format=csv", "k,name\nx,ex\ny,why\n").expect(201);
    String join =
        "for $a in collection('month-*')/r/a, $n in /json/_ where $a = $n/k group by $g := $n/name return [$g, sum($a/@w)]";
    JsonNode reply = admin.query("joined", "names", join).expect(200);
    assertThat(reply.at("/answer/rows").toString().replace("\"", ""))
        .isEqualTo("[[ex,20000],[why,5]]");
    assertThat(
            reply
                .path("versions")
                .valueStream()
                .map(it -> it.path("document").asText() + ":" + it.path("version")))
        .containsExactly("month-1:2", "month-2:1", "names:1");
    assertThat(ask("month-1", "sum(//@w) - sum(doc('month-1', 1)//@w)")).isEqualTo("3");
    assertThat(admin.query("lacking", "names", "count(doc('month-1', 9)/*)").status())
        .isEqualTo(404);
    admin.post("/v1/explain", Map.of("document", "names", "query", join)).expect(200);
    admin.post("/v1/export", Map.of("document", "names", "query", "doc('month-2')/r")).expect(400);

    admin.query("listed", "names", "collection('month-*')/r/a/string(@w)").expect(200);
    admin.ingest("month-2", "<r/>");
    assertThat(admin.get("/v1/queries/listed?offset=20000").expect(200).at("/answer/rows"))
        .hasToString("[[\"3\"],[\"2\"]]");
  }

  @Test
  void appendsThatRaceAreAllApplied() {
    admin.ingest("raced", RECORDS);
    IntStream.rangeClosed(1, 8)
        .mapToObj(n ->
            CompletableFuture.supplyAsync(
                () ->
                    cluster
                        .admin(n % 2 == 0 ? "c1" : "q1")
                        .send("POST", "/v1/documents/raced/append", "<r><b>" + n + "</b></r>"),
                Thread::startVirtualThread))
        .toList()
        .forEach(reply -> reply.join().expect(201));
    assertThat(ask("raced", "sum(/r/b) + count(/r/a)")).isEqualTo("20036");
  }

  @Test
  void anIdAppendsOnceAndOnlyWhatItWasBegunFor() {
    admin.ingest("once", "<r><a/></r>");
    String[] headers = {"Idempotency-Key", "k", "If-Match", "1"};
    JsonNode first = append("once", "", "<r><b/></r>", headers).expect(201);
    assertThat(append("once", "", "<r><b/></r>", headers).expect(201)).isEqualTo(first);
    assertThat(
            List.of(
                append("once", "", "<r><c/></r>", headers),
                append("once", "/r/a", "<r><b/></r>", headers),
                admin.send("PUT", "/v1/documents/once", "<r><b/></r>", headers)))
        .allMatch(reply -> reply.refusal(409).equals("SOURCE_CHANGED"));
    assertThat(append("once", "", "<r><c/></r>", "If-Match", "1").refusal(409))
        .isEqualTo("VERSION_MISMATCH");
    assertThat(content("once")).isEqualTo("<r><a/><b/></r>");
    admin.send("PUT", "/v1/documents/once?format=json", "[]").expect(201);
    assertThat(append("once", "", "<r><b/></r>", headers).expect(201)).isEqualTo(first);
    admin.remove("/v1/documents/once").expect(200);
    assertThat(append("once", "", "<r><b/></r>", headers).refusal(409)).isEqualTo("UPLOAD_CLOSED");
    append("once", "/r", "<r/>", "Idempotency-Key", "new").expect(404);
    append("once", "", "<r><d/></r>", "Idempotency-Key", "anew").expect(201);
    assertThat(content("once")).isEqualTo("<r><d/></r>");
  }

  @Test
  void aRefusedAppendChangesNothing() {
    admin.ingest("kept", "<r><a k=\"1\"/><a/></r>");
    for (String query : List.of("//a", "/r/a[@k = 2]", "//@k", "count(//a)", "/")) {
      assertThat(append("kept", query, "<r><b/></r>").refusal(400))
          .as(query)
          .isEqualTo("BAD_TARGET");
    }
    append("kept", "", "<r><b></r>").expect(400);
    append("kept", "//a[", "<r/>").expect(400);
    admin.send("POST", "/v1/documents/kept/append?below=/r/a", "<r><b/></r>").expect(400);
    admin.send("PUT", "/v1/documents/kept?append=true", "<r><b/></r>").expect(400);
    assertThat(admin.send("POST", "/v1/documents/kept/append?format=json", "[1]").refusal(400))
        .isEqualTo("WRONG_FORMAT");
    assertThat(append("absent", "/r", "<r/>").refusal(404)).isEqualTo("NO_SUCH_DOCUMENT");
    assertThat(admin.get("/v1/documents/kept").json().path("version").asLong()).isEqualTo(1);
  }

  @Test
  void sharedChunksOutliveTheVersionThatStoredThem() {
    admin.ingest("shared", RECORDS);
    admin.keep("shared", 1).expect(200);
    for (int n = 0; n < 3; n++) {
      append("shared", "", RECORDS).expect(201);
    }
    assertThat(admin.get("/v1/documents/shared").json().path("versions")).hasSize(1);
    assertThat(ask("shared", "sum(//@w)")).isEqualTo("80000");
  }

  private ApiUser.Reply append(String document, String under, String xml, String... headers) {
    String target = under.isEmpty() ? "" : "?under=" + URLEncoder.encode(under, UTF_8);
    return admin.send("POST", "/v1/documents/" + document + "/append" + target, xml, headers);
  }

  private String ask(String document, String query) {
    return admin.query(document, document, query).answer();
  }

  private String content(String document) {
    return admin.get("/v1/documents/" + document + "/content").body().strip();
  }
}
