package io.spinecut.cluster.ingest;

import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.catalog.state.Conventions;
import java.util.Optional;

/**
 * A purge's order to write one version anew.
 *
 * @param upload the files that the catalog has asked to replace. Appends may have followed them
 * @param keptVersion the number of the version that was the latest when the purge began
 * @param takesTurn whether appends wait for it
 * @param chunks what the purge's earlier rounds have written
 */
public record PurgeRound(
    String upload, long keptVersion, boolean takesTurn, RewrittenChunks chunks) {

  /** Whether another coordinator has been quicker. */
  public boolean isDone(Version found) {
    return Conventions.isPurged(found.getUploadId()) && !found.getUploadId().equals(upload);
  }

  /** The ID under which a version's new files may share those chunks, if there is one. */
  Optional<String> sharingId(Version version) {
    return Conventions.purgedInPart(version.getUploadId())
        .filter(_ -> version.getNumber() != keptVersion);
  }
}
