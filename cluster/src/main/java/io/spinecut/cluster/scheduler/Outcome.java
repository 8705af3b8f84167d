package io.spinecut.cluster.scheduler;

import io.spinecut.tree.error.SpinecutException;

/** How one attempt at a task ended. */
public sealed interface Outcome {
  /** The number of the task's {@link Slot}. */
  int slot();

  /**
   * @param nanos the time spent running, not waiting
   * @param unmergedBytes its size before its worker merged others into it
   */
  record Output(int slot, byte[] bytes, long nanos, int unmergedBytes) implements Outcome {
    public Output(int slot, byte[] bytes, long nanos) {
      this(slot, bytes, nanos, bytes.length);
    }
  }

  record Failed(int slot, SpinecutException error) implements Outcome {}
}
