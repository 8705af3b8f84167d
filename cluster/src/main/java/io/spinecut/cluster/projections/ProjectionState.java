package io.spinecut.cluster.projections;

import io.spinecut.cluster.catalog.proto.ProjectionEntry;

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
    if (entry.getSourceVersion() == entry.getLatestVersion()) {
      return READY;
    }
    return entry.getFailedVersion() == entry.getLatestVersion() ? FAILED : PENDING;
  }
}
