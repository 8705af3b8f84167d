package io.spinecut.cluster.ingest;

import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.catalog.state.Refusals;
import io.spinecut.tree.error.SpinecutException;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * One copy of a request that writes. Its client may have sent others, had a final answer from one,
 * and gone on. This copy must then store nothing, though a new run may take up the same key.
 *
 * <p>A copy that names its upload ends with that. Any other is judged by when it can have come, and
 * by whether its client still waits.
 */
public final class Delivery {
  private final Optional<String> upload;
  private final Supplier<OptionalLong> lateSince;
  private final BooleanSupplier hasLeft;
  private final boolean stores;
  private boolean mayBeStale;

  /**
   * Describes the copy.
   *
   * @param lateSince if it may have been held up until now, a revision from before it came
   * @param hasLeft whether its client has hung up. It is asked only once the source has been read
   * @param stores false if it only begins the upload
   */
  public Delivery(
      Optional<String> upload,
      Supplier<OptionalLong> lateSince,
      BooleanSupplier hasLeft,
      boolean stores) {
    this.upload = upload;
    this.lateSince = lateSince;
    this.hasLeft = hasLeft;
    this.stores = stores;
  }

  /** A call from within this process. */
  static Delivery direct() {
    return new Delivery(Optional.empty(), OptionalLong::empty, () -> false, true);
  }

  public Optional<String> upload() {
    return upload;
  }

  public Delivery naming(String id) {
    return new Delivery(Optional.of(id), lateSince, hasLeft, stores);
  }

  Delivery namingNone() {
    return new Delivery(Optional.empty(), lateSince, hasLeft, stores);
  }

  boolean hasLeft() {
    return hasLeft.getAsBoolean();
  }

  /** The upload that it names, open or committed. For any other this throws what ended it. */
  Optional<Upload> named(Catalog catalog, String user, String document) {
    return upload.map(id -> {
      Upload record = Uploads.own(user, catalog.upload(id));
      if (!record.getDocument().equals(document)) {
        throw misnamed();
      }
      if (!record.hasVersion() && record.getState() != Upload.State.OPEN) {
        throw OpenUpload.refusal(record).orElseGet(Uploads::closed);
      }
      mayBeStale = lateSince.get().isPresent();
      return record;
    });
  }

  /** Has {@code begin} open or resume the key's upload, unless this copy is of an ended one. */
  Upload begin(Catalog catalog, Uploads.Request request, Supplier<Upload> begin) {
    String user = request.user();
    String document = request.document();
    var _ = named(catalog, user, document);
    Upload record = begin.get();
    if (upload.isPresent() && !upload.get().equals(record.getId())) {
      withdraw(catalog, record);
      var _ = named(catalog, user, document);
      throw misnamed();
    }
    // Only now, since the command itself may have been held up.
    OptionalLong since = lateSince.get();
    mayBeStale = since.isPresent() || record.getFormerEndedRevision() > 0;
    if (upload.isEmpty()
        && !request.key().isEmpty()
        && !record.hasVersion()
        && since.isPresent()
        && mayHaveEndedAfter(record, since.getAsLong())) {
      throw overtaken(
          catalog,
          record,
          "This request was held up, and its ID may have been refused or called off meanwhile");
    }
    return record;
  }

  /**
   * Before format 6 the catalog doesn't say, and only a request that stores must fear the worst.
   */
  private boolean mayHaveEndedAfter(Upload record, long revision) {
    return record.hasFormerEndedRevision() ? record.getFormerEndedRevision() > revision : stores;
  }

  /** Call this before work that leads to the commit with no more help from the client. */
  void requireAwaited(Catalog catalog, Upload record) {
    if (mayBeStale && hasLeft()) {
      throw overtaken(catalog, record, "The client has closed its connection");
    }
  }

  /** Call this before a step that only a new run may take. */
  void requireFresh(Catalog catalog, Upload record) {
    if (lateSince.get().isPresent() || hasLeft()) {
      throw overtaken(catalog, record, "This request was held up, and its ID has been refused");
    }
  }

  private SpinecutException overtaken(Catalog catalog, Upload record, String cause) {
    if (upload.isEmpty()) {
      withdraw(catalog, record);
    }
    return SpinecutException.unavailable(
        Refusals.OVERTAKEN, cause + ", so nothing was stored by it.");
  }

  /** Closes an upload that only this copy has begun, since that ties the key to its source. */
  private static void withdraw(Catalog catalog, Upload record) {
    if (!record.hasVersion() && record.getAttempt() == 1) {
      new OpenUpload(catalog, record).refuse(Uploads.closed());
    }
  }

  private static SpinecutException misnamed() {
    return SpinecutException.invalid(
        "BAD_REQUEST", "the named upload was begun for another document or Idempotency-Key");
  }
}
