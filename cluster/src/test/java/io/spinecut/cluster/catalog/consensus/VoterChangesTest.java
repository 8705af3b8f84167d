package io.spinecut.cluster.catalog.consensus;

import static io.spinecut.cluster.catalog.Samples.LEASE;
import static io.spinecut.cluster.catalog.Samples.USER;
import static io.spinecut.cluster.catalog.Samples.assertRefused;
import static io.spinecut.cluster.catalog.Samples.ingest;
import static io.spinecut.cluster.catalog.Samples.query;
import static io.spinecut.cluster.catalog.Samples.registerWorkers;
import static io.spinecut.cluster.catalog.consensus.Voters.ALL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.proto.Peer;
import io.spinecut.cluster.catalog.proto.RaftCall;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.catalog.proto.VoterStatus;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.tree.error.SpinecutException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.apache.ratis.util.LifeCycle;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes of voters that meet elections, late batches and snapshots. */
class VoterChangesTest {
  private static final int SPARE = 5;
  private static final String APPEND_HOOK = "RaftServerImpl.appendEntries";

  @TempDir Path dir;

  /** The schedule that {@link GateModel} finds without {@code OLD_VOTERS_COMMIT}. */
  @Test
  void aChangeThatMostOldVotersLackCommitsNothingUnderTheNextLeader() throws Exception {
    try (Voters voters = Voters.found(dir)) {
      registerWorkers(voters.catalog(), 3);
      int leader = voters.leader();
      int leaver = (leader + 2) % ALL.length;
      Set<Integer> informed = Set.of(leader, (leader + 1) % ALL.length, SPARE);
      AtomicBoolean begun = new AtomicBoolean();
      voters.sift((from, to, call) -> {
        if (hasJointEntry(call)) {
          begun.set(true);
        }
        return !begun.get()
            || informed.contains(from) && (informed.contains(to) || call.hasRequestVote());
      });
      voters.start(SPARE);
      long term = voters.status(leader).getTerm();
      assertThat(replace(voters, leader, leaver)).isFalse();
      Voters.await(
          "a leader's first entry that names the new voters alone",
          () ->
              informed.stream()
                  .allMatch(voter ->
                      lastEntry(voters, voter).getTerm() > term
                          && division(voters, voter).getRaftConf().getPreviousPeers().isEmpty()));

      assertRefused("CATALOG_UNAVAILABLE", voters.catalog(Duration.ofSeconds(3))::members);

      // Now the others elect a leader of their own, and the informed must not.
      voters.sift((from, to, _) -> informed.contains(from) == informed.contains(to));
      int successor = voters.leader();
      assertThat(informed).doesNotContain(successor);
      assertThat(ingest(voters.catalog(), "doc").getNumber()).isEqualTo(1);
      Predicate<Integer> leads = voter -> division(voters, voter).getInfo().isLeader();
      Voters.await("the end of their leader's term", () -> informed.stream().noneMatch(leads));
      for (int check = 0; check < 30; check++) {
        Thread.sleep(100);
        assertThat(informed).noneMatch(leads);
      }

      voters.heal();
      voters.awaitCaughtUp(ALL);
      voters.admin().replace("c" + leaver, voters.address(SPARE));
      assertThat(ingest(voters.catalog(), "doc").getNumber()).isEqualTo(2);
    }
  }

  @Test
  void aChangeThatItsLeaderLeftUnfinishedIsFinishedWithoutTheVoterThatLeaves() throws IOException {
    try (Voters voters = Voters.found(dir)) {
      registerWorkers(voters.catalog(), 3);
      int leader = voters.leader();
      int leaver = (leader + 2) % ALL.length;
      int witness = (leader + 1) % ALL.length;
      voters.stop(leaver);
      AtomicBoolean begun = new AtomicBoolean();
      voters.sift((from, to, call) -> {
        if (hasJointEntry(call)) {
          begun.set(true);
        }
        return !begun.get() || from != leader || to == witness || to == SPARE;
      });
      voters.start(SPARE);
      assertThat(replace(voters, leader, leaver)).isFalse();
      voters.stop(leader);

      assertThat(ingest(voters.catalog(), "doc").getNumber()).isEqualTo(1);
      assertThat(voters.status(witness).getVotersList())
          .extracting(Peer::getAddress)
          .contains(voters.address(SPARE));
    }
  }

  /** Ratis closes it while it holds a lock, and then waits for commands that wait for that lock. */
  @Test
  @Timeout(value = 2, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aBusyLeaderThatGivesAwayItsOwnSeatGoesOnAtOnce() throws IOException {
    try (Voters voters = Voters.found(dir)) {
      int leader = voters.leader();
      Replica replica = voters.voter(leader).replica();
      voters.start(SPARE);
      assertThat(replace(voters, leader, leader)).isTrue();
      long start = System.nanoTime();
      var command = replica.submit(Replica.TICK);

      Voters.await("its retirement", () -> voters.dir(leader).resolve("retired").toFile().exists());
      assertThat(Duration.ofNanos(System.nanoTime() - start)).isLessThan(Duration.ofSeconds(30));
      assertThat(command).isCompleted();
      assertThat(replica.division().getInfo().getLifeCycleState())
          .isEqualTo(LifeCycle.State.CLOSED);
    }
  }

  @Test
  void aLateCopyOfABatchDoesNotUndoALaterChangeOfVoters() throws IOException {
    try (Voters voters = Voters.found(dir)) {
      int follower = isolatedFollower(voters);
      RaftEndpoint endpoint = voters.voter(follower).replica().endpoint();
      List<RaftPeer> five = List.copyOf(division(voters, follower).getRaftConf().getCurrentPeers());
      long term = voters.status(follower).getTerm() + 1;
      RaftCall first = batch(voters, follower, term, five, List.of());
      endpoint.handle(first);
      TermIndex next = lastEntry(voters, follower);
      endpoint.handle(batch(voters, follower, term, without(five, voters, follower), List.of()));

      var reply =
          AppendEntriesReplyProto.parseFrom(endpoint.handle(first).getReply().toByteArray());

      assertThat(reply.getMatchIndex()).isEqualTo(next.getIndex());
      assertNoElectionUntilItHasFour(voters, follower);
    }
  }

  /** As when a deposed leader catches up. The change is the batch's first entry, or a later one. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void aBatchThatOverwritesEntriesKeepsItsChangeOfVoters(int before) throws IOException {
    try (Voters voters = Voters.found(dir)) {
      int follower = isolatedFollower(voters);
      RaftEndpoint endpoint = voters.voter(follower).replica().endpoint();
      List<RaftPeer> five = List.copyOf(division(voters, follower).getRaftConf().getCurrentPeers());
      long term = voters.status(follower).getTerm() + 1;
      RaftCall abandoned = batch(voters, follower, term, five, List.of());
      var same = entries(batch(voters, follower, term + 1, five, List.of())).getEntries(0);
      RaftCall change =
          batch(voters, follower, term + 1, without(five, voters, follower), List.of());
      long last = same.getIndex() + before;
      var request = entries(change).toBuilder().clearEntries().setLeaderCommit(last);
      for (long index = same.getIndex(); index < last; index++) {
        request.addEntries(same.toBuilder().setIndex(index));
      }
      request.addEntries(entries(change).getEntries(0).toBuilder().setIndex(last));
      endpoint.handle(abandoned);

      var reply =
          endpoint.handle(
              change.toBuilder().setAppendEntries(RaftLinks.bytes(request.build())).build());

      assertThat(AppendEntriesReplyProto.parseFrom(reply.getReply().toByteArray()).getMatchIndex())
          .isEqualTo(last);
      assertNoElectionUntilItHasFour(voters, follower);
    }
  }

  /** The change is the very entry that overwrites. The first copy has an entry out of order. */
  @Test
  void aChangeOfVotersThatOverwritesIsRefusedWholeOrKept() throws IOException {
    try (Voters voters = Voters.found(dir)) {
      int follower = isolatedFollower(voters);
      RaftEndpoint endpoint = voters.voter(follower).replica().endpoint();
      List<RaftPeer> five = List.copyOf(division(voters, follower).getRaftConf().getCurrentPeers());
      long term = voters.status(follower).getTerm() + 1;
      RaftCall abandoned = batch(voters, follower, term, five, List.of());
      RaftCall change =
          batch(voters, follower, term + 1, without(five, voters, follower), List.of());
      var entry = entries(change).getEntries(0);
      var request =
          entries(change).toBuilder().addEntries(entry.toBuilder().setIndex(entry.getIndex() + 2));
      RaftCall broken =
          change.toBuilder().setAppendEntries(RaftLinks.bytes(request.build())).build();
      endpoint.handle(abandoned);

      assertThatThrownBy(() -> endpoint.handle(broken)).hasMessageContaining("Unexpected Index");
      assertThat(lastEntry(voters, follower).getTerm()).isEqualTo(term);
      assertThat(voters.status(follower).getVotersList()).hasSize(5);

      endpoint.handle(change);
      assertNoElectionUntilItHasFour(voters, follower);
    }
  }

  /** A leader adds an entry of its own at the last instant before its successor's batch lands. */
  @Test
  void aLeaderThatIsDeposedByAChangeOfVotersNeverLeadsTheOldOnesAgain() throws IOException {
    try (Voters voters = Voters.found(dir)) {
      voters.awaitFormat();
      voters.awaitCaughtUp(ALL);
      int leader = voters.leader();
      Replica replica = voters.voter(leader).replica();
      List<RaftPeer> five = List.copyOf(replica.division().getRaftConf().getCurrentPeers());
      voters.isolate(leader);
      long term = voters.status(leader).getTerm() + 1;
      RaftCall change = batch(voters, leader, term, without(five, voters, leader), List.of());
      Thread test = Thread.currentThread();
      AtomicBoolean slippedIn = new AtomicBoolean();
      CodeInjectionForTesting.put(
          APPEND_HOOK,
          (_, _, _) -> {
            if (test.equals(Thread.currentThread()) && !slippedIn.get()) {
              long end = replica.division().getRaftLog().getNextIndex();
              var _ = replica.submit(Replica.TICK);
              Voters.await("its entry", () -> replica.division().getRaftLog().getNextIndex() > end);
              slippedIn.set(true);
            }
            return true;
          });
      // The voter's lock holds its restart back.
      synchronized (voters.voter(leader)) {
        try {
          replica.endpoint().handle(change);
        } finally {
          CodeInjectionForTesting.remove(APPEND_HOOK);
        }
        assertThat(slippedIn).isTrue();
        assertThat(replica.voters()).as("Ratis forgets the change").hasSize(5);
        assertNoPartInElections(voters, leader, replica);
      }
      assertNoElectionUntilItHasFour(voters, leader);
    }
  }

  @Test
  void aVoteThatMeetsAClosedLogIsDeclinedAndIsNoInternalError() throws IOException {
    try (Voters voters = Voters.found(dir)) {
      int follower = isolatedFollower(voters);
      Replica replica = voters.voter(follower).replica();
      RaftCall vote = voteRequest(voters, follower);
      synchronized (voters.voter(follower)) {
        replica.division().getRaftLog().close();
        assertRefused(
            "VOTER_NOT_READY", () -> replica.whileOpen(() -> replica.endpoint().handle(vote)));
        assertRefused("VOTER_NOT_READY", () -> replica.whileOpen(replica::status));
      }
    }
  }

  @Test
  void aLeaderStaysInOfficeThoughNewerSnapshotsOvertakeTheOneThatItSends() throws Exception {
    try (Voters voters = new Voters(dir, 200).found()) {
      registerWorkers(voters.catalog(), 3);
      int absent = isolatedFollower(voters);
      outrun(voters, absent);
      int leader = voters.leader();
      var machine = division(voters, leader).getStateMachine();
      Semaphore begun = new Semaphore(0);
      CompletableFuture<Boolean> overtaken = new CompletableFuture<>();
      AtomicBoolean finished = new AtomicBoolean();
      AtomicLong sent = new AtomicLong();
      voters.sift((from, to, call) -> {
        if (to == absent && call.hasInstallSnapshot()) {
          var chunk =
              InstallSnapshotRequestProto.parseFrom(call.getInstallSnapshot().toByteArray())
                  .getSnapshotChunk();
          if (sent.compareAndSet(0, chunk.getTermIndex().getIndex())) {
            begun.release();
            overtaken.join();
          }
          if (chunk.getDone() && chunk.getTermIndex().getIndex() == sent.get()) {
            finished.set(true);
          }
        }
        return from != absent;
      });
      try {
        begun.acquire();
        Catalog catalog = voters.catalogWithout(absent);
        Voters.await(
            "three more snapshots",
            () ->
                !catalog.members().isEmpty()
                    && machine.getLatestSnapshot().getIndex() > sent.get() + 600);
      } finally {
        overtaken.complete(true);
      }

      Voters.await("the last chunk of that transfer", finished::get);
      assertThat(voters.status(leader).getState()).isEqualTo(VoterStatus.State.LEADER);
    }
  }

  /** It may have forgotten the change for a moment, but then it neither votes nor campaigns. */
  private static void assertNoElectionUntilItHasFour(Voters voters, int voter) {
    synchronized (voters.voter(voter)) {
      Replica replica = voters.voter(voter).replica();
      if (replica.voters().size() != 4) {
        assertNoPartInElections(voters, voter, replica);
      }
    }
    Voters.await("the change", () -> voters.status(voter).getVotersCount() == 4);
  }

  private static void assertNoPartInElections(Voters voters, int voter, Replica replica) {
    RaftCall vote = voteRequest(voters, voter);
    assertThatThrownBy(() -> replica.endpoint().handle(vote)).hasMessageContaining("forgotten");
    var campaign =
        RequestVoteRequestProto.newBuilder()
            .setServerRequest(route(voters.id(voter), voters.id(leaver(voter))));
    assertThatThrownBy(
            () -> replica.division().getRaftServer().getServerRpc().requestVote(campaign.build()))
        .hasMessageContaining("forgotten");
  }

  /** From a candidate with a later term and a longer log. */
  private static RaftCall voteRequest(Voters voters, int voter) {
    long term = voters.status(voter).getTerm();
    var request =
        RequestVoteRequestProto.newBuilder()
            .setServerRequest(route(voters.id(leaver(voter)), voters.id(voter)))
            .setCandidateTerm(term + 2)
            .setCandidateLastEntry(TermIndex.valueOf(term + 1, 1_000).toProto());
    return RaftCall.newBuilder()
        .setTo(voters.id(voter))
        .setRequestVote(RaftLinks.bytes(request.build()))
        .build();
  }

  @Test
  void aVoterThatAnAbandonedChangeWouldUnseatStillGetsVotes() throws IOException {
    try (Voters voters = Voters.found(dir)) {
      int follower = isolatedFollower(voters);
      RaftEndpoint endpoint = voters.voter(follower).replica().endpoint();
      List<RaftPeer> five = List.copyOf(division(voters, follower).getRaftConf().getCurrentPeers());
      long term = voters.status(follower).getTerm() + 1;
      endpoint.handle(batch(voters, follower, term, without(five, voters, follower), five));

      RaftCall call = voteRequest(voters, follower);
      var reply = RequestVoteReplyProto.parseFrom(endpoint.handle(call).getReply().toByteArray());
      assertThat(reply.getServerReply().getSuccess()).isTrue();
    }
  }

  /** Ratis closes it each time that it would campaign. The change may yet be abandoned. */
  @Test
  void aVoterThatAnUnfinishedChangeWouldUnseatOutlivesSeveralLeaders() throws IOException {
    try (Voters voters = Voters.found(dir)) {
      int follower = isolatedFollower(voters);
      List<RaftPeer> five = List.copyOf(division(voters, follower).getRaftConf().getCurrentPeers());
      List<RaftPeer> four =
          five.stream()
              .filter(peer -> !peer.getAddress().equals(voters.address(follower)))
              .toList();
      for (int leaders = 0; leaders < 2; leaders++) {
        Replica replica = voters.voter(follower).replica();
        long term = voters.status(follower).getTerm() + 1;
        replica.endpoint().handle(batch(voters, follower, term, four, five));
        Voters.await(
            "a restart",
            () -> !voters.stops().isEmpty() || !voters.voter(follower).replica().equals(replica));
        assertThat(voters.stops()).isEmpty();
      }
    }
  }

  @Test
  void aSnapshotBringsTheVotersOfItsTimeAndALateCopyOfItUndoesNothing() throws IOException {
    try (Voters voters = new Voters(dir, 200).found()) {
      registerWorkers(voters.catalog(), 3);
      int absent = isolatedFollower(voters);
      int leaver = leaver(absent) == voters.leader() ? leaver(leaver(absent)) : leaver(absent);
      voters.start(SPARE);
      voters.admin().replace("c" + leaver, voters.address(SPARE));
      voters.stop(leaver);
      outrun(voters, absent);
      // An election puts the voters into the log again, after the snapshot.
      int leader = voters.leader();
      voters.stop(leader);
      voters.start(leader);
      voters.awaitAdmitted(leader);

      // It gets the snapshot, and of the entries after it only the first.
      List<RaftCall> chunks = new CopyOnWriteArrayList<>();
      List<RaftCall> batches = new CopyOnWriteArrayList<>();
      voters.sift((_, to, call) -> {
        if (to == absent && call.hasInstallSnapshot()) {
          chunks.add(call);
        }
        boolean held = to == absent && !chunks.isEmpty() && entries(call).getEntriesCount() > 1;
        return !(held && batches.add(call));
      });
      Voters.await("the batch after the snapshot", () -> !batches.isEmpty());
      var batch = entries(batches.getFirst());
      var shortened = batch.toBuilder().clearEntries().addEntries(batch.getEntries(0)).build();
      RaftEndpoint endpoint = voters.voter(absent).replica().endpoint();
      endpoint.handle(
          batches.getFirst().toBuilder().setAppendEntries(RaftLinks.bytes(shortened)).build());
      assertThat(lastEntry(voters, absent).getIndex()).isEqualTo(batch.getEntries(0).getIndex());
      assertThat(addresses(voters, absent)).contains(voters.address(SPARE));

      voters.heal();
      voters.wipe(leaver);
      voters.start(leaver);
      voters.admin().replace("c" + SPARE, voters.address(leaver));
      Voters.await(
          "the second change", () -> addresses(voters, absent).contains(voters.address(leaver)));
      endpoint.handle(chunks.getFirst());
      assertThat(addresses(voters, absent)).contains(voters.address(leaver));
    }
  }

  @Test
  void brokenTransfersOfASnapshotDoNotPileUpOrMix() throws IOException {
    try (Voters voters = new Voters(dir, 200).found()) {
      registerWorkers(voters.catalog(), 3);
      int absent = isolatedFollower(voters);
      outrun(voters, absent);
      List<RaftCall> lastChunks = new CopyOnWriteArrayList<>();
      voters.sift((_, to, call) -> {
        var request =
            InstallSnapshotRequestProto.parseFrom(call.getInstallSnapshot().toByteArray());
        return to != absent
            || (lastChunks.size() < 3
                && !(request.getSnapshotChunk().getDone() && lastChunks.add(call)));
      });
      Voters.await("three broken transfers", () -> lastChunks.size() == 3);
      assertThat(division(voters, absent).getRaftStorage().getStorageDir().getTmpDir().list())
          .hasSize(1);
      RaftEndpoint endpoint = voters.voter(absent).replica().endpoint();
      assertThatThrownBy(() -> endpoint.handle(lastChunks.getFirst()))
          .hasMessageContaining("no longer");

      voters.heal();
      voters.awaitCaughtUp(absent);
      assertThat(voters.stops()).isEmpty();
    }
  }

  /** Any running voter is replaced, and links start to fail at random with the joint entry. */
  @Test
  @EnabledIfSystemProperty(named = "spinecut.long", matches = "true")
  void noVersionIsLostWhileSeatsChangeHandsOverBadLinks() throws Exception {
    Random random = new Random(Long.getLong("spinecut.seed", 1));
    try (Voters voters = new Voters(dir, 100).found()) {
      registerWorkers(voters.catalog(), 3);
      List<Version> acknowledged = new ArrayList<>(List.of(ingest(voters.catalog(), "doc")));
      for (int round = 0, spare = SPARE; round < 15; round++) {
        int leaver = (spare + 1 + random.nextInt(SPARE)) % (SPARE + 1);
        String address = voters.address(spare);
        CountDownLatch begun = new CountDownLatch(1);
        AtomicLong links = new AtomicLong(links(random, 2));
        voters.sift((from, to, call) -> {
          if (hasJointEntry(call) && names(call, address)) {
            begun.countDown();
          }
          return begun.getCount() > 0 || (links.get() >>> 8 * from + to & 1) != 0;
        });
        voters.start(spare);
        var change =
            CompletableFuture.runAsync(
                () -> voters.admin().replace("c" + leaver, address), Thread::startVirtualThread);
        assertThat(begun.await(60, TimeUnit.SECONDS)).isTrue();
        for (int spell = 0; spell < 3; spell++) {
          for (long end = System.nanoTime() + 2_500_000_000L; System.nanoTime() < end; ) {
            try {
              acknowledged.add(ingest(voters.catalog(Duration.ofMillis(500)), "doc"));
            } catch (SpinecutException e) {
              assertThat(e.retryable()).as(e.toString()).isTrue();
            }
          }
          links.set(links(random, spell == 0 ? 1 : 2));
        }
        voters.heal();
        change.join();
        voters.awaitAdmitted(spare);
        assertThat(voters.catalog().versions("doc")).containsAll(acknowledged);
        assertThat(voters.stops()).isEmpty();
        voters.stop(leaver);
        voters.wipe(leaver);
        spare = leaver;
      }
    }
  }

  /** A bit for each link, which is set if it works: half of them, or with two draws 3 in 4. */
  private static long links(Random random, int draws) {
    return random.longs(draws).reduce(0, (some, more) -> some | more);
  }

  private static boolean names(RaftCall call, String address) throws IOException {
    return entries(call).getEntriesList().stream()
        .flatMap(entry -> entry.getConfigurationEntry().getPeersList().stream())
        .anyMatch(peer -> peer.getAddress().equals(address));
  }

  /** Writes until every other voter has purged entries that this one lacks. */
  private static void outrun(Voters voters, int absent) {
    Catalog catalog = voters.catalogWithout(absent);
    ingest(catalog, "doc");
    long hadUpTo = voters.status(absent).getLastIndex();
    ByteString large = ByteString.copyFrom(new byte[Conventions.MAX_ANSWER_BYTES]);
    for (int query = 0; query < 10; query++) {
      catalog.pin(query("q" + query, "doc"), LEASE);
      catalog.record(USER, "q" + query, large, LEASE);
    }
    Voters.await(
        "a purge",
        () -> {
          catalog.members();
          return voters.running().stream()
              .filter(voter -> voter != absent)
              .allMatch(
                  voter -> division(voters, voter).getRaftLog().getStartIndex() > hadUpTo + 1);
        });
  }

  private static boolean replace(Voters voters, int leader, int leaver) throws IOException {
    Replica replica = voters.voter(leader).replica();
    List<Peer> wanted = new ArrayList<>(replica.voters());
    wanted.removeIf(peer -> peer.getAddress().equals(voters.address(leaver)));
    wanted.add(voters.status(SPARE).getPeer());
    return replica.changeVoters(replica.voters(), wanted);
  }

  private static int isolatedFollower(Voters voters) {
    int follower = (voters.leader() + 1) % ALL.length;
    voters.awaitCaughtUp(ALL);
    voters.isolate(follower);
    return follower;
  }

  private static int leaver(int follower) {
    return (follower + 1) % ALL.length;
  }

  private static List<RaftPeer> without(List<RaftPeer> peers, Voters voters, int follower) {
    String address = voters.address(leaver(follower));
    return peers.stream().filter(peer -> !peer.getAddress().equals(address)).toList();
  }

  /** An entry that names voters, at the end of the follower's log, from the voter before it. */
  private static RaftCall batch(
      Voters voters, int follower, long term, List<RaftPeer> peers, List<RaftPeer> oldPeers) {
    var named = RaftConfigurationProto.newBuilder();
    peers.forEach(peer -> named.addPeers(peer.getRaftPeerProto()));
    oldPeers.forEach(peer -> named.addOldPeers(peer.getRaftPeerProto()));
    TermIndex previous = lastEntry(voters, follower);
    String sender = voters.id((follower + ALL.length - 1) % ALL.length);
    var request =
        AppendEntriesRequestProto.newBuilder()
            .setServerRequest(route(sender, voters.id(follower)))
            .setLeaderTerm(term)
            .setPreviousLog(previous.toProto());
    request
        .addEntriesBuilder()
        .setTerm(term)
        .setIndex(previous.getIndex() + 1)
        .setConfigurationEntry(named);
    return RaftCall.newBuilder()
        .setTo(voters.id(follower))
        .setAppendEntries(RaftLinks.bytes(request.build()))
        .build();
  }

  private static RaftRpcRequestProto route(String from, String to) {
    var route =
        RaftRpcRequestProto.newBuilder()
            .setRequestorId(RaftPeerId.valueOf(from).toByteString())
            .setReplyId(RaftPeerId.valueOf(to).toByteString());
    route.getRaftGroupIdBuilder().setId(Replica.GROUP.toByteString());
    return route.build();
  }

  private static AppendEntriesRequestProto entries(RaftCall call) throws IOException {
    return AppendEntriesRequestProto.parseFrom(call.getAppendEntries().toByteArray());
  }

  private static boolean hasJointEntry(RaftCall call) throws IOException {
    return entries(call).getEntriesList().stream()
        .anyMatch(entry -> entry.getConfigurationEntry().getOldPeersCount() > 0);
  }

  private static List<String> addresses(Voters voters, int voter) {
    return voters.status(voter).getVotersList().stream().map(Peer::getAddress).toList();
  }

  private static TermIndex lastEntry(Voters voters, int voter) {
    return division(voters, voter).getRaftLog().getLastEntryTermIndex();
  }

  private static RaftServer.Division division(Voters voters, int voter) {
    return voters.voter(voter).replica().division();
  }
}
