package io.spinecut.cluster.purge;

import io.spinecut.cluster.catalog.Catalog;
import java.time.Duration;

/** Keeps a purge's work on one coordinator. Any number are safe at once, but repeat each other. */
record PurgeLease(Catalog catalog, String document, String holder) {
  static final Duration LENGTH = Duration.ofSeconds(10);

  /** Leases are never forgotten, so documents share this many. */
  private static final int NAMES = 1 << 16;

  /** Takes or renews it, unless another has it. */
  boolean acquire() {
    return hold(LENGTH);
  }

  void release() {
    var _ = hold(Duration.ZERO);
  }

  private boolean hold(Duration time) {
    return catalog.acquireLease("purge-" + Math.floorMod(document.hashCode(), NAMES), holder, time);
  }
}
