package io.spinecut.cluster.scheduler;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Which task a worker starts next. It has no thread or clock, and its caller makes one call at a
 * time.
 *
 * <p>A user who has had more than his share goes after all others: see {@link Usage}. Otherwise
 * calls are served in the order of their queries' starts. Every worker sees the same order, so
 * equal queries finish one after another instead of all late. There are three exceptions. A new
 * call runs one task at once, to learn what its tasks cost. A call with next to nothing left goes
 * first, and then the light ones, which together delay the others little. And a call that has had
 * much time and needs much more counts as having started later, in proportion, so that short
 * queries overtake it and yet its turn always comes. An estimate alone never sets a call back: one
 * task that met a pause would, and nothing would then correct it.
 *
 * <p>None of that may starve a call. Once others have passed the oldest for a second, it gets a
 * fifth of the worker, whoever its user is.
 *
 * <p>A task can't be preempted. So while every thread is held by a long task, a few more may run
 * the tasks of calls that aren't known to be long. And a task that waits for the disk lends its
 * place to calls whose data is in memory. One that waits for other workers lends it to any call.
 */
final class TaskQueue<C> {
  static final long LONG_TASK_NANOS = 20_000_000;
  private static final long LITTLE_WORK_NANOS = 5_000_000;
  private static final long LIGHT_WORK_NANOS = 30_000_000;
  private static final long LIGHT_LEAD_NANOS = 60_000_000_000L;
  private static final long MUCH_WORK_NANOS = 1_000_000_000;
  private static final long MUCH_SPENT_NANOS = 500_000_000;
  private static final long DEFERRAL_NANOS = 200_000_000;
  private static final int WEIGHT_OF_WORK = 10;
  private static final long FREE_PASSING_NANOS = 1_000_000_000;

  /** A new call gets this much at once. Its first task runs on cold caches, and says little. */
  private static final long TRIAL_NANOS = 2_000_000;

  /** A turn of the oldest call makes up for this many times as much of others'. */
  private static final int WEIGHT_OF_OLDEST = 4;

  /** A thread takes about this much work at once, so that quick tasks share the cost of a turn. */
  static final long TURN_NANOS = 500_000;

  /** A task that waits keeps its memory, so only a few places are lent. */
  private static final int MOST_LENT = 3;

  private static final long FORGETTING_NANOS = 10_000_000_000L;

  /** One call's tasks, which start in order, the deferred ones last. */
  static final class Entry<C> {
    final C call;

    /** While this is set, none of its tasks starts. */
    boolean held;

    private final Usage user;
    private final int tasks;
    private final long sinceNanos;
    private final BitSet own = new BitSet();
    private final BitSet deferred = new BitSet();
    private volatile boolean urgent;
    private boolean dropped;
    private int started;
    private int ended;
    private long spentNanos;
    private long firstStartNanos;
    private long firstTaskNanos;
    private int reading;
    private long readingSinceNanos;
    private long readNanos;

    private Entry(C call, Usage user, int tasks, long sinceNanos) {
      this.call = call;
      this.user = user;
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

    private Turn<C> start(int threads, Claim claim, long now, long sharedNanos) {
      BitSet from = own.isEmpty() ? deferred : own;
      int task = from.nextSetBit(0);
      // Turns shrink toward the end, so that the threads end together.
      long wanted =
          ended == 0 || own.isEmpty()
              ? 1
              : Math.min(TURN_NANOS / (1 + taskNanos(now)), (tasks - started) / (2 * threads));
      int count = Math.clamp(wanted, 1, from.nextClearBit(task) - task);
      from.clear(task, task + count);
      urgent |= own.isEmpty() && !deferred.isEmpty();
      if (started == 0) {
        firstStartNanos = now;
      }
      started += count;
      return new Turn<>(this, task, count, claim, now, sharedNanos);
    }

    private void giveBack(int from, int to) {
      own.set(from, to);
      started -= to - from;
    }

    /** See {@link Batch}. */
    boolean isCold(long now) {
      return 2 * (readNanos + reading * (now - readingSinceNanos)) > spentNanos;
    }

    private boolean isLight(int threads) {
      long each = ended > 1 ? (spentNanos - firstTaskNanos) / (ended - 1) : spentNanos;
      return ended > 0 && (spentNanos < TRIAL_NANOS || each * tasks <= LIGHT_WORK_NANOS * threads);
    }

    private boolean isLong(long now) {
      return taskNanos(now) >= LONG_TASK_NANOS;
    }

    private long taskNanos(long now) {
      return ended > 0 ? spentNanos / ended : started > 0 ? now - firstStartNanos : 0;
    }
  }

  /** Why a call has a turn. */
  enum Claim {
    OLDEST,
    PASSES_THE_OLDEST,
    /** Its user isn't charged, or his short queries would wait for as long as this one runs. */
    OWED
  }

  /** {@code count} tasks from {@code task} on, for one thread. */
  record Turn<C>(
      Entry<C> entry, int task, int count, Claim claim, long startNanos, long sharedAtStart) {}

  private final int threads;
  private final List<Entry<C>> waiting = new ArrayList<>();
  private final List<Turn<C>> running = new ArrayList<>();
  private final Map<String, Usage> users = new HashMap<>();

  /** How many of the running turns wait for the disk. */
  private int reading;

  /** How many wait for other workers. */
  private int fetching;

  /** The time that a turn which had always run would have lost to turns beyond the threads. */
  private long sharedNanos;

  private long sharedUntilNanos;
  private long movedNanos;
  private long forgotNanos;

  /** The worker's time that went to calls which passed the oldest, and isn't made up for. */
  private long passedNanos;

  TaskQueue(int threads) {
    this.threads = threads;
  }

  /** How many turns may run at once, with those that wait. */
  int mostTurns() {
    return threads + MOST_LENT;
  }

  /** A running task begins to wait for the disk, or has ended that. */
  void setReading(Entry<C> entry, boolean isReading, long now) {
    entry.readNanos += entry.reading * (now - entry.readingSinceNanos);
    entry.readingSinceNanos = now;
    entry.reading += isReading ? 1 : -1;
    reading += isReading ? 1 : -1;
  }

  /** A running task begins to wait for other workers, or has ended that. */
  void setFetching(boolean isFetching) {
    fetching += isFetching ? 1 : -1;
  }

  /** The part of a running turn's time that is its own. All parts add up to the threads' time. */
  double ownPart(Turn<C> turn, long now) {
    return 1
        - (double) (sharedNanos(now) - turn.sharedAtStart) / Math.max(1, now - turn.startNanos);
  }

  /** It must be called before the running turns change. */
  private long sharedNanos(long now) {
    if (running.size() > threads) {
      sharedNanos += (now - sharedUntilNanos) * (running.size() - threads) / running.size();
    }
    sharedUntilNanos = now;
    return sharedNanos;
  }

  /** {@code tasks} is at least 1. */
  Entry<C> add(C call, String user, int tasks, long sinceNanos, long now) {
    if (Math.abs(now - forgotNanos) > FORGETTING_NANOS) {
      users.values().removeIf(each -> each.isForgotten(now));
      forgotNanos = now;
    }
    Usage usage = users.computeIfAbsent(user, _ -> new Usage(now));
    Entry<C> entry = new Entry<>(call, usage, tasks, sinceNanos);
    join(entry);
    return entry;
  }

  /** Drops the tasks that have not started. */
  void remove(Entry<C> entry) {
    entry.dropped = true;
    leave(entry);
  }

  private void join(Entry<C> entry) {
    waiting.add(entry);
    entry.user.waitingCalls++;
  }

  private void leave(Entry<C> entry) {
    if (waiting.remove(entry)) {
      entry.user.waitingCalls--;
    }
  }

  /** The task to start now, if any may. */
  @Nullable Turn<C> next(long now) {
    if (!hasThread(now)) {
      return null;
    }
    Entry<C> best = null;
    Entry<C> oldest = null;
    double leastExcess = Double.POSITIVE_INFINITY;
    double bestRank = Double.POSITIVE_INFINITY;
    for (Entry<C> entry : waiting) {
      if (entry.held) {
        continue;
      }
      if (!entry.own.isEmpty() && (oldest == null || entry.sinceNanos < oldest.sinceNanos)) {
        oldest = entry;
      }
      double excess = entry.user.excess(now);
      if (excess > leastExcess || !hasThreadFor(entry, now)) {
        continue;
      }
      double rank = rank(entry, now);
      if (excess < leastExcess || rank < bestRank) {
        best = entry;
        leastExcess = excess;
        bestRank = rank;
      }
    }
    if (best == null) {
      return null;
    }
    Claim claim = Claim.OLDEST;
    if (oldest != null && !oldest.equals(best)) {
      claim = isOwed(oldest, now) ? Claim.OWED : Claim.PASSES_THE_OLDEST;
      best = claim == Claim.OWED ? oldest : best;
    }
    Turn<C> turn = best.start(threads, claim, now, sharedNanos(now));
    if (best.started == best.tasks) {
      leave(best);
    }
    if (running.isEmpty()) {
      movedNanos = now;
    }
    running.add(turn);
    return turn;
  }

  /** New calls can keep every thread by way of the extra one, so it may need that for itself. */
  private boolean isOwed(Entry<C> oldest, long now) {
    boolean isRunning = oldest.started > oldest.ended;
    return passedNanos > FREE_PASSING_NANOS && (!isRunning || hasThreadFor(oldest, now));
  }

  /** {@code done} of the turn's tasks have run. A thread gives up the rest if they prove slow. */
  void ended(Turn<C> turn, int done, long now) {
    if (done < turn.count && !turn.entry.dropped) {
      if (turn.entry.started == turn.entry.tasks) {
        join(turn.entry);
      }
      turn.entry.giveBack(turn.task + done, turn.task + turn.count);
    }
    long nanos = (long) ((now - turn.startNanos) * ownPart(turn, now) / threads);
    running.remove(turn);
    movedNanos = now;
    if (turn.claim != Claim.OWED) {
      turn.entry.user.charge((double) nanos, now);
    }
    long passed = turn.claim == Claim.PASSES_THE_OLDEST ? nanos : -WEIGHT_OF_OLDEST * nanos;
    passedNanos = Math.clamp(passedNanos + passed, 0, 2 * FREE_PASSING_NANOS);
    if (turn.entry.ended == 0) {
      turn.entry.firstTaskNanos = now - turn.startNanos;
    }
    turn.entry.ended += done;
    turn.entry.spentNanos += now - turn.startNanos;
  }

  boolean isHalfFull() {
    return 2 * running.size() >= threads;
  }

  /** More fetches at once would only lengthen the holders' lines. */
  private boolean isFull() {
    return running.size() - Math.min(fetching, threads) >= threads || running.size() >= mostTurns();
  }

  /** Whether {@link #next} is worth asking. */
  boolean mayStartAnother(long now) {
    return !waiting.isEmpty() && hasThread(now);
  }

  private boolean hasThread(long now) {
    return !isFull() || canLend() || isHeldByLongTasks(now);
  }

  private boolean hasThreadFor(Entry<C> entry, long now) {
    return !isFull()
        || (canLend() && entry.reading == 0 && !entry.isCold(now))
        || (!entry.isLong(now) && isHeldByLongTasks(now));
  }

  private boolean canLend() {
    return running.size() - reading < threads && running.size() < mostTurns();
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
    if (entry.isLight(threads)) {
      return entry.sinceNanos - now - LIGHT_LEAD_NANOS;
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
    return running.size() < mostTurns();
  }
}
