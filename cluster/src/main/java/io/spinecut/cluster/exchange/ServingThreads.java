package io.spinecut.cluster.exchange;

import io.spinecut.cluster.storage.Chore;
import io.spinecut.query.exchange.LostInput;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/**
 * The threads on which a holder reads its runs for others. Its readers wait for as long as it
 * answers pings, so it has to say itself when a read hangs. A thread that is merely slow uses the
 * processor now and then, and one that waits for a hung disk doesn't.
 */
final class ServingThreads implements AutoCloseable {
  /** Looks are counted instead of time, since the whole process may have stood still. */
  private static final int LOOKS = 5;

  private static final class Read {
    final CompletableFuture<byte[]> table = new CompletableFuture<>();
    long cpuNanos;
    int looks;

    boolean hangs(Thread thread) {
      long before = cpuNanos;
      cpuNanos = ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId());
      looks = cpuNanos == before ? looks + 1 : 0;
      return looks >= LOOKS;
    }

    void giveUp() {
      table.completeExceptionally(LostInput.error("reading the groups hangs on this worker"));
    }
  }

  private final int threads;
  private final ExecutorService pool;
  private final Set<Read> waiting = ConcurrentHashMap.newKeySet();
  private final Map<Read, Thread> running = new ConcurrentHashMap<>();
  private final Chore watch;

  ServingThreads(int threads, Duration patience) {
    this.threads = threads;
    pool =
        Executors.newFixedThreadPool(
            threads, Thread.ofPlatform().daemon().name("runs-", 0).factory());
    Duration interval = patience.dividedBy(LOOKS);
    watch = new Chore("hung-runs", interval, interval, this::look);
  }

  /** Fails with {@link LostInput#error} if the read hangs, or all those before it in line do. */
  CompletableFuture<byte[]> read(Supplier<byte[]> work) {
    Read read = new Read();
    waiting.add(read);
    pool.execute(() -> {
      if (waiting.remove(read)) {
        run(work, read);
      }
    });
    return read.table;
  }

  private void run(Supplier<byte[]> work, Read read) {
    running.put(read, Thread.currentThread());
    try {
      read.table.complete(work.get());
    } catch (RuntimeException | Error e) {
      read.table.completeExceptionally(e);
    } finally {
      running.remove(read);
    }
  }

  private void look() {
    int hung = 0;
    for (var each : running.entrySet()) {
      if (each.getKey().hangs(each.getValue())) {
        each.getKey().giveUp();
        hung++;
      }
    }
    if (hung >= threads) {
      List.copyOf(waiting).stream().filter(waiting::remove).forEach(Read::giveUp);
    }
  }

  @Override
  public void close() {
    watch.close();
    pool.shutdown();
  }
}
