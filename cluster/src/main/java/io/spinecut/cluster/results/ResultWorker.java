package io.spinecut.cluster.results;

import com.google.protobuf.UnsafeByteOperations;
import io.grpc.BindableService;
import io.grpc.ServerServiceDefinition;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.spinecut.cluster.results.proto.Bytes;
import io.spinecut.cluster.results.proto.GetRequest;
import io.spinecut.cluster.results.proto.MergeRequest;
import io.spinecut.cluster.results.proto.PutRequest;
import io.spinecut.cluster.results.proto.ResultsGrpc;
import io.spinecut.cluster.rpc.Channels;
import io.spinecut.cluster.rpc.Replies;
import io.spinecut.cluster.rpc.RpcErrors;
import io.spinecut.cluster.storage.Concurrency;
import io.spinecut.cluster.storage.FileName;
import io.spinecut.cluster.storage.Holdings;
import io.spinecut.cluster.storage.WorkerStore;
import io.spinecut.cluster.storage.proto.Holding;
import io.spinecut.cluster.storage.proto.Target;
import io.spinecut.query.wire.Wire;
import io.spinecut.results.store.Merge;
import io.spinecut.results.store.Run;
import io.spinecut.results.store.Shelf;
import io.spinecut.results.store.Sieve;
import io.spinecut.tree.memory.Heap;
import io.spinecut.tree.memory.MemoryUse;
import io.spinecut.tree.memory.Room;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** A worker's part in results: it keeps their files, and merges their runs. */
public final class ResultWorker implements Keeping, BindableService, AutoCloseable {
  private static final long MERGE_BYTES = 32 << 20;

  private final WorkerStore store;
  private final ResultSpace space;
  private final Shelves shelves;
  private final ExecutorService mergers;

  /** A reply waits outside the heap until its caller reads it, and the JVM limits that as well. */
  private final WaitingLine replies = new WaitingLine(MemoryUse.RESULT_REPLIES.room());

  private final Room merging = MemoryUse.RESULT_MERGES.room();

  /** The channels must not give way to queries: tasks wait for what goes through them. */
  public ResultWorker(WorkerStore store, Channels channels, int threads) {
    this.store = store;
    space = new ResultSpace(store, ResultSettings.fromSystemProperties().userBytes());
    shelves = new Shelves(channels::get, store.diskId(), this);
    mergers =
        Executors.newFixedThreadPool(
            Math.clamp(merging.size() / MERGE_BYTES, 1, threads),
            Thread.ofPlatform().daemon().name("merge-", 0).factory());
  }

  public Shelf.Opener shelves() {
    return Sieve.or(shelves);
  }

  /** For an engine that reaches even its own worker's files by calling it. */
  public static Shelf.Opener shelvesBeside(long ownDisk, Channels channels) {
    return Sieve.or(new Shelves(channels::get, ownDisk, null));
  }

  @Override
  public void put(PutRequest request) {
    FileName file = FileName.parse(request.getFile());
    space.requireRoom(request.getUpload(), file.length());
    Target target = Holdings.target(request.getDisk(), Holdings.drafts(request.getUpload()));
    if (ResultSpace.isOfBuild(request.getUpload())) {
      store.writeUnsynced(target, file, request.getContent()::writeTo);
    } else {
      store.write(target, file, request.getContent()::writeTo);
    }
  }

  @Override
  public byte[] get(GetRequest request) {
    Holding holding = Holdings.drafts(request.getUpload());
    FileName file = FileName.parse(request.getFile());
    if (request.getDoubted()) {
      var _ = store.check(holding, file, _ -> {});
    }
    return store.read(holding, file, request.getOffset(), request.getLength());
  }

  @Override
  public byte[] merge(MergeRequest request) {
    Shelf shelf = shelves.open(request.getShelf().toByteArray());
    Merge merge = Wire.decode(request.getMerge().toByteArray(), Merge::read);
    try {
      Run run = CompletableFuture.supplyAsync(() -> run(merge, shelf), mergers).join();
      return Wire.encode(run::write);
    } catch (CompletionException e) {
      throw RpcErrors.fromStatus(e);
    }
  }

  private Run run(Merge merge, Shelf shelf) {
    try (var _ = merging.enter(MERGE_BYTES)) {
      return Heap.within(() -> merge.run(shelf));
    } catch (InterruptedException e) {
      throw Concurrency.interrupted();
    }
  }

  @Override
  public ServerServiceDefinition bindService() {
    return ResultsGrpc.bindService(
        new ResultsGrpc.AsyncService() {
          @Override
          public void put(PutRequest request, StreamObserver<Bytes> reply) {
            Replies.unary(
                reply,
                () -> {
                  ResultWorker.this.put(request);
                  return Bytes.getDefaultInstance();
                });
          }

          @Override
          public void get(GetRequest request, StreamObserver<Bytes> reply) {
            Replies.unary(
                reply,
                () -> {
                  Room.Place place = replies.enter(request.getLength());
                  var call = (ServerCallStreamObserver<Bytes>) reply;
                  call.setOnCloseHandler(place::close);
                  call.setOnCancelHandler(place::close);
                  return wrap(ResultWorker.this.get(request));
                });
          }

          @Override
          public void ping(Bytes request, StreamObserver<Bytes> reply) {
            Replies.unary(reply, Bytes::getDefaultInstance);
          }

          @Override
          public void merge(MergeRequest request, StreamObserver<Bytes> reply) {
            Replies.unary(reply, () -> wrap(ResultWorker.this.merge(request)));
          }
        });
  }

  private static Bytes wrap(byte[] data) {
    return Bytes.newBuilder().setData(UnsafeByteOperations.unsafeWrap(data)).build();
  }

  @Override
  public void close() {
    mergers.shutdownNow();
  }
}
