package io.spinecut.cluster.node;

import static io.spinecut.cluster.node.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A user whose results fill their share of the disks, which is made small here. */
class ClusterResultSpaceTest {
  private static final String USER_BYTES = "spinecut.results.userBytes";
  private static final String NO_ROOM = "NO_ROOM_FOR_RESULT";

  /** Its values take about 2 MB however they are stored. */
  private static final List<String> KEYS =
      new SplittableRandom(1)
          .longs(60_000)
          .mapToObj(seed -> new SplittableRandom(seed).longs(4).mapToObj(Long::toHexString))
          .map(words -> words.collect(Collectors.joining()))
          .toList();

  private static final String NOISE =
      KEYS.stream()
          .map(key -> "<a k='" + key + "'/>")
          .collect(Collectors.joining("", "<r>", "</r>"));

  private static TestCluster start(Path dir, long userBytes) {
    System.setProperty(USER_BYTES, Long.toString(userBytes));
    try {
      return new TestCluster(dir);
    } finally {
      System.clearProperty(USER_BYTES);
    }
  }

  private static ApiUser.Reply store(ApiUser user, String id, String query) {
    user.put(
            "/v1/queries/" + id + "?wait=60000",
            Map.of("document", "d", "query", query, "limit", 1))
        .expect(200);
    return user.get("/v1/queries/" + id + "/result?wait=60000");
  }

  @Test
  void aLatePageOfASortedTableNeedsNoRoom(@TempDir Path dir) {
    try (TestCluster cluster = start(dir, 1)) {
      ApiUser admin = cluster.admin("c1");
      admin.ingest("d", NOISE);
      String query = "for $a in //a order by string($a/@k) return concat($a/@k, $a/@k)";
      admin
          .put("/v1/queries/q?wait=60000", Map.of("document", "d", "query", query, "limit", 1))
          .expect(200);
      List<String> sorted = KEYS.stream().sorted().map(key -> key + key).toList();
      assertThat(firstColumn(admin, "q", 59_999)).isEqualTo(sorted.subList(59_999, 60_000));
      assertThat(firstColumn(admin, "q", 40_000)).isEqualTo(sorted.subList(40_000, 41_000));

      String groups = "(distinct-values(//a/string(@k)), distinct-values(//a/concat(@k, @k)))";
      admin
          .put("/v1/queries/g?wait=60000", Map.of("document", "d", "query", groups, "limit", 1))
          .expect(200);
      assertThat(firstColumn(admin, "g", 110_000)).isEqualTo(sorted.subList(50_000, 51_000));

      // The failure to store comes between two polls.
      admin
          .put("/v1/queries/p?wait=60000", Map.of("document", "d", "query", groups, "limit", 1))
          .expect(200);
      await(() -> admin.get("/v1/queries/p?wait=0&offset=110000").status() == 200);
      assertThat(firstColumn(admin, "p", 110_000)).isEqualTo(sorted.subList(50_000, 51_000));
    }
  }

  private static List<String> firstColumn(ApiUser user, String id, int offset) {
    return user.get("/v1/queries/" + id + "?wait=60000&offset=" + offset)
        .expect(200)
        .at("/answer/rows")
        .valueStream()
        .map(row -> row.get(0).asText())
        .toList();
  }

  @Test
  void isRefusedRetryablyAndHindersNobodyElse(@TempDir Path dir) {
    try (TestCluster cluster = start(dir, 2_800_000)) {
      cluster.admin("c1").ingest("d", NOISE);
      ApiUser greedy = cluster.newUser("c1", "greedy", "read");
      String values = "//a/string(@k)";
      store(greedy, "first", values).expect(200);
      for (String query : List.of(values, "sort(" + values + ")")) {
        assertThat(store(greedy, "q" + query.length(), query).refusal(503)).isEqualTo(NO_ROOM);
      }
      String second = "/v1/queries/q" + values.length();
      assertThat(greedy.get(second + "?offset=59999").expect(200).at("/answer/rows")).hasSize(1);
      store(cluster.newUser("c1", "other", "read"), "first", values).expect(200);
      cluster.admin("c1").ingest("again", NOISE);

      greedy.delete("/v1/queries/first/result").expect(200);
      await(() -> greedy.get(second + "/result?wait=60000").status() == 200);
    }
  }
}
