package io.spinecut.cluster.catalog.consensus;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.Channel;
import io.grpc.Context;
import io.grpc.stub.StreamObserver;
import io.spinecut.cluster.catalog.proto.CatalogVoterGrpc;
import io.spinecut.cluster.catalog.proto.CatalogVoterGrpc.CatalogVoterStub;
import io.spinecut.cluster.catalog.proto.RaftCall;
import io.spinecut.cluster.catalog.proto.RaftReply;
import io.spinecut.cluster.rpc.Trunk;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;

/**
 * Carries Raft's calls to the other voters, and notes who answers and how soon. Replies complete on
 * the network's own thread.
 */
final class RaftLinks {
  private final Function<String, Channel> channels;
  private final VoteGate gate;
  private final Timeouts timeouts;

  RaftLinks(Function<String, Channel> channels, VoteGate gate, Timeouts timeouts) {
    this.channels = channels;
    this.gate = gate;
    this.timeouts = timeouts;
  }

  /** Ratis has its own copy of protobuf, so its messages travel as bytes. */
  static ByteString bytes(MessageLite message) {
    return UnsafeByteOperations.unsafeWrap(message.toByteArray());
  }

  Attendance attendance() {
    return gate.attendance();
  }

  CompletableFuture<RaftReply> call(RaftPeer peer, RaftCall.Builder call, long deadlineMillis) {
    if (HeapFence.isClosed()) {
      return CompletableFuture.failedFuture(HeapFence.refusal());
    }
    String id = peer.getId().toString();
    long sent = System.nanoTime();
    CompletableFuture<RaftReply> result = new CompletableFuture<>();
    StreamObserver<RaftReply> replies =
        new StreamObserver<>() {
          @Override
          public void onNext(RaftReply reply) {
            gate.attendance().record(id, true);
            timeouts.observe(System.nanoTime() - sent);
            result.complete(reply);
          }

          @Override
          public void onError(Throwable failure) {
            gate.attendance().record(id, false);
            result.completeExceptionally(failure);
          }

          @Override
          public void onCompleted() {}
        };
    RaftCall request =
        call.setTo(id).setRecovering(!gate.isAdmitted()).setHearing(gate.isHearing()).build();
    CatalogVoterStub plain =
        CatalogVoterGrpc.newStub(channels.apply(peer.getAddress()))
            .withExecutor(Runnable::run)
            .withDeadlineAfter(deadlineMillis, TimeUnit.MILLISECONDS);
    CatalogVoterStub stub =
        request.hasAppendEntries() ? Trunk.ifShort(plain, request.getSerializedSize()) : plain;
    Context.ROOT.run(() -> stub.raft(request, replies));
    return result;
  }
}
