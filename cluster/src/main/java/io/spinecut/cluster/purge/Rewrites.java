package io.spinecut.cluster.purge;

import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.proto.Purge;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.derive.Derivations;
import io.spinecut.cluster.derive.Updating;
import io.spinecut.cluster.ingest.Delivery;
import io.spinecut.tree.error.SpinecutException;
import java.time.Duration;
import java.util.OptionalLong;

/** Has the versions that one purge keeps written anew, one in each round. */
final class Rewrites {
  /** No token can have this name. */
  private static final String USER = "(purges)";

  private final Catalog catalog;
  private final Derivations derivations;

  Rewrites(Catalog catalog, Derivations derivations) {
    this.catalog = catalog;
    this.derivations = derivations;
  }

  void rewriteNext(Purge purge) {
    Version next = purge.getNext();
    boolean isLatest = purge.getNextIsLatest();
    boolean isKept = next.getNumber() == purge.getKeptVersion();
    var request =
        new Derivations.Request(
            USER,
            purge.getDocument(),
            "",
            OptionalLong.empty(),
            "",
            purge.getDocument(),
            isLatest && !isKept ? Conventions.LATEST : next.getNumber(),
            OptionalLong.empty(),
            Updating.rewritingAll(),
            Delivery.direct(),
            () -> {});
    try {
      var _ = derivations.submit(request, Duration.ZERO);
    } catch (SpinecutException e) {
      // Another coordinator may have been quicker, another purge begun, or the version removed.
      Purge now = catalog.purge(PurgeJob.on(purge.getDocument()).build());
      if (now.getRevision() == purge.getRevision()
          && now.hasNext()
          && (now.getNext().getUploadId().equals(next.getUploadId())
              || (now.getNextIsLatest() && e.kind() != SpinecutException.Kind.NOT_FOUND))) {
        throw e;
      }
    }
  }
}
