package io.spinecut.cluster.scheduler;

import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.error.SpinecutException.Kind;
import java.time.Duration;
import java.util.Set;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * One task of a superstep: its attempts, at most one on each copy, and the place for its result. To
 * the scheduler, each of the {@link Bundles} is one task.
 */
final class Slot {
  /** Failures that say more about a task than that its chunk is out of reach. */
  private static final Set<String> TELLING_CODES =
      Set.of(Failures.ENDS_ITS_PROCESS, "DISK_FULL", "NO_ROOM_FOR_RESULT");

  /** The task had its chunk, but too few workers took or gave its rows. */
  static final String RESULT_UNAVAILABLE = "RESULT_UNAVAILABLE";

  /** A JVM that crashes falls silent at once, and its connections close within about this time. */
  private static final long DYING_NANOS = 3_000_000_000L;

  /** A task is taken to need this many times as long on a copy that is not in memory. */
  private static final double COLD_FACTOR = 4;

  final int index;
  final int chunk;
  final long cost;
  final Share[] copies;
  final @Nullable Call[] attempts;
  final int size;
  final int inputBytes;

  /** By copy; null until an attempt breaks. */
  private @Nullable SpinecutException @Nullable [] failures;

  /** The copy for the first attempt. */
  int chosen;

  /**
   * How many workers died with it, one after another, up to two. One that blamed it counts as two.
   */
  volatile int losses;

  /** A bit for each copy. */
  private int warm;

  private boolean isBlamed;

  @Nullable Outcome outcome;

  Slot(int index, Bundles bundles, Share[] copies) {
    this.index = index;
    this.chunk = bundles.firstChunk(index);
    this.size = bundles.size(index);
    this.inputBytes = bundles.inputBytes(index);
    this.cost = bundles.cost(index);
    this.copies = copies;
    this.attempts = new Call[copies.length];
  }

  /** Whether it may be what ended them. Workers die for other reasons too, but seldom twice so. */
  boolean isSuspect() {
    return losses > 1;
  }

  /**
   * Makes it suspect for good: its worker is ending by its own fault, or an earlier wave says so.
   */
  void blame() {
    isBlamed = true;
    countLosses();
  }

  /** A worker that never took up a retry died with the first, and not after it. */
  void countLosses() {
    int first = 0;
    int inTurn = 0;
    for (int copy = 0; failures != null && copy < copies.length; copy++) {
      if (brokenOff(copy) instanceof Call call && !call.isOutlived()) {
        first |= call.cameInTurn() ? 0 : 1;
        inTurn += call.cameInTurn() ? 1 : 0;
      }
    }
    losses = isBlamed ? 2 : Math.min(2, first + inTurn);
  }

  /** The call with this copy's attempt, if that ended with its connection. */
  @Nullable Call brokenOff(int copy) {
    return failure(copy) instanceof SpinecutException cause && Failures.isBreak(cause)
        ? attempts[copy]
        : null;
  }

  /** Whether a worker has died with it, or all that have it are silent and may be dying. */
  boolean hasLoss() {
    Call.Lateness lateness = lateness();
    return losses > 0 || lateness == Call.Lateness.SILENT || lateness == Call.Lateness.LOST;
  }

  /**
   * Whether it may be ending its second worker. The next copy then waits to learn if it must guard
   * the task.
   */
  boolean isInDoubt(long now) {
    boolean inTurn = false;
    boolean dying = false;
    for (int copy = 0; copy < copies.length; copy++) {
      Call awaited = awaited(copy);
      inTurn |= attempts[copy] instanceof Call call && call.cameInTurn();
      dying |= awaited != null && awaited.silentNanos(now) < DYING_NANOS;
    }
    return inTurn && dying && !isSuspect() && lateness().compareTo(Call.Lateness.SILENT) >= 0;
  }

  void findWarm(WarmCopies known, long now) {
    for (int copy = 0; copy < copies.length; copy++) {
      warm |= known.has(chunk, copies[copy].worker, now) ? 1 << copy : 0;
    }
    // If none is, none is worse than another.
    warm = warm == 0 ? -1 : warm;
  }

  /** Chooses this worker's copy, if it has one. */
  void prefer(@Nullable WorkerState worker) {
    for (int copy = 0; worker != null && copy < copies.length; copy++) {
      if (copies[copy].worker.equals(worker)) {
        chosen = copy;
      }
    }
  }

  /** The call in which this copy's attempt is still awaited, if it is. */
  @Nullable Call awaited(int copy) {
    return outcome == null && failure(copy) == null ? attempts[copy] : null;
  }

  /** The copy on which the call's attempt is still awaited, or -1. */
  int awaitedCopy(Call call) {
    for (int copy = 0; copy < copies.length; copy++) {
      if (call.equals(awaited(copy))) {
        return copy;
      }
    }
    return -1;
  }

  /** Whether it has no result, and nobody but this call has been asked for one. */
  boolean restsOn(Call call) {
    for (Call attempt : attempts) {
      if (attempt != null && !attempt.equals(call)) {
        return false;
      }
    }
    return awaitedCopy(call) >= 0;
  }

  /** How late the most promising attempt is. */
  Call.Lateness lateness() {
    Call.Lateness least = Call.Lateness.HOPELESS;
    for (int copy = 0; copy < copies.length; copy++) {
      Call call = awaited(copy);
      if (call != null && call.lateness.compareTo(least) < 0) {
        least = call.lateness;
      }
    }
    return least;
  }

  /** The untried copy that would finish soonest, of those that are trusted most; or -1. */
  int bestUntried() {
    int best = -1;
    for (int copy = 0; copy < copies.length; copy++) {
      if (attempts[copy] == null && (best < 0 || isBetter(copy, best))) {
        best = copy;
      }
    }
    return best;
  }

  /** When the worker would finish if it took this task too. */
  double finishOn(Share share) {
    return share.load + cost * share.pace;
  }

  void fail(int copy, SpinecutException cause) {
    if (failures == null) {
      failures = new SpinecutException[copies.length];
    }
    failures[copy] = cause;
    countLosses();
  }

  /** The error for a task whose every copy has failed, or been silent for {@code patience}. */
  SpinecutException outOfReach(Duration patience) {
    StringJoiner causes = new StringJoiner("; ").setEmptyValue("no worker holds one");
    boolean allBugs = copies.length > 0;
    boolean allFull = allBugs;
    SpinecutException ofRows = null;
    for (int copy = 0; copy < copies.length; copy++) {
      SpinecutException failure = failure(copy);
      if (failure != null && TELLING_CODES.contains(failure.code())) {
        return failure;
      }
      ofRows = failure != null && failure.code().equals(RESULT_UNAVAILABLE) ? failure : ofRows;
      allBugs &= failure != null && failure.kind() == Kind.INTERNAL;
      allFull &= failure != null && failure.kind() == Kind.OVERLOADED;
      causes.add(
          copies[copy].worker.id
              + ": "
              + (failure == null
                  ? "silent for " + patience.toMillis() + " ms"
                  : failure.getMessage()));
    }
    if (ofRows != null) {
      return ofRows;
    }
    if (allFull) {
      return new SpinecutException(
          Kind.OVERLOADED,
          "WORKER_OUT_OF_MEMORY",
          "no worker with chunk " + chunk + " has the memory for its task (" + causes + ")");
    }
    return allBugs
        ? new SpinecutException(
            Kind.INTERNAL, "INTERNAL", "a task on chunk " + chunk + " failed (" + causes + ")")
        : SpinecutException.unavailable(
            "CHUNK_UNAVAILABLE", "no copy of chunk " + chunk + " is in reach (" + causes + ")");
  }

  private @Nullable SpinecutException failure(int copy) {
    return failures == null ? null : failures[copy];
  }

  /** The cost of reading the task's chunks on that copy. */
  double readingCost(int copy) {
    return (warm >> copy & 1) == 0 ? (COLD_FACTOR - 1) * cost : 0;
  }

  double finishWithReading(int copy) {
    return finishOn(copies[copy]) + readingCost(copy) * copies[copy].pace;
  }

  boolean isBetter(int copy, int other) {
    int order = Integer.compare(copies[copy].distrust(), copies[other].distrust());
    return order == 0 ? finishWithReading(copy) < finishWithReading(other) : order < 0;
  }
}
