package io.spinecut.cluster.catalog.consensus;

import io.spinecut.cluster.catalog.proto.RaftCall;
import io.spinecut.cluster.catalog.proto.RaftReply;
import io.spinecut.tree.SpinecutException;
import java.io.IOException;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;

/** Hands a peer's Raft call to Ratis, and adds the gate's report to the reply. */
final class RaftEndpoint {
  private final RaftServer.Division division;
  private final RaftServer server;
  private final VoteGate gate;

  /** A call that its sender gave up on may still be writing when the next arrives. */
  private final ReentrantLock writing = new ReentrantLock();

  RaftEndpoint(RaftServer.Division division, VoteGate gate) {
    this.division = division;
    this.gate = gate;
    server = division.getRaftServer();
  }

  RaftReply handle(RaftCall call) throws IOException {
    // Ratis does not check this, and would let a new disk acknowledge in its predecessor's name.
    if (!call.getTo().equals(gate.id())) {
      throw SpinecutException.unavailable(
          "ANOTHER_VOTER", "This is voter " + gate.id() + ", not " + call.getTo() + ".");
    }
    gate.admit(call.getAdmitBoot());
    boolean wasAdmitted = gate.isAdmitted();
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
    return gate.report(wasAdmitted).setReply(RaftLinks.bytes(reply)).build();
  }

  private RequestVoteReplyProto vote(RequestVoteRequestProto request, boolean recovering)
      throws IOException {
    // A candidate with an old disk may have led in this very term and forgotten it. Raft would
    // repeat the vote, and two different entries could then have one term and index.
    boolean usedTerm =
        !request.getPreVote() && request.getCandidateTerm() <= division.getInfo().getCurrentTerm();
    RequestVoteReplyProto.Builder reply = server.requestVote(request).toBuilder();
    if (recovering && usedTerm) {
      reply.getServerReplyBuilder().setSuccess(false);
    }
    return reply.build();
  }

  private AppendEntriesReplyProto append(AppendEntriesRequestProto request) throws IOException {
    if (request.getEntriesCount() == 0) {
      return server.appendEntries(request);
    }
    writing.lock();
    try {
      AppendEntriesReplyProto reply = server.appendEntries(request);
      TermIndex last = TermIndex.valueOf(request.getEntriesList().getLast());
      if (reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS
          && last.getTerm() == request.getLeaderTerm()) {
        gate.hold(last);
      }
      return reply;
    } finally {
      writing.unlock();
    }
  }

  private MessageLite install(InstallSnapshotRequestProto request) throws IOException {
    writing.lock();
    try {
      return server.installSnapshot(request);
    } finally {
      writing.unlock();
    }
  }
}
