package io.spinecut.cluster.catalog.consensus;

import io.spinecut.cluster.catalog.proto.Mark;
import io.spinecut.cluster.catalog.proto.RaftCall;
import io.spinecut.cluster.catalog.proto.RaftReply;
import io.spinecut.tree.error.SpinecutException;
import java.io.IOException;
import java.util.concurrent.locks.Lock;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto.SnapshotChunkProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.LifeCycle;

/** Hands a peer's Raft call to Ratis, and adds the gate's report to the reply. */
final class RaftEndpoint {
  private final RaftServer.Division division;
  private final RaftServer server;
  private final VoteGate gate;
  private final GatedRpc rpc;
  private final Timeouts timeouts;
  private final Forks forks;
  private final Objection objection;
  private final LeaderProbe probe;

  private final VoterListGuard guard;

  /** A call that its sender gave up on may still be writing when the next arrives. */
  private final Lock writing;

  /** The ID of the last transfer of a snapshot to begin. */
  private String transfer = "";

  RaftEndpoint(
      RaftServer.Division division,
      VoteGate gate,
      GatedRpc rpc,
      Timeouts timeouts,
      VoterListGuard guard,
      Forks forks,
      Objection objection,
      LeaderProbe probe) {
    this.division = division;
    this.gate = gate;
    this.rpc = rpc;
    this.timeouts = timeouts;
    this.forks = forks;
    this.objection = objection;
    this.probe = probe;
    this.guard = guard;
    writing = guard.writing();
    server = division.getRaftServer();
  }

  RaftReply handle(RaftCall call) throws IOException {
    // Ratis does not check this, and would let a new disk acknowledge in its predecessor's name.
    if (!call.getTo().equals(gate.id())) {
      throw SpinecutException.unavailable(
          "ANOTHER_VOTER", "This is voter " + gate.id() + ", not " + call.getTo() + ".");
    }
    if (call.getProbe()) {
      return RaftReply.getDefaultInstance();
    }
    forks.requireReplayed(division);
    gate.dismiss(call.getDismissBoot());
    Mark applied = forks.ownMark();
    if (call.hasRequestVote()
        ? forks.barsElection(call.getApplied())
        : forks.contradicts(call.getApplied())) {
      return gate.report(false).setApplied(applied).setForeign(true).build();
    }
    gate.admit(call.getAdmitBoot());
    boolean wasAdmitted = gate.isAdmitted();
    long arrived = System.nanoTime();
    MessageLite reply =
        switch (call.getRequestCase()) {
          case REQUEST_VOTE ->
              vote(
                  RequestVoteRequestProto.parseFrom(call.getRequestVote().asReadOnlyByteBuffer()),
                  call.getRecovering());
          case APPEND_ENTRIES ->
              append(
                  AppendEntriesRequestProto.parseFrom(
                      call.getAppendEntries().asReadOnlyByteBuffer()));
          case INSTALL_SNAPSHOT ->
              install(
                  InstallSnapshotRequestProto.parseFrom(
                      call.getInstallSnapshot().asReadOnlyByteBuffer()));
          case REQUEST_NOT_SET -> throw new IOException("Unknown Raft call");
        };
    if (call.hasRequestVote()) {
      // If a vote is slow to sync here, it is elsewhere too, and its candidate needs the time.
      timeouts.observe(System.nanoTime() - arrived);
    }
    if (reply instanceof AppendEntriesReplyProto appended
        && appended.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS) {
      gate.setHearing(call.getHearing());
    }
    RaftReply.Builder report = gate.report(wasAdmitted).setApplied(applied);
    report.setCannotCall(probe.hasFailedIn(division.getInfo().getCurrentTerm()));
    if (call.hasRequestVote()) {
      report.setWitnessed(objection.furthest());
    }
    return report.setReply(RaftLinks.bytes(reply)).build();
  }

  private synchronized RequestVoteReplyProto vote(
      RequestVoteRequestProto request, boolean recovering) throws IOException {
    guard.check(division);
    // A candidate with an old disk may have led in this very term and forgotten it. Raft would
    // repeat the vote, and two different entries could then have one term and index.
    boolean usedTerm =
        !request.getPreVote() && request.getCandidateTerm() <= division.getInfo().getCurrentTerm();
    if (!request.getPreVote() && !usedTerm) {
      timeouts.observeCampaign();
    }
    if (division.getInfo().getLifeCycleState() == LifeCycle.State.STARTING
        && !usedTerm
        && hasNewerLog(request)) {
      if (request.getPreVote()) {
        return RequestVoteReplyProto.newBuilder()
            .setServerReply(
                RaftRpcReplyProto.newBuilder()
                    .setRequestorId(request.getServerRequest().getRequestorId())
                    .setReplyId(request.getServerRequest().getReplyId())
                    .setRaftGroupId(request.getServerRequest().getRaftGroupId())
                    .setSuccess(true))
            .setTerm(division.getInfo().getCurrentTerm())
            .build();
      }
      wake(request);
    }
    RequestVoteReplyProto.Builder reply =
        !usedTerm && isNewerStranger(request)
            ? voteForStranger(request)
            : server.requestVote(request).toBuilder();
    if (recovering && usedTerm) {
      reply.getServerReplyBuilder().setSuccess(false);
    }
    if (!request.getPreVote() && reply.getServerReply().getSuccess()) {
      VoterFolder.syncVote(division);
    }
    return reply.build();
  }

  /** Whether the candidate has a seat only by entries that this voter does not have. */
  private boolean isNewerStranger(RequestVoteRequestProto request) {
    RaftPeerId candidate = RaftPeerId.valueOf(request.getServerRequest().getRequestorId());
    return !VoterChanges.keepsSeat(division.getRaftConf(), candidate) && hasNewerLog(request);
  }

  private boolean hasNewerLog(RequestVoteRequestProto request) {
    TermIndex last = division.getRaftLog().getLastEntryTermIndex();
    return last == null || TermIndex.valueOf(request.getCandidateLastEntry()).compareTo(last) > 0;
  }

  /**
   * Ratis lets a newcomer vote only once a leader has told it of its seat, though it may take its
   * vote to elect one. So it gets that word here, in a heartbeat that changes no term and no entry.
   * This waits for the real ballot, since Ratis closes it if no leader follows within a timeout.
   */
  private void wake(RequestVoteRequestProto request) throws IOException {
    AppendEntriesRequestProto.Builder heartbeat =
        AppendEntriesRequestProto.newBuilder()
            .setServerRequest(request.getServerRequest())
            .setLeaderTerm(division.getInfo().getCurrentTerm())
            .setLeaderCommit(RaftLog.INVALID_LOG_INDEX);
    RaftPeerId leader = division.getInfo().getLeaderId();
    if (leader != null) {
      heartbeat.getServerRequestBuilder().setRequestorId(leader.toByteString());
    }
    var _ = server.appendEntries(heartbeat.build());
  }

  /**
   * Raft votes for a candidate whether or not it knows it, since that may have the only complete
   * log. Ratis refuses, so it is asked in this voter's own name, which uses up the term's vote.
   */
  private RequestVoteReplyProto.Builder voteForStranger(RequestVoteRequestProto request)
      throws IOException {
    RequestVoteRequestProto.Builder own = request.toBuilder();
    own.getServerRequestBuilder().setRequestorId(server.getId().toByteString());
    RequestVoteReplyProto.Builder reply = server.requestVote(own.build()).toBuilder();
    // Ratis would repeat a vote that this voter has meanwhile cast for a campaign of its own.
    if (!request.getPreVote() && rpc.hasCampaignedIn(request.getCandidateTerm())) {
      reply.getServerReplyBuilder().setSuccess(false);
    }
    return reply;
  }

  private AppendEntriesReplyProto append(AppendEntriesRequestProto request) throws IOException {
    if (request.getEntriesCount() == 0) {
      return server.appendEntries(request);
    }
    writing.lock();
    try {
      TermIndex last = TermIndex.valueOf(request.getEntriesList().getLast());
      AppendEntriesReplyProto reply = server.appendEntries(request);
      if (reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS
          && last.getTerm() == request.getLeaderTerm()) {
        gate.hold(last);
      }
      return reply;
    } finally {
      writing.unlock();
    }
  }

  /**
   * Ratis takes a snapshot's voters in place of all later ones, even from a call that it refuses,
   * and stores them where a restart would read them. So a voter whose log has got that far is not
   * shown them.
   */
  private MessageLite install(InstallSnapshotRequestProto request) throws IOException {
    writing.lock();
    try {
      follow(request.getSnapshotChunk());
      TermIndex end = TermIndex.valueOf(request.getSnapshotChunk().getTermIndex());
      RaftLog log = division.getRaftLog();
      return server.installSnapshot(
          log.getLastCommittedIndex() >= end.getIndex() || log.contains(end)
              ? request.toBuilder().clearLastRaftConfigurationLogEntryProto().build()
              : request);
    } finally {
      writing.unlock();
    }
  }

  /**
   * Keeps the files of one transfer. Ratis would keep those of every broken one, and would take a
   * late chunk of any, even a last chunk whose folder is gone.
   */
  private void follow(SnapshotChunkProto chunk) throws IOException {
    if (chunk.getRequestIndex() == 0) {
      transfer = chunk.getRequestId();
      FileUtils.deleteFully(division.getRaftStorage().getStorageDir().getTmpDir());
    } else if (!chunk.getRequestId().equals(transfer)) {
      throw new IOException("This is no longer the snapshot being received");
    }
  }
}
