package io.spinecut.cluster.scheduler;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Which task a worker starts next. It has no thread or clock, and its caller makes one call at a
 * time.
 *
 * <p>A user who has had more than his share goes after all others: see {@link Usage}. Otherwise
 * calls are served in the order of their queries' starts, on which all workers agree, so equal
 * queries finish one after another instead of all late. A query that needs much work, in all its
 * passes together, counts as having started later in proportion. So short ones overtake it, and yet
 * its turn always comes. A new call runs one task at once, to learn what its tasks cost. A call
 * with next to nothing left goes first, and then the light ones, which together delay the others
 * little. Next come those that most other workers have ended, since workers judge a call by their
 * own clocks and may disagree.
 *
 * <p>None of that may starve a call. Once others have passed the oldest for a second, it gets a
 * fifth of the worker, whoever its user is.
 *
 * <p>A call whose tasks aren't known to be long preempts a task of one that it comes before. A task
 * that waits for the disk lends its place to calls whose data is in memory, and one that waits for
 * other workers to any call.
 */
final class TaskQueue<C> {
  static final long LONG_TASK_NANOS = 20_000_000;
  private static final long LITTLE_WORK_NANOS = 5_000_000;
  private static final long LIGHT_WORK_NANOS = 30_000_000;
  private static final long LIGHT_LEAD_NANOS = 60_000_000_000L;

  /** Less than the head start of a quiet user. */
  private static final long HURRIED_LEAD_NANOS = 20_000_000_000L;

  private static final long DEFERRAL_NANOS = 200_000_000;

  /** A query keeps its place in line while it needs no more than this of a worker. */
  private static final long MUCH_WORK_NANOS = 300_000_000;

  /** It counts as having started later by this many times the rest. */
  private static final int WEIGHT_OF_WORK = 10;

  /**
   * A call's work counts for at most this many times what it has had. One task that met a pause
   * would otherwise set it far back, and nothing would then correct that.
   */
  private static final int MOST_EXTRAPOLATION = 4;

  /** A shorter task is waited for. */
  private static final long PREEMPTIBLE_NANOS = 4_000_000;

  private static final long FREE_PASSING_NANOS = 1_000_000_000;

  /** A new call gets this much at once. Its first task runs on cold caches, and says little. */
  private static final long TRIAL_NANOS = 2_000_000;

  /** With so many for each thread, one slow task makes a call seem far heavier than it is. */
  private static final int MANY_TASKS = 32;

  /** Such a call gets a second task at once too, unless the first takes this long. */
  private static final long FIRST_TASK_NANOS = 8_000_000;

  /** A turn of the oldest call makes up for this many times as much of others'. */
  private static final int WEIGHT_OF_OLDEST = 4;

  /** A thread takes about this much work at once, so that quick tasks share the cost of a turn. */
  static final long TURN_NANOS = 500_000;

  /** A task that waits keeps its memory, so only a few places are lent or preempted. */
  private static final int MOST_LENT = 3;

  private static final long FORGETTING_NANOS = 10_000_000_000L;

  /** One call's tasks, which start in order, the deferred ones last. */
  static final class Entry<C> {
    final C call;

    /** While this is set, none of its tasks starts. */
    boolean held;

    /** What its query's earlier supersteps took of a worker. */
    long earlierNanos;

    /** Most other workers have ended its superstep. */
    boolean hurried;

    private final Usage user;
    private final int tasks;
    private final long sinceNanos;
    private final BitSet own = new BitSet();
    private final BitSet deferred = new BitSet();
    private final Deque<Turn<C>> preempted = new ArrayDeque<>();
    private volatile boolean urgent;
    private boolean dropped;
    private boolean listed;
    private int started;
    private int ended;
    private long spentNanos;
    private long runningNanos;
    private long firstTaskNanos;
    private long quickestNanos = Long.MAX_VALUE;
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

    private Turn<C> start(int threads) {
      BitSet from = own.isEmpty() ? deferred : own;
      int task = from.nextSetBit(0);
      // Turns shrink toward the end, so that the threads end together.
      long wanted =
          ended == 0 || own.isEmpty()
              ? 1
              : Math.min(TURN_NANOS / (1 + taskNanos()), (tasks - started) / (2 * threads));
      int count = Math.clamp(wanted, 1, from.nextClearBit(task) - task);
      from.clear(task, task + count);
      urgent |= own.isEmpty() && !deferred.isEmpty();
      started += count;
      return new Turn<>(this, task, count);
    }

    private void giveBack(int from, int to) {
      own.set(from, to);
      started -= to - from;
    }

    /** See {@link Batch}. */
    boolean isCold(long now) {
      return 2 * (readNanos + reading * (now - readingSinceNanos)) > spentNanos;
    }

    private boolean hasWork() {
      return !dropped && (started < tasks || !preempted.isEmpty());
    }

    private boolean hasOnlyDeferred() {
      return own.isEmpty() && !deferred.isEmpty() && preempted.isEmpty();
    }

    private boolean isLong() {
      return taskNanos() >= LONG_TASK_NANOS;
    }

    /**
     * A pause makes tasks seem slow, so the quickest turn counts until that proves wrong. Tasks
     * also differ by themselves, so it must leave a margin.
     */
    private boolean isLight(int threads) {
      long had = spentNanos + runningNanos;
      long allowed = LIGHT_WORK_NANOS * threads;
      if (had < TRIAL_NANOS || taskNanos() * tasks <= allowed) {
        return true;
      }
      return tasks >= MANY_TASKS * threads
          && (ended < 2
              ? had < FIRST_TASK_NANOS
              : had <= allowed && quickestNanos <= allowed / 3 / tasks);
    }

    /** The first task also prepares the plan, so it counts only until another has ended. */
    private long taskNanos() {
      long mean = ended > 1 ? (spentNanos - firstTaskNanos) / (ended - 1) : spentNanos;
      return Math.max(mean, runningNanos / Math.max(1, started - ended));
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
  static final class Turn<C> {
    private final Entry<C> entry;
    private final int task;
    private final int count;
    private Claim claim = Claim.OLDEST;
    private volatile boolean preempted;
    private boolean paused;
    private boolean reading;
    private boolean fetching;
    private long resumedNanos;

    /** Without its pauses. */
    private long ranNanos;

    /** The same, less what it lost to turns beyond the threads. */
    private double ownNanos;

    private Turn(Entry<C> entry, int task, int count) {
      this.entry = entry;
      this.task = task;
      this.count = count;
    }

    Entry<C> entry() {
      return entry;
    }

    int task() {
      return task;
    }

    int count() {
      return count;
    }

    /** Whether another has its place, so that it should pause. Any thread may ask. */
    boolean isPreempted() {
      return preempted;
    }
  }

  private final int threads;
  private final List<Entry<C>> waiting = new ArrayList<>();
  private final List<Turn<C>> running = new ArrayList<>();
  private final Map<String, Usage> users = new HashMap<>();

  private long accountedNanos;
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
  void setReading(Turn<C> turn, boolean isReading, long now) {
    Entry<C> entry = turn.entry;
    entry.readNanos += entry.reading * (now - entry.readingSinceNanos);
    entry.readingSinceNanos = now;
    entry.reading += isReading ? 1 : -1;
    turn.reading = isReading;
  }

  /** A running task begins to wait for other workers, or has ended that. */
  void setFetching(Turn<C> turn, boolean isFetching) {
    turn.fetching = isFetching;
  }

  /** A running task pauses for others, or goes on. */
  void setPaused(Turn<C> turn, boolean isPaused, long now) {
    account(now);
    turn.paused = isPaused;
  }

  /** The part of a running turn's time that is its own. All parts add up to the threads' time. */
  long ownNanos(Turn<C> turn, long now) {
    account(now);
    return (long) turn.ownNanos;
  }

  /** Charges the running turns up to now. It must be called before they change. */
  private void account(long now) {
    long nanos = now - accountedNanos;
    accountedNanos = now;
    int sharing = count(turn -> !turn.paused);
    double own = (double) nanos * Math.min(threads, sharing) / Math.max(1, sharing);
    for (Turn<C> turn : running) {
      if (!turn.paused) {
        turn.ranNanos += nanos;
        turn.entry.runningNanos += nanos;
        turn.ownNanos += own;
        charge(turn, (long) (own / threads), now);
      }
    }
  }

  private void charge(Turn<C> turn, long workerNanos, long now) {
    if (turn.claim != Claim.OWED) {
      turn.entry.user.charge((double) workerNanos, now);
    }
    long passed = workerNanos * (turn.claim == Claim.PASSES_THE_OLDEST ? 1 : -WEIGHT_OF_OLDEST);
    passedNanos = Math.clamp(passedNanos + passed, 0, 2 * FREE_PASSING_NANOS);
  }

  private int count(Predicate<Turn<C>> counts) {
    int count = 0;
    for (Turn<C> turn : running) {
      count += counts.test(turn) ? 1 : 0;
    }
    return count;
  }

  /** {@code tasks} is at least 1. */
  Entry<C> add(C call, String user, int tasks, long sinceNanos, long now) {
    if (Math.abs(now - forgotNanos) > FORGETTING_NANOS) {
      users.values().removeIf(each -> each.isForgotten(now));
      forgotNanos = now;
    }
    Usage usage = users.computeIfAbsent(user, _ -> new Usage(now));
    Entry<C> entry = new Entry<>(call, usage, tasks, sinceNanos);
    list(entry);
    return entry;
  }

  /** Drops the tasks that have not started. Preempted ones go on, to learn that they are to end. */
  void remove(Entry<C> entry) {
    entry.dropped = true;
    entry.preempted.forEach(turn -> turn.preempted = false);
    entry.preempted.clear();
    list(entry);
  }

  /** Keeps a call among the waiting ones for as long as it has a task to start or resume. */
  private void list(Entry<C> entry) {
    if (entry.hasWork() != entry.listed) {
      entry.listed = !entry.listed;
      var _ = entry.listed ? waiting.add(entry) : waiting.remove(entry);
      entry.user.waitingCalls += entry.listed ? 1 : -1;
    }
  }

  /** The turn to start now, if any may. Running ones may be preempted or resumed meanwhile. */
  @Nullable Turn<C> next(long now) {
    account(now);
    while (!waiting.isEmpty()) {
      Places places = new Places(now);
      Entry<C> best = null;
      Entry<C> oldest = null;
      for (Entry<C> entry : waiting) {
        if (entry.held && entry.preempted.isEmpty()) {
          continue;
        }
        if (!entry.hasOnlyDeferred() && (oldest == null || entry.sinceNanos < oldest.sinceNanos)) {
          oldest = entry;
        }
        if (places.admit(entry) && (best == null || precedes(entry, best, now))) {
          best = entry;
        }
      }
      Claim claim = oldest == null || oldest.equals(best) ? Claim.OLDEST : Claim.PASSES_THE_OLDEST;
      if (oldest != null && claim != Claim.OLDEST && isOwed(oldest, places)) {
        claim = Claim.OWED;
        best = oldest;
      }
      if (best == null) {
        break;
      }
      places.makeRoomFor(best);
      boolean resumes = !best.preempted.isEmpty();
      Turn<C> turn = resumes ? best.preempted.remove() : best.start(threads);
      turn.claim = claim;
      turn.resumedNanos = now;
      turn.preempted = false;
      list(best);
      if (!resumes) {
        movedNanos = running.isEmpty() ? now : movedNanos;
        running.add(turn);
        return turn;
      }
    }
    return null;
  }

  private boolean isOwed(Entry<C> oldest, Places places) {
    return passedNanos > FREE_PASSING_NANOS && places.admitOwed(oldest);
  }

  /** Who may have a place at one moment. */
  private final class Places {
    private final long now;
    private final int placed = count(turn -> !turn.preempted);
    private final boolean hasThread = running.size() < mostTurns();

    /** More fetches at once would only lengthen the holders' lines. */
    private final boolean isFree =
        placed - Math.min(count(turn -> !turn.preempted && turn.fetching), threads) < threads;

    private final boolean isLent = count(turn -> !turn.preempted && !turn.reading) < threads;

    /** The turn that would be preempted. */
    private @Nullable Turn<C> last;

    Places(long now) {
      this.now = now;
      for (Turn<C> turn : isFree ? List.<Turn<C>>of() : running) {
        if (mayBePreempted(turn) && (last == null || precedes(last.entry, turn.entry, now))) {
          last = turn;
        }
      }
    }

    private boolean mayBePreempted(Turn<C> turn) {
      return !turn.preempted
          && !turn.entry.dropped
          && Math.max(turn.ranNanos, turn.entry.taskNanos()) >= PREEMPTIBLE_NANOS
          && (turn.claim != Claim.OWED || now - turn.resumedNanos >= LONG_TASK_NANOS);
    }

    /**
     * A preempted turn waits for a free place, or two would take it from each other. No long task
     * starts meanwhile, since there would soon be no thread left for a short one.
     */
    boolean admit(Entry<C> entry) {
      if (!entry.preempted.isEmpty()) {
        return isVacantFor(entry);
      }
      if (entry.isLong()) {
        return hasThread && placed == running.size() && isVacantFor(entry);
      }
      return hasThread && (isVacantFor(entry) || preempts(entry));
    }

    private boolean preempts(Entry<C> entry) {
      return last != null
          && precedes(entry, last.entry, now)
          && count(turn -> turn.preempted && !precedes(entry, turn.entry, now)) == 0;
    }

    boolean admitOwed(Entry<C> entry) {
      boolean preempts =
          last != null && last.claim == Claim.PASSES_THE_OLDEST && !last.entry.equals(entry);
      return (hasThread || !entry.preempted.isEmpty()) && (isVacantFor(entry) || preempts);
    }

    private boolean isVacantFor(Entry<C> entry) {
      return isFree || (isLent && entry.reading == 0 && !entry.isCold(now));
    }

    void makeRoomFor(Entry<C> entry) {
      if (last != null && !isVacantFor(entry)) {
        last.preempted = true;
        last.entry.preempted.add(last);
        list(last.entry);
      }
    }
  }

  /** {@code done} of the turn's tasks have run. A thread gives up the rest if they prove slow. */
  void ended(Turn<C> turn, int done, long now) {
    account(now);
    Entry<C> entry = turn.entry;
    running.remove(turn);
    entry.preempted.remove(turn);
    entry.giveBack(turn.task + done, turn.task + turn.count);
    list(entry);
    movedNanos = now;
    if (entry.ended == 0) {
      entry.firstTaskNanos = turn.ranNanos;
    }
    entry.quickestNanos = Math.min(entry.quickestNanos, turn.ranNanos / done);
    entry.ended += done;
    entry.spentNanos += turn.ranNanos;
    entry.runningNanos -= turn.ranNanos;
  }

  boolean isHalfFull() {
    return 2 * running.size() >= threads;
  }

  /** The same, counting only the tasks of queries that need little enough to keep their place. */
  boolean isHalfFullOfShortQueries() {
    return 2 * count(turn -> !turn.preempted && excessNanos(turn.entry) == 0) >= threads;
  }

  /** See {@link Batch}. */
  boolean isBusyBeside(Entry<C> entry) {
    return waiting.size() > (entry.listed ? 1 : 0);
  }

  /** See {@link Batch}. */
  long stalledNanos(Entry<C> entry, long now) {
    account(now);
    for (Turn<C> turn : running) {
      if (turn.entry.equals(entry)) {
        return turn.ranNanos;
      }
    }
    long longest = running.stream().mapToLong(turn -> turn.ranNanos).max().orElse(0);
    return Math.min(longest, now - movedNanos);
  }

  private boolean precedes(Entry<C> one, Entry<C> other, long now) {
    int order = Double.compare(one.user.excess(now), other.user.excess(now));
    return order == 0 ? rank(one, now) < rank(other, now) : order < 0;
  }

  /** How much more its query needs of this worker than one that keeps its place in line. */
  private double excessNanos(Entry<C> entry) {
    double each = (double) entry.taskNanos() / threads;
    long had = entry.spentNanos + entry.runningNanos;
    double work = Math.min(each * entry.tasks, (double) MOST_EXTRAPOLATION * had / threads);
    return Math.max(0, entry.earlierNanos + work - MUCH_WORK_NANOS);
  }

  private double rank(Entry<C> entry, long now) {
    double each = (double) entry.taskNanos() / threads;
    double rank = (entry.sinceNanos - now) + WEIGHT_OF_WORK * excessNanos(entry);
    if (entry.hasOnlyDeferred()) {
      return rank + DEFERRAL_NANOS;
    }
    if (each * (entry.tasks - entry.ended) <= LITTLE_WORK_NANOS) {
      return Double.NEGATIVE_INFINITY;
    }
    if (entry.isLight(threads)) {
      return rank - LIGHT_LEAD_NANOS;
    }
    return entry.hurried ? rank - HURRIED_LEAD_NANOS : rank;
  }
}
