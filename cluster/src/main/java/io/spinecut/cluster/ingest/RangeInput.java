package io.spinecut.cluster.ingest;

import io.spinecut.formats.source.SourceDigest;
import java.io.IOException;
import java.io.InputStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** A request's stretch of a source. It keeps a checksum by which a client can know it again. */
final class RangeInput extends InputStream {
  /** The range ended before the source did, which a splitter must not take for the source's end. */
  static final class Exhausted extends IOException {
    private static final long serialVersionUID = 1;
  }

  private final InputStream body;
  private final long start;
  private final boolean reachesEnd;
  private final CRC32C checksum = new CRC32C();
  private @Nullable SourceDigest digest;
  private Runnable afterRead = () -> {};
  private long position;

  RangeInput(InputStream body, long start, boolean reachesEnd) {
    this.body = body;
    this.start = start;
    this.position = start;
    this.reachesEnd = reachesEnd;
  }

  /** A whole source, of which it keeps a digest too. That takes time on the reader's thread. */
  static RangeInput digesting(InputStream body) {
    RangeInput input = new RangeInput(body, 0, true);
    input.digest = new SourceDigest(0);
    return input;
  }

  /** Of what has been read so far; empty if it keeps none. */
  String digest() {
    return digest == null ? "" : digest.value();
  }

  void afterEachRead(Runnable action) {
    afterRead = action;
  }

  /** What has been read so far. */
  UploadStatus.Check check() {
    return new UploadStatus.Check(start, position, (int) checksum.getValue());
  }

  /** Reads to the end, or until it is past an offset. */
  void readPast(long offset) throws IOException {
    byte[] buffer = new byte[64 << 10];
    while (position <= offset && read(buffer, 0, buffer.length) >= 0) {}
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return readNBytes(one, 0, 1) == 1 ? one[0] & 0xff : -1;
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    int count = body.read(into, offset, length);
    afterRead.run();
    if (count < 0 && !reachesEnd) {
      throw new Exhausted();
    }
    if (count > 0) {
      checksum.update(into, offset, count);
      position += count;
      if (digest != null) {
        digest.update(into, offset, offset + count);
      }
    }
    return count;
  }
}
