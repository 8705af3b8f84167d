package io.spinecut.client;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.util.function.Function;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.jspecify.annotations.Nullable;

/** A reply that is asked for again if it breaks off. What was read is then checked and skipped. */
final class ResumingStream extends InputStream {
  /** With no new byte between them. */
  private static final int MOST_BREAKS = 3;

  /** What a reply is of. The version is 0 if the reply doesn't say. */
  record Origin(long version, @Nullable String resume) {
    static final Origin UNKNOWN = new Origin(0, null);
  }

  record Reply(InputStream body, Origin origin) {}

  private final Function<Origin, Reply> request;
  private volatile CheckedInputStream reply;
  private Origin replyOrigin = Origin.UNKNOWN;

  /** Of the bytes read. Only a byte of the body shows that a header is whole. */
  private Origin origin = Origin.UNKNOWN;

  private long position;
  private long checksum;

  /** Whether {@link #reply} is known to go on where the caller has got to. */
  private boolean inStep = true;

  private volatile boolean closed;

  /** {@code request} is given what to go on with, which at first is unknown. */
  ResumingStream(Function<Origin, Reply> request) {
    this.request = request;
    reply = open();
  }

  private CheckedInputStream open() {
    Reply next = request.apply(origin);
    replyOrigin = next.origin();
    return new CheckedInputStream(next.body(), new CRC32C());
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return readNBytes(one, 0, 1) == 0 ? -1 : one[0] & 255;
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    for (int breaks = 0; ; breaks++) {
      requireOpen();
      try {
        if (!inStep && !reopen()) {
          break;
        }
        inStep = false;
        int count = reply.read(into, offset, length);
        inStep = true;
        if (count > 0) {
          position += count;
          origin = replyOrigin;
        }
        checksum = reply.getChecksum().getValue();
        return count;
      } catch (IOException e) {
        if (breaks == MOST_BREAKS || e instanceof InterruptedIOException) {
          throw e;
        }
      }
    }
    throw new IOException("the document has a new version since it began");
  }

  /** Returns whether the new reply starts as the last one did. */
  private boolean reopen() throws IOException {
    reply.close();
    reply = open();
    requireOpen();
    byte[] skipped = new byte[1 << 16];
    for (long left = position; left > 0; ) {
      int count = reply.read(skipped, 0, (int) Math.min(left, skipped.length));
      if (count < 0) {
        return false;
      }
      left -= count;
    }
    return reply.getChecksum().getValue() == checksum;
  }

  /** Another thread may have closed the reply before this one. */
  private void requireOpen() throws IOException {
    if (closed) {
      reply.close();
      throw new IOException("the stream is closed");
    }
  }

  @Override
  public void close() throws IOException {
    closed = true;
    reply.close();
  }
}
