package io.spinecut.cluster.catalog.consensus;

import io.spinecut.cluster.catalog.proto.RaftCall;
import io.spinecut.cluster.catalog.proto.RaftReply;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.jspecify.annotations.Nullable;

/**
 * Ratis's way out to its peers. Votes pass through a {@link Ballot} and entries through an {@link
 * Appender}. It opens no port: calls come in through the node's own server.
 */
public final class GatedRpc implements ServerFactory, RaftServerRpc {
  /** Ratis makes this by name, and it hands back the instance that is in the parameters. */
  public static final class Type implements RpcType {
    @Override
    public String name() {
      return getClass().getName();
    }

    @Override
    public RpcFactory newFactory(Parameters parameters) {
      return Objects.requireNonNull(parameters.get(name(), GatedRpc.class));
    }
  }

  private final VoteGate gate;
  private final RaftLinks links;
  private final Timeouts timeouts;
  private final Runnable appendEntry;
  private final Forks forks;
  private final VoterListGuard guard;
  private final Objection objection;
  private volatile @Nullable RaftServer server;
  private @Nullable Ballot ballot;
  private @Nullable Admissions admissions;
  private long campaignTerm;
  private long ballots;
  private volatile long abstainsUntilNanos = System.nanoTime();

  GatedRpc(
      VoteGate gate,
      RaftLinks links,
      Timeouts timeouts,
      Runnable appendEntry,
      Forks forks,
      VoterListGuard guard,
      Objection objection) {
    this.gate = gate;
    this.links = links;
    this.timeouts = timeouts;
    this.appendEntry = appendEntry;
    this.forks = forks;
    this.guard = guard;
    this.objection = objection;
  }

  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    RaftServer.Division division = Objects.requireNonNull(server).getDivision(Replica.GROUP);
    if (abstainsUntilNanos - System.nanoTime() > 0) {
      throw new IOException("This voter leaves the election to others");
    }
    guard.check(division);
    forks.requireReplayed(division);
    RaftPeer peer =
        division.getRaftConf().getPeer(RaftPeerId.valueOf(request.getServerRequest().getReplyId()));
    if (peer == null) {
      throw new IOException("The voters have changed");
    }
    String id = peer.getId().toString();
    Ballot round = ballotFor(request, id);
    if (!request.getPreVote()) {
      VoterFolder.syncVote(division);
    }
    try {
      RaftCall.Builder call =
          RaftCall.newBuilder()
              .setRequestVote(RaftLinks.bytes(request))
              .setApplied(forks.ownMark());
      RaftReply vote = links.call(peer, call, 2L * timeouts.maxRpcTimeoutMs()).get();
      boolean foreign = vote.getForeign() || forks.barsElection(vote.getApplied());
      gate.attendance().setForeign(id, foreign);
      if (foreign) {
        throw new IOException(id + " has applied another history");
      }
      objection.note(vote.getWitnessed());
      var reply = RequestVoteReplyProto.parseFrom(vote.getReply().asReadOnlyByteBuffer());
      if (reply.getServerReply().getSuccess()) {
        round.granted(id, vote, gate.quorum(division), absent -> objection.bars(division, absent));
        // A higher term ends the round in Ratis without being counted, so it need not wait.
        if (reply.getTerm() <= request.getCandidateTerm()
            && !round.awaitWin(timeouts.maxRpcTimeoutMs() / 2)) {
          throw new IOException("Too few voters can vouch for their disks");
        }
      }
      // A voter that has lost its seat starts afresh, where Ratis would only close it.
      return reply.toBuilder().setShouldShutdown(false).build();
    } catch (ExecutionException e) {
      throw new IOException(id + " is out of reach", e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  private synchronized Ballot ballotFor(RequestVoteRequestProto request, String peer) {
    if (ballot == null || !ballot.ask(request.getCandidateTerm(), request.getPreVote(), peer)) {
      ballot = new Ballot(request.getCandidateTerm(), request.getPreVote(), gate);
      ballot.ask(request.getCandidateTerm(), request.getPreVote(), peer);
      ballots++;
      if (request.getPreVote()) {
        timeouts.observeCampaign();
      }
    }
    if (!request.getPreVote()) {
      campaignTerm = Math.max(campaignTerm, request.getCandidateTerm());
    }
    return ballot;
  }

  /** Whether this boot has asked for votes in this term or a later one. */
  synchronized boolean hasCampaignedIn(long term) {
    return campaignTerm >= term;
  }

  /** What a follower has last told this leader of itself. */
  synchronized Optional<RaftReply> reportOf(String follower) {
    return admissions == null ? Optional.empty() : admissions.report(follower);
  }

  /** Keeps this voter from campaigning for a while. It still votes. */
  void abstain(Duration time) {
    abstainsUntilNanos = System.nanoTime() + time.toNanos();
  }

  /** How many rounds this boot has begun. */
  synchronized long ballots() {
    return ballots;
  }

  @Override
  public synchronized LogAppender newLogAppender(
      RaftServer.Division leader, LeaderState state, FollowerInfo follower) {
    long term = leader.getInfo().getCurrentTerm();
    if (admissions == null || admissions.term() != term) {
      Set<Long> electors = ballot == null ? Set.of() : ballot.electors(term);
      admissions = new Admissions(leader, gate, electors, appendEntry);
      if (ballot != null && ballot.wasRecovery()) {
        gate.setHearing(true);
      }
    }
    return new Appender(leader, state, follower, links, admissions, forks);
  }

  @Override
  public RaftServerRpc newRaftServerRpc(RaftServer raftServer) {
    server = raftServer;
    return this;
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) {
    throw new UnsupportedOperationException("Only an Appender sends entries");
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) {
    throw new UnsupportedOperationException("Only an Appender sends snapshots");
  }

  @Override
  public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
      throws IOException {
    throw new IOException("Leadership is never handed over");
  }

  @Override
  public RpcType getRpcType() {
    return new Type();
  }

  @Override
  public @Nullable InetSocketAddress getInetSocketAddress() {
    return null;
  }

  @Override
  public void addRaftPeers(Collection<RaftPeer> peers) {}

  @Override
  public void handleException(RaftPeerId peer, Exception failure, boolean reconnect) {}

  @Override
  public void start() {}

  @Override
  public void close() {}
}
