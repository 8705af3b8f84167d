package io.spinecut.cluster.exchange;

import com.google.common.util.concurrent.ListenableFuture;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.spinecut.cluster.exchange.proto.Done;
import io.spinecut.cluster.exchange.proto.ExchangeGrpc;
import io.spinecut.cluster.exchange.proto.Exchanges;
import io.spinecut.cluster.exchange.proto.FetchRequest;
import io.spinecut.cluster.exchange.proto.Portion;
import io.spinecut.cluster.rpc.Channels;
import io.spinecut.cluster.rpc.RpcErrors;
import io.spinecut.query.exchange.LostInput;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.memory.Heap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * A reducer's end of one fetch. A busy holder may take any time over it, so it has no deadline.
 * Instead the holder is pinged while it lasts, and is lost once a ping outlasts two waits: one
 * alone may mean that this process stood still. Nor is it silent while the connection is being
 * made.
 */
final class SentFetch extends ClientCall.Listener<Portion> {
  private static final int WAITS = 2;

  /** A broken connection is no lost holder. A dead one refuses each of these at once. */
  private static final int CALLS = 3;

  /** A busy worker may be making a hundred connections. A paused one never finishes this one. */
  private static final Duration CONNECTING = Duration.ofSeconds(2);

  private static final CallOptions ON_EVENT_LOOP = CallOptions.DEFAULT.withExecutor(Runnable::run);
  private static final Executor AFTER_A_WHILE =
      CompletableFuture.delayedExecutor(150, TimeUnit.MILLISECONDS, Thread::startVirtualThread);

  private final CompletableFuture<byte[]> result = new CompletableFuture<>();
  private final List<ByteString> portions = new ArrayList<>();
  private final long startNanos = System.nanoTime();
  private final ManagedChannel channel;
  private final byte[] request;
  private final Duration patience;
  private int calls;

  private SentFetch(ManagedChannel channel, byte[] request, Duration patience) {
    this.channel = channel;
    this.request = request;
    this.patience = patience;
  }

  static CompletableFuture<byte[]> start(
      Channels channels, String address, byte[] request, Duration patience) {
    if (address.isEmpty()) {
      return CompletableFuture.failedFuture(LostInput.error("it has left the cluster"));
    }
    SentFetch fetch = new SentFetch(channels.get(address), request, patience);
    fetch.call();
    AFTER_A_WHILE.execute(fetch::watch);
    return fetch.result;
  }

  private void call() {
    calls++;
    ClientCall<FetchRequest, Portion> call =
        channel.newCall(ExchangeGrpc.getFetchMethod(), ON_EVENT_LOOP);
    call.start(this, new Metadata());
    call.request(Integer.MAX_VALUE);
    call.sendMessage(
        FetchRequest.newBuilder().setRequest(UnsafeByteOperations.unsafeWrap(request)).build());
    call.halfClose();
    var _ =
        result.whenComplete((table, _) -> {
          if (table == null) {
            call.cancel("not needed", null);
          }
        });
  }

  static ListenableFuture<Done> ping(Channel channel, Duration deadline) {
    return ExchangeGrpc.newFutureStub(channel)
        .withDeadlineAfter(deadline)
        .keep(Exchanges.getDefaultInstance());
  }

  private void watch() {
    if (result.isDone()) {
      return;
    }
    if (isConnecting() || answers()) {
      AFTER_A_WHILE.execute(this::watch);
    } else {
      result.completeExceptionally(
          LostInput.unreachable("silent for " + patience.toMillis() + " ms"));
    }
  }

  private boolean answers() {
    Future<Done> ping = ping(channel, ExchangeService.LEASE);
    try {
      for (int wait = 0; wait < WAITS; wait++) {
        try {
          return ping.get(patience.toNanos() / WAITS, TimeUnit.NANOSECONDS) != null;
        } catch (TimeoutException late) {
          // It may be in line behind rows.
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (ExecutionException broken) {
      return succeeds(ping(channel, patience));
    } finally {
      ping.cancel(false);
    }
    return false;
  }

  private boolean isConnecting() {
    ConnectivityState state = channel.getState(false);
    return (state == ConnectivityState.IDLE || state == ConnectivityState.CONNECTING)
        && System.nanoTime() - startNanos < CONNECTING.toNanos();
  }

  /** Waits for a ping. */
  static boolean succeeds(Future<Done> ping) {
    try {
      var _ = ping.get();
      return true;
    } catch (ExecutionException e) {
      return false;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  @Override
  public void onMessage(Portion portion) {
    portions.add(portion.getBytes());
    if (!Heap.admits(2L * portion.getBytes().size())) {
      result.completeExceptionally(Heap.full());
    }
  }

  @Override
  public void onClose(Status status, Metadata trailers) {
    if (status.isOk()) {
      byte[] table = ByteString.copyFrom(portions).toByteArray();
      portions.clear();
      result.complete(table);
      return;
    }
    SpinecutException error = RpcErrors.fromStatus(status.asRuntimeException(trailers));
    portions.clear();
    if (!error.code().equals("NODE_UNREACHABLE")) {
      result.completeExceptionally(error);
    } else if (calls < CALLS && !result.isDone()) {
      Thread.startVirtualThread(this::call);
    } else {
      result.completeExceptionally(LostInput.unreachable(error.toString()));
    }
  }
}
