package io.spinecut.cluster.projections;

import io.spinecut.cluster.catalog.proto.ProjectionEntry;
import io.spinecut.cluster.queries.ProjectionChooser;

/** How a projection stands with its document's latest version. */
public enum ProjectionState {
  PENDING,
  READY,
  /** That version can't have it, or the cluster has given it up. */
  FAILED,
  /** It is remembered only so that it isn't chosen again. */
  DROPPED;

  public static ProjectionState of(ProjectionEntry entry) {
    if (entry.getShelvedUntil() != 0) {
      return entry.getFailure().isEmpty() ? DROPPED : FAILED;
    }
    if (hasForeignBuild(entry)) {
      return PENDING;
    }
    if (entry.getSourceVersion() == entry.getLatestVersion()) {
      return READY;
    }
    return entry.getFailedVersion() == entry.getLatestVersion() ? FAILED : PENDING;
  }

  /** Whether another revision of the engine has built it. */
  static boolean hasForeignBuild(ProjectionEntry entry) {
    return entry.hasBuild() && !ProjectionChooser.hasOwnBuild(entry);
  }
}
