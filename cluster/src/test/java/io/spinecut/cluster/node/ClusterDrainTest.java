package io.spinecut.cluster.node;

import static io.spinecut.cluster.node.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.CatalogAdmin;
import io.spinecut.cluster.catalog.CatalogView;
import io.spinecut.cluster.catalog.RemoteCatalog;
import io.spinecut.cluster.catalog.consensus.Voter;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.rpc.Channels;
import io.spinecut.cluster.security.NodeIdentity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An operator stops and wipes a worker on the word "drained". */
class ClusterDrainTest {
  @TempDir Path dir;
  private TestCluster cluster;
  private ApiUser admin;

  @BeforeEach
  void start() {
    cluster = new TestCluster(dir);
    admin = cluster.admin("q1");
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void aCoordinatorWithoutTheCatalogCallsNoWorkerDrained() {
    drain("w4");
    cluster.stop("c1");
    assertThat(state("w4")).isNotEqualTo("drained");
    cluster.start("c1", Map.of());
    await(() -> state("w4").equals("drained"));
  }

  @Test
  void aCopyThatARestoredCatalogHasNotHeardOfKeepsItsWorker() throws IOException {
    restoreFromBeforeAMove();

    assertThat(admin.delete("/v1/admin/nodes/w4").refusal(409)).isEqualTo("WORKER_IN_USE");
    assertThat(state("w4")).isNotEqualTo("drained");
    cluster.start("w1", Map.of());
    await(() -> state("w4").equals("drained"));
    admin.delete("/v1/admin/nodes/w4").expect(200);
  }

  @Test
  void aSilentWorkerThatMayHoldSuchACopyIsForgottenOnlyOnTheOperatorsWord() throws IOException {
    restoreFromBeforeAMove();
    NodeConfig config = cluster.config("c1", Map.of());
    try (Channels channels = new Channels(NodeIdentity.load(config.secrets()));
        Catalog catalog = RemoteCatalog.connect(channels, config.catalogAddresses())) {
      // No coordinator can then call it dead, however long the test takes.
      await(() -> catalog.acquireLease("worker-states", "test", Duration.ofMinutes(10)));
      cluster.stop("w4");
      admin.delete("/v1/admin/workers/w4/drain").expect(200);
      admin.put("/v1/admin/workers/w4/drain", Map.of()).expect(200);
      await(() -> state("w1").equals("down"));

      assertThat(admin.delete("/v1/admin/nodes/w4").refusal(409)).isEqualTo("WORKER_IN_USE");

      var view = new CatalogView(catalog);
      view.refresh();
      catalog.setMemberState("w4", view.member("w4").orElseThrow().getDiskId(), Member.State.DEAD);
      assertThat(admin.delete("/v1/admin/nodes/w4").refusal(409)).isEqualTo("WORKER_IN_USE");
      admin.delete("/v1/admin/nodes/w4?acceptLoss=true").expect(200);
    }
  }

  @Test
  void aDrainedWorkerThatWasStoppedIsForgottenThoughChunksAreShort() {
    drain("w4");
    admin.ingest("d", "<r><a/></r>");
    cluster.stop("w4");
    cluster.stop("w1");
    await(() -> state("w1").equals("down"));
    admin.delete("/v1/admin/nodes/w4").expect(200);
  }

  @Test
  void aWorkerWithADraftIsNotForgottenStraightAfterItsDrainIsOrdered() {
    drain("w4");
    var begun = admin.send("POST", "/v1/uploads?document=d&format=xml", "").expect(200);
    admin.send("PUT", "/v1/uploads/" + begun.path("upload").asText(), "<r><a/></r>").expect(200);

    admin.put("/v1/admin/workers/w1/drain", Map.of()).expect(200);
    assertThat(admin.delete("/v1/admin/nodes/w1").refusal(409)).isEqualTo("WORKER_IN_USE");
  }

  @Test
  void norIsASilentOneThoughOtherCopiesOfItsDraftAreInSight() {
    drain("w4");
    var begun = admin.send("POST", "/v1/uploads?document=d&format=xml", "").expect(200);
    admin.send("PUT", "/v1/uploads/" + begun.path("upload").asText(), "<r><a/></r>").expect(200);
    cluster.stop("w1");
    admin.put("/v1/admin/workers/w1/drain", Map.of()).expect(200);
    assertThat(admin.delete("/v1/admin/nodes/w1").refusal(409)).isEqualTo("WORKER_IN_USE");

    admin.delete("/v1/admin/workers/w4/drain").expect(200);
    await(() -> admin.delete("/v1/admin/nodes/w1").status() == 200);
  }

  @Test
  void forgettingADeadWorkerStartsItsRepair() {
    drain("w4");
    admin.ingest("d", "<r><a/></r>");
    cluster.stop("w1");

    await(() -> admin.delete("/v1/admin/nodes/w1").body().contains("It is now draining"));

    admin.delete("/v1/admin/workers/w4/drain").expect(200);
    await(() -> state("w1").equals("drained"));
    await(() -> admin.delete("/v1/admin/nodes/w1").status() == 200);
  }

  /** Leaves a chunk on the draining w4, though the catalog places it on the stopped w1. */
  private void restoreFromBeforeAMove() throws IOException {
    NodeConfig config = cluster.config("c1", Map.of());
    drain("w4");
    admin.ingest("d", "<r><a/></r>");
    try (Channels channels = new Channels(NodeIdentity.load(config.secrets()))) {
      CatalogAdmin voters = new CatalogAdmin(channels, config.catalogAddresses());
      voters.backup(dir.resolve("backup"));
      admin.delete("/v1/admin/workers/w4/drain").expect(200);
      drain("w1");
      cluster.stop("w1");

      cluster.stop("c1");
      Files.move(dir.resolve("c1"), dir.resolve("lost"));
      Voter.restore(Node.voterConfig(config), dir.resolve("backup"));
      cluster.start("c1", Map.of());
      admin = admin.withToken(voters.newAdminToken());
    }
    await(() -> admin.get("/v1/admin/tokens").status() == 200);
    await(() -> state("w4").startsWith("drain"));
  }

  private void drain(String worker) {
    admin.put("/v1/admin/workers/" + worker + "/drain", Map.of()).expect(200);
    await(() -> state(worker).equals("drained"));
  }

  private String state(String worker) {
    return TestCluster.state(admin, worker);
  }
}
