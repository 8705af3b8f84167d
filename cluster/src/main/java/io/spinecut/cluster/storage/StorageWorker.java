package io.spinecut.cluster.storage;

import io.spinecut.cluster.scheduler.Network;
import io.spinecut.cluster.storage.proto.FillRequest;
import io.spinecut.cluster.storage.proto.Holding;
import io.spinecut.cluster.storage.proto.Inventory;
import io.spinecut.cluster.storage.proto.InventoryRequest;
import io.spinecut.cluster.storage.proto.Target;
import io.spinecut.tree.error.SpinecutException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A worker's side of {@link StorageService}. */
public final class StorageWorker implements StorageService {
  private final WorkerStore store;
  private final Copies copies;
  private final Concurrency concurrency;
  private final DrainFence fence;

  public StorageWorker(WorkerStore store, Network network, Concurrency concurrency) {
    this.store = store;
    this.copies = new Copies(network);
    this.concurrency = concurrency;
    this.fence = new DrainFence(store, concurrency);
  }

  @Override
  public byte[] read(Holding holding, FileName file, long offset) {
    return store.read(holding, file, offset, BLOCK_BYTES);
  }

  @Override
  public void check(Holding holding, FileName file) {
    store.check(holding, file, _ -> {});
  }

  @Override
  public void write(Target target, FileName file, byte[] content) {
    store.write(target, file, out -> out.write(content));
  }

  @Override
  public void fill(FillRequest request) {
    Target target = request.getTarget();
    List<FileName> files = request.getFilesList().stream().map(FileName::parse).toList();
    Throttle throttle = new Throttle(concurrency, request.getBytesPerSecond());
    @Nullable SpinecutException unreadable = null;
    for (FileName file : store.missing(target, files)) {
      try {
        copies.firstIntact(
            file,
            request.getSourcesList(),
            source -> {
              store.write(target, file, out -> copies.transfer(file, source, out, throttle::spend));
              return source;
            });
      } catch (SpinecutException e) {
        // One file with no good copy must not keep the others at too few.
        if (!e.code().equals("NO_SOURCE") || !store.acceptsData()) {
          throw e;
        }
        unreadable = e;
      }
    }
    if (unreadable != null) {
      throw unreadable;
    }
    if (request.getExact()) {
      store.retain(target, Set.copyOf(files));
    }
  }

  @Override
  public List<FileName> list(Holding holding) {
    return store.files(holding);
  }

  @Override
  public Inventory inventory(InventoryRequest request) {
    fence.hear(request);
    return holdings(request).toBuilder().setWorkerList(store.workerList().answer(request)).build();
  }

  private Inventory holdings(InventoryRequest request) {
    Set<String> only =
        Set.copyOf(
            request.getDraftsOnly() ? request.getConversionsList() : request.getOnlyUploadsList());
    Predicate<Holding> isWanted =
        it ->
            only.contains(it.getUpload())
                || (request.getDraftsOnly() ? Holdings.isDrafts(it) : only.isEmpty());
    return Fingerprints.abridge(
        store.inventory(
            all -> InventoryPages.select(all.stream().filter(isWanted).toList(), request)),
        request);
  }

  @Override
  public void drop(List<Target> targets) {
    @Nullable SpinecutException failure = null;
    for (Target target : targets) {
      try {
        store.drop(target);
      } catch (SpinecutException e) {
        failure = e;
      }
    }
    if (failure != null) {
      throw failure;
    }
  }

  /** Reads every file once, and sets aside those that are corrupt. The healer replaces them. */
  public void scrub(long bytesPerSecond) {
    store.mendLabel();
    Throttle throttle = new Throttle(concurrency, bytesPerSecond);
    List<Holding> holdings = new ArrayList<>(store.holdings());
    // It starts anywhere, so that a worker that restarts often still gets to every file.
    Collections.rotate(holdings, Long.hashCode(concurrency.nanoTime()));
    for (Holding holding : holdings) {
      for (FileName file : store.filesByName(holding)) {
        try {
          store.scrub(holding, file, throttle::spend);
        } catch (SpinecutException e) {
          // The store has recorded a file that can't be opened.
          if (e.code().equals("SHUTTING_DOWN")) {
            throw e;
          }
        }
      }
    }
  }
}
