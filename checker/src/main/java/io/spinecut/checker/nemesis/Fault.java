package io.spinecut.checker.nemesis;

import io.spinecut.checker.rig.Isolation;
import java.util.Locale;

/** What can go wrong. Each hits one machine, except the two that hit them all. */
public enum Fault {
  KILL(false),
  KILL_VOTER(false),
  KILL_WORKER(false),
  PAUSE(false),
  PAUSE_VOTER(false),
  PAUSE_WORKER(false),
  /** For longer than a minute, which outlasts the leases of running queries. */
  LONG_PAUSE(false),
  WIPE(false),
  /** Both folders go back to a copy taken in an earlier round. */
  ROLL_BACK(false),
  FLIP_WORKER_BITS(false),
  FLIP_VOTER_BITS(false),
  KILL_ALL(false),
  PARTITION(true),
  DEAF(true),
  MUTE(true),
  POWER_LOSS(true),
  FULL_DISK(true),
  CLOCK_JUMP(true),
  POWER_CUT_ALL(true),
  /** An operator drains the worker, forgets it, and starts an empty one. */
  RETIRE_WORKER(false),
  /** The voter is destroyed, and an operator gives its seat to an empty one at a new address. */
  REPLACE_VOTER(false),
  /** The same, but the old voter runs on, and may lead, until its seat has changed hands. */
  MOVE_VOTER(false),
  /** An operator stops both nodes with SIGTERM, as for an upgrade. */
  RESTART(false),
  /** Every write waits, while the processes run on. */
  HUNG_DISK(true),
  /** Every write, and every read that isn't cached, fails while the processes run on. */
  FAILING_DISK(true),
  /** The same, until the other machines have three copies of everything. */
  DEAD_DISK(true),
  /** Some of a running worker's files keep their names, but can't be opened. */
  UNOPENABLE_FILES(false),
  /** A worker restarts with a twin's values in its chunks, and some under each other's names. */
  WRONG_FILES(false);

  private final boolean needsIsolation;

  Fault(boolean needsIsolation) {
    this.needsIsolation = needsIsolation;
  }

  public boolean isPossible() {
    return !needsIsolation || Isolation.isActive();
  }

  public boolean isOperation() {
    return changesMembers() || this == RESTART;
  }

  boolean changesMembers() {
    return this == RETIRE_WORKER || this == REPLACE_VOTER || this == MOVE_VOTER;
  }

  /** Whether copies go missing or bad before the cluster can know it. */
  boolean spoilsCopies() {
    return this == WIPE
        || this == ROLL_BACK
        || this == FLIP_WORKER_BITS
        || this == DEAD_DISK
        || this == UNOPENABLE_FILES
        || this == WRONG_FILES;
  }

  boolean hitsAll() {
    return this == KILL_ALL || this == POWER_CUT_ALL;
  }

  boolean cutsNetwork() {
    return this == PARTITION || this == DEAF || this == MUTE;
  }

  String title() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
