package io.spinecut.cluster.remote;

import io.spinecut.cluster.ingest.proto.RemoteFile;
import io.spinecut.formats.source.BulkInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.function.LongConsumer;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;

/** The bytes of one state of a file. After a broken read it goes on where it was. */
final class PinnedStream extends BulkInputStream {
  private final Server server;
  private final RemoteFile file;
  private final Patience patience;
  private final LongConsumer fetched;
  private @Nullable InputStream body;
  private long position;

  PinnedStream(
      Server server, RemoteFile file, long offset, Patience patience, LongConsumer fetched) {
    this.server = server;
    this.file = file;
    this.position = offset;
    this.patience = patience;
    this.fetched = fetched;
  }

  @Override
  public int read(byte[] into, int at, int length) {
    if (file.getBytes() >= 0 && position >= file.getBytes()) {
      return -1;
    }
    int count = patience.persist(file.getUrl(), () -> readOnce(into, at, length));
    position += Math.max(0, count);
    fetched.accept(Math.max(0, count));
    return count;
  }

  private int readOnce(byte[] into, int at, int length) throws IOException {
    try {
      int count = (body == null ? open() : body).read(into, at, length);
      if (count < 0 && file.getBytes() >= 0) {
        throw new EOFException();
      }
      return count;
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  private InputStream open() throws IOException {
    Server.Reply reply = server.open(file.getUrl(), position);
    body = reply.body();
    RemoteFile now = reply.file();
    boolean resized =
        Math.min(now.getBytes(), file.getBytes()) >= 0 && now.getBytes() != file.getBytes();
    if (resized || !now.getTag().equals(file.getTag())) {
      throw RemoteFiles.changed(file.getUrl());
    }
    if (reply.start() > position) {
      throw new Server.Busy("the server sent another range");
    }
    reply.body().skipNBytes(position - reply.start());
    return reply.body();
  }

  @Override
  public void close() {
    IOUtils.closeQuietly(body);
    body = null;
  }
}
