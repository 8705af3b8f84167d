package io.spinecut.cluster.results;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.Reads;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.storage.Chore;
import io.spinecut.cluster.storage.Envelope;
import io.spinecut.tree.error.SpinecutException;
import java.time.Duration;

/** Opens an upload that belongs to a result, and keeps it open until it is closed. */
final class Lease implements AutoCloseable {
  private static final int RENEWALS_PER_LEASE = 5;

  private final Catalog catalog;
  private final String upload;
  private final String user;
  private final Reads reads;
  private final Chore renewal;

  /** Other coordinators may have the same upload open. */
  Lease(Catalog catalog, String upload, ResultName name, Duration kept) {
    this(catalog, upload, name.user(), name.reads(), kept);
  }

  Lease(Catalog catalog, String upload, String user, Reads reads, Duration kept) {
    this.reads = reads;
    this.catalog = catalog;
    this.upload = upload;
    this.user = user;
    keepFor(kept);
    Duration rest = kept.dividedBy(RENEWALS_PER_LEASE);
    renewal = new Chore("result-lease", rest, rest, () -> catalog.renewUpload(upload, 1));
  }

  /** Makes the lease at least this long, at each renewal too. */
  void keepFor(Duration kept) {
    if (catalog.beginResult(upload, user, reads, kept).getState() != Upload.State.OPEN) {
      throw StoredResults.deletedMeanwhile();
    }
  }

  String upload() {
    return upload;
  }

  void save(String part, MessageLite record) {
    save(part, ByteString.copyFrom(Envelope.wrap(record)));
  }

  void save(String part, ByteString record) {
    try {
      catalog.saveProgress(upload, 1, part, record);
    } catch (SpinecutException e) {
      throw e.code().equals("UPLOAD_CLOSED") ? StoredResults.deletedMeanwhile() : e;
    }
  }

  /** Has the files deleted, without waiting. If that fails, they go when the lease runs out. */
  void end() {
    close();
    end(catalog, upload);
  }

  /** The same for any upload of a result. */
  static void end(Catalog catalog, String upload) {
    Thread.ofVirtual()
        .name("result-end")
        .uncaughtExceptionHandler((_, _) -> {})
        .start(() -> catalog.abortUpload(upload, 1, ByteString.EMPTY));
  }

  @Override
  public void close() {
    renewal.close();
  }
}
