package io.spinecut.cluster.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.UnsafeByteOperations;
import io.grpc.Context;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.spinecut.cluster.catalog.proto.CatalogVoterGrpc;
import io.spinecut.cluster.catalog.proto.CatalogVoterGrpc.CatalogVoterFutureStub;
import io.spinecut.cluster.catalog.proto.RaftCall;
import io.spinecut.cluster.catalog.proto.RaftReply;
import io.spinecut.cluster.security.TestIdentity;
import io.spinecut.tree.error.SpinecutException;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class TrunkTest {
  /** It echoes a number, and says whether the call came in the same stream as the last. */
  private static final class Echo extends CatalogVoterGrpc.CatalogVoterImplBase
      implements RpcServer.NonBlocking {
    private Context last = Context.ROOT;

    @Override
    public synchronized void raft(RaftCall call, StreamObserver<RaftReply> replies) {
      boolean carried = Context.current().equals(last);
      last = Context.current();
      switch (call.getTo()) {
        case "hang" -> {}
        case "refuse" ->
            replies.onError(RpcErrors.toStatus(SpinecutException.invalid("NO", "why")));
        case "throw" -> throw new IllegalStateException("a planted fault");
        case "overflow" -> {
          var bytes = UnsafeByteOperations.unsafeWrap(new byte[RpcServer.MAX_MESSAGE_BYTES]);
          Replies.unary(replies, RaftReply.newBuilder().setReply(bytes)::build);
        }
        default -> {
          var reply = RaftReply.newBuilder().setBoot(call.getAdmitBoot()).setAdmitted(carried);
          Thread.startVirtualThread(() -> Replies.unary(replies, reply::build));
        }
      }
    }
  }

  private final int port = FreePorts.next();
  private final Channels channels = new Channels(TestIdentity.NODE);
  private RpcServer server = start();

  private RpcServer start() {
    return RpcServer.start("127.0.0.1", port, TestIdentity.NODE, List.of(new Echo()));
  }

  private CatalogVoterFutureStub stub(int bytes) {
    return Trunk.ifShort(CatalogVoterGrpc.newFutureStub(channels.get(server.address())), bytes)
        .withWaitForReady();
  }

  private static RaftCall to(String behaviour) {
    return RaftCall.newBuilder().setTo(behaviour).build();
  }

  private boolean isCarried(int bytes) throws Exception {
    stub(bytes).raft(to("")).get();
    return stub(bytes).raft(to("")).get().getAdmitted();
  }

  @BeforeEach
  void awaitTrunk() throws Exception {
    while (!isCarried(0)) {
      Thread.sleep(10);
    }
  }

  @AfterEach
  void close() {
    channels.close();
    server.close();
  }

  @Test
  void eachOfManyCallsGetsItsOwnReply() throws Exception {
    var replies =
        LongStream.range(0, 5_000)
            .mapToObj(number -> stub(0).raft(RaftCall.newBuilder().setAdmitBoot(number).build()))
            .toList();
    for (int number = 0; number < replies.size(); number++) {
      assertThat(replies.get(number).get().getBoot()).isEqualTo(number);
    }
  }

  @Test
  void aLongCallGoesByItself() throws Exception {
    assertThat(isCarried(1 << 20)).isFalse();
  }

  @Test
  void aFailureEndsOnlyItsOwnCall() throws Exception {
    Future<RaftReply> bystander = stub(0).raft(to("hang"));
    assertThat(failureOf(stub(0).raft(to("refuse"))))
        .returns("NO", SpinecutException::code)
        .returns(false, SpinecutException::retryable)
        .hasMessage("why");
    assertThat(failureOf(stub(0).raft(to("throw"))).code()).isEqualTo("INTERNAL");
    var late = stub(0).withDeadlineAfter(1, TimeUnit.MILLISECONDS).raft(to("hang"));
    assertThat(Status.fromThrowable(catchThrowable(late::get)).getCode())
        .isEqualTo(Status.Code.DEADLINE_EXCEEDED);
    try (var context = Context.ROOT.withCancellation()) {
      var cancelled = context.call(() -> stub(0).raft(to("hang")));
      context.cancel(null);
      assertThat(failureOf(cancelled).retryable()).isTrue();
    }
    assertThat(bystander).isNotDone();
    assertThat(isCarried(0)).isTrue();
  }

  @Test
  void anOversizedReplyFailsOnlyItsOwnCall() throws Exception {
    Future<RaftReply> bystander = stub(0).raft(to("hang"));
    assertThat(failureOf(stub(0).raft(to("overflow"))).code()).isEqualTo("MESSAGE_TOO_LARGE");
    assertThat(isCarried(0)).isTrue();
    assertThat(bystander).isNotDone();
  }

  @Test
  void callsFailWithTheirNodeAndAreCarriedAgainOnceItIsBack() throws Exception {
    Future<RaftReply> lost = stub(0).raft(to("hang"));
    server.close();
    assertThat(failureOf(lost).code()).isEqualTo("NODE_UNREACHABLE");
    server = start();
    awaitTrunk();
  }

  private static SpinecutException failureOf(Future<RaftReply> reply) {
    return RpcErrors.fromStatus(catchThrowable(reply::get));
  }
}
