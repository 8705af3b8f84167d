package io.spinecut.cluster.node;

import io.grpc.BindableService;
import io.grpc.Channel;
import io.grpc.ClientInterceptors;
import io.grpc.ServerInterceptors;
import io.spinecut.cluster.backup.BucketWorker;
import io.spinecut.cluster.derive.RoundsWorker;
import io.spinecut.cluster.ingest.BackgroundThreads;
import io.spinecut.cluster.ingest.FetchEndpoint;
import io.spinecut.cluster.ingest.FetchWorker;
import io.spinecut.cluster.ingest.IngestEndpoint;
import io.spinecut.cluster.ingest.IngestWorker;
import io.spinecut.cluster.ingest.RemoteIngest;
import io.spinecut.cluster.remote.BackupStore;
import io.spinecut.cluster.remote.RemoteFiles;
import io.spinecut.cluster.rpc.Channels;
import io.spinecut.cluster.scheduler.RightOfWay;
import io.spinecut.cluster.storage.Chore;
import io.spinecut.cluster.storage.Concurrency;
import io.spinecut.cluster.storage.LocalDisk;
import io.spinecut.cluster.storage.RemoteStorage;
import io.spinecut.cluster.storage.Scrubs;
import io.spinecut.cluster.storage.StorageEndpoint;
import io.spinecut.cluster.storage.StorageSettings;
import io.spinecut.cluster.storage.StorageWorker;
import io.spinecut.cluster.storage.WorkerStore;
import io.spinecut.results.store.Shelf;
import io.spinecut.tree.TileLimits;
import io.spinecut.tree.memory.HeapShare;
import io.spinecut.tree.memory.MemoryUse;
import io.spinecut.tree.write.TokenSink;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** A worker's files, the services that reach them, and the scrub. */
public final class WorkerStorage implements AutoCloseable {
  /** Three ordinary slices with their working memory. More would only wait, and grow the heap. */
  private static final long SLICE_BYTES_PER_CORE = 80 << 20;

  /** A thread that fetches holds a slice. */
  private static final long HEAP_BYTES_PER_READER = 16 << 20;

  private final WorkerStore store;
  private final List<BindableService> services;
  private final Chore scrub;
  private final Function<Shelf.Opener, BindableService> rounds;

  private WorkerStorage(
      Path folder,
      Path sources,
      Channels channels,
      StorageSettings settings,
      RightOfWay rightOfWay,
      BooleanSupplier warming) {
    SecureRandom random = new SecureRandom();
    try {
      store = WorkerStore.open(new LocalDisk(folder), random, settings.reserveBytes());
    } catch (IOException e) {
      throw new UncheckedIOException("cannot open " + folder, e);
    }
    Function<String, Channel> peers =
        address -> ClientInterceptors.intercept(channels.get(address), rightOfWay);
    var files =
        new StorageWorker(
            store,
            address ->
                new RemoteStorage(
                    peers.apply(address), settings.callTimeout(), /* givesWay= */ true),
            Concurrency.system());
    Runtime runtime = Runtime.getRuntime();
    int threads =
        Math.clamp(
            HeapShare.TOKENIZERS.bytes() / TokenSink.HEAP_BYTES, 1, runtime.availableProcessors());
    var compute = new BackgroundThreads(threads, rightOfWay::giveWay, rightOfWay::isBuildStarved);
    var ingest =
        new IngestWorker(
            store,
            files,
            address -> new RemoteIngest(peers.apply(address), settings.callTimeout()),
            compute,
            TileLimits.DEFAULT);
    long memoryBytes =
        Math.min(MemoryUse.SLICES.limit(), SLICE_BYTES_PER_CORE * runtime.availableProcessors());
    var endpoint = new IngestEndpoint(ingest, memoryBytes);
    rounds = shelves -> new RoundsWorker(ingest, endpoint, compute, rightOfWay, shelves);
    var slices = ServerInterceptors.intercept(endpoint, rightOfWay);
    int readers = Math.clamp(HeapShare.FETCHERS.bytes() / HEAP_BYTES_PER_READER, 1, 2 * threads);
    var fetcher =
        new FetchWorker(
            new RemoteFiles(sources, settings.callTimeout().multipliedBy(2)),
            ingest,
            new BackgroundThreads(readers, rightOfWay::giveWay));
    services =
        List.of(
            new StorageEndpoint(files, warming, rightOfWay::giveWay),
            () -> slices,
            new FetchEndpoint(fetcher),
            new BucketWorker(
                new BackupStore(sources, settings.callTimeout()), files, rightOfWay::giveWay));
    var scrubs = new Scrubs(store, files, settings, Concurrency.system());
    scrub = new Chore("scrub", settings.scrubInterval(), settings.scrubInterval(), scrubs::tick);
  }

  /**
   * Opens the folder, which holds nothing else. {@code sources} is the file of settings for
   * fetching. The channels should carry no queries.
   */
  public static WorkerStorage start(
      Path folder,
      Path sources,
      Channels channels,
      StorageSettings settings,
      RightOfWay rightOfWay,
      BooleanSupplier warming) {
    return new WorkerStorage(folder, sources, channels, settings, rightOfWay, warming);
  }

  public WorkerStore store() {
    return store;
  }

  /** What the worker's RPC server must serve. */
  public List<BindableService> services() {
    return services;
  }

  /** The service that makes documents from rows on these shelves. */
  BindableService rounds(Shelf.Opener shelves) {
    return rounds.apply(shelves);
  }

  @Override
  public void close() {
    scrub.close();
    store.close();
  }
}
