package io.spinecut.cluster.ingest;

import io.spinecut.cluster.catalog.CatalogView;
import io.spinecut.cluster.catalog.proto.Placement;
import io.spinecut.cluster.catalog.proto.QueryEntry;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.catalog.state.Refusals;
import io.spinecut.cluster.storage.Backlog;
import io.spinecut.cluster.storage.Manifests;
import io.spinecut.cluster.storage.Restores;
import io.spinecut.cluster.storage.VersionFiles;
import io.spinecut.cluster.storage.VersionInfo;
import io.spinecut.formats.Format;
import io.spinecut.formats.input.InputFormat;
import io.spinecut.formats.input.SkippedLines;
import io.spinecut.tree.ColumnType;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.splice.Splice;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Makes an upload's complete drafts into the next version, by a {@link Splice} on the latest. If
 * the document has none, they are its first version.
 */
record Appender(
    Services services, Manifests manifests, Targets targets, Turns turns, KnownSites sites) {
  private static final int TRIES = 10;

  /** A document of this size has slices of 16 MiB. Larger ones would make an append slow. */
  private static final long LARGEST_SIZE_HINT = 64L << 30;

  /** Refuses an append before its source is sent. Returns the size to cut its slices for. */
  long admit(Uploads.Request request) {
    return onLatest(
        request.document(),
        () -> {
          requireMayBeFirst(request.document(), request.under().orElseThrow(), request.ifMatch());
          return request.sizeHint();
        },
        base -> {
          // Otherwise the catalog refuses it for its condition.
          if (meets(base, request.ifMatch())) {
            checkFit(base, request.format());
          }
          requireUpgraded();
          return request.sizeHint()
              + Math.min(VersionInfo.of(base).sourceBytes(), LARGEST_SIZE_HINT);
        });
  }

  /**
   * The types that a table's columns are to be read with. If the document is missing or XML, there
   * are none, since the append may repeat one that is stored, and otherwise says so itself.
   */
  Map<String, ColumnType> storedTypes(
      String user, String document, String under, InputFormat format) {
    try {
      return onLatest(
          document,
          Map::of,
          base -> {
            checkFit(base, format.stored());
            // Only its folders have columns without a type, which are not worth a query.
            return format == InputFormat.PARQUET
                ? StoredTypes.listed(manifests.load(base))
                : storedTypes(user, base, under).exact();
          });
    } catch (SpinecutException e) {
      if (e.kind() != SpinecutException.Kind.NOT_FOUND && !e.code().equals("WRONG_FORMAT")) {
        throw e;
      }
      return Map.of();
    }
  }

  private StoredTypes storedTypes(String user, Version base, String under) {
    String table = under.isEmpty() ? "/*" : under;
    return new StoredTypes(
        manifests.load(base),
        under.isEmpty(),
        () -> targets.memberTypes(user, base, table),
        key -> targets.memberStrings(user, base, table, key, StoredTypes.MOST_WORDS));
  }

  Version finish(OpenUpload upload, SavedWork work, SkippedLines skipped) {
    var finisher = new Finisher(services, manifests, upload, work);
    try (var _ = turns.take(upload.document(), upload.id(), finisher::heartbeat)) {
      return onLatest(
          upload.document(),
          () -> {
            upload.renew();
            requireMayBeFirst(upload.document(), upload.under().orElseThrow(), upload.ifMatch());
            return new Finisher(services, manifests, upload, work).finishFirst(skipped);
          },
          base -> {
            // Another request may have committed this upload, whose folders must then get no more
            // files.
            upload.renew();
            if (!meets(base, upload.ifMatch())) {
              throw OpenUpload.outrun(upload.document(), upload.ifMatch().orElseThrow());
            }
            checkFit(base, upload.format());
            requireUpgraded();
            Targets.Element target = target(upload, base);
            storedTypes(upload.user(), base, upload.under().orElseThrow())
                .requireAlike(skipped.types());
            keepForBackup(base);
            return new Splicing(services, sites, finisher, upload, base, manifests.load(base))
                .run(target, name -> inherited(upload, base, name), skipped);
          });
    }
  }

  /**
   * Before format 6 the catalog keeps nothing for the backup from before the upgrade. An ID stays
   * with its first version, so this holds the one that was the latest then, until a user removes it
   * or ingests the document anew.
   */
  private void keepForBackup(Version base) {
    CatalogView view = services.peers().view();
    if (!view.isFormat6()) {
      var pin =
          QueryEntry.newBuilder()
              .setUser(Conventions.UPGRADE)
              .setId("r" + view.position().epoch() + "-" + base.getDocument())
              .setDocument(base.getDocument())
              .setText("()");
      QueryEntry held = services.peers().catalog().pin(pin.build(), Duration.ZERO);
      if (held.getVersion().getNumber() < base.getNumber() && !view.placement(base).getAppended()) {
        var _ = services.peers().catalog().cancel(held.getUser(), held.getId());
      }
    }
  }

  private static boolean meets(Version latest, OptionalLong ifMatch) {
    return ifMatch.orElse(latest.getNumber()) == latest.getNumber();
  }

  /** Starts over whenever the work may have failed because another version came first. */
  private <T> T onLatest(String document, Supplier<T> ifNone, Function<Version, T> work) {
    for (int tries = 0; tries < TRIES; tries++) {
      Optional<Version> base = latest(document);
      try {
        return base.map(work).orElseGet(ifNone);
      } catch (SpinecutException e) {
        if (!mayBeOvertaken(e)
            || latest(document).map(Version::getUploadId).equals(base.map(Version::getUploadId))) {
          throw e;
        }
      }
    }
    throw SpinecutException.unavailable(
        "BASE_CHANGED", "other versions kept coming first; send this again");
  }

  /** The base isn't held, since it is of no use once it has been removed. */
  private static boolean mayBeOvertaken(SpinecutException failure) {
    return failure.retryable() || failure.kind() == SpinecutException.Kind.NOT_FOUND;
  }

  private Targets.Element target(OpenUpload upload, Version base) {
    String query = upload.under().orElseThrow();
    return query.isEmpty()
        ? new Targets.Element(Splice.ROOT, 1)
        : targets.select(upload.user(), base, query);
  }

  private String inherited(OpenUpload upload, Version base, String name) {
    String query = upload.under().orElseThrow();
    return targets.inherited(upload.user(), base, query.isEmpty() ? "/*" : query, name);
  }

  private Optional<Version> latest(String document) {
    try {
      return Optional.of(
          services.peers().catalog().resolve(document, Conventions.LATEST, Duration.ZERO));
    } catch (SpinecutException e) {
      if (!e.code().equals("NO_SUCH_DOCUMENT")) {
        throw e;
      }
      return Optional.empty();
    }
  }

  /** A target or a version to follow needs a document, and so does a catalog before format 7. */
  private void requireMayBeFirst(String document, String under, OptionalLong ifMatch) {
    if (!under.isEmpty() || ifMatch.orElse(0) != 0 || !services.peers().view().hasProjections()) {
      throw Refusals.notFound(
          "NO_SUCH_DOCUMENT",
          "There is no document named '%s' to append to. Store its first version without --append; with --if-version 0, that never replaces one."
              .formatted(document));
    }
  }

  private void checkFit(Version base, Format format) {
    String stored = VersionInfo.of(base).format();
    if ((format == Format.XML) != (Format.parse(stored) == Format.XML)) {
      throw SpinecutException.invalid(
          "WRONG_FORMAT",
          "a source in %s can't be appended to a document in %s".formatted(format, stored));
    }
    requireShareable(services, base);
  }

  /** Throws, for now, unless a new version may name the chunks of this one. */
  static void requireShareable(Services services, Version base) {
    Placement placement = services.peers().view().placement(base);
    if (placement.getChunkFormat() < Backlog.OLDEST_DIRECT_FORMAT) {
      throw SpinecutException.unavailable(
          "NOT_CONVERTED",
          "the latest version must first be converted to the present format; see 'spinecut status'");
    }
    if (!Backlog.laterUploads(placement).isEmpty()
        && Restores.isRestored(services.peers().view(), base)) {
      ConvertedFiles.survey(services.peers(), List.of(placement))
          .requireNoForgottenSwitch(
              placement, () -> VersionFiles.of(services.peers(), base).areInReach());
    }
  }

  /** A coordinator of an earlier release would commit an append's upload as a whole version. */
  void requireUpgraded() {
    Backlog.requireUpgraded(services.peers().view(), "appends");
  }
}
