package io.spinecut.tree.disk;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What some tasks, and the threads that read ahead of them, have asked of the disk. A thread that
 * works for one has exactly the bytes read that it wants. Any other, such as an export's, goes
 * through most of a file, and is left to the kernel's readahead.
 */
public final class DiskUse {
  /**
   * @param waitedNanos by the tasks themselves
   */
  public record Counts(long bytes, long requests, long waitedNanos) {
    public static final Counts NONE = new Counts(0, 0, 0);

    public Counts plus(Counts other) {
      return other == NONE
          ? this
          : new Counts(
              bytes + other.bytes, requests + other.requests, waitedNanos + other.waitedNanos);
    }
  }

  /** A thread that has other work for its core while it waits for the disk. */
  public interface Waiter {
    void setWaiting(boolean isWaiting);
  }

  private record Reader(DiskUse use, boolean isTask) {}

  private static final ThreadLocal<@Nullable Reader> OF_THREAD = new ThreadLocal<>();

  private final Reader task = new Reader(this, true);
  private final Runnable whenCold;
  private final Runnable whenLearned;
  private final AtomicLong bytes = new AtomicLong();
  private final AtomicLong requests = new AtomicLong();
  private final AtomicLong waitedNanos = new AtomicLong();
  private final AtomicLong misses = new AtomicLong();
  private volatile boolean cold;

  /** How long the synopses and the index were of the chunk that was opened last. */
  private volatile long endBytes = Long.BYTES;

  /**
   * @param whenCold is run by the first task that has to wait, before it does
   * @param whenLearned is run for {@link #learned}
   */
  public DiskUse(Runnable whenCold, Runnable whenLearned) {
    this.whenCold = whenCold;
    this.whenLearned = whenLearned;
  }

  /** That of the task which this thread is running, if any of its kind has had to wait. */
  public static @Nullable DiskUse ifCold() {
    return OF_THREAD.get() instanceof Reader(DiskUse use, boolean isTask) && isTask && use.cold
        ? use
        : null;
  }

  public <T> T inTask(Supplier<T> work) {
    return during(task, work);
  }

  public void ahead(Runnable work) {
    var _ =
        during(
            new Reader(this, false),
            () -> {
              work.run();
              return true;
            });
  }

  private static <T> T during(Reader reader, Supplier<T> work) {
    OF_THREAD.set(reader);
    try {
      return work.get();
    } finally {
      OF_THREAD.set(null);
    }
  }

  /** Says that a task has found out more about what its kind reads. */
  public void learned() {
    whenLearned.run();
  }

  /** How often a task has wanted bytes that nobody had asked for. */
  public long misses() {
    return misses.get();
  }

  /** What has been counted since this was last called. */
  public Counts take() {
    return new Counts(bytes.getAndSet(0), requests.getAndSet(0), waitedNanos.getAndSet(0));
  }

  /** Brings in bytes that this thread is about to read, and that aren't in memory. */
  public static void fetch(Pages pages, long offset, long length) {
    if (!(OF_THREAD.get() instanceof Reader(DiskUse use, boolean isTask))) {
      return;
    }
    long start = System.nanoTime();
    if (request(pages, offset, length) && isTask) {
      use.misses.incrementAndGet();
    }
    if (isTask && !use.cold) {
      use.cold = true;
      use.whenCold.run();
    }
    Waiter waiter = Thread.currentThread() instanceof Waiter own ? own : _ -> {};
    waiter.setWaiting(true);
    try {
      pages.await(offset, length);
    } finally {
      waiter.setWaiting(false);
    }
    if (isTask) {
      use.waitedNanos.addAndGet(System.nanoTime() - start);
    }
  }

  /** Brings in the end of a file. Neighbouring chunks are alike, so one request mostly opens it. */
  public static void fetchEnd(Pages pages, long size) {
    if (OF_THREAD.get() instanceof Reader(DiskUse use, _)) {
      long length = Math.min(size, use.endBytes);
      fetch(pages, size - length, length);
    }
  }

  /** Says how much of a chunk's end it takes to open all of its tiles. */
  public static void noteEnd(long length) {
    if (OF_THREAD.get() instanceof Reader(DiskUse use, _)) {
      use.endBytes = Math.clamp(length, Long.BYTES, MappedPages.REQUEST_BYTES);
    }
  }

  /** Returns false if the pages were on their way already. */
  static boolean request(Pages pages, long offset, long length) {
    long read = pages.request(offset, length);
    if (OF_THREAD.get() instanceof Reader(DiskUse use, _)) {
      use.bytes.addAndGet(read);
      use.requests.addAndGet(Math.ceilDiv(read, MappedPages.REQUEST_BYTES));
    }
    return read > 0;
  }
}
