package io.spinecut.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.RemoteCatalog;
import io.spinecut.cluster.rpc.Channels;
import io.spinecut.cluster.security.NodeIdentity;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Projections on real nodes: built, read, outdated, removed and lost. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ClusterProjectionsTest {
  private static final String TOP_USERS =
      """
      for $r in /json/_[n mod 2 = 0] group by $u := $r/user
      order by count($r) descending return [$u, count($r), sum($r/n)]\
      """;
  private static final String USERS = "count(distinct-values(/json/_/user))";

  private TestCluster cluster;
  private ApiUser admin;

  @BeforeAll
  void start(@TempDir Path dir) {
    cluster = new TestCluster(dir);
    admin = cluster.admin("c1");
    // Either coordinator may build.
    cluster.stop("q1");
    cluster.startWithSmallSlices("q1");
    cluster.awaitWorkers();
  }

  @AfterAll
  void stop() {
    cluster.close();
  }

  private static String lines(int count, IntFunction<String> line) {
    return IntStream.range(0, count).mapToObj(line).collect(Collectors.joining("\n"));
  }

  /** Half of them have one user, whose group is then cut into several chunks. */
  private static String events(int count) {
    return lines(
        count, at -> "{\"user\":\"u%d\",\"n\":%d}".formatted(at % 4 < 2 ? 0 : at % 9_973, at));
  }

  private long store(String name, String format, String text) {
    return admin
        .send("PUT", "/v1/documents/" + name + "?format=" + format, text)
        .expect(201)
        .path("version")
        .asLong();
  }

  private static String pathOf(String document) {
    return "/v1/documents/" + document + "/projections";
  }

  private JsonNode add(String document, String rows, String key) {
    admin.post(pathOf(document), Map.of("rows", rows, "key", key)).expect(200);
    return settled(document);
  }

  private JsonNode only(String document) {
    return admin.get(pathOf(document)).expect(200).path("projections").path(0);
  }

  private JsonNode settled(String document) {
    TestCluster.await(() -> !only(document).path("state").asText().equals("pending"));
    return only(document);
  }

  private ApiUser.Reply ask(String options, Map<String, ?> body) {
    return admin.put(
        "/v1/queries/" + UUID.randomUUID() + "?reuse=false&wait=60000" + options, body);
  }

  private String projectionOf(String options, String query) {
    return ask("&analyze=true" + options, Map.of("document", "events", "query", query))
        .expect(200)
        .at("/analysis/projection")
        .asText();
  }

  /** Returns the projections that the query read, having checked it against the source. */
  private List<String> readBy(String document, String query) {
    return readBy(Map.of("document", document, "query", query));
  }

  private List<String> readBy(Map<String, ?> body) {
    JsonNode usual = ask("", body).expect(200);
    JsonNode plain = ask("&projections=false", body).expect(200);
    assertThat(plain.at("/stats/projections")).isEmpty();
    assertThat(usual.path("answer")).isEqualTo(plain.path("answer"));
    List<String> read = new ArrayList<>();
    usual.at("/stats/projections").forEach(it -> read.add(it.asText()));
    return read;
  }

  @Test
  void anAnswerPastTheSourcesLimitIsRight() {
    String posts = lines(5_000, "<post by='ann'><tag>%04d</tag></post>"::formatted);
    store("forum", "xml", "<forum>" + posts + "</forum>");
    assertThat(add("forum", "/forum/post[.//tag]", "@by").path("state").asText())
        .isEqualTo("ready");
    String query =
        "for $r in /forum/post group by $k := $r/@by return [string-length(string-join($r//tag))]";
    Map<String, String> body = Map.of("document", "forum", "query", query);

    assertThat(ask("", body).expect(200).at("/answer/rows/0/0").asInt()).isEqualTo(20_000);
    assertThat(ask("&projections=false", body).body()).contains("TOO_MANY_ITEMS");
  }

  @Test
  void groupsAndDistinctCountsAreReadFromAProjectionOfSeveralChunks() {
    store("events", "jsonl", events(200_000));
    JsonNode projection = add("events", "/json/_", "user");
    String id = projection.path("id").asText();
    assertThat(projection.path("state").asText()).isEqualTo("ready");
    assertThat(projection.path("rowCount").asLong()).isEqualTo(200_000);

    assertThat(readBy("events", TOP_USERS)).containsExactly(id);
    assertThat(readBy("events", USERS)).containsExactly(id);
    assertThat(readBy("events", "count(distinct-values(/json/_/n))")).isEmpty();
    JsonNode counted = ask("", Map.of("document", "events", "query", USERS)).expect(200);
    assertThat(counted.at("/stats/timeline/0/tasks").asInt()).isGreaterThan(1);
    assertThat(admin.post("/v1/explain", Map.of("document", "events", "query", USERS)).body())
        .contains("from the projection " + id);
    TestCluster.await(() -> only("events").path("uses").asLong() == 3);

    assertThat(projectionOf("", USERS)).startsWith("from the projection " + id);
    assertThat(projectionOf("&projections=false", USERS)).contains("turned off");
    assertThat(projectionOf("", "count(distinct-values(/json/_/n))"))
        .contains("none of those built (" + id + ")");

    admin.delete(pathOf("events") + "/" + id).expect(200);
    assertThat(readBy("events", USERS)).isEmpty();
    assertThat(admin.delete(pathOf("events") + "/" + id).refusal(404))
        .isEqualTo("NO_SUCH_PROJECTION");
  }

  @Test
  void soAreDistinctValuesWithinGroupsThoughAnArrayInAnArrayLeavesNamesInDoubt() {
    store(
        "tagged",
        "jsonl",
        lines(
            60_000,
            at ->
                "{\"user\":\"u%d\",\"at\":[[1,2]],\"tags\":[\"t%d\",\"t%d\"]}"
                    .formatted(at % 3, at % 9_973, at % 7)));
    String id =
        add("tagged", "/json/_[.], /json/_/tags/_", "user, [../../user, distinct-values(.)]")
            .path("id")
            .asText();
    String query =
        """
        for $r in /json/_ group by $u := $r/user
        return [$u, count($r), count(distinct-values($r/tags/_))]\
        """;
    assertThat(readBy("tagged", query)).containsExactly(id);
    JsonNode counted = ask("", Map.of("document", "tagged", "query", query)).expect(200);
    assertThat(counted.at("/stats/timeline/0/tasks").asInt()).isGreaterThan(1);
  }

  @Test
  void soAreThoseOfAChainInXml() {
    int depth = 50_000;
    String opens = lines(depth, at -> "<post by='a%d'><n>%d</n>".formatted(at % 777, at));
    store("chain", "xml", "<f xmlns='urn:f'>" + opens + "</post>".repeat(depth) + "</f>");
    String id = add("chain", "//post", "@by").path("id").asText();
    assertThat(readBy("chain", "for $p in //post group by $a := $p/@by return [$a, max($p/n)]"))
        .containsExactly(id);
    assertThat(
            readBy("chain", "for $p in //post[post] group by $a := $p/@by return [$a, count($p)]"))
        .isEmpty();
  }

  @Test
  void eachVersionGetsItsOwnBuildAndNoOtherReadsThat() {
    long first = store("changing", "jsonl", events(100));
    String id = add("changing", "/json/_", "user").path("id").asText();
    long second = store("changing", "jsonl", events(300));
    var _ = readBy("changing", TOP_USERS);
    assertThat(settled("changing").path("version").asLong()).isEqualTo(second);
    assertThat(readBy("changing", TOP_USERS)).containsExactly(id);
    assertThat(readBy(Map.of("document", "changing", "query", USERS, "version", first))).isEmpty();
  }

  @Test
  void anErrorNamesTheNodeOfTheSource() {
    store("odd", "jsonl", "{\"user\":\"b\",\"n\":\"x\"}\n{\"user\":\"a\",\"n\":\"y\"}");
    assertThat(add("odd", "/json/_", "user").path("state").asText()).isEqualTo("ready");
    var body = Map.of("document", "odd", "query", TOP_USERS);
    assertThat(ask("", body).body())
        .contains("'x'")
        .isEqualTo(ask("&projections=false", body).body());
  }

  @Test
  void whatCannotBeBuiltSaysWhy() {
    store("mixed", "jsonl", "{\"user\":1}\n{\"user\":\"a\"}");
    assertThat(admin.post(pathOf("mixed"), Map.of("rows", "_[a]", "key", "user")).refusal(400))
        .isEqualTo("BAD_PROJECTION");
    JsonNode failed = add("mixed", "/json/_", "user");
    assertThat(failed.path("state").asText()).isEqualTo("failed");
    assertThat(failed.path("failure").asText()).contains("several types");
    store("mixed", "jsonl", events(10));
    assertThat(settled("mixed").path("state").asText()).isEqualTo("ready");
  }

  @Test
  void itIsInNoListAndItsFilesGoWithItsDocument() {
    store("hidden", "jsonl", events(100));
    Set<Path> files = filesOfBuild("hidden");
    assertThat(admin.get("/v1/documents").body()).contains("hidden").doesNotContain("~");
    String names = "collection('*hidden*') ! document-uri(.)";
    assertThat(ask("", Map.of("document", "hidden", "query", names)).body()).doesNotContain("~");
    String build = "count(doc('~hidden~%s~1')//*)".formatted(only("hidden").path("id").asText());
    assertThat(ask("", Map.of("document", "hidden", "query", build)).refusal(404))
        .isEqualTo("NO_SUCH_DOCUMENT");
    admin.remove("/v1/documents/hidden").expect(200);
    TestCluster.await(() -> files.stream().noneMatch(Files::exists));
    store("hidden", "jsonl", events(100));
    assertThat(only("hidden").isMissingNode()).isTrue();
  }

  @Test
  void ifEveryCopyIsLostTheSourceAnswersAndItIsBuiltAgain() {
    store("lost", "jsonl", events(1_000));
    filesOfBuild("lost").forEach(ClusterProjectionsTest::delete);
    assertThat(readBy("lost", TOP_USERS)).isEmpty();
    assertThat(admin.get("/metrics").body()).containsPattern("projection_fallbacks_total [1-9]");
    TestCluster.await(() -> {
      assertThat(admin.get("/v1/status").expect(200).at("/chunks/unavailable").asInt()).isZero();
      return !readBy("lost", TOP_USERS).isEmpty();
    });
  }

  /** The first side's rows are lost while the second's are listed. */
  @Test
  void aBuildKeepsOneCopyOfItsRowsAndBeginsAgainIfThatIsLost() {
    store("sorted", "jsonl", events(20_000));
    List<Path> lost = new ArrayList<>();
    cluster.fault =
        (_, _) -> {
          synchronized (lost) {
            if (lost.isEmpty()) {
              lost.addAll(sortedRows());
              lost.forEach(ClusterProjectionsTest::delete);
            }
          }
        };
    try {
      assertThat(
              add("sorted", "/json/_, /json/_", "string(user), string(n)").path("state").asText())
          .isEqualTo("ready");
    } finally {
      cluster.fault = TestCluster.Fault.NONE;
    }
    assertThat(lost.stream().map(Path::getFileName)).isNotEmpty().doesNotHaveDuplicates();
    TestCluster.await(() -> drafts().isEmpty());
  }

  private List<Path> drafts() {
    return cluster.heldFiles().stream().filter(it -> it.toString().contains("-drafts/")).toList();
  }

  private List<Path> sortedRows() {
    return drafts().stream().filter(it -> it.toString().contains("/0000000000000000")).toList();
  }

  private Set<Path> filesOfBuild(String document) {
    assertThat(add(document, "/json/_", "user").path("state").asText()).isEqualTo("ready");
    String upload = uploadOfBuild(document);
    Set<Path> files =
        cluster.heldFiles().stream()
            .filter(it -> it.getName(it.getNameCount() - 2).toString().startsWith(upload))
            .collect(Collectors.toSet());
    assertThat(files).isNotEmpty();
    return files;
  }

  private String uploadOfBuild(String document) {
    NodeConfig config = cluster.config("c1", Map.of());
    try (Channels channels = new Channels(NodeIdentity.load(config.secrets()));
        Catalog catalog = RemoteCatalog.connect(channels, config.catalogAddresses())) {
      String upload = catalog.projections(document).getFirst().getBuild().getUploadId();
      assertThat(upload).isNotEmpty();
      return upload;
    }
  }

  private static void delete(Path file) {
    try {
      Files.deleteIfExists(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
