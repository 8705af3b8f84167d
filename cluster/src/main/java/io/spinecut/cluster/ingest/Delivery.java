package io.spinecut.cluster.ingest;

import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.catalog.state.Refusals;
import io.spinecut.tree.error.SpinecutException;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * One copy of a request that writes. Its client may have sent others, had a final answer from one,
 * and gone on. This copy must then store nothing, though a new run may take up the same key.
 *
 * <p>A copy that names its upload ends with that. Any other ends with its key's first upload, since
 * nothing else tells it from a new run. Uploads whose leases ran out don't count.
 */
public final class Delivery {
  private static final String HOW_TO_RUN_AGAIN =
      "This Idempotency-Key stays refused. To run again, use a new one, or begin another upload under it and name that in the header Spinecut-Upload.";

  private final Optional<String> upload;
  private final BooleanSupplier mayBeLate;
  private final BooleanSupplier hasLeft;
  private final boolean stores;
  private final String tokenId;
  private boolean wasLate;

  /**
   * Describes the copy.
   *
   * @param mayBeLate whether this coordinator may have held it up until now
   * @param hasLeft whether its client has hung up. It is asked only once the source has been read
   * @param stores false if it only begins the upload, and so may begin another for an ended key
   */
  public Delivery(
      Optional<String> upload, BooleanSupplier mayBeLate, BooleanSupplier hasLeft, boolean stores) {
    this(upload, mayBeLate, hasLeft, stores, "");
  }

  private Delivery(
      Optional<String> upload,
      BooleanSupplier mayBeLate,
      BooleanSupplier hasLeft,
      boolean stores,
      String tokenId) {
    this.tokenId = tokenId;
    this.upload = upload;
    this.mayBeLate = mayBeLate;
    this.hasLeft = hasLeft;
    this.stores = stores;
  }

  /** A call from within this process, which has no copies. */
  public static Delivery direct() {
    return new Delivery(Optional.empty(), () -> false, () -> false, false);
  }

  public Optional<String> upload() {
    return upload;
  }

  /** The catalog commits nothing for it once this token is revoked. */
  public Delivery sentWith(String token) {
    return new Delivery(upload, mayBeLate, hasLeft, stores, token);
  }

  /** Empty for the cluster's own work. */
  String tokenId() {
    return tokenId;
  }

  public Delivery naming(String id) {
    return new Delivery(Optional.of(id), mayBeLate, hasLeft, stores, tokenId);
  }

  public Delivery namingNone() {
    return new Delivery(Optional.empty(), mayBeLate, hasLeft, stores, tokenId);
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
        throw ending(record);
      }
      wasLate = mayBeLate.getAsBoolean();
      return record;
    });
  }

  /** Has {@code begin} open or resume the key's upload, unless this copy is of an ended one. */
  Upload begin(Catalog catalog, Uploads.Request request, Supplier<Upload> begin) {
    String user = request.user();
    String document = request.document();
    var _ = named(catalog, user, document);
    Upload record =
        upload.isEmpty() && stores && !request.key().isEmpty()
            ? beginFirst(catalog, request, begin)
            : begin.get();
    if (upload.isPresent() && !upload.get().equals(record.getId())) {
      withdraw(catalog, record, Uploads.closed());
      var _ = named(catalog, user, document);
      throw misnamed();
    }
    // Only now, since the command itself may have been held up.
    wasLate = mayBeLate.getAsBoolean();
    return record;
  }

  /** Opens or resumes only the first upload that the key has had. */
  private static Upload beginFirst(
      Catalog catalog, Uploads.Request request, Supplier<Upload> begin) {
    Optional<Upload> known = catalog.uploadOfKey(request.user(), request.document(), request.key());
    if (known.filter(it -> endsItsKey(it) || isRerun(it)).isPresent()) {
      throw staysRefused(ending(known.get()));
    }
    Upload record = begin.get();
    if (isRerun(record)) {
      // The first has ended since it was read.
      SpinecutException cause =
          known
              .flatMap(it -> catalog.upload(it.getId()))
              .map(Delivery::ending)
              .orElseGet(Uploads::closed);
      withdraw(catalog, record, cause);
      throw staysRefused(cause);
    }
    return record;
  }

  private static boolean endsItsKey(Upload record) {
    return record.getState() == Upload.State.ABORTED && !Conventions.hasLapsed(record);
  }

  private static boolean isRerun(Upload record) {
    return !record.hasVersion() && record.getFormerEndedRevision() > 0;
  }

  private static SpinecutException ending(Upload record) {
    return OpenUpload.refusal(record).orElseGet(Uploads::closed);
  }

  private static SpinecutException staysRefused(SpinecutException cause) {
    String message = String.valueOf(cause.getMessage());
    return new SpinecutException(
        cause.kind(),
        cause.code(),
        message + (message.endsWith(".") ? " " : ". ") + HOW_TO_RUN_AGAIN);
  }

  /** Call this before work that leads to the commit with no more help from the client. */
  void requireAwaited() {
    if (wasLate && hasLeft()) {
      throw overtaken("The client has closed its connection");
    }
  }

  /** Call this before lifting a refusal, which only the beginning of a new run may do. */
  void requireFresh(SpinecutException refusal) {
    if (stores) {
      throw staysRefused(refusal);
    }
    if (mayBeLate.getAsBoolean() || hasLeft()) {
      throw overtaken("This request was held up, and its ID has been refused");
    }
  }

  private static SpinecutException overtaken(String cause) {
    return SpinecutException.unavailable(
        Refusals.OVERTAKEN, cause + ", so nothing was stored by it.");
  }

  /** Closes an upload that only this copy has begun, since that ties the key to its source. */
  private static void withdraw(Catalog catalog, Upload record, SpinecutException cause) {
    if (!record.hasVersion() && record.getAttempt() == 1) {
      new OpenUpload(catalog, record).refuse(cause);
    }
  }

  private static SpinecutException misnamed() {
    return SpinecutException.invalid(
        "BAD_REQUEST", "the named upload was begun for another document or Idempotency-Key");
  }
}
