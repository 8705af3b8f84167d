package io.spinecut.cluster.ingest;

import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.spinecut.cluster.ingest.proto.FetchReply;
import io.spinecut.cluster.ingest.proto.FetchRequest;
import io.spinecut.cluster.ingest.proto.FetchingGrpc;
import io.spinecut.cluster.rpc.Replies;
import io.spinecut.cluster.storage.Concurrency;
import io.spinecut.tree.error.SpinecutException;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;

/** Serves a {@link FetchWorker} over gRPC, with a reply at least twice a second. */
public final class FetchEndpoint extends FetchingGrpc.FetchingImplBase {
  private static final long BEAT_MILLIS = 500;

  private final FetchWorker worker;

  public FetchEndpoint(FetchWorker worker) {
    this.worker = worker;
  }

  @Override
  public void fetch(FetchRequest request, StreamObserver<FetchReply> observer) {
    Replies.unary(observer, () -> run(request, (ServerCallStreamObserver<FetchReply>) observer));
  }

  /** Sends all replies but the last. */
  private FetchReply run(FetchRequest request, ServerCallStreamObserver<FetchReply> call) {
    Queue<FetchReply> replies = new ConcurrentLinkedQueue<>();
    var unreported = new AtomicLong();
    LongConsumer fetched =
        bytes -> {
          if (call.isCancelled()) {
            throw SpinecutException.unavailable("CALLER_GONE", "the coordinator has gone");
          }
          unreported.addAndGet(bytes);
        };
    Concurrency concurrency = Concurrency.system();
    Concurrency.Pending<FetchReply> task =
        concurrency.fork(() -> worker.run(request, fetched, replies::add));
    // It polls, since a thread of low priority must wake no virtual one: see BackgroundThreads.
    while (!call.isCancelled() && !(task.isDone() && replies.isEmpty())) {
      long due = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(BEAT_MILLIS);
      concurrency.pollUntil(
          () -> task.isDone() || !replies.isEmpty() || System.nanoTime() - due > 0);
      FetchReply next = Objects.requireNonNullElse(replies.poll(), FetchReply.getDefaultInstance());
      call.onNext(next.toBuilder().setFetchedBytes(unreported.getAndSet(0)).build());
    }
    return task.join();
  }
}
