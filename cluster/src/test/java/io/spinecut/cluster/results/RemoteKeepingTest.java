package io.spinecut.cluster.results;

import static io.spinecut.cluster.catalog.Samples.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.BindableService;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerInterceptors;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.spinecut.cluster.results.proto.Bytes;
import io.spinecut.cluster.results.proto.PutRequest;
import io.spinecut.cluster.results.proto.ResultsGrpc;
import io.spinecut.cluster.results.proto.ShelfAddress;
import io.spinecut.cluster.rpc.Channels;
import io.spinecut.cluster.rpc.Replies;
import io.spinecut.cluster.rpc.RpcServer;
import io.spinecut.cluster.security.TestIdentity;
import io.spinecut.results.store.Shelf;
import io.spinecut.tree.error.SpinecutException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class RemoteKeepingTest {
  private static final class Silent extends ResultsGrpc.ResultsImplBase {
    @Override
    public void put(PutRequest request, StreamObserver<Bytes> reply) {}

    @Override
    public void ping(Bytes request, StreamObserver<Bytes> reply) {}
  }

  /** Its first puts fail, and each ping ends as given. */
  private static final class Breaking extends ResultsGrpc.ResultsImplBase {
    final AtomicInteger puts = new AtomicInteger();
    private final int breaks;
    private final Status.Code put;
    private final Status.Code ping;

    Breaking(int breaks, Status.Code put, Status.Code ping) {
      this.breaks = breaks;
      this.put = put;
      this.ping = ping;
    }

    @Override
    public void put(PutRequest request, StreamObserver<Bytes> reply) {
      end(reply, puts.incrementAndGet() <= breaks ? put : Status.Code.OK);
    }

    @Override
    public void ping(Bytes request, StreamObserver<Bytes> reply) {
      end(reply, ping);
    }

    private static void end(StreamObserver<Bytes> reply, Status.Code code) {
      if (code == Status.Code.OK) {
        Replies.unary(reply, Bytes::getDefaultInstance);
      } else {
        reply.onError(code.toStatus().asException());
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"OK", "UNIMPLEMENTED"})
  void aPutIsRepeatedAfterABreakIfTheWorkerAnswers(Status.Code ping) {
    var worker = new Breaking(2, Status.Code.UNAVAILABLE, ping);
    putOn(worker);
    assertThat(worker.puts).hasValue(3);
  }

  @ParameterizedTest
  @CsvSource({"UNAVAILABLE, UNAVAILABLE, 1", "DEADLINE_EXCEEDED, OK, 1", "UNAVAILABLE, OK, 4"})
  void butNotIfItIsDownOrLateAndNotForEver(Status.Code put, Status.Code ping, int mostPuts) {
    var worker = new Breaking(Integer.MAX_VALUE, put, ping);
    assertRefused("NODE_UNREACHABLE", () -> putOn(worker));
    assertThat(worker.puts).hasValueBetween(1, mostPuts);
  }

  @Test
  void norLongAfterTheFirstBreak() {
    var puts = new AtomicInteger();
    var worker =
        new ResultsGrpc.ResultsImplBase() {
          @Override
          public void put(PutRequest request, StreamObserver<Bytes> reply) {
            if (puts.incrementAndGet() == 2) {
              Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(5_100));
            }
            reply.onError(Status.UNAVAILABLE.asException());
          }
        };
    assertThatThrownBy(() -> putOn(worker)).isInstanceOf(SpinecutException.class);
    assertThat(puts).hasValueBetween(1, 2);
  }

  @Test
  void aPutDoesNotWaitOutASilentWorker() {
    assertThatThrownBy(() -> putOn(new Silent())).hasMessage("the worker does not answer");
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

  /** Here a ping that shares the rows' connection is never answered, as if it stood behind them. */
  @Test
  void aPutWaitsForASlowLink() {
    var pings = new CountDownLatch(1);
    var worker =
        new ResultsGrpc.ResultsImplBase() {
          @Override
          public void put(PutRequest request, StreamObserver<Bytes> reply) {
            Uninterruptibles.awaitUninterruptibly(pings);
            Replies.unary(reply, Bytes::getDefaultInstance);
          }

          @Override
          public void ping(Bytes request, StreamObserver<Bytes> reply) {
            pings.countDown();
            Replies.unary(reply, Bytes::getDefaultInstance);
          }
        };
    var rows = new AtomicReference<>("");
    var link =
        new ServerInterceptor() {
          @Override
          public <Q, R> ServerCall.Listener<Q> interceptCall(
              ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
            String caller =
                String.valueOf(call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR));
            return rows.compareAndSet("", caller) || !caller.equals(rows.get())
                ? next.startCall(call, headers)
                : new ServerCall.Listener<>() {};
          }
        };
    putOn(() -> ServerInterceptors.intercept(worker, link));
    assertThat(pings.getCount()).isZero();
  }

  /** After a cut the rows' connection stays open for a while, but no second one can be made. */
  @Test
  void aWorkerThatTakesNoNewConnectionIsSilent() {
    String closed;
    try (var gone = RpcServer.start("127.0.0.1", 0, TestIdentity.NODE, List.of())) {
      closed = gone.address();
    }
    try (var server = RpcServer.start("127.0.0.1", 0, TestIdentity.NODE, List.of(new Silent()));
        var channels = Channels.forTransfers(TestIdentity.NODE)) {
      var worker =
          new RemoteKeeping(
              name -> channels.get(name.equals(server.address()) ? name : closed),
              server.address());
      assertRefused(RemoteKeeping.SILENT, () -> worker.put(PutRequest.getDefaultInstance()));
    }
  }

  @Test
  void twoPausesAreNotOneLongRefusal() {
    var nanos = new AtomicLong();
    try (var server = RpcServer.start("127.0.0.1", 0, TestIdentity.NODE, List.of(new Silent()));
        var channels = Channels.forTransfers(TestIdentity.NODE)) {
      var keeper = ShelfAddress.Keeper.newBuilder().setAddress(server.address()).setDisk(1);
      var address = ShelfAddress.newBuilder().addKeepers(keeper.setTakesFiles(true)).build();
      Shelf shelf = new Shelves(channels::get, 0, null, nanos::get).open(address.toByteArray());
      for (int pause = 0; pause < 2; pause++) {
        assertRefused("RESULT_UNAVAILABLE", () -> shelf.put(new byte[1], true));
        nanos.addAndGet(Duration.ofSeconds(25).toNanos());
      }
    }
  }

  private static void putOn(BindableService worker) {
    try (var server = RpcServer.start("127.0.0.1", 0, TestIdentity.NODE, List.of(worker));
        var channels = Channels.forTransfers(TestIdentity.NODE)) {
      new RemoteKeeping(channels::get, server.address()).put(PutRequest.getDefaultInstance());
    }
  }
}
