package io.spinecut.cluster.node;

import static io.spinecut.cluster.node.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.RemoteCatalog;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.rpc.Channels;
import io.spinecut.cluster.security.NodeIdentity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What running coordinators make of a worker that stops, or comes back without its files. */
class ClusterWorkerHealthTest {
  /** The test plays a third coordinator, by taking its leases. */
  private static final String RIVAL = "rival";

  private static final Duration THROUGHOUT = Duration.ofHours(1);

  @Test
  void statusIsNotCleanWhileAWorkerThatIsBackLacksItsChunks(@TempDir Path dir) throws IOException {
    try (TestCluster cluster = new TestCluster(dir)) {
      ApiUser admin = cluster.admin("c1");
      admin.ingest("d", "<r><a/></r>");
      await(() -> isClean(admin));
      Path copy = chunkCopies(cluster).getFirst();
      String worker = dir.relativize(copy).getName(0).toString();
      cluster.stop(worker);
      await(() -> !isClean(admin));
      Files.delete(copy);

      cluster.start(worker, Map.of());
      await(() -> isClean(admin));
      assertThat(chunkCopies(cluster)).hasSizeGreaterThanOrEqualTo(3);
    }
  }

  @Test
  void aWorkerIsNotCalledDeadWhileAnotherCoordinatorSeesBetter(@TempDir Path dir) {
    try (TestCluster cluster = new TestCluster(dir);
        Channels channels = new Channels(NodeIdentity.load(dir.resolve("secrets")));
        Catalog catalog =
            RemoteCatalog.connect(channels, cluster.config("c1", Map.of()).catalogAddresses())) {
      await(() -> catalog.acquireLease("reaches-w1", RIVAL, THROUGHOUT));
      cluster.stop("w1");
      await(() -> isDead(catalog) || !isFree(catalog, "misses-w1"));
      assertThat(isDead(catalog)).as("while the rival vouches for it").isFalse();

      await(() -> catalog.acquireLease("reach-0", RIVAL, THROUGHOUT));
      await(() -> isFree(catalog, "reach-1"));
      await(() -> isFree(catalog, "reaches-w1"));
      await(() -> isFree(catalog, "misses-w1"));
      assertThat(isDead(catalog)).as("while the rival misses no worker").isFalse();

      await(() -> isFree(catalog, "reach-0"));
      await(() -> isDead(catalog));
    }
  }

  /** It also gives up the lease, if the rival has it. */
  private static boolean isFree(Catalog catalog, String lease) {
    return catalog.acquireLease(lease, RIVAL, Duration.ZERO);
  }

  private static boolean isDead(Catalog catalog) {
    return catalog.members().stream()
        .anyMatch(it -> it.getId().equals("w1") && it.getState() == Member.State.DEAD);
  }

  /** But for the risk of having one voter. */
  private static boolean isClean(ApiUser admin) {
    String summary = admin.get("/v1/status").expect(200).path("summary").asText();
    return summary.startsWith("data is at risk: the catalog has 1 of");
  }

  private static List<Path> chunkCopies(TestCluster cluster) {
    return cluster.heldFiles().stream()
        .filter(file -> file.getFileName().toString().startsWith("chunk-"))
        .toList();
  }
}
