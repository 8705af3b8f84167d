package io.spinecut.cluster.storage;

import java.time.Duration;

/** Decides when a worker reads all of its files: after a rest, or once its disk shows trouble. */
public final class Scrubs {
  private final WorkerStore store;
  private final StorageWorker files;
  private final StorageSettings settings;
  private final Concurrency concurrency;
  private long dueNanos;
  private long faultsSeen;

  public Scrubs(
      WorkerStore store, StorageWorker files, StorageSettings settings, Concurrency concurrency) {
    this.store = store;
    this.files = files;
    this.settings = settings;
    this.concurrency = concurrency;
    this.dueNanos = concurrency.nanoTime();
  }

  /** Call it from one thread, with the shortest rest between calls. */
  public void tick() {
    if (store.acceptsData()) {
      store.probe();
    }
    long start = concurrency.nanoTime();
    if (start - dueNanos < 0 && store.faults() == faultsSeen) {
      return;
    }
    files.scrub(settings.scrubBytesPerSecond());
    faultsSeen = store.faults();
    long end = concurrency.nanoTime();
    dueNanos = end + settings.scrubRest(Duration.ofNanos(end - start)).toNanos();
  }
}
