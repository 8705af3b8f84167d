package io.spinecut.formats.source;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * A stretch of a source, in UTF-8, that can be tokenized alone. To send one, send its {@link
 * #context} and its {@link #payload}, and put them together again with {@link #of}.
 *
 * @param bytes the slice from {@code start} to {@code end}, then {@link #LOOKAHEAD} bytes of what
 *     follows (zeros if it is the last), then padding
 * @param to where the next slice starts; of the last slice, only the offset means anything
 * @param overdrawnAt the index from {@code start} at which entities pass their expansion limit
 */
public record SourceSlice(
    byte[] bytes, int start, int end, Boundary from, Boundary to, Ending ending, int overdrawnAt) {

  /** Seeing a little of the next slice lets errors near a cut come out as they would without it. */
  public static final int LOOKAHEAD = 16;

  /** Why a slice ends where it does. */
  public enum Ending {
    CUT,
    END_OF_INPUT,
    /** No legal cut came within the limits, so the slice holds an error and none follows. */
    OVERFLOW
  }

  /**
   * Rebuilds a slice on a buffer that starts with its payload and has at least {@link
   * Bytes#PADDING} more bytes, which are overwritten.
   */
  public static SourceSlice of(byte[] context, byte[] buffer, int payloadLength) {
    if (payloadLength < LOOKAHEAD || buffer.length < payloadLength + Bytes.PADDING) {
      throw new IllegalArgumentException("the buffer doesn't hold a payload and its padding");
    }
    Arrays.fill(buffer, payloadLength, payloadLength + Bytes.PADDING, (byte) 0);
    return Wire.decode(
        context,
        in ->
            new SourceSlice(
                buffer,
                0,
                payloadLength - LOOKAHEAD,
                Boundary.read(in),
                Boundary.read(in),
                Ending.values()[in.readByte()],
                in.readInt()));
  }

  /** Everything but the bytes: under 100 bytes. */
  public byte[] context() {
    return Wire.encode(out -> {
      from.write(out);
      to.write(out);
      out.writeByte(ending.ordinal());
      out.writeInt(overdrawnAt);
    });
  }

  /** A view of the bytes and the lookahead. */
  public ByteBuffer payload() {
    return ByteBuffer.wrap(bytes, start, end - start + LOOKAHEAD);
  }

  /** The same slice on an array of its own. */
  public SourceSlice copy() {
    int length = end - start + LOOKAHEAD;
    byte[] own = new byte[length + Bytes.PADDING];
    System.arraycopy(bytes, start, own, 0, length);
    return new SourceSlice(own, 0, end - start, from, to, ending, overdrawnAt);
  }

  public boolean isFirst() {
    return from.offset() == 0;
  }

  public boolean isLast() {
    return ending != Ending.CUT;
  }
}
