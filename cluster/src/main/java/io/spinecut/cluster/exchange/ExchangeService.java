package io.spinecut.cluster.exchange;

import com.google.protobuf.UnsafeByteOperations;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.spinecut.cluster.exchange.proto.Done;
import io.spinecut.cluster.exchange.proto.ExchangeGrpc;
import io.spinecut.cluster.exchange.proto.Exchanges;
import io.spinecut.cluster.exchange.proto.FetchRequest;
import io.spinecut.cluster.exchange.proto.Peers;
import io.spinecut.cluster.exchange.proto.Portion;
import io.spinecut.cluster.rpc.Channels;
import io.spinecut.cluster.rpc.Replies;
import io.spinecut.cluster.rpc.RpcErrors;
import io.spinecut.cluster.rpc.RpcServer;
import io.spinecut.cluster.security.NodeIdentity;
import io.spinecut.cluster.storage.Chore;
import io.spinecut.query.exchange.RunStore;
import io.spinecut.query.exchange.Site;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.memory.Heap;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * A worker's part in exchanges: it serves its own runs, and fetches others'. Runs are merged on
 * threads of its own, because the tasks' threads may all be waiting for other workers' runs.
 */
public final class ExchangeService extends ExchangeGrpc.ExchangeImplBase
    implements RpcServer.NonBlocking, AutoCloseable {
  /** Runs that no coordinator has asked to keep for so long are dropped. */
  static final Duration LEASE = Duration.ofSeconds(20);

  private static final Duration HUNG_READ = Duration.ofSeconds(5);

  private static final List<String> LOOPBACK = List.of("127.", "localhost:", "[::1]:");
  private static final int PORTION_BYTES = 512 << 10;

  private static final int ATTEMPTS_ON_A_FULL_HEAP = 25;
  private static final Duration BETWEEN_ATTEMPTS = Duration.ofMillis(200);

  private final RunStore runs;
  private final Channels channels;
  private final Site site;
  private final ServingThreads merging;
  private final Chore expiry;
  private final Introductions introductions = new Introductions();
  private final Chore greeting;

  public ExchangeService(String worker, RunStore runs, NodeIdentity identity, int threads) {
    this.runs = runs;
    channels = Channels.forExchanges(identity);
    site = new Site(worker, runs, new OtherWorkers(channels));
    merging = new ServingThreads(threads, HUNG_READ);
    expiry = new Chore("run-leases", LEASE, LEASE.dividedBy(4), () -> runs.dropIdle(LEASE));
    greeting = new Chore("introductions", Introductions.PACE, Introductions.PACE, this::greetNext);
  }

  private record OtherWorkers(Channels channels) implements Site.Peers {
    @Override
    public CompletableFuture<byte[]> fetch(String address, byte[] request, Duration patience) {
      return SentFetch.start(channels, address, request, patience);
    }

    @Override
    public boolean isOnThisHost(String address) {
      return LOOPBACK.stream().anyMatch(address::startsWith);
    }
  }

  private void greetNext() {
    var _ =
        introductions.next(System.nanoTime()).map(it -> SentFetch.ping(channels.get(it), LEASE));
  }

  public Site site() {
    return site;
  }

  @Override
  public void fetch(FetchRequest request, StreamObserver<Portion> observer) {
    var reply = (ServerCallStreamObserver<Portion>) observer;
    // Without a handler, a reply to a cancelled call throws.
    reply.setOnCancelHandler(() -> {});
    var _ =
        merging
            .read(() -> serve(request.getRequest().toByteArray(), reply::isCancelled))
            .thenAcceptAsync(table -> send(table, reply), RpcServer.networkThread())
            .whenComplete((_, failure) -> {
              if (failure != null) {
                reply.onError(RpcErrors.toStatus(failure));
              }
            });
  }

  private static void send(byte[] table, StreamObserver<Portion> reply) {
    for (int from = 0; from < table.length; from += PORTION_BYTES) {
      int length = Math.min(PORTION_BYTES, table.length - from);
      reply.onNext(
          Portion.newBuilder()
              .setBytes(UnsafeByteOperations.unsafeWrap(table, from, length))
              .build());
    }
    reply.onCompleted();
  }

  /**
   * This worker's own tasks may fill its heap for a moment, until they run one at a time. That must
   * not fail another worker's task, which would fare no better anywhere else.
   */
  private byte[] serve(byte[] request, BooleanSupplier cancelled) {
    for (int attempt = 1; !cancelled.getAsBoolean(); attempt++) {
      try {
        return runs.serve(request);
      } catch (SpinecutException e) {
        if (!Heap.isFull(e) || attempt == ATTEMPTS_ON_A_FULL_HEAP) {
          throw e;
        }
        LockSupport.parkNanos(BETWEEN_ATTEMPTS.toNanos());
      }
    }
    return new byte[0];
  }

  @Override
  public void keep(Exchanges exchanges, StreamObserver<Done> reply) {
    exchanges.getIdsList().forEach(runs::keep);
    Replies.unary(reply, Done::getDefaultInstance);
  }

  @Override
  public void drop(Exchanges exchanges, StreamObserver<Done> reply) {
    // Freeing a large file takes a while.
    Thread.startVirtualThread(() -> exchanges.getIdsList().forEach(runs::drop));
    Replies.unary(reply, Done::getDefaultInstance);
  }

  @Override
  public void meet(Peers peers, StreamObserver<Done> reply) {
    introductions.meet(peers.getAddressesList(), System.nanoTime());
    Replies.unary(reply, Done::getDefaultInstance);
  }

  @Override
  public void close() {
    greeting.close();
    expiry.close();
    merging.close();
    channels.close();
    runs.close();
  }
}
