package io.spinecut.formats.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.Charset;
import java.nio.charset.CharsetDecoder;
import java.util.Arrays;

/**
 * A source in another encoding, as UTF-8. Where the source breaks its encoding, the stream ends
 * with a byte that UTF-8 never has, so that the fault takes its turn among the source's other
 * errors.
 */
public final class Transcoder extends BulkInputStream {
  /** Stands for bytes that the charset doesn't define. */
  static final byte UNDECODABLE = (byte) 0xff;

  /** Stands for the first bytes outside ASCII, when they and their neighbours are UTF-8. */
  static final byte REALLY_UTF_8 = (byte) 0xfe;

  private static final int STEP_BYTES = 64 << 10;
  private static final int EVIDENCE_BYTES = 4 << 10;

  private final InputStream source;
  private final CharsetDecoder decoder;
  private final byte[] raw = new byte[STEP_BYTES + Bytes.PADDING];
  private final CharBuffer chars = CharBuffer.allocate(STEP_BYTES);
  private int rawLength;
  private long rawOffset;
  private long confirmedAt;
  private ByteBuffer ready = ByteBuffer.allocate(0);
  private boolean ended;

  /** Reads a source that stands at the boundary. */
  public Transcoder(InputStream source, Charset charset, Boundary from) {
    this.source = source;
    decoder = charset.newDecoder();
    rawOffset = from.offset();
    confirmedAt = from.encodingConfirmed() || charset.name().contains("UTF") ? -1 : Long.MAX_VALUE;
  }

  /** Whether bytes before this offset, all of which have been read, bore the encoding out. */
  public boolean isConfirmedBefore(long offset) {
    return confirmedAt < offset;
  }

  @Override
  public int read(byte[] into, int at, int length) throws IOException {
    while (!ready.hasRemaining()) {
      if (ended) {
        return -1;
      }
      step();
    }
    int count = Math.min(length, ready.remaining());
    ready.get(into, at, count);
    return count;
  }

  private void step() throws IOException {
    rawLength += source.readNBytes(raw, rawLength, STEP_BYTES - rawLength);
    Arrays.fill(raw, rawLength, rawLength + Bytes.PADDING, (byte) 0);
    int usable = rawLength;
    if (confirmedAt == Long.MAX_VALUE) {
      int ascii = 0;
      while (ascii < rawLength && raw[ascii] >= 0) {
        ascii++;
      }
      if (ascii > 0 || rawLength == 0) {
        usable = ascii;
      } else if (Utf8.firstMalformed(raw, 0, Math.min(rawLength, EVIDENCE_BYTES)) < 0) {
        ready = ByteBuffer.wrap(new byte[] {REALLY_UTF_8});
        ended = true;
        return;
      } else {
        confirmedAt = rawOffset;
      }
    }
    ended = rawLength < STEP_BYTES && usable == rawLength;
    ByteBuffer input = ByteBuffer.wrap(raw, 0, usable);
    boolean failed = decoder.decode(input, chars.clear(), ended).isError();
    byte[] utf8 = chars.flip().toString().getBytes(UTF_8);
    if (failed) {
      utf8 = Arrays.copyOf(utf8, utf8.length + 1);
      utf8[utf8.length - 1] = UNDECODABLE;
      ended = true;
    }
    ready = ByteBuffer.wrap(utf8);
    rawLength -= input.position();
    rawOffset += input.position();
    System.arraycopy(raw, input.position(), raw, 0, rawLength);
  }
}
