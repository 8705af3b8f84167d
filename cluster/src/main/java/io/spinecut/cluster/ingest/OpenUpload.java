package io.spinecut.cluster.ingest;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import com.google.protobuf.Int64Value;
import com.google.protobuf.MessageLite;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.Placement;
import io.spinecut.cluster.catalog.proto.Precondition;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.catalog.state.Refusals;
import io.spinecut.cluster.ingest.proto.SourceDescription;
import io.spinecut.cluster.scheduler.Failures;
import io.spinecut.cluster.scheduler.proto.Failure;
import io.spinecut.cluster.storage.Concurrency;
import io.spinecut.cluster.storage.Envelope;
import io.spinecut.cluster.storage.Holdings;
import io.spinecut.cluster.storage.Peers;
import io.spinecut.cluster.storage.VersionInfo;
import io.spinecut.cluster.storage.proto.Holding;
import io.spinecut.formats.Format;
import io.spinecut.tree.error.SpinecutException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.IntFunction;

/**
 * An upload's record in the catalog. The catalog numbers the attempts at an upload, but here they
 * work side by side, so a write is as a rule made under the latest number.
 */
final class OpenUpload {
  private static final int RENEWALS_PER_LEASE = 5;

  private final Catalog catalog;
  private final String id;
  private final String user;
  private final String document;
  private final SourceDescription source;
  private final OptionalLong ifMatch;
  private final long leaseNanos;
  private final int ownAttempt;
  private volatile int attempt;

  /** For the commands that save or commit its source. */
  private volatile Catalog asSender;

  private volatile Runnable beforeCommit = () -> {};
  private volatile Optional<Rewrite> rewrite = Optional.empty();
  private volatile Function<VersionInfo, List<Command.Joined>> joined = _ -> List.of();

  OpenUpload(Catalog catalog, Upload upload) {
    this.catalog = catalog;
    this.asSender = catalog;
    this.id = upload.getId();
    this.user = upload.getUser();
    this.document = upload.getDocument();
    this.source = Envelope.unwrap(upload.getSource().toByteArray(), SourceDescription.parser());
    this.ifMatch =
        upload.hasIfMatch() ? OptionalLong.of(upload.getIfMatch()) : OptionalLong.empty();
    this.leaseNanos = MILLISECONDS.toNanos(upload.getLeaseMillis());
    this.ownAttempt = upload.getAttempt();
    this.attempt = ownAttempt;
  }

  /**
   * Once this token is revoked, the catalog refuses its progress and its commit with {@code
   * TOKEN_INVALID}. The upload stays open for the user's other tokens. An empty ID stands for none.
   */
  OpenUpload sentWith(String tokenId) {
    asSender =
        tokenId.isEmpty()
            ? catalog
            : catalog.under(Precondition.newBuilder().setTokenId(tokenId).build());
    return this;
  }

  String id() {
    return id;
  }

  String user() {
    return user;
  }

  String document() {
    return document;
  }

  OptionalLong ifMatch() {
    return ifMatch;
  }

  /** See {@link Uploads.Request}. */
  Optional<String> under() {
    return source.hasUnder() ? Optional.of(source.getUnder()) : Optional.empty();
  }

  boolean dropsRootAttributes() {
    return source.getDropsRootAttributes();
  }

  /** Empty unless it is an {@link Assembly}. */
  String recipe() {
    return source.getRecipe();
  }

  Format format() {
    return Format.parse(source.getFormat());
  }

  int dtdChecksum() {
    return source.getDtdChecksum();
  }

  String dtdDigest() {
    return source.getDtdDigest();
  }

  /** Empty unless workers fetch the source. */
  String listing() {
    return source.getListing();
  }

  /** The same, and also if a release before 0.5.0 began it. */
  String order() {
    return source.getOrder();
  }

  int fingerprint() {
    return source.getFingerprint();
  }

  /** How often it had been begun when its record was read. */
  int attempts() {
    return ownAttempt;
  }

  long sizeHint() {
    return source.getSizeHint();
  }

  Holding drafts() {
    return Holdings.drafts(id);
  }

  /** Renews the lease too. */
  void saveProgress(String part, MessageLite record) {
    asLatest(latest -> saveAs(latest, part, record));
  }

  /** The same, but once the upload has a later attempt it saves nothing, and says so. */
  boolean saveUnlessResumed(String part, MessageLite record) {
    try {
      saveAs(ownAttempt, part, record);
      return true;
    } catch (SpinecutException e) {
      requireSuperseded(e);
      renew();
      return false;
    }
  }

  private Upload saveAs(int number, String part, MessageLite record) {
    return asSender.saveProgress(id, number, part, ByteString.copyFrom(Envelope.wrap(record)));
  }

  void renew() {
    asLatest(latest -> catalog.renewUpload(id, latest));
  }

  /** Renews it too. A purge that erases one of these versions then ends the upload. */
  void noteReads(List<Version> versions) {
    asLatest(latest -> catalog.noteReads(id, latest, versions));
  }

  /** Renews the lease now and then, if it is run often: a slow source may save nothing for long. */
  Runnable keeper(Concurrency clock) {
    var renewedNanos = new AtomicLong(clock.nanoTime());
    return () -> {
      if (clock.nanoTime() - renewedNanos.get() >= leaseNanos / RENEWALS_PER_LEASE) {
        renewedNanos.set(clock.nanoTime());
        try {
          renew();
        } catch (SpinecutException e) {
          // If the upload has closed, its next checkpoint says so.
        }
      }
    };
  }

  /**
   * The check may throw, and so prevent the commit. It runs again if the upload is begun meanwhile.
   */
  void checkBeforeCommit(Runnable check) {
    beforeCommit = check;
  }

  /** Run often, it renews the lease, shows uploaders that work goes on, and notices an abort. */
  Runnable heartbeat(Peers peers) {
    var beatNanos = new AtomicLong(peers.concurrency().nanoTime());
    return () -> {
      long now = peers.concurrency().nanoTime();
      long last = beatNanos.get();
      long interval = peers.settings().checkpointInterval().toNanos();
      if (now - last >= interval && beatNanos.compareAndSet(last, now)) {
        try {
          saveProgress("sealing", Int64Value.of(now));
        } catch (SpinecutException e) {
          if (!e.retryable()) {
            throw e;
          }
        }
      }
    };
  }

  /** Its source is made of those of other appends, which then commit with it. */
  void join(Function<VersionInfo, List<Command.Joined>> appends) {
    joined = appends;
  }

  /** It then commits only directly after this version of its document. */
  void follow(Version read) {
    rewrite = Optional.of(Rewrite.of(catalog, read));
  }

  /** Throws once the version that it {@linkplain #follow follows} is not the latest. */
  void requireNotOvertaken() {
    rewrite.ifPresent(Rewrite::requireLatest);
  }

  Version commit(Placement placement, ByteString info, Catalog.Sharing shared) {
    VersionInfo whole = VersionInfo.of(Version.newBuilder().setInfo(info).build());
    var sharing = new Catalog.Sharing(shared.base(), shared.segments(), joined.apply(whole));
    return asLatest(latest -> {
      beforeCommit.run();
      return rewrite
          .map(it -> it.commit(asSender, id, latest, placement, info))
          .orElseGet(() -> asSender.commit(id, latest, placement, info, sharing));
    });
  }

  /**
   * Does nothing to an upload that has committed, or that a later attempt has taken up: that one
   * may bring another source, and is owed its own error. If it fails, the lease does the same
   * later.
   */
  void abort() {
    abort(ByteString.EMPTY, ByteString.EMPTY);
  }

  /** The same, and keeps the error for {@link #refusal}. */
  void refuse(SpinecutException error) {
    abort(reason(error), redacted(error));
  }

  /**
   * Refuses every attempt, for an error that another copy of the request might not meet later. Once
   * this returns, the upload has either committed or never will.
   */
  void refuseAll(SpinecutException error) {
    Upload after = catalog.abortUpload(id, attempt, reason(error), redacted(error));
    while (after.getState() == Upload.State.OPEN || Conventions.hasLapsed(after)) {
      after = catalog.abortUpload(id, after.getAttempt(), reason(error), redacted(error));
    }
  }

  private static ByteString reason(SpinecutException error) {
    return ByteString.copyFrom(Envelope.wrap(Failures.encode(error)));
  }

  private static ByteString redacted(SpinecutException error) {
    String message = "The upload was refused, and a purge has since erased the message.";
    return reason(new SpinecutException(error.kind(), error.code(), message));
  }

  /** The error with which an upload was refused, if it was. */
  static Optional<SpinecutException> refusal(Upload upload) {
    if (upload.getOutrun()) {
      return Optional.of(outrun(upload.getDocument(), upload.getIfMatch()));
    }
    return Optional.of(upload.getReason())
        .filter(reason -> !reason.isEmpty())
        .map(reason -> Failures.decode(Envelope.unwrap(reason.toByteArray(), Failure.parser())));
  }

  static SpinecutException outrun(String document, long ifMatch) {
    return Refusals.conflict(
        "VERSION_MISMATCH",
        "Version %s of '%s' is no longer the latest.".formatted(ifMatch, document));
  }

  private void abort(ByteString reason, ByteString redacted) {
    try {
      catalog.abortUpload(id, ownAttempt, reason, redacted);
    } catch (SpinecutException e) {
      if (!e.retryable()) {
        throw e;
      }
    }
  }

  private <T> T asLatest(IntFunction<T> write) {
    while (true) {
      try {
        return write.apply(attempt);
      } catch (SpinecutException e) {
        requireSuperseded(e);
        attempt = catalog.upload(id).orElseThrow().getAttempt();
      }
    }
  }

  private static void requireSuperseded(SpinecutException failure) {
    if (!failure.code().equals("UPLOAD_SUPERSEDED")) {
      throw failure;
    }
  }
}
