package io.spinecut.cluster.storage;

import io.spinecut.cluster.catalog.CatalogView;
import java.time.Duration;

/**
 * How long a look at the workers' disks rests while nothing is known to be wrong. A look costs in
 * proportion to the stored versions, so the rest does too, and its share of a core stays the same.
 */
enum Pace {
  /** The healer, when nothing has changed. */
  IDLE_PASS(Duration.ofMillis(1)),
  /** The healer, when only versions have come or gone. */
  PASS(Duration.ofNanos(100_000)),
  /** Each coordinator's search for files that were deleted by hand. */
  INSPECTION(Duration.ofMillis(5)),
  /** Each coordinator's census, which reads only the names of the versions' folders. */
  CENSUS(Duration.ofNanos(200_000));

  private final long nanosPerVersion;

  Pace(Duration perVersion) {
    nanosPerVersion = perVersion.toNanos();
  }

  long restNanos(CatalogView view) {
    return nanosPerVersion * view.placementCount();
  }
}
