package io.spinecut.query;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.spinecut.tree.Chunk;
import io.spinecut.tree.disk.DiskUse;
import io.spinecut.tree.disk.ReadPlan;
import io.spinecut.tree.disk.Transit;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a worker's disk busy with what its next tasks will read. It does nothing for a call until
 * one of its tasks has had to wait for the disk. From then on a few threads each take one of the
 * call's chunks, and {@linkplain TaskRunner#planReads plan its reads} and wait for them.
 *
 * <p>No task waits for these threads or depends on what they do. If they are wrong, fail or hang,
 * the task reads for itself.
 */
public final class ReadAhead {
  /** Opening a chunk or asking a filter waits for one request at a time. So many fill a queue. */
  private static final int THREADS = 8;

  /** With so much read for tasks that have yet to end, no further chunk is begun. */
  private static final long MOST_LEAD_BYTES = 64 << 20;

  /** The tasks of one call, in the order in which they will start. */
  public interface Tasks {
    int size();

    /** Shows a task's chunk and input to the reader, or nothing if it has none to read ahead. */
    void open(int task, BiConsumer<Chunk, byte[]> reader);
  }

  private final TaskRunner runner;
  private final Executor threads;

  /** The threads end when they have been idle for a while, so there is nothing to close. */
  public ReadAhead(TaskRunner runner) {
    this(runner, newPool());
  }

  public ReadAhead(TaskRunner runner, Executor threads) {
    this.runner = runner;
    this.threads = threads;
  }

  private static Executor newPool() {
    var pool =
        new ThreadPoolExecutor(
            THREADS,
            THREADS,
            30,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("read-ahead-", 0).daemon().factory());
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }

  /** {@code isOver} says when no more of the tasks will run. */
  public Call begin(byte[] shared, Tasks tasks, BooleanSupplier isOver) {
    return new Call(shared, tasks, isOver);
  }

  /** Some tasks of one superstep. */
  public final class Call {
    private final byte[] shared;
    private final Tasks tasks;
    private final BooleanSupplier isOver;
    private final DiskUse disk = new DiskUse(this::wake, this::learned);

    /** The tasks that have ended, or that a thread has taken. */
    private final BitSet taken = new BitSet();

    private final BitSet ended = new BitSet();

    /** What has been read for the tasks that have yet to end. */
    private final Map<Integer, List<ReadPlan>> plans = new HashMap<>();

    /** Null until a task has had to wait. */
    private @Nullable Transit transit;

    private long lead;
    private int busyThreads;

    /** So many misses show that the plans were made on too little knowledge. */
    private long tolerableMisses;

    private Call(byte[] shared, Tasks tasks, BooleanSupplier isOver) {
      this.shared = shared;
      this.tasks = tasks;
      this.isOver = isOver;
    }

    /** Runs one of the tasks on this thread. */
    public <T> T run(int task, Supplier<T> work) {
      try {
        return disk.inTask(work);
      } finally {
        for (ReadPlan plan : end(task)) {
          requireNonNull(transit).pass(plan.bytes(), plan::drop);
        }
      }
    }

    /** Returns what was read for the task. */
    private synchronized List<ReadPlan> end(int task) {
      ended.set(task);
      taken.set(task);
      if (transit == null) {
        return List.of();
      }
      List<ReadPlan> used = requireNonNullElse(plans.remove(task), List.of());
      used.forEach(plan -> lead -= plan.bytes());
      wake();
      return used;
    }

    /** Plans are made again ever less often, since some reads can't be foreseen. */
    private synchronized void learned() {
      if (disk.misses() >= tolerableMisses) {
        tolerableMisses = 3 * disk.misses() + 1;
        taken.and(ended);
        wake();
      }
    }

    private synchronized void wake() {
      transit = transit != null ? transit : new Transit();
      while (busyThreads < THREADS && lead < MOST_LEAD_BYTES && !isOver.getAsBoolean()) {
        int task = taken.nextClearBit(0);
        if (task >= tasks.size()) {
          return;
        }
        taken.set(task);
        busyThreads++;
        threads.execute(() -> readFor(task));
      }
    }

    private void readFor(int task) {
      try {
        disk.ahead(() -> {
          if (isWanted(task)) {
            tasks.open(task, (chunk, input) -> readFor(task, chunk, input));
          }
        });
      } catch (RuntimeException | VirtualMachineError e) {
        // The task will meet the same damage or shortage, if it is real, and report it.
      } finally {
        release();
      }
    }

    private void readFor(int task, Chunk chunk, byte[] input) {
      ReadPlan plan = new ReadPlan(chunk.pages(), () -> !isWanted(task));
      runner.planReads(shared, chunk, input, plan);
      plan.read();
      note(task, plan);
    }

    private synchronized boolean isWanted(int task) {
      return !ended.get(task) && !isOver.getAsBoolean();
    }

    private synchronized void note(int task, ReadPlan plan) {
      if (!ended.get(task) && plan.bytes() > 0) {
        plans.computeIfAbsent(task, _ -> new ArrayList<>()).add(plan);
        lead += plan.bytes();
      }
    }

    private synchronized void release() {
      busyThreads--;
      wake();
    }
  }
}
