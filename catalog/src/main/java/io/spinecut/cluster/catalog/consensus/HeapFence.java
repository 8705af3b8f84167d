package io.spinecut.cluster.catalog.consensus;

import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.memory.HeapCanary;

/**
 * Silences a voter whose process has run out of heap, since it may have done half a step. It is
 * checked as the last thing before a call, a reply or a snapshot leaves the voter. To its peers and
 * to its next boot, the voter has then crashed at that moment.
 */
final class HeapFence {
  private HeapFence() {}

  static boolean isClosed() {
    return HeapCanary.isDead();
  }

  static void check() {
    if (isClosed()) {
      throw refusal();
    }
  }

  static SpinecutException refusal() {
    return SpinecutException.unavailable(
        "VOTER_NOT_READY", "This voter's process has run out of heap, and is starting again.");
  }
}
