package io.spinecut.cluster.scheduler;

import io.spinecut.tree.error.SpinecutException;

/** How one attempt at a task ended. */
public sealed interface Outcome {
  /** The number of the task's {@link Slot}. */
  int slot();

  /** {@code nanos} is the time spent running, not waiting. */
  record Output(int slot, byte[] bytes, long nanos) implements Outcome {}

  record Failed(int slot, SpinecutException error) implements Outcome {}
}
