package io.spinecut.query.engine;

import io.spinecut.query.model.Reading;
import io.spinecut.query.plan.Boundary;
import io.spinecut.query.plan.Homomorphism;
import io.spinecut.query.plan.Origin;
import io.spinecut.query.plan.Wire;
import io.spinecut.tree.memory.GrowingBytes;
import java.io.ByteArrayInputStream;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * The parts of the messages between the driver and a task.
 *
 * <ul>
 *   <li>Shared by a superstep: the recipe of the plan, the pass, and the results that it needs.
 *   <li>A task's input: the number of pieces, then each one's slot, lineage, origin and known
 *       boundaries.
 *   <li>Its output: each piece's summaries and outcomes, then the chunk's partial results, and how
 *       much was read.
 * </ul>
 */
public final class Messages {
  private Messages() {}

  /** Writes a message. */
  @FunctionalInterface
  public interface Writer {
    void write(DataOutputStream out) throws IOException;
  }

  public static byte[] encode(Writer writer) {
    GrowingBytes bytes = new GrowingBytes();
    try {
      writer.write(new DataOutputStream(bytes));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  /** Reads a message. */
  @FunctionalInterface
  public interface Reader<T> {
    T read(DataInput in) throws IOException;
  }

  public static <T> T decode(byte[] message, Reader<T> reader) {
    try {
      return reader.read(reader(message));
    } catch (IOException e) {
      throw new UncheckedIOException("a superstep's message is malformed", e);
    }
  }

  public static DataInput reader(byte[] message) {
    return reader(message, 0, message.length);
  }

  static DataInput reader(byte[] bytes, int offset, int length) {
    return new DataInputStream(new UnlockedInput(bytes, offset, length));
  }

  /** Messages are read a byte at a time, and the parent's lock costs more than the byte. */
  @SuppressWarnings("UnsynchronizedOverridesSynchronized")
  private static final class UnlockedInput extends ByteArrayInputStream {
    UnlockedInput(byte[] bytes, int offset, int length) {
      super(bytes, offset, length);
    }

    @Override
    public int read() {
      return pos < count ? buf[pos++] & 0xff : -1;
    }

    @Override
    public int read(byte[] into, int offset, int wanted) {
      int length = Math.min(wanted, count - pos);
      System.arraycopy(buf, pos, into, offset, length);
      pos += length;
      return length == 0 && wanted > 0 ? -1 : length;
    }
  }

  static void writeReading(Reading reading, DataOutput out) throws IOException {
    Wire.writeLong(out, reading.tiles());
    Wire.writeLong(out, reading.skippedTiles());
    Wire.writeLong(out, reading.bytes());
  }

  static Reading readReading(DataInput in) throws IOException {
    return new Reading(Wire.readLong(in), Wire.readLong(in), Wire.readLong(in));
  }

  static void writeOrigin(Origin origin, DataOutput out) throws IOException {
    Wire.writeLong(out, origin.start());
    Wire.writeLong(out, origin.skipped());
    Wire.writeLong(out, origin.depth());
  }

  static Origin readOrigin(DataInput in) throws IOException {
    return new Origin(Wire.readLong(in), Wire.readLong(in), Wire.readLong(in));
  }

  static void writeBoundary(Homomorphism<Object, ?> scan, Boundary<Object> boundary, DataOutput out)
      throws IOException {
    if (scan.looksOutside()) {
      scan.write(boundary.outside(), out);
    }
    if (scan.looksInside()) {
      scan.write(boundary.inside(), out);
    }
  }

  static Boundary<Object> readBoundary(Homomorphism<Object, ?> scan, DataInput in)
      throws IOException {
    return new Boundary<>(
        scan.looksOutside() ? scan.read(in) : scan.hole(),
        scan.looksInside() ? scan.read(in) : scan.empty());
  }
}
