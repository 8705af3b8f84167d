package io.spinecut.cluster.remote;

import io.spinecut.cluster.ingest.proto.RemoteFile;
import io.spinecut.formats.source.BulkInputStream;
import io.spinecut.formats.source.SourceDigest;
import io.spinecut.tree.error.SpinecutException;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of one state of a file. After a broken read it goes on where it was. Under a weak tag
 * it does so only in a body that begins with the very bytes that were read.
 */
final class PinnedStream extends BulkInputStream {
  private final Supplier<Server> server;
  private final RemoteFile file;
  private final Patience patience;
  private final LongConsumer fetched;
  private final MessageDigest given = SourceDigest.sha256();
  private @Nullable InputStream body;
  private long position;

  /** -1 until a reply gives it. */
  private long total;

  private boolean asksForRanges;

  /** {@code server} is asked at each request, since its keys may have been renewed. */
  PinnedStream(
      Supplier<Server> server,
      RemoteFile file,
      long offset,
      Patience patience,
      LongConsumer fetched) {
    if (file.getWeak() && offset > 0) {
      throw new IllegalArgumentException("a file with a weak tag has no ranges");
    }
    this.server = server;
    this.file = file;
    this.position = offset;
    this.patience = patience;
    this.fetched = fetched;
    this.total = file.getBytes();
    this.asksForRanges = !file.getWeak();
  }

  @Override
  public int read(byte[] into, int at, int length) {
    if (total >= 0 && position >= total) {
      return -1;
    }
    int count = patience.persist(file.getUrl(), () -> readOnce(into, at, length));
    if (file.getWeak() && count > 0) {
      given.update(into, at, count);
    }
    position += Math.max(0, count);
    fetched.accept(Math.max(0, count));
    return count;
  }

  private int readOnce(byte[] into, int at, int length) throws IOException {
    try {
      InputStream in = body == null ? open() : body;
      int count = in.read(into, at, length);
      long end = position + Math.max(0, count);
      if (count < 0 && end < total) {
        throw new EOFException();
      }
      if (total >= 0 && (end > total || (end == total && count > 0 && in.read() >= 0))) {
        throw RemoteFiles.changed(file.getUrl());
      }
      return count;
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  private InputStream open() throws IOException {
    // A file of unknown length may end just here, and a range can't be empty.
    long from = asksForRanges ? Math.max(0, total < 0 ? position - 1 : position) : 0;
    Reply reply = server.get().open(file.getUrl(), from);
    body = reply.body();
    long now = reply.file().getBytes();
    if ((now >= 0 && total >= 0 && now != total) || !reply.file().getTag().equals(file.getTag())) {
      throw RemoteFiles.changed(file.getUrl());
    }
    total = Math.max(total, now);
    if (reply.start() > from) {
      throw new Server.Busy("the server sent another range");
    }
    if (reply.isPart() && total < 0) {
      asksForRanges = false;
      throw new Server.Busy("the server sent a range without the file's length");
    }
    skipWhatWasRead(reply);
    return reply.body();
  }

  private void skipWhatWasRead(Reply reply) throws IOException {
    MessageDigest again = SourceDigest.sha256();
    var skipped = new DigestInputStream(reply.body(), again);
    skipped.on(file.getWeak());
    IOUtils.skipFully(skipped, position - reply.start(), IOUtils::byteArray);
    if (!MessageDigest.isEqual(again.digest(), digestSoFar())) {
      throw SpinecutException.unavailable(
          RemoteFiles.UNAVAILABLE,
          RemoteFiles.name(file.getUrl())
              + " broke off, and had other bytes when it was read again");
    }
  }

  private byte[] digestSoFar() {
    try {
      return ((MessageDigest) given.clone()).digest();
    } catch (CloneNotSupportedException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public void close() {
    IOUtils.closeQuietly(body);
    body = null;
  }
}
