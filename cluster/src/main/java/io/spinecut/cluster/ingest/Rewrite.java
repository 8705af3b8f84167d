package io.spinecut.cluster.ingest;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.proto.Placement;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.catalog.state.Refusals;
import io.spinecut.tree.error.SpinecutException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * An upload that is made from a version of its own document. Like an append it commits only
 * directly after that version, since it would drop whatever a later one has added.
 */
record Rewrite(Catalog catalog, Version read) {
  /** Refuses work on an earlier version, before any of it is done. */
  static Rewrite of(Catalog catalog, Version read) {
    Rewrite rewrite = new Rewrite(catalog, read);
    long latest = rewrite.latest().map(Version::getNumber).orElse(0L);
    if (latest > read.getNumber()) {
      throw Refusals.conflict(
          "VERSION_MISMATCH",
          "This reads version %1$s of '%2$s', and would drop what version %3$s has changed. Read the latest, or add --if-version %3$s (If-Match: %3$s) to replace it."
              .formatted(read.getNumber(), read.getDocument(), latest));
    }
    return rewrite;
  }

  /** Returns the version's present record. A compaction gives it another upload. */
  Version requireLatest() {
    return latest()
        .filter(it -> it.getNumber() == read.getNumber())
        .orElseThrow(() ->
            Refusals.conflict(
                "VERSION_MISMATCH",
                "This read version %s of '%s', which is no longer the latest, so nothing is stored. Run it again while nothing else changes the document."
                    .formatted(read.getNumber(), read.getDocument())));
  }

  /** The catalog checks the base, and so closes the gap after {@link #requireLatest}. */
  Version commit(
      Catalog asSender, String upload, int attempt, Placement placement, ByteString info) {
    var base = new Catalog.Sharing(requireLatest().getUploadId(), List.of());
    try {
      return asSender.commit(upload, attempt, placement, info, base);
    } catch (SpinecutException e) {
      if (e.code().equals("BASE_CHANGED")) {
        var _ = requireLatest();
      }
      throw e;
    }
  }

  private Optional<Version> latest() {
    try {
      return Optional.of(catalog.resolve(read.getDocument(), Conventions.LATEST, Duration.ZERO));
    } catch (SpinecutException e) {
      if (e.kind() != SpinecutException.Kind.NOT_FOUND) {
        throw e;
      }
      return Optional.empty();
    }
  }
}
