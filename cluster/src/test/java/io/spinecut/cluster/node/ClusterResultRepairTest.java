package io.spinecut.cluster.node;

import static io.spinecut.cluster.node.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A stored result whose version is gone can't be computed again, so its copies are kept whole. */
class ClusterResultRepairTest {
  private static final String REPAIR_DELAY = "spinecut.storage.repairDelayMillis";
  private static final String SCRUB_INTERVAL = "spinecut.storage.scrubIntervalMillis";
  private static final String ROWS = "/v1/queries/q/rows";
  private static final String RESULT = "/v1/queries/q/result";

  /** Too large for the catalog to hold. */
  private static final List<String> VALUES =
      new SplittableRandom(1)
          .longs(30_000)
          .mapToObj(seed -> new SplittableRandom(seed).longs(4).mapToObj(Long::toHexString))
          .map(words -> words.collect(Collectors.joining()))
          .toList();

  private final TestCluster cluster;
  private final ApiUser admin;

  ClusterResultRepairTest(@TempDir Path dir) {
    System.setProperty(REPAIR_DELAY, "1000");
    System.setProperty(SCRUB_INTERVAL, "3600000");
    try {
      cluster = new TestCluster(dir);
    } finally {
      System.clearProperty(REPAIR_DELAY);
      System.clearProperty(SCRUB_INTERVAL);
    }
    admin = cluster.admin("c1");
    admin.ingest(
        "d",
        VALUES.stream()
            .map(value -> "<a k='" + value + "'/>")
            .collect(Collectors.joining("", "<r>", "</r>")));
    admin
        .put(
            "/v1/queries/q?wait=60000",
            Map.of("document", "d", "query", "//a/string(@k)", "limit", 1))
        .expect(200);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void itOutlivesTheDrainOfEveryWorker() {
    admin.get(RESULT + "?wait=60000").expect(200);
    admin.remove("/v1/documents/d").expect(200);
    for (String worker : TestCluster.WORKERS) {
      admin.put("/v1/admin/workers/" + worker + "/drain", Map.of()).expect(200);
    }
    assertThat(TestCluster.WORKERS).anyMatch(it -> cluster.state("c1", it).equals("draining"));
    List.of("w5", "w6", "w7").forEach(worker -> cluster.start(worker, Map.of()));
    for (String worker : TestCluster.WORKERS) {
      await(() -> cluster.state("c1", worker).equals("drained"));
      cluster.stop(worker);
    }
    cluster.stop("w5");
    cluster.stop("w6");
    assertDownloads("q1");
  }

  @Test
  void itIsStoredAfterTwoLossesOfFourAndIsAtRiskUntilItHasThreeCopies() {
    cluster.stop("w1");
    cluster.stop("w2");
    await(() -> admin.get(RESULT + "?wait=60000").status() == 200);
    admin.remove("/v1/documents/d").expect(200);
    await(this::isResultAtRisk);
    cluster.start("w5", Map.of());
    await(() -> !isResultAtRisk());
    cluster.stop("w3");
    cluster.stop("w4");
    assertDownloads("q1");
  }

  @Test
  void oneThatWasDeletedElsewhereIsStoredAgainBeforeItIsConfirmed() {
    admin.get(RESULT + "?wait=60000").expect(200);
    cluster.admin("q1").delete(RESULT).expect(200);
    admin.get(RESULT + "?wait=60000").expect(200);
    admin.remove("/v1/documents/d").expect(200);
    assertDownloads("q1");
  }

  @Test
  void aCorruptCopyThatADownloadMeetsIsMadeAnew() throws IOException {
    List<Path> before = cluster.heldFiles();
    admin.get(RESULT + "?wait=60000").expect(200);
    Path copy =
        cluster.heldFiles().stream().filter(it -> !before.contains(it)).findFirst().orElseThrow();
    byte[] zeros = new byte[(int) Files.size(copy)];
    Files.write(copy, zeros);

    await(() -> {
      assertDownloads("q1");
      try {
        return !Arrays.equals(Files.readAllBytes(copy), zeros);
      } catch (IOException dropped) {
        return true;
      }
    });
    await(() -> !isResultAtRisk());
  }

  private boolean isResultAtRisk() {
    return admin.get("/v1/status").json().path("summary").asText().contains("stored results");
  }

  private void assertDownloads(String coordinator) {
    ApiUser.Reply reply = cluster.admin(coordinator).get(ROWS + "?heading=false");
    assertThat(reply.status()).isEqualTo(200);
    assertThat(reply.body().lines().toList().equals(VALUES)).isTrue();
  }
}
