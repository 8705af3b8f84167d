package io.spinecut.cluster.results;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.spinecut.cluster.results.proto.Bytes;
import io.spinecut.cluster.results.proto.PutRequest;
import io.spinecut.cluster.results.proto.ResultsGrpc;
import io.spinecut.cluster.rpc.Channels;
import io.spinecut.cluster.rpc.Replies;
import io.spinecut.cluster.rpc.RpcServer;
import io.spinecut.cluster.security.TestIdentity;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RemoteKeepingTest {
  @Test
  void aPutDoesNotWaitOutASilentWorker() {
    var silent =
        new ResultsGrpc.ResultsImplBase() {
          @Override
          public void put(PutRequest request, StreamObserver<Bytes> reply) {}

          @Override
          public void ping(Bytes request, StreamObserver<Bytes> reply) {}
        };
    assertThatThrownBy(() -> putOn(silent)).hasMessage("the worker does not answer");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPutWaitsForASlowDisk(boolean isEarlierRelease) {
    var pings = new CountDownLatch(2);
    putOn(
        new ResultsGrpc.ResultsImplBase() {
          @Override
          public void put(PutRequest request, StreamObserver<Bytes> reply) {
            Uninterruptibles.awaitUninterruptibly(pings);
            Replies.unary(reply, Bytes::getDefaultInstance);
          }

          @Override
          public void ping(Bytes request, StreamObserver<Bytes> reply) {
            pings.countDown();
            if (isEarlierRelease) {
              reply.onError(Status.UNIMPLEMENTED.asException());
            } else {
              Replies.unary(reply, Bytes::getDefaultInstance);
            }
          }
        });
    assertThat(pings.getCount()).isZero();
  }

  private static void putOn(ResultsGrpc.ResultsImplBase worker) {
    try (var server = RpcServer.start("127.0.0.1", 0, TestIdentity.NODE, List.of(worker));
        var channels = Channels.forTransfers(TestIdentity.NODE)) {
      new RemoteKeeping(channels.get(server.address())).put(PutRequest.getDefaultInstance());
    }
  }
}
