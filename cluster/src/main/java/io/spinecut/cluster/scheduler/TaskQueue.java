package io.spinecut.cluster.scheduler;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Which task a worker starts next. It has no thread or clock, and its caller makes one call at a
 * time.
 *
 * <p>Calls are served in the order of their queries' starts. Every worker sees the same order, so
 * equal queries finish one after another instead of all late. There are three exceptions. A new
 * call runs one task at once, to learn what its tasks cost. A call with next to nothing left goes
 * first. And a call that has had much time and needs much more counts as having started later, in
 * proportion, so that short queries overtake it and yet its turn always comes. An estimate alone
 * never sets a call back: one task that met a pause would, and nothing would then correct it.
 *
 * <p>A task can't be preempted. So while every thread is held by a long task, one more may run the
 * tasks of calls that aren't known to be long.
 */
final class TaskQueue<C> {
  static final long LONG_TASK_NANOS = 20_000_000;
  private static final long LITTLE_WORK_NANOS = 5_000_000;
  private static final long MUCH_WORK_NANOS = 1_000_000_000;
  private static final long MUCH_SPENT_NANOS = 500_000_000;
  private static final long DEFERRAL_NANOS = 200_000_000;
  private static final int WEIGHT_OF_WORK = 10;

  /** One call's tasks, which start in order, the deferred ones last. */
  static final class Entry<C> {
    final C call;

    /** While this is set, none of its tasks starts. */
    boolean held;

    private final int tasks;
    private final long sinceNanos;
    private final BitSet own = new BitSet();
    private final BitSet deferred = new BitSet();
    private volatile boolean urgent;
    private int started;
    private int ended;
    private long spentNanos;
    private long firstStartNanos;

    private Entry(C call, int tasks, long sinceNanos) {
      this.call = call;
      this.tasks = tasks;
      this.sinceNanos = sinceNanos;
      own.set(0, tasks);
    }

    /** Another worker has this task too. */
    void defer(int task) {
      if (own.get(task)) {
        own.clear(task);
        deferred.set(task);
      }
      urgent = own.isEmpty();
    }

    /**
     * Whether any result may be the last that the query needs from here, though more tasks are
     * left. Any thread may ask.
     */
    boolean isUrgent() {
      return urgent;
    }

    private int start() {
      BitSet from = own.isEmpty() ? deferred : own;
      int task = from.nextSetBit(0);
      from.clear(task);
      urgent |= own.isEmpty() && !deferred.isEmpty();
      started++;
      return task;
    }

    private long taskNanos(long now) {
      return ended > 0 ? spentNanos / ended : started > 0 ? now - firstStartNanos : 0;
    }
  }

  record Turn<C>(Entry<C> entry, int task, long startNanos) {}

  private final int threads;
  private final List<Entry<C>> waiting = new ArrayList<>();
  private final List<Turn<C>> running = new ArrayList<>();
  private long movedNanos;

  TaskQueue(int threads) {
    this.threads = threads;
  }

  /** {@code tasks} is at least 1. */
  Entry<C> add(C call, int tasks, long sinceNanos) {
    Entry<C> entry = new Entry<>(call, tasks, sinceNanos);
    waiting.add(entry);
    return entry;
  }

  /** Drops the tasks that have not started. */
  void remove(Entry<C> entry) {
    waiting.remove(entry);
  }

  /** The task to start now, if any may. */
  @Nullable Turn<C> next(long now) {
    if (!hasThread(now)) {
      return null;
    }
    boolean onlyShort = isFull();
    Entry<C> best = null;
    double bestRank = Double.POSITIVE_INFINITY;
    for (Entry<C> entry : waiting) {
      double rank = rank(entry, now);
      if (!entry.held
          && (best == null || rank < bestRank)
          && !(onlyShort && entry.taskNanos(now) >= LONG_TASK_NANOS)) {
        best = entry;
        bestRank = rank;
      }
    }
    if (best == null) {
      return null;
    }
    if (best.started == 0) {
      best.firstStartNanos = now;
    }
    Turn<C> turn = new Turn<>(best, best.start(), now);
    if (best.started == best.tasks) {
      waiting.remove(best);
    }
    if (running.isEmpty()) {
      movedNanos = now;
    }
    running.add(turn);
    return turn;
  }

  void ended(Turn<C> turn, long now) {
    running.remove(turn);
    movedNanos = now;
    turn.entry.ended++;
    turn.entry.spentNanos += now - turn.startNanos;
  }

  boolean isFull() {
    return running.size() >= threads;
  }

  /** Whether {@link #next} is worth asking. */
  boolean mayStartAnother(long now) {
    return !waiting.isEmpty() && hasThread(now);
  }

  private boolean hasThread(long now) {
    return running.size() < threads || (running.size() == threads && isHeldByLongTasks(now));
  }

  /** See {@link Batch}. */
  boolean isBusyBeside(Entry<C> entry) {
    return waiting.size() > (waiting.contains(entry) ? 1 : 0);
  }

  /** See {@link Batch}. */
  long stalledNanos(Entry<C> entry, long now) {
    for (Turn<C> turn : running) {
      if (turn.entry.equals(entry)) {
        return now - turn.startNanos;
      }
    }
    return running.isEmpty() ? 0 : now - movedNanos;
  }

  private double rank(Entry<C> entry, long now) {
    if (entry.own.isEmpty()) {
      return entry.sinceNanos - now + DEFERRAL_NANOS;
    }
    double work = (double) entry.taskNanos(now) * (entry.tasks - entry.started) / threads;
    if (work <= LITTLE_WORK_NANOS) {
      return Double.NEGATIVE_INFINITY;
    }
    double excess =
        Math.min(work - MUCH_WORK_NANOS, (double) entry.spentNanos / threads - MUCH_SPENT_NANOS);
    return (entry.sinceNanos - now) + WEIGHT_OF_WORK * Math.max(0, excess);
  }

  private boolean isHeldByLongTasks(long now) {
    for (Turn<C> turn : running) {
      if (Math.max(now - turn.startNanos, turn.entry.taskNanos(now)) < LONG_TASK_NANOS) {
        return false;
      }
    }
    return true;
  }
}
