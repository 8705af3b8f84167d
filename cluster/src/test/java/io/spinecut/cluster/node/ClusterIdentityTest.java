package io.spinecut.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.spinecut.cluster.catalog.CatalogAdmin;
import io.spinecut.cluster.catalog.Witness;
import io.spinecut.cluster.catalog.consensus.Voter;
import io.spinecut.cluster.rpc.Channels;
import io.spinecut.cluster.rpc.FreePorts;
import io.spinecut.cluster.scheduler.proto.HeartbeatsGrpc;
import io.spinecut.cluster.scheduler.proto.PingRequest;
import io.spinecut.cluster.security.NodeIdentity;
import io.spinecut.cluster.storage.proto.DropRequest;
import io.spinecut.cluster.storage.proto.StorageGrpc;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which catalog a node obeys, and which process stands for a worker, on whole nodes. */
class ClusterIdentityTest {
  @TempDir Path dir;

  @Test
  void aBackupThatIsTriedOutElsewhereLeavesTheClusterAlone() throws Exception {
    try (TestCluster cluster = new TestCluster(dir);
        Channels channels = channels()) {
      ApiUser admin = cluster.admin("q1");
      admin.ingest("doc", "<a><b/><b/></a>");
      voters(cluster.config("c1", Map.of()), channels).backup(dir.resolve("backup"));
      Map<String, String> elsewhere = Map.of("catalog", "c9@127.0.0.1:" + FreePorts.next());
      NodeConfig spare = cluster.config("c9", elsewhere);
      Voter.restore(Node.voterConfig(spare), dir.resolve("backup"));
      cluster.start("c9", elsewhere);

      ApiUser drill = cluster.admin("c9").withToken(voters(spare, channels).newAdminToken());
      TestCluster.await(() ->
          drill.get("/v1/ticket").status() == 200
              && drill.remove("/v1/documents/doc").status() == 200);
      // Its leader tells its witnesses twice a second, and its healer sweeps at each change.
      Thread.sleep(Duration.ofSeconds(4));

      assertThat(TestCluster.WORKERS).noneMatch(id -> node(drill, id, "state").equals("up"));
      assertThat(admin.query("after", "doc", "count(//b)").answer()).isEqualTo("2");
    }
  }

  @Test
  void aBackupThatIsTriedOutWhereAVoterOnceWasIsNotFollowed() throws IOException {
    try (TestCluster cluster = new TestCluster(dir);
        Channels channels = channels()) {
      NodeConfig live = cluster.config("c1", Map.of());
      voters(live, channels).backup(dir.resolve("backup"));
      String former = "c9@127.0.0.1:" + FreePorts.next();
      String both = "c1@" + live.catalogAddresses().getFirst() + "," + former;
      cluster.start("q2", Map.of("catalog", both));
      ApiUser admin = cluster.admin("q2");
      TestCluster.await(() -> admin.get("/v1/documents").status() == 200);
      NodeConfig spare = cluster.config("c9", Map.of("catalog", former));
      Voter.restore(Node.voterConfig(spare), dir.resolve("backup"));
      cluster.start("c9", Map.of("catalog", former));
      voters(spare, channels).newAdminToken();
      List<String> stale =
          List.of(spare.catalogAddresses().getFirst(), live.catalogAddresses().getFirst());
      admin
          .withToken(new CatalogAdmin(channels, stale).newAdminToken())
          .get("/v1/whoami")
          .expect(200);

      cluster.stop("c1");
      assertThat(admin.get("/v1/documents").status()).isEqualTo(503);
      cluster.start("c1", Map.of());

      TestCluster.await(() -> admin.get("/v1/documents").status() == 200);

      TestCluster.await(() -> Files.exists(dir.resolve("c9/witness")));
      cluster.stop("c9");
      Files.move(dir.resolve("c9/catalog"), dir.resolve("tried"));
      cluster.start("c9", Map.of("catalog", both));
      ApiUser spared = cluster.admin("c9");
      TestCluster.await(() -> spared.get("/v1/documents").status() == 200);
    }
  }

  @Test
  void theNodesOfABackupThatIsTriedOutStopNothing() throws IOException {
    try (TestCluster cluster = new TestCluster(dir);
        Channels channels = channels()) {
      ApiUser admin = cluster.admin("q1");
      admin.ingest("doc", "<a/>");
      voters(cluster.config("c1", Map.of()), channels).backup(dir.resolve("backup"));
      String elsewhere = "c9@127.0.0.1:" + FreePorts.next();
      NodeConfig spare = cluster.config("c9", Map.of("catalog", elsewhere));
      Voter.restore(Node.voterConfig(spare), dir.resolve("backup"));
      cluster.start("c9", Map.of("catalog", elsewhere));
      cluster.start("q9", Map.of("catalog", elsewhere));
      ApiUser drill = cluster.admin("q9").withToken(voters(spare, channels).newAdminToken());

      var ownFolder = Map.of("catalog", elsewhere, "dir", dir.resolve("spare").toString());
      try (Node namesake = Node.start(cluster.config("w1", ownFolder))) {
        TestCluster.await(
            () -> namesake.failure().isPresent() || node(drill, "w1", "state").equals("up"));
        assertThat(namesake.failure()).isEmpty();
      }

      TestCluster.await(() -> Files.exists(dir.resolve("q9/witness")));
      cluster.stop("q9");
      cluster.start("q9", Map.of());
      assertThat(cluster.admin("q9").get("/v1/documents").refusal(503))
          .isEqualTo("ANOTHER_CATALOG");
      assertThat(admin.query("after", "doc", "count(/a)").answer()).isEqualTo("1");
    }
  }

  @Test
  void aWorkerWithAStoppedVotersNameDoesNotDisplaceIt() {
    try (TestCluster cluster = new TestCluster(dir)) {
      cluster.stop("c1");
      var settings = Map.of("role", "worker", "dir", dir.resolve("worker").toString());
      try (var _ = Node.start(cluster.config("c1", settings))) {
        Node voter = cluster.start("c1", Map.of());
        ApiUser admin = cluster.admin("c1");
        TestCluster.await(() ->
            admin.get("/v1/status").json().findValuesAsText("id").stream()
                    .filter("c1"::equals)
                    .count()
                == 2);

        admin.ingest("doc", "<a/>");
        assertThat(voter.failure()).isEmpty();
      }
    }
  }

  @Test
  void aWorkerTakesAStoppedCoordinatorsNameOnlyOnceThatIsForgotten() {
    try (TestCluster cluster = new TestCluster(dir)) {
      ApiUser admin = cluster.admin("c1");
      TestCluster.await(() -> node(admin, "q1", "state").equals("up"));
      cluster.stop("q1");
      var settings =
          Map.of("role", "worker", "machine", "other", "dir", dir.resolve("worker").toString());
      try (Node namesake = Node.start(cluster.config("q1", settings))) {
        TestCluster.await(
            () -> namesake.failure().isPresent() || node(admin, "q1", "role").equals("worker"));
        assertThat(namesake.failure()).get().asString().contains("'q1'", "forget");
      }

      admin.delete("/v1/admin/nodes/q1").expect(200);
      try (var _ = Node.start(cluster.config("q1", settings))) {
        TestCluster.await(() -> node(admin, "q1", "role").equals("worker"));
      }
    }
  }

  @Test
  void aStoppedCoordinatorsMachineCanBecomeAWorkerUnderItsName() {
    try (TestCluster cluster = new TestCluster(dir)) {
      ApiUser admin = cluster.admin("c1");
      TestCluster.await(() -> node(admin, "q1", "state").equals("up"));
      cluster.stop("q1");
      cluster.start("q1", Map.of("role", "worker"));
      TestCluster.await(() -> node(admin, "q1", "role").equals("worker"));
    }
  }

  /** A read of a slow disk holds a virtual thread's carrier, as these loops do. */
  @Test
  void aWorkerSaysWhoItIsThoughEveryCarrierIsHeld() {
    try (TestCluster cluster = new TestCluster(dir);
        Channels channels = channels()) {
      var worker =
          HeartbeatsGrpc.newBlockingStub(channels.get(node(cluster.admin("q1"), "w1", "address")));
      PingRequest forAnother = PingRequest.newBuilder().setNode("w2").build();
      assertThatThrownBy(() -> worker.ping(forAnother)).hasMessageContaining("another node");
      var answered = new AtomicBoolean();
      var unheld = new AtomicInteger(Runtime.getRuntime().availableProcessors());
      try {
        for (int carriers = unheld.get(); carriers > 0; carriers--) {
          Thread.startVirtualThread(() -> {
            unheld.decrementAndGet();
            while (!answered.get()) {
              Thread.onSpinWait();
            }
          });
        }
        TestCluster.await(() -> unheld.get() == 0);

        assertThatThrownBy(() -> worker.withDeadlineAfter(Duration.ofSeconds(30)).ping(forAnother))
            .hasMessageContaining("another node");
      } finally {
        answered.set(true);
      }
    }
  }

  @Test
  void aCoordinatorOfAnOlderReleaseOrFormatDeletesNothing() {
    try (TestCluster cluster = new TestCluster(dir);
        Channels channels = channels()) {
      String address = node(cluster.admin("q1"), "w1", "address");
      var worker = StorageGrpc.newBlockingStub(channels.get(address));

      assertThatThrownBy(() -> worker.drop(DropRequest.getDefaultInstance()))
          .hasMessageContaining("another catalog");

      while (!Files.exists(dir.resolve("w1/witness"))) {
        cluster.admin("q1").ingest("told", "<r/>");
      }
      var firstFormat =
          worker.withInterceptors(new EpochFence(new Witness("q9", dir.resolve("q9"))));
      assertThatThrownBy(() -> firstFormat.drop(DropRequest.getDefaultInstance()))
          .hasMessageContaining("another catalog");
    }
  }

  @Test
  void aCopyOfARunningWorkerStopsAndAMovedWorkerIsTaken() throws IOException {
    try (TestCluster cluster = new TestCluster(dir)) {
      ApiUser admin = cluster.admin("q1");
      String address = node(admin, "w1", "address");
      try (var files = Files.walk(dir.resolve("w1/data"))) {
        for (Path file : files.toList()) {
          Path target = dir.resolve("copy").resolve(dir.resolve("w1").relativize(file));
          Files.createDirectories(target.resolveSibling(""));
          Files.copy(file, target);
        }
      }
      Map<String, String> onTheCopy = Map.of("dir", dir.resolve("copy").toString());

      try (Node copy = Node.start(cluster.config("w1", onTheCopy))) {
        TestCluster.await(
            () -> copy.failure().isPresent() || !node(admin, "w1", "address").equals(address));
        assertThat(copy.failure()).get().asString().contains("'w1'", address);
      }
      assertThat(node(admin, "w1", "address")).isEqualTo(address);

      cluster.stop("w1");
      cluster.start("w1", onTheCopy);
      TestCluster.await(() -> !node(admin, "w1", "address").equals(address));
    }
  }

  @Test
  void aCoordinatorAndAWorkerDoNotTakeEachOthersNames() {
    try (TestCluster cluster = new TestCluster(dir)) {
      ApiUser admin = cluster.admin("c1");
      TestCluster.await(() -> node(admin, "q1", "state").equals("up"));
      for (String id : List.of("w1", "q1")) {
        String role = id.equals("w1") ? "coordinator" : "worker";
        var settings = Map.of("role", role, "dir", dir.resolve(role).toString());
        try (Node namesake = Node.start(cluster.config(id, settings))) {
          TestCluster.await(
              () -> namesake.failure().isPresent() || node(admin, id, "role").equals(role));
          assertThat(namesake.failure()).get().asString().contains("'" + id + "'");
        }
        assertThat(node(admin, id, "role")).isNotEqualTo(role);
      }
    }
  }

  @Test
  void runningNodesFollowTheCatalogToNewMachines() {
    List<String> first = List.of("c1", "c2", "c3");
    try (TestCluster cluster = new TestCluster(dir, first);
        Channels channels = channels()) {
      ApiUser admin = cluster.admin("q1");
      admin.ingest("doc", "<a><b/><b/></a>");
      CatalogAdmin voters = voters(cluster.config("c1", Map.of()), channels);
      TestCluster.await(() -> votersUp(admin) == 3);
      String leader = admin.get("/v1/status").json().path("catalog").path("leader").asText();
      int number = 4;
      for (String old : first.stream().sorted(Comparator.comparing(leader::equals)).toList()) {
        String address = "127.0.0.1:" + FreePorts.next();
        String name = "c" + number++;
        cluster.start(name, Map.of("catalog", name + "@" + address));
        voters.replace(old, address);
        cluster.stop(old);
        TestCluster.await(() -> votersUp(admin) == 3 && !node(admin, name, "voter").isEmpty());
      }
      assertThat(admin.query("after", "doc", "count(//b)").answer()).isEqualTo("2");
      TestCluster.await(() -> cluster.node("w1").voters().known().size() == 6);
    }
  }

  private Channels channels() {
    return new Channels(NodeIdentity.load(dir.resolve("secrets")));
  }

  private static CatalogAdmin voters(NodeConfig config, Channels channels) {
    return new CatalogAdmin(channels, config.catalogAddresses());
  }

  private static int votersUp(ApiUser user) {
    return user.get("/v1/status").json().path("catalog").path("votersUp").asInt();
  }

  /** One field of a node's status; empty if it is not listed. */
  private static String node(ApiUser user, String id, String field) {
    for (JsonNode node : user.get("/v1/status").json().path("nodes")) {
      if (node.path("id").asText().equals(id)) {
        return node.path(field).asText();
      }
    }
    return "";
  }
}
