package io.spinecut.cluster.node;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.spinecut.cluster.derive.Forest;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Nests rows, and stores answers as documents, through the HTTP API. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ClusterDerivationTest {
  private static final Forest CHAIN = Forest.of(40_000, id -> id - 1, new Random(1), false);

  private TestCluster cluster;
  private ApiUser admin;

  @BeforeAll
  void start(@TempDir Path dir) {
    cluster = new TestCluster(dir);
    admin = cluster.admin("c1");
    cluster.admin("q1").send("PUT", "/v1/documents/chain?format=jsonl", CHAIN.flat()).expect(201);
  }

  @AfterAll
  void stop() {
    cluster.close();
  }

  @Test
  void xmlRowsGoIntoTheirParentsUnderACopyOfTheRoot() {
    admin.ingest(
        "posts",
        "<!--c--><p:all xmlns:p='u' n='&lt;'><row id='2' up='1'>a<b/></row>\n<row id='3' up='9'/><row id='1'/></p:all>");
    JsonNode version =
        nest("posts", "threads", Map.of("rows", "/*/row", "id", "@id", "parent", "@up"))
            .expect(201);
    assertThat(content("threads"))
        .isEqualTo(
            "<p:all xmlns:p=\"u\" n=\"&lt;\"><row id=\"3\" up=\"9\"/><row id=\"1\"><row id=\"2\" up=\"1\">a<b/></row></row></p:all>");
    assertThat(List.of("sourceVersion", "rows", "orphans"))
        .map(it -> version.path(it).asInt())
        .containsExactly(1, 3, 1);
    assertThat(admin.get("/v1/documents/threads").expect(200).path("orphans").asInt()).isOne();
  }

  @Test
  void aNumberAndItsDigitsAreOneIdAndSiblingsFollowTheRowsOrder() {
    lines("mixed", "{\"id\":1.0,\"up\":null}\n{\"id\":2,\"up\":\"1\"}\n{\"id\":3,\"up\":1}");
    String rows = "for $r in /json/_ order by $r/id descending return $r";
    nest("mixed", "mixed", Map.of("rows", rows, "children", "\"k\"")).expect(201);
    assertThat(content("mixed").replace("\"\\\"k\\\"\"", "K"))
        .isEqualTo(
            "[{\"id\":1.0,\"up\":null,K:[{\"id\":3,\"up\":1,K:[]},{\"id\":2,\"up\":\"1\",K:[]}]}]");
  }

  @Test
  void badRowsStoreNothing() {
    lines("bad", "{\"id\":1,\"up\":2,\"same\":0}\n{\"id\":2,\"up\":1,\"same\":0}");
    assertThat(nest("bad", "none", Map.of()).refusal(400)).isEqualTo("PARENT_CYCLE");
    assertThat(nest("bad", "none", Map.of("id", "same")).refusal(400)).isEqualTo("REPEATED_ID");
    assertThat(nest("bad", "none", Map.of("id", "idd")).body())
        .contains("no row has an id", "did you mean");
    assertThat(nest("bad", "none", Map.of("rows", "/json/x")).refusal(400)).isEqualTo("BAD_ROWS");
    assertThat(nest("bad", "none", Map.of("id", "id), (up")).refusal(400))
        .isEqualTo("QUERY_SYNTAX");
    assertThat(nest("absent", "none", Map.of()).refusal(404)).isEqualTo("NO_SUCH_DOCUMENT");
    assertThat(into("bad", "none", "count(//*)").refusal(400)).isEqualTo("NOT_A_TABLE");
    assertThat(admin.get("/v1/documents/none").refusal(404)).isEqualTo("NO_SUCH_DOCUMENT");
  }

  @Test
  void anAnswerIsStoredAsItsDownloadIsWritten() {
    List<String> queries =
        List.of(
            "/json/_",
            "/json/_[id = 'none']",
            "for $r in /json/_ order by string($r/id) return [$r/id, $r/a, string-length($r/up)]",
            "for $r in /json/_ group by $n := string-length($r/id) return [$n, count($r)]");
    for (String query : queries) {
      String id = UUID.randomUUID().toString();
      admin.query(id, "chain", query).expect(200);
      String download = admin.get("/v1/queries/" + id + "/rows?format=jsonl").body().strip();
      assertThat(into("chain", "answer", query).expect(201).path("rows").asLong())
          .isEqualTo(download.lines().count());
      assertThat(content("answer")).as(query).isEqualTo(download);
    }
  }

  @Test
  void xmlElementsStayXml() {
    admin.ingest("shop", "<shop><a n='1'>x<b/></a><c/><a n='2'/></shop>");
    into("shop", "picked", "for $a in //a order by $a/@n descending return $a").expect(201);
    assertThat(content("picked")).isEqualTo("<shop><a n=\"2\"/><a n=\"1\">x<b/></a></shop>");
    into("shop", "picked", "//a[@n = 3]").expect(201);
    assertThat(content("picked")).isEqualTo("<shop/>");
  }

  @Test
  void namesKeepTheirNamespaces() {
    admin.ingest(
        "inner",
        "<r>" + "<f/>".repeat(20_000) + "<w xmlns:k='u&amp;k'><c id='1' k:a='1'/></w></r>");
    String hoisted = "<r xmlns:k=\"u&amp;k\"><c id=\"1\" k:a=\"1\"/></r>";
    nest("inner", "moved", Map.of("rows", "//c", "id", "@id", "parent", "@up")).expect(201);
    assertThat(content("moved")).isEqualTo(hoisted);
    into("chain", "moved", "doc('inner')//c").expect(201);
    assertThat(content("moved")).isEqualTo(hoisted);

    admin.ingest("other", "<r xmlns='d' xmlns:k='other'><c xmlns='d'/></r>");
    into("other", "moved", "//c").expect(201);
    into("other", "moved", "doc('inner')//c").expect(201);
    assertThat(content("moved").replace('"', '\''))
        .isEqualTo(
            "<r xmlns='d' xmlns:k='other'><c xmlns='' xmlns:k='u&amp;k' id='1' k:a='1'/></r>");
    admin.ingest("other", "<r a=' xmlns=\"d\"'><c xmlns='d' id='1'/><c up='1'/></r>");
    nest("other", "moved", Map.of("rows", "//c", "id", "@id", "parent", "@up")).expect(201);
    assertThat(content("moved").replace('"', '\''))
        .endsWith("><c xmlns='d' id='1'><c xmlns='' up='1'/></c></r>");
  }

  @Test
  void soDoThoseOfWholeDocuments() {
    admin.ingest("feed-1", "<r xmlns='d'><a/></r>");
    admin.ingest("feed-2", "<!--c--><r k='1'><a/></r>");
    into("feed-1", "feeds", "collection('feed-*')").expect(201);
    assertThat(content("feeds").replace('"', '\''))
        .isEqualTo("<r xmlns='d'><r xmlns='d'><a/></r><!--c--><r xmlns='' k='1'><a/></r></r>");
  }

  @Test
  void aPrefixMayHaveTwoMeanings() {
    String text = "<r><c xmlns:k=\"u\" k:a=\"1\"/><c xmlns:k=\"v\" k:a=\"2\"/></r>";
    admin.ingest("twice", text);

    into("twice", "kept", "//c").expect(201);

    assertThat(content("kept")).isEqualTo(text);
  }

  @Test
  void stringsStayStringsBesideNamesThatAreNotListed() {
    String question = "q".repeat(200);
    csv("survey", question + "\n5\n");
    admin
        .send("POST", "/v1/documents/survey/append?format=csv", question + ",lot\n5,1e3\n5,B7\n")
        .expect(201);
    assertThat(content("survey")).contains("\"lot\":\"1e3\"");

    String fee = "f".repeat(200);
    csv("fees", question + "," + fee + "\n1,1000\n2,7\n3,waived\n");
    into("fees", "copy", "/json/_").expect(201);
    into("copy", "sorted", "sort(//%s) ! string()".formatted(fee)).expect(201);
    assertThat(content("sorted")).isEqualTo("\"1000\"\n\"7\"\n\"waived\"");
  }

  @Test
  void andSoDoNumbersStayNumbers() {
    String key = "k".repeat(200);
    lines("typed", "{\"%s\":1}".formatted(key));
    String append = "/v1/documents/typed/append?format=csv";
    assertThat(admin.send("POST", append, key + "\nx\n2\n").refusal(400)).isEqualTo("COLUMN_TYPE");
    admin.send("POST", append, key + "\n2\n").expect(201);
    assertThat(content("typed")).contains(":1}", ":2}");

    csv("mixed", key + "\nx\n2\n");
    String row = "{\"%s\":1}".formatted(key);

    lines("number", row);
    into("mixed", "both", "(/json/_, doc('number')/json/_)").expect(201);
    assertThat(content("both")).contains(":1}", ":\"2\"}");
  }

  @Test
  void aNumberIsFoundAmongThousandsOfNames() {
    String wide =
        IntStream.range(0, 2000)
            .mapToObj("\"k%d\":1.50"::formatted)
            .collect(joining(",", "{", "}"));
    lines("wide", wide);
    String append = "/v1/documents/wide/append?format=csv";
    String rows = "k0,k999,k1999,lot\n2,2,%s,B7\n2,2,2,1e3\n";
    assertThat(admin.send("POST", append, rows.formatted("x")).refusal(400))
        .isEqualTo("COLUMN_TYPE");
    admin.send("POST", append, rows.formatted("3")).expect(201);
    assertThat(content("wide")).contains(wide, "\"lot\":\"1e3\"");
  }

  @Test
  void anAppendLeavesOnlyTheNumbersThatAreStoredInARange() {
    admin.ingest("batches", "<r><a id='5'>100</a><a id='6'>1</a></r>");
    admin
        .send(
            "POST",
            "/v1/documents/batches/append?format=xml&dropRootAttributes=true&under=//a%5B1%5D",
            "<r id='900'><b id='7'/></r>")
        .expect(201);
    JsonNode names = admin.get("/v1/documents/batches").expect(200);
    assertThat(names.findValuesAsText("maximum"))
        .filteredOn(it -> !it.equals("null"))
        .containsExactlyInAnyOrder("1", "7", "100");
  }

  @Test
  void aStoredAnswerOrdersVersionsOnlyByTheirKeys() {
    csv("hosts", "version\n1.9.0\n1.10.0\n1.2.3\n");
    into(
            "hosts",
            "counts",
            "for $r in /json/_ group by $py_version := $r/version return [$py_version, count($r)]")
        .expect(201);
    assertThat(into("counts", "latest", "sort(//py_version)").refusal(400))
        .isEqualTo("MISLEADING_STRING");
    into("counts", "latest", "for $v in //py_version order by natural-key($v) return string($v)")
        .expect(201);
    assertThat(content("latest")).isEqualTo("\"1.2.3\"\n\"1.9.0\"\n\"1.10.0\"");
  }

  @Test
  void anAppendKeepsTheLanguageThatItsRootPassesOn() {
    admin.ingest("texts", "<db xml:lang='en'><sec xml:lang='de'><list/></sec></db>");
    String atRoot = "/v1/documents/texts/append?format=xml";
    String inList = atRoot + "&under=//list";
    admin.send("POST", inList, "<w xml:lang='de'><i/></w>").expect(201);
    admin.send("POST", atRoot, "<w xml:lang='en' xml:space='default'><i/></w>").expect(201);
    admin.send("POST", atRoot, "<w xml:lang='fr'/>").expect(201);
    assertThat(admin.send("POST", inList, "<w xml:lang='en'><i/></w>").expect(400).toString())
        .contains("DIFFERENT_ROOTS");
    admin.send("POST", atRoot, "<w xml:lang='de'><i/></w>").expect(400);
    admin.send("POST", atRoot, "<w xml:base='b/'><i/></w>").expect(400);
  }

  @Test
  void aTableThatIsReadDoesNotChangeTheOrderOfOtherStrings() {
    csv("zips", "zip\n02134\n10001\n");
    lines("hashes", "{\"h\":\"72\"}{\"h\":\"0a\"}");
    into("hashes", "copy", "/json/_[exists(doc('zips')//zip)]").expect(201);
    into("copy", "sorted", "sort(//h) ! string()").expect(201);
    assertThat(content("sorted")).isEqualTo("\"0a\"\n\"72\"");
  }

  @Test
  void leavesAreStoredAsValues() {
    admin.ingest("leaves", "<r><a n='1'/><a n='x'/></r>");
    into("leaves", "values", "//@n").expect(201);
    assertThat(content("values")).isEqualTo("\"1\"\n\"x\"");
    assertThat(into("leaves", "values", "//b/string()").expect(201).path("format").asText())
        .isEqualTo("jsonl");
    lines("leaves", "{\"a\":1.50}\n{\"a\":null}\n{\"a\":\"x\"}");
    into("leaves", "values", "//a").expect(201);
    assertThat(content("values")).isEqualTo("1.50\nnull\n\"x\"");
  }

  @Test
  void aKeyMakesOneVersionOfOneThing() {
    lines("few", "{\"id\":1}");
    String[] key = {"Idempotency-Key", "k", "If-Match", "0"};
    nest("few", "once", Map.of(), key).expect(201);
    lines("few", "{\"id\":2}");
    assertThat(nest("few", "once", Map.of(), key).expect(201).path("version").asInt()).isOne();
    assertThat(content("once")).isEqualTo("[{\"id\":1,\"children\":[]}]");
    assertThat(nest("few", "once", Map.of("children", "c"), key).refusal(409))
        .isEqualTo("SOURCE_CHANGED");
    assertThat(admin.send("PUT", "/v1/documents/once", "<a/>", key).refusal(409))
        .isEqualTo("SOURCE_CHANGED");
    assertThat(nest("few", "once", Map.of(), "If-Match", "0").refusal(409))
        .isEqualTo("VERSION_MISMATCH");
    ApiUser reader = cluster.newUser("c1", "reader", "read");
    assertThat(
            reader
                .post("/v1/documents/once/from-query", Map.of("document", "few", "query", "/*"))
                .refusal(403))
        .isEqualTo("ROLE_TOO_WEAK");
  }

  @Test
  void aJoinIsStoredByThoseWhoMaySeeAllOfItsDocuments() {
    lines("open-posts", "{\"by\":1}\n{\"by\":2}");
    lines("people", "{\"id\":2,\"name\":\"b\"}");
    lines("people", "{\"id\":1,\"name\":\"a\"}");
    String join =
        "for $p in /json/_, $u in (doc('people') | doc('people', 1))/json/_ where $u/id = $p/by return [$p/by, $u/name]";
    into("open-posts", "joined", join).expect(201);
    assertThat(content("joined")).isEqualTo("{\"by\":1,\"name\":\"a\"}\n{\"by\":2,\"name\":\"b\"}");

    JsonNode token =
        admin
            .post(
                "/v1/admin/tokens", Map.of("user", "guest", "role", "write", "documents", "open-*"))
            .expect(201);
    ApiUser guest = admin.withToken(token.path("token").asText());
    String path = "/v1/documents/open-copy/from-query";
    assertThat(guest.post(path, Map.of("document", "open-posts", "query", join)).refusal(404))
        .isEqualTo("NO_SUCH_DOCUMENT");
    assertThat(guest.post(path, Map.of("document", "people", "query", "/json/_")).refusal(404))
        .isEqualTo("NO_SUCH_DOCUMENT");
    Map<String, String> own = Map.of("document", "open-posts", "query", "/json/_");
    guest.post("/v1/documents/people/from-query", own).expect(403);
    guest.post(path, own).expect(201);
  }

  /** An attempt that started over would have been refused with a retryable error first. */
  @Test
  void aLostWorkerCostsOnlyItsTasks() {
    String body = body("chain", Map.of());
    Supplier<ApiUser.Reply> poll =
        () ->
            admin.send("POST", "/v1/documents/deep/from-rows?wait=1", body, "Idempotency-Key", "k");
    ApiUser.Reply reply = poll.get();
    while (reply.json().at("/progress/stage").asText().equals("reading")) {
      reply = poll.get();
    }
    cluster.stop("w2");
    try {
      while (reply.status() == 202) {
        reply = nest("chain", "deep", Map.of(), "Idempotency-Key", "k");
      }
      assertThat(reply.expect(201).path("rows").asInt()).isEqualTo(40_000);
      assertThat(content("deep")).isEqualTo(CHAIN.nested());
    } finally {
      cluster.start("w2", Map.of());
      cluster.awaitWorkers();
    }
  }

  @Test
  void abortingItsUploadCallsItOff() {
    CompletableFuture<Boolean> aborted = new CompletableFuture<>();
    cluster.fault = (_, _) -> aborted.join();
    try {
      JsonNode running =
          admin
              .send(
                  "POST",
                  "/v1/documents/off/from-rows?wait=0",
                  body("chain", Map.of()),
                  "Idempotency-Key",
                  "k")
              .expect(202);
      admin.delete("/v1/uploads/" + running.path("upload").asText()).expect(200);
    } finally {
      cluster.fault = TestCluster.Fault.NONE;
      aborted.complete(true);
    }
    assertThat(nest("chain", "off", Map.of(), "Idempotency-Key", "k").refusal(409))
        .isEqualTo("UPLOAD_CLOSED");
    assertThat(admin.get("/v1/documents/off").refusal(404)).isEqualTo("NO_SUCH_DOCUMENT");
  }

  private void csv(String document, String text) {
    admin.send("PUT", "/v1/documents/" + document + "?format=csv", text).expect(201);
  }

  private void lines(String document, String text) {
    admin.send("PUT", "/v1/documents/" + document + "?format=jsonl", text).expect(201);
  }

  private static String body(String source, Map<String, String> members) {
    Map<String, String> body =
        new HashMap<>(Map.of("document", source, "rows", "/json/_", "id", "id", "parent", "up"));
    body.putAll(members);
    return ApiUser.MAPPER.valueToTree(body).toString();
  }

  private ApiUser.Reply nest(
      String source, String target, Map<String, String> members, String... headers) {
    return admin.send(
        "POST",
        "/v1/documents/" + target + "/from-rows?wait=60000",
        body(source, members),
        headers);
  }

  private ApiUser.Reply into(String source, String target, String query) {
    return admin.post(
        "/v1/documents/" + target + "/from-query", Map.of("document", source, "query", query));
  }

  private String content(String document) {
    return admin.get("/v1/documents/" + document + "/content").body().strip();
  }
}
