package io.spinecut.cluster.catalog.consensus;

import static io.spinecut.cluster.catalog.Samples.ingest;
import static io.spinecut.cluster.catalog.Samples.registerWorkers;
import static io.spinecut.cluster.catalog.consensus.Voters.ALL;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.RemoteCatalog;
import io.spinecut.cluster.catalog.proto.VoterStatus;
import io.spinecut.cluster.rpc.Channels;
import io.spinecut.cluster.rpc.FreePorts;
import io.spinecut.cluster.security.TestIdentity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.ratis.server.RaftServer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** Ways in which trouble with a leader could keep a voter or the whole catalog stuck. */
class LeaderTroubleTest {
  @TempDir Path dir;

  @Test
  void aLeaderThatNobodyCanCallGivesWay() {
    try (Voters voters = Voters.found(dir)) {
      int deaf = voters.leader();
      IntStream.of(Voters.ALL).forEach(other -> voters.cut(other, deaf));

      assertThat(voters.catalogWithout(deaf).members()).isEmpty();
    }
  }

  @Test
  void aLeaderThatOnlyVotersCanCallIsReachedThroughOne() {
    try (Voters voters = Voters.found(dir);
        var channels = new Channels(TestIdentity.NODE)) {
      String leader = voters.address(RaftCalls.keepLeader(voters));
      String closed = "127.0.0.1:" + FreePorts.next();
      Catalog catalog =
          RemoteCatalog.connect(
              address -> channels.get(address.equals(leader) ? closed : address),
              voters.addresses(),
              Duration.ofSeconds(20));

      registerWorkers(catalog, 3);

      assertThat(ingest(catalog, "doc").getNumber()).isOne();
      assertThat(catalog.query("analyst", "none")).isEmpty();
    }
  }

  @Test
  void aLeaderWhoseAppenderThrowsResigns() {
    try (Voters voters = Voters.found(dir)) {
      Catalog catalog = voters.catalog(Duration.ofSeconds(20));
      registerWorkers(catalog, 3);
      int leader = voters.leader();
      long term = voters.status(leader).getTerm();
      voters.throwOnce(leader, (leader + 1) % ALL.length);
      Voters.await("a new term", () -> voters.status(voters.leader()).getTerm() > term);

      assertThat(ingest(catalog, "doc").getNumber()).isEqualTo(1);
    }
  }

  @Test
  @EnabledIfSystemProperty(named = "spinecut.long", matches = "true")
  void candidatesThatCouldNotStoreATermCampaignAgainOnceTheyCan()
      throws IOException, InterruptedException {
    try (Voters voters = Voters.found(dir)) {
      int leader = voters.leader();
      List<Path> obstacles = new ArrayList<>();
      for (int voter : others(leader).toArray()) {
        Path current = new VoterFolder(voters.config(voter)).snapshots().resolveSibling("current");
        obstacles.add(Files.createDirectory(current.resolve("raft-meta.tmp")));
      }
      voters.stop(leader);
      Voters.await(
          "four failed campaigns",
          () ->
              others(leader)
                  .allMatch(
                      voter -> voters.voter(voter).replica().division().getInfo().isCandidate()));
      // The last one has yet to reach the attempt to store its term.
      Thread.sleep(300);
      for (Path obstacle : obstacles) {
        Files.deleteIfExists(obstacle);
      }

      assertThat(voters.catalog().members()).isEmpty();
      assertThat(voters.stops()).isEmpty();
    }
  }

  @Test
  void aLeaderIsElectedThoughEveryCallOutlastsTheUsualTimeout() {
    try (Voters voters = Voters.found(dir)) {
      voters.lag(Duration.ofMillis(Timeouts.USUAL_UPPER_MILLIS + 50));
      voters.stop(voters.leader());

      assertThat(voters.catalog().members()).isEmpty();
    }
  }

  /** Ratis holds this lock while it steps down and waits for the appenders to end. */
  @Test
  void theAppendersOfADeposedLeaderDoNotWaitForItsLock() throws InterruptedException {
    try (Voters voters = Voters.found(dir)) {
      int leader = voters.leader();
      synchronized (voters.voter(leader).replica().division()) {
        voters.isolate(leader);
        Voters.await(
            "a successor",
            () ->
                others(leader)
                    .anyMatch(
                        other -> voters.status(other).getState() == VoterStatus.State.LEADER));
        voters.heal();
        Thread.sleep(1_000);

        assertThat(Thread.getAllStackTraces().keySet())
            .filteredOn(thread -> thread.getName().matches("c" + leader + "\\W.*LogAppenderDaemon"))
            .isNotEmpty()
            .noneMatch(thread -> thread.getState() == Thread.State.BLOCKED);
      }
      Voters.await(
          "its stepping down",
          () -> voters.status(leader).getState() == VoterStatus.State.FOLLOWER);
    }
  }

  @Test
  void aBacklogOfCallsSearchesForTheLeaderNoHarderThanOneCall() {
    try (Voters voters = Voters.found(dir)) {
      AtomicInteger requests = new AtomicInteger();
      Catalog catalog =
          RemoteCatalog.connect(
              address -> {
                requests.incrementAndGet();
                return voters.channel(voters.addresses().indexOf(address));
              },
              voters.addresses(),
              Duration.ofSeconds(60));
      int calls = 300;
      IntStream.of(ALL).forEach(voters::isolate);
      Voters.await(
          "no leader",
          () ->
              IntStream.of(ALL)
                  .noneMatch(voter -> voters.status(voter).getState() == VoterStatus.State.LEADER));
      long start = System.nanoTime();
      List<CompletableFuture<?>> backlog = new ArrayList<>();
      while (backlog.size() < calls) {
        backlog.add(CompletableFuture.supplyAsync(catalog::members, Thread::startVirtualThread));
      }
      Voters.await("some searches", () -> requests.get() > calls + 10 * ALL.length);
      voters.heal();
      backlog.forEach(CompletableFuture::join);

      long rounds = Duration.ofNanos(System.nanoTime() - start).toMillis() / 50 + 1;
      assertThat((long) requests.get()).isLessThan(4L * calls + rounds * ALL.length);
    }
  }

  /** Its one follower would otherwise stay loyal, and the other two could elect nobody. */
  @Test
  void aLeaderThatReachesOnlyOneFollowerMakesWayForAMajority() {
    try (Voters voters = Voters.found(dir)) {
      int leader = voters.leader();
      int loyal = (leader + 1) % ALL.length;
      voters.stop((leader + 2) % ALL.length);
      voters.sift((from, to, _) -> from == loyal || to == loyal || from != leader && to != leader);
      long term = voters.status(leader).getTerm();
      Replica replica = voters.voter(leader).replica();

      Voters.await(
          "a successor",
          () -> {
            var _ = replica.submit(Replica.TICK);
            return others(leader)
                .filter(voters.running()::contains)
                .anyMatch(voter -> voters.status(voter).getState() == VoterStatus.State.LEADER);
          });
      assertThat(voters.status(voters.leader()).getTerm()).isGreaterThan(term);
    }
  }

  private static IntStream others(int voter) {
    return IntStream.of(ALL).filter(other -> other != voter);
  }

  @Test
  void aNewcomerThatDiesOnItsWayInDoesNotKeepOutTheNext() throws IOException {
    try (Voters voters = Voters.found(dir)) {
      Catalog catalog = voters.catalog(Duration.ofSeconds(20));
      int leader = voters.leader();
      int wiped = (leader + 1) % ALL.length;
      voters.stop(wiped);
      voters.wipe(wiped);
      voters.lag(Duration.ofMillis(100));
      voters.start(wiped);
      RaftServer.Division division = voters.voter(leader).replica().division();
      Voters.await(
          "an offer of the seat",
          () -> division.getInfo().getFollowerNextIndices().length == ALL.length);
      voters.stop(wiped);
      voters.lag(Duration.ZERO);
      voters.wipe(wiped);
      voters.start(wiped);

      // The leader must never be idle meanwhile.
      long deadline = System.nanoTime() + Duration.ofSeconds(90).toNanos();
      while (!voters.isAdmitted(wiped) && System.nanoTime() < deadline) {
        var _ = catalog.query("analyst", "none");
      }

      assertThat(voters.isAdmitted(wiped)).isTrue();
    }
  }
}
