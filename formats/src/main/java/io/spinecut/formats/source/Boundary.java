package io.spinecut.formats.source;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/**
 * A legal place to cut a source, with all that is needed to go on from there.
 *
 * @param offset bytes before it in the source, after decompression and before decoding
 * @param line 1 plus the line feeds before it
 * @param depth open elements, or open JSON brackets
 * @param state the lexical state, which only the format understands; 0 at the start
 * @param expandedBytes what the references to large entities before it expand to
 * @param encodingConfirmed whether the bytes before it have borne out a declared encoding
 */
public record Boundary(
    long offset, long line, long depth, int state, long expandedBytes, boolean encodingConfirmed) {

  public static final Boundary START = new Boundary(0, 1, 0, 0, 0, false);

  /** What a guess says when it knows only that it is somewhere inside the root. */
  public static final long UNKNOWN_DEPTH = 1L << 60;

  /** A guess. Lines count from here, and so does an unknown depth. */
  public static Boundary guessed(long offset, long depth, int state) {
    return new Boundary(offset, 1, depth, state, 0, false);
  }

  public boolean knowsDepth() {
    return depth < UNKNOWN_DEPTH / 2;
  }

  public Boundary with(long newLine, long newDepth) {
    return new Boundary(offset, newLine, newDepth, state, expandedBytes, encodingConfirmed);
  }

  public void write(DataOutput out) throws IOException {
    out.writeLong(offset);
    out.writeLong(line);
    out.writeLong(depth);
    out.writeByte(state);
    out.writeLong(expandedBytes);
    out.writeBoolean(encodingConfirmed);
  }

  public static Boundary read(DataInput in) throws IOException {
    return new Boundary(
        in.readLong(),
        in.readLong(),
        in.readLong(),
        in.readByte(),
        in.readLong(),
        in.readBoolean());
  }
}
