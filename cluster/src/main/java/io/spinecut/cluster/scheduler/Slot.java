package io.spinecut.cluster.scheduler;

import io.spinecut.tree.SpinecutException;
import org.jspecify.annotations.Nullable;

/**
 * One task of a superstep: its attempts, at most one on each copy, and the place for its result.
 */
final class Slot {
  final int index;
  final int chunk;
  final long cost;
  final Share[] copies;
  final @Nullable Call[] attempts;
  final @Nullable SpinecutException[] failures;

  /** The copy for the first attempt. */
  int chosen;

  @Nullable Outcome outcome;

  Slot(int index, int chunk, long cost, Share[] copies) {
    this.index = index;
    this.chunk = chunk;
    this.cost = cost;
    this.copies = copies;
    this.attempts = new Call[copies.length];
    this.failures = new SpinecutException[copies.length];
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
    return outcome == null && failures[copy] == null ? attempts[copy] : null;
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

  /** The untried copy that would finish soonest, a suspect only if there is no other; or -1. */
  int bestUntried() {
    int best = -1;
    for (int copy = 0; copy < copies.length; copy++) {
      if (attempts[copy] == null && (best < 0 || isBetter(copies[copy], copies[best]))) {
        best = copy;
      }
    }
    return best;
  }

  /** When the worker would finish if it took this task too. */
  double finishOn(Share share) {
    return share.load + cost * share.pace;
  }

  private boolean isBetter(Share one, Share other) {
    return one.worker.suspect == other.worker.suspect
        ? finishOn(one) < finishOn(other)
        : other.worker.suspect;
  }
}
