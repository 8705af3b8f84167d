package io.spinecut.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.grpc.stub.StreamObserver;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.RemoteCatalog;
import io.spinecut.cluster.catalog.proto.CatalogVoterGrpc;
import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.LeaderReply;
import io.spinecut.cluster.catalog.proto.Token;
import io.spinecut.cluster.catalog.state.CatalogState;
import io.spinecut.cluster.catalog.state.MemoryStore;
import io.spinecut.cluster.catalog.state.TokenTable;
import io.spinecut.cluster.rpc.Channels;
import io.spinecut.cluster.rpc.Replies;
import io.spinecut.cluster.rpc.RpcServer;
import io.spinecut.cluster.security.NodeIdentity;
import io.spinecut.cluster.security.Tokens;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What status says in an outage, on whole nodes. */
class ClusterStatusTest {
  @TempDir Path dir;

  @Test
  void afterAPowerCutThreeVotersServeStatusToLiveTokensAlone() {
    List<String> voters = List.of("c1", "c2", "c3", "c4", "c5");
    try (TestCluster cluster = new TestCluster(dir, voters)) {
      TestCluster.await(
          () -> voters.stream().allMatch(voter -> cluster.state("q1", voter).equals("up")));
      String revoked = cluster.newUser("q1", "leaver", "read").token();
      cluster.stop("c1");
      cluster.stop("c2");
      String revocation = "/v1/admin/tokens/" + TokenTable.id(TokenTable.hash(revoked));
      TestCluster.await(() -> cluster.admin("q1").delete(revocation).status() == 200);
      List.of("c3", "c4", "c5").forEach(cluster::stop);
      List.of("c1", "c2", "c3").forEach(voter -> cluster.start(voter, Map.of()));

      ApiUser admin = cluster.admin("c1");
      TestCluster.await(() -> admin.get("/v1/status").status() == 200);
      assertThat(admin.get("/v1/status").expect(200).path("summary").asText())
          .contains("no leader", "knows of no workers or chunks");
      assertThat(admin.get("/metrics").body())
          .contains("spinecut_catalog_has_leader 0.0", "spinecut_chunks_unavailable NaN");
      assertThat(admin.withToken(revoked).get("/v1/status").refusal(503))
          .isEqualTo("CATALOG_UNAVAILABLE");
    }
  }

  @Test
  void twoVotersOnOneMachineCountOnce() {
    List<String> voters = List.of("c1", "c2", "c3", "c4", "c5");
    try (TestCluster cluster = new TestCluster(dir, voters)) {
      cluster.stop("c5");
      cluster.start("c5", Map.of("machine", "machine-c4"));
      TestCluster.await(
          () -> voters.stream().allMatch(voter -> cluster.state("q1", voter).equals("up")));

      JsonNode status = cluster.admin("q1").get("/v1/status").expect(200);
      assertThat(status.path("summary").asText())
          .contains("data is at risk", "voters c4 and c5 share the machine 'machine-c4'");
      assertThat(status.at("/catalog/votersUp").asInt()).isEqualTo(4);
    }
  }

  @Test
  void itSaysUpgradedOnlyInTheNewestFormat() {
    CatalogState state = new CatalogState(new MemoryStore());
    var voter =
        new CatalogVoterGrpc.CatalogVoterImplBase() {
          @Override
          public synchronized void submit(Command command, StreamObserver<LeaderReply> replies) {
            Replies.unary(
                replies, () -> LeaderReply.newBuilder().setResult(state.apply(command)).build());
          }
        };
    state.apply(Command.newBuilder().setRaiseFormat(CatalogState.FORMAT - 1).build());
    try (TestCluster cluster = new TestCluster(dir)) {
      NodeIdentity identity = NodeIdentity.load(dir.resolve("secrets"));
      try (RpcServer older = RpcServer.start("127.0.0.1", 0, identity, List.of(voter));
          Channels channels = new Channels(identity);
          Catalog catalog = RemoteCatalog.connect(channels, List.of(older.address()))) {
        catalog.addToken("admin", Token.Role.ADMIN, Tokens.hash(cluster.adminToken));
        cluster.start("q2", Map.of("catalog", "c9@" + older.address()));

        assertThat(upgraded(cluster.admin("q2"))).isEqualTo("false");
        TestCluster.await(() -> upgraded(cluster.admin("q1")).equals("true"));
        cluster.stop("q2");
      }
    }
  }

  private static String upgraded(ApiUser user) {
    TestCluster.await(() -> user.get("/v1/status").status() == 200);
    return user.get("/v1/status").expect(200).at("/catalog/upgraded").asText();
  }

  @Test
  void itSaysWhenMoreVersionsAreOutOfReachThanItNames() {
    try (TestCluster cluster = new TestCluster(dir)) {
      ApiUser admin = cluster.admin("q1");
      for (int number = 0; number <= 100; number++) {
        admin.ingest("d" + number, "<a/>");
      }
      TestCluster.WORKERS.forEach(cluster::stop);
      TestCluster.await(
          () -> admin.get("/v1/status").json().at("/chunks/unavailable").asInt() == 101);

      JsonNode status = admin.get("/v1/status?names=true").expect(200);
      assertThat(status.path("unavailableVersions")).hasSize(100);
      assertThat(status.path("moreUnavailableVersions").asBoolean()).isTrue();
      admin.remove("/v1/documents/d0").expect(200);
      status = admin.get("/v1/status?names=true").expect(200);
      assertThat(status.path("moreUnavailableVersions").asBoolean()).isFalse();
    }
  }
}
