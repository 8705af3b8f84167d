package io.spinecut.formats.source;

import com.github.luben.zstd.Zstd;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Passes zstd on unchanged, and notes the window of each frame (RFC 8878, 3.1), which the decoder
 * doesn't tell. The decoder alone judges whether the bytes are sound.
 */
final class ZstdWindows extends BulkInputStream {
  static final int LARGEST_LOG = 31;
  private static final long LARGEST = 1L << LARGEST_LOG;
  private static final int LONGEST_HEADER = 18;
  private static final int BLOCK_HEADER = 3;
  private static final int SKIPPABLE = 0x184D2A50;
  private static final int RUN_BLOCK = 1;

  private final BufferedInputStream packed;
  private final byte[] ahead = new byte[LONGEST_HEADER];
  private long untilHeader;
  private boolean inFrame;
  private int checksumBytes;
  private long largest;

  ZstdWindows(BufferedInputStream packed) {
    this.packed = packed;
  }

  /** In bytes, of the frames that have begun. */
  long largest() {
    return largest;
  }

  @Override
  public int read(byte[] into, int at, int length) throws IOException {
    if (untilHeader == 0) {
      untilHeader =
          inFrame ? block(peek(BLOCK_HEADER).getInt() & 0xffffff) : frame(peek(LONGEST_HEADER));
    }
    int count = packed.read(into, at, (int) Math.min(length, untilHeader));
    untilHeader -= Math.max(0, count);
    return count;
  }

  private ByteBuffer peek(int length) throws IOException {

    packed.mark(length);
    var _ = packed.readNBytes(ahead, 0, length);
    packed.reset();
    return ByteBuffer.wrap(ahead).order(ByteOrder.LITTLE_ENDIAN);
  }

  /** Returns how far off the next header is. */
  private long frame(ByteBuffer head) {
    int magic = head.getInt();
    if ((magic & ~15) == SKIPPABLE) {
      return 2 * Integer.BYTES + Integer.toUnsignedLong(head.getInt());
    }
    if (magic != Zstd.magicNumber()) {
      largest = LARGEST;
      return Long.MAX_VALUE;
    }
    int flags = head.get() & 0xff;
    boolean isOneSegment = (flags & 0x20) != 0;
    long window =
        isOneSegment
            ? Zstd.getFrameContentSize(ahead)
            : 1L << (10 + Math.ceilDiv(head.get() & 0xff, 8));
    largest = window < 0 ? LARGEST : Math.clamp(window, largest, LARGEST);
    inFrame = true;
    checksumBytes = flags & 4;
    int dictionaryBytes = (1 << (flags & 3)) / 2;
    int sizeBytes = flags >> 6 > 0 || isOneSegment ? 1 << (flags >> 6) : 0;
    return (long) head.position() + dictionaryBytes + sizeBytes;
  }

  /** The same. */
  private long block(int header) {
    inFrame = (header & 1) == 0;
    long content = ((header >> 1) & 3) == RUN_BLOCK ? 1 : header >> 3;
    return BLOCK_HEADER + content + (inFrame ? 0 : checksumBytes);
  }

  @Override
  public void close() throws IOException {
    packed.close();
  }
}
