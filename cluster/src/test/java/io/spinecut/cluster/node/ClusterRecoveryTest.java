package io.spinecut.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.CatalogAdmin;
import io.spinecut.cluster.catalog.RemoteCatalog;
import io.spinecut.cluster.catalog.Samples;
import io.spinecut.cluster.catalog.consensus.Voter;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.catalog.state.TokenTable;
import io.spinecut.cluster.rpc.Channels;
import io.spinecut.cluster.rpc.FreePorts;
import io.spinecut.cluster.security.NodeIdentity;
import io.spinecut.tree.error.SpinecutException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What an operator does when catalog nodes are lost, on whole nodes. */
class ClusterRecoveryTest {
  private static final String REPLACE = "/v1/admin/voters/replace";

  @TempDir Path dir;
  @TempDir Path gone;

  @Test
  void noTokenOutlivesARestore() throws IOException {
    try (TestCluster cluster = new TestCluster(dir);
        Channels channels = new Channels(NodeIdentity.load(dir.resolve("secrets")))) {
      NodeConfig config = cluster.config("c1", Map.of());
      CatalogAdmin voters = new CatalogAdmin(channels, config.catalogAddresses());
      ApiUser first = cluster.admin("q1");
      ApiUser second = cluster.newUser("q1", "second", "admin");
      voters.backup(dir.resolve("backup"));
      second
          .delete("/v1/admin/tokens/" + TokenTable.id(TokenTable.hash(first.token())))
          .expect(200);

      cluster.stop("c1");
      Files.move(dir.resolve("c1"), dir.resolve("lost"));
      Voter.restore(Node.voterConfig(config), dir.resolve("backup"));
      cluster.start("c1", Map.of());
      ApiUser fresh = first.withToken(voters.newAdminToken());
      TestCluster.await(() -> fresh.get("/v1/admin/tokens").status() == 200);

      assertThat(fresh.get("/v1/admin/tokens").json().path("tokens")).hasSize(1);
      assertThat(first.get("/v1/status").refusal(401)).isEqualTo("TOKEN_INVALID");
      assertThat(second.get("/v1/status").refusal(401)).isEqualTo("TOKEN_INVALID");
    }
  }

  @Test
  void runningNodesCorrectWhatTheBackupSaysOfThem() throws IOException {
    try (TestCluster cluster = new TestCluster(dir);
        Channels channels = new Channels(NodeIdentity.load(dir.resolve("secrets")))) {
      NodeConfig config = cluster.config("c1", Map.of());
      Catalog catalog = RemoteCatalog.connect(channels, config.catalogAddresses());
      TestCluster.await(() -> !listed(catalog, "q1").getId().isEmpty());
      Member worker = listed(catalog, "w1");
      Member coordinator = listed(catalog, "q1");
      catalog.register(Samples.worker(99).toBuilder().setId("q1").build());
      catalog.register(worker.toBuilder().setMachine("former").build());
      new CatalogAdmin(channels, config.catalogAddresses()).backup(dir.resolve("backup"));
      catalog.register(coordinator);

      cluster.stop("c1");
      Files.move(dir.resolve("c1"), dir.resolve("lost"));
      Voter.restore(Node.voterConfig(config), dir.resolve("backup"));
      cluster.start("c1", Map.of());
      TestCluster.await(() -> listed(catalog, "w1").getMachine().equals(worker.getMachine()));
      TestCluster.await(() -> listed(catalog, "q1").getRole() == Member.Role.COORDINATOR);
    }
  }

  @Test
  void aBackupFromBeforeAPurgeFindsTheRewrittenVersion() throws IOException {
    try (TestCluster cluster = new TestCluster(dir);
        Channels channels = new Channels(NodeIdentity.load(dir.resolve("secrets")))) {
      NodeConfig config = cluster.config("c1", Map.of());
      CatalogAdmin voters = new CatalogAdmin(channels, config.catalogAddresses());
      ApiUser admin = cluster.admin("c1");
      String kept = "{\"who\":\"kept\"}\n".repeat(20_000);
      admin.send("PUT", "/v1/documents/doc?format=jsonl", kept + "{\"who\":0}").expect(201);
      var erasure = Map.of("query", "delete node /json/_[last()]");
      admin.post("/v1/documents/doc/update?wait=60000", erasure).expect(201);
      voters.backup(dir.resolve("backup"));
      purge(admin).expect(200);

      cluster.stop("c1");
      Files.move(dir.resolve("c1"), dir.resolve("lost"));
      Voter.restore(Node.voterConfig(config), dir.resolve("backup"));
      cluster.start("c1", Map.of());
      ApiUser fresh = cluster.admin("q1").withToken(voters.newAdminToken());
      Catalog catalog = RemoteCatalog.connect(channels, config.catalogAddresses());
      TestCluster.await(
          () -> Conventions.isPurged(catalog.resolve("doc", 2, Duration.ZERO).getUploadId()));
      TestCluster.await(() -> fresh.get("/v1/documents/doc").status() == 200);

      assertThat(fresh.get("/v1/documents/doc/content?version=2").body()).isEqualTo(kept);
      fresh.send("POST", "/v1/documents/doc/append?format=jsonl", kept).expect(201);
      assertThat(fresh.get("/v1/documents/doc/content").body()).isEqualTo(kept + kept);
    }
  }

  @Test
  void aPurgeDeletesAForgottenAppend() throws IOException {
    try (TestCluster cluster = new TestCluster(dir);
        Channels channels = new Channels(NodeIdentity.load(dir.resolve("secrets")))) {
      NodeConfig config = cluster.config("c1", Map.of());
      CatalogAdmin voters = new CatalogAdmin(channels, config.catalogAddresses());
      ApiUser admin = cluster.admin("c1");
      String rows = "{\"who\":\"anyone\"}\n".repeat(20_000);
      admin.send("PUT", "/v1/documents/doc?format=jsonl", rows).expect(201);
      admin.query("asked", "doc", "count(//who[. = 'only-in-a-query'])").expect(200);
      voters.backup(dir.resolve("backup"));
      admin.send("POST", "/v1/documents/doc/append?format=jsonl", "{}").expect(201);
      Catalog before = RemoteCatalog.connect(channels, config.catalogAddresses());
      String forgotten = before.resolve("doc", 2, Duration.ZERO).getUploadId();

      cluster.stop("c1");
      Files.move(dir.resolve("c1"), dir.resolve("lost"));
      Voter.restore(Node.voterConfig(config), dir.resolve("backup"));
      cluster.start("c1", Map.of());
      ApiUser fresh = cluster.admin("q1").withToken(voters.newAdminToken());
      TestCluster.await(() -> fresh.get("/v1/documents/doc/content").status() == 200);
      var inTheLog = new FileSearch(List.of("only-in-a-query"));
      assertThat(inTheLog.in(dir.resolve("c1"))).isNotEmpty();
      fresh.remove("/v1/documents/doc").expect(200);

      assertThat(foldersOf(forgotten)).isNotEmpty();

      purge(fresh).expect(200);
      assertThat(inTheLog.in(dir.resolve("c1"))).isEmpty();
      assertThat(foldersOf(forgotten)).isEmpty();
    }
  }

  @Test
  void aPurgeDeletesAForgottenProjectionResultAndVersionAndNamesWhatItCannotTell()
      throws IOException {
    try (TestCluster cluster = new TestCluster(dir);
        Channels channels = new Channels(NodeIdentity.load(dir.resolve("secrets")))) {
      NodeConfig config = cluster.config("c1", Map.of());
      CatalogAdmin voters = new CatalogAdmin(channels, config.catalogAddresses());
      ApiUser admin = cluster.admin("c1");
      String rows = "{\"who\":\"anyone\"}\n".repeat(3_000) + "{\"who\":\"zoe@erased.example\"}";
      admin.send("PUT", "/v1/documents/doc?format=jsonl", rows).expect(201);
      voters.backup(dir.resolve("backup"));
      admin.post("/v1/documents/doc/projections", Map.of("rows", "/json/_", "key", "who"));
      TestCluster.await(
          () -> admin.get("/v1/documents/doc/projections").body().contains("\"ready\""));
      admin.query("table", "doc", "for $r in /json/_ return [$r/who]").expect(200);
      assertThat(admin.get("/v1/queries/table/rows").body()).contains("zoe@erased.example");
      admin.send("PUT", "/v1/documents/doc?format=jsonl", rows).expect(201);
      Catalog before = RemoteCatalog.connect(channels, config.catalogAddresses());
      String version = before.resolve("doc", 2, Duration.ZERO).getUploadId();

      ApiUser fresh = restore(cluster, voters);
      TestCluster.await(() -> fresh.get("/v1/documents/doc/content").status() == 200);
      fresh.remove("/v1/documents/doc").expect(200);

      var search = new FileSearch(List.of("zoe@erased.example"));
      assertThat(search.in(dir)).anyMatch(it -> it.contains(version));

      purge(fresh).expect(200);
      assertThat(search.in(dir)).isEmpty();

      // As release 0.6.0 named them.
      String older = "0123456789abcdef".repeat(2);
      cluster.stop("w1");
      Files.createDirectory(dir.resolve("w1/data/holdings/" + older + "-0-0"));
      cluster.start("w1", Map.of());
      TestCluster.await(() -> TestCluster.state(fresh, "w1").equals("up"));
      ApiUser.Reply reply = purge(fresh);
      assertThat(reply.refusal(409)).isEqualTo("PURGE_INCOMPLETE");
      assertThat(reply.body()).contains("may be of any document", "holdings/" + older + "-*");
      assertThat(foldersOf(older)).isNotEmpty();
    }
  }

  @Test
  void aPurgePassesOverWhatWasForgottenOfAnotherDocument() throws IOException {
    try (TestCluster cluster = new TestCluster(dir);
        Channels channels = new Channels(NodeIdentity.load(dir.resolve("secrets")))) {
      NodeConfig config = cluster.config("c1", Map.of());
      CatalogAdmin voters = new CatalogAdmin(channels, config.catalogAddresses());
      ApiUser admin = cluster.admin("c1");
      String rows = "{\"who\":\"anyone\"}\n".repeat(20_000);
      String append = "/v1/documents/other/append?format=jsonl";
      admin.ingest("doc", "<r/>");
      admin.send("POST", append, rows).expect(201);
      admin.send("POST", append, rows).expect(201);
      voters.backup(dir.resolve("backup"));
      purge(admin, "other").expect(200);
      admin.send("POST", append, "{}").expect(201);
      Catalog before = RemoteCatalog.connect(channels, config.catalogAddresses());
      String forgotten = before.resolve("other", 3, Duration.ZERO).getUploadId();
      List<String> workers =
          before.members().stream()
              .filter(it -> it.getRole() == Member.Role.WORKER)
              .map(Member::getId)
              .toList();

      // So the cluster can't find the rewritten version before it is removed.
      workers.forEach(cluster::stop);
      ApiUser fresh = restore(cluster, voters);
      fresh.remove("/v1/documents/other").expect(200);
      workers.forEach(it -> cluster.start(it, Map.of()));
      TestCluster.await(() -> fresh.get("/v1/documents/doc/content").status() == 200);

      purge(fresh).expect(200);
      assertThat(foldersOf(forgotten)).isNotEmpty();
    }
  }

  private ApiUser restore(TestCluster cluster, CatalogAdmin voters) throws IOException {
    cluster.stop("c1");
    Files.move(dir.resolve("c1"), gone.resolve("c1"));
    Voter.restore(Node.voterConfig(cluster.config("c1", Map.of())), dir.resolve("backup"));
    cluster.start("c1", Map.of());
    ApiUser fresh = cluster.admin("c1").withToken(voters.newAdminToken());
    TestCluster.await(() -> fresh.get("/v1/admin/tokens").status() == 200);
    return fresh;
  }

  private List<Path> foldersOf(String upload) {
    return Stream.of(dir.toFile().list())
        .map(node -> dir.resolve(node).resolve("data/holdings"))
        .filter(Files::isDirectory)
        .flatMap(it -> Stream.of(it.toFile().list()).map(it::resolve))
        .filter(it -> it.getFileName().toString().startsWith(upload + "-"))
        .toList();
  }

  private static ApiUser.Reply purge(ApiUser user) {
    return purge(user, "doc");
  }

  private static ApiUser.Reply purge(ApiUser user, String document) {
    String purge = "/v1/documents/" + document + "/purge";
    ApiUser.Reply reply = user.send("POST", user.ticketed(purge + "?wait=0"), "");
    while (reply.status() == 202) {
      reply = user.send("POST", purge + "/wait?wait=60000", "");
    }
    return reply;
  }

  private static Member listed(Catalog catalog, String id) {
    try {
      return catalog.members().stream()
          .filter(member -> member.getId().equals(id))
          .findFirst()
          .orElse(Member.getDefaultInstance());
    } catch (SpinecutException noLeaderYet) {
      return Member.getDefaultInstance();
    }
  }

  @Test
  void aVoterIsReplacedThroughTheApi() {
    try (TestCluster cluster = new TestCluster(dir, List.of("c1", "c2", "c3"))) {
      ApiUser admin = cluster.admin("q1");
      admin.ingest("doc", "<a><b/><b/></a>");
      TestCluster.await(
          () -> counts(cluster, "c1") && counts(cluster, "c2") && counts(cluster, "c3"));
      cluster.stop("c3");
      Map<String, String> request = Map.of("name", "c3", "address", startNewcomer(cluster));

      admin.post(REPLACE, request).expect(200);
      admin.post(REPLACE, request).expect(200);
      TestCluster.await(() -> counts(cluster, "c9"));
      cluster.stop("c2");

      assertThat(admin.query("after", "doc", "count(//b)").answer()).isEqualTo("2");
    }
  }

  @Test
  void theOnlyVoterCannotBeReplaced() {
    try (TestCluster cluster = new TestCluster(dir)) {
      Map<String, String> request = Map.of("name", "c1", "address", startNewcomer(cluster));
      assertThat(cluster.admin("q1").post(REPLACE, request).refusal(409))
          .isEqualTo("TOO_FEW_VOTERS");
    }
  }

  private static String startNewcomer(TestCluster cluster) {
    String address = "127.0.0.1:" + FreePorts.next();
    cluster.start("c9", Map.of("catalog", "c9@" + address));
    return address;
  }

  private static boolean counts(TestCluster cluster, String voter) {
    for (JsonNode node : cluster.admin("q1").get("/v1/status").json().path("nodes")) {
      if (node.path("id").asText().equals(voter)) {
        return List.of("leader", "follower").contains(node.path("voter").asText());
      }
    }
    return false;
  }
}
