package io.spinecut.client;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.function.LongConsumer;

/** Sends a document as one streamed request, and again under the same ID if that fails. */
final class Uploader {
  private final Transport transport;

  Uploader(Transport transport) {
    this.transport = transport;
  }

  DocumentVersion send(Upload upload, LongConsumer sentBytes) {
    if (upload.dtd() != null) {
      throw new ApiException(0, "UNSUPPORTED", "a streamed upload can't carry a DTD", false, null);
    }
    Request request =
        new Request("PUT", "documents", upload.document())
                .parameter("format", upload.format())
                .header("Idempotency-Key", upload.id())
                .header("If-Match", upload.ifVersion())
                .stream(() -> counting(upload.source().open(0), sentBytes));
    return new DocumentVersion(
        transport.call(upload.source().repeatable() ? request : request.once()));
  }

  private static InputStream counting(InputStream source, LongConsumer sentBytes) {
    return new FilterInputStream(source) {
      private long total;

      @Override
      public int read(byte[] buffer, int offset, int length) throws IOException {
        int count = in.read(buffer, offset, length);
        total += Math.max(0, count);
        sentBytes.accept(total);
        return count;
      }
    };
  }
}
