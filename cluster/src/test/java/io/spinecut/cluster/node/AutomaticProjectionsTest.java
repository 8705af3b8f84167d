package io.spinecut.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** A cluster that takes every query on a document of 100 KB to be dear. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class AutomaticProjectionsTest {
  private static final Map<String, String> PROPERTIES =
      Map.of(
          "spinecut.projections.leastBytes", "100000", "spinecut.projections.leastTaskMillis", "0");
  private static final String USERS = "count(distinct-values(/json/_/user))";

  private TestCluster cluster;
  private ApiUser admin;

  @BeforeAll
  void start(@TempDir Path dir) {
    PROPERTIES.forEach(System::setProperty);
    try {
      cluster = new TestCluster(dir);
    } finally {
      PROPERTIES.keySet().forEach(System::clearProperty);
    }
    admin = cluster.admin("c1");
  }

  @AfterAll
  void stop() {
    cluster.close();
  }

  /** A long text is no column, so it leaves room in the budget. A short one is. */
  private static String events(int count, int textLength) {
    var random = new Random(count);
    return IntStream.range(0, count)
        .mapToObj(at ->
            "{\"user\":\"u%d\",\"n\":%d,\"text\":\"%s\"}\n"
                .formatted(at % 97, at, letters(random, textLength)))
        .collect(Collectors.joining());
  }

  private static String letters(Random random, int count) {
    return random.ints(count, 'a', 'z').mapToObj(Character::toString).collect(Collectors.joining());
  }

  private void store(String name, String text) {
    admin.send("PUT", "/v1/documents/" + name + "?format=jsonl", text).expect(201);
  }

  private JsonNode ask(String document, String query, String options) {
    return admin
        .put(
            "/v1/queries/" + UUID.randomUUID() + "?reuse=false&wait=60000" + options,
            Map.of("document", document, "query", query))
        .expect(200);
  }

  private JsonNode readBy(String document, String query) {
    return ask(document, query, "").at("/stats/projections");
  }

  private static String pathOf(String document) {
    return "/v1/documents/" + document + "/projections";
  }

  private JsonNode listed(String document) {
    return admin.get(pathOf(document)).expect(200).path("projections");
  }

  private JsonNode settled(String document) {
    TestCluster.await(() -> {
      JsonNode reply = admin.get(pathOf(document)).expect(200);
      return !reply.path("guessing").asBoolean()
          && !reply.findValuesAsText("state").contains("pending");
    });
    return listed(document);
  }

  @Test
  void aDearQueryLeadsToOneThatLastsThroughVersionsUntilItIsDropped() {
    store("events", events(2_000, 400));
    JsonNode answer = ask("events", USERS, "&projections=false").path("answer");
    assertThat(listed("events")).isEmpty();
    assertThat(readBy("events", USERS)).isEmpty();
    assertThat(settled("events")).hasSize(1);
    JsonNode chosen = listed("events").path(0);
    assertThat(chosen.path("automatic").asBoolean()).isTrue();
    assertThat(chosen.path("key").asText()).isEqualTo("user");
    assertThat(chosen.path("buildMillis").asLong()).isPositive();
    JsonNode reply = ask("events", USERS, "");
    assertThat(reply.at("/stats/projections")).containsExactly(chosen.path("id"));
    assertThat(reply.path("answer")).isEqualTo(answer);
    assertThat(admin.get("/metrics").body())
        .containsPattern("spinecut_projection_uses_total [1-9]")
        .containsPattern("spinecut_projection_bytes [1-9]")
        .containsPattern("spinecut_projections\\{state=\"ready\"} [1-9]");

    store("events", events(2_001, 400));
    assertThat(settled("events").at("/0/version").asLong()).isEqualTo(2);
    assertThat(readBy("events", USERS)).containsExactly(chosen.path("id"));

    admin.delete(pathOf("events") + "/" + chosen.path("id").asText()).expect(200);
    assertThat(readBy("events", USERS)).isEmpty();
    assertThat(listed("events")).isEmpty();
  }

  @Test
  void oneHasJustWhatItsQueriesReadAndIsWidenedForTheNext() {
    store("widened", events(2_000, 400));
    String filtered = "count(distinct-values(/json/_[n > 5]/user))";
    var _ = readBy("widened", USERS);
    assertThat(settled("widened").findValuesAsText("rows")).containsExactly("/json/_[.]");
    assertThat(readBy("widened", filtered)).isEmpty();
    JsonNode wider = settled("widened");
    assertThat(wider.findValuesAsText("rows")).containsExactly("/json/_[n]");

    var _ = readBy("widened", "count(distinct-values(/json/_[text != 'a']/user))");
    assertThat(settled("widened").findValuesAsText("failure"))
        .singleElement()
        .asString()
        .contains("text is too long");
    assertThat(readBy("widened", USERS)).containsExactly(wider.at("/0/id"));
    assertThat(readBy("widened", filtered)).containsExactly(wider.at("/0/id"));
  }

  @Test
  void aMemberThatRefersToOtherRecordsGetsOneBeforeAnyQuery() {
    var random = new Random(1);
    store(
        "linked",
        IntStream.range(0, 2_000)
            .mapToObj(at ->
                "{\"id\":\"r%d\",\"kind\":\"k%d\",\"after\":%s,\"text\":\"%s\"}\n"
                    .formatted(
                        at,
                        at % 3,
                        at % 2 == 0 ? "null" : "\"r" + random.nextInt(2_000) + "\"",
                        letters(random, 400)))
            .collect(Collectors.joining()));
    JsonNode guess = settled("linked").path(0);
    assertThat(guess.path("key").asText()).isEqualTo("id, after");
    String join =
        """
        for $new in /json/_, $old in /json/_[kind != 'k0'] where $old/id = $new/after
        group by $kind := $old/kind return [$kind, count($new)]\
        """;
    JsonNode reply = ask("linked", join, "");
    assertThat(reply.at("/stats/projections")).containsExactly(guess.path("id"));
    assertThat(reply.path("answer"))
        .isEqualTo(ask("linked", join, "&projections=false").path("answer"));

    assertThat(settled("linked")).hasSize(2);
    assertThat(readBy("linked", join)).hasSize(1).doesNotContain(guess.path("id"));
  }

  @Test
  void aSmallDocumentGetsNone() {
    store("small", events(100, 400));
    var _ = readBy("small", USERS);
    assertThat(listed("small")).isEmpty();
  }

  @Test
  void theListShowsNoValueOfAQuery() {
    store("private", events(2_000, 400));
    var _ =
        readBy(
            "private",
            "for $r in /json/_ group by $k := concat($r/user, 'secret') return [$k, count($r)]");
    assertThat(listed("private")).isEmpty();
    var _ = readBy("private", "count(distinct-values(/json/_[user != 'secret']/n))");
    assertThat(settled("private")).hasSize(1).asString().doesNotContain("secret");
  }

  @Test
  void oneThatFailsIsNotTriedForTheNextQueryOrVersion() {
    store("mixed", events(2_000, 400) + "{\"user\":1}");
    var _ = readBy("mixed", USERS);
    JsonNode failed = settled("mixed");
    assertThat(failed.at("/0/failure").asText()).contains("several types");
    store("mixed", events(2_000, 400));
    var _ = readBy("mixed", USERS);
    assertThat(listed("mixed")).contains(failed.path(0));
  }

  @Test
  void thosePastTheBudgetAreGivenUpButAUsersOwnIsNot() {
    store("narrow", events(5_000, 100));
    String query = "count(distinct-values(/json/_[text != 'a']/user))";
    var _ = readBy("narrow", query);
    assertThat(settled("narrow")).hasSize(1);
    admin.post(pathOf("narrow"), Map.of("rows", "/json/_", "key", "n")).expect(200);
    assertThat(settled("narrow"))
        .hasSize(2)
        .allSatisfy(it -> {
          if (it.path("automatic").asBoolean()) {
            assertThat(it.path("failure").asText()).contains("budget");
          } else {
            assertThat(it.path("state").asText()).isEqualTo("ready");
          }
        });
    var _ = readBy("narrow", "count(distinct-values(/json/_/text))");
    assertThat(settled("narrow")).hasSize(2);
  }
}
