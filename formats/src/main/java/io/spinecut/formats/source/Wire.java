package io.spinecut.formats.source;

import static io.spinecut.tree.bits.Bytes.checksum;

import io.spinecut.tree.error.SpinecutException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** The envelope of this module's small messages: a version byte, the fields, and their CRC-32C. */
public final class Wire {
  private static final int VERSION = 1;

  /** Writes a message's fields. */
  public interface Writer {
    void write(DataOutput out) throws IOException;
  }

  /** Reads a message's fields. */
  public interface Reader<T> {
    T read(DataInputStream in) throws IOException;
  }

  private Wire() {}

  public static byte[] encode(Writer fields) {
    var bytes = new ByteArrayOutputStream();
    try (var out = new DataOutputStream(bytes)) {
      out.writeByte(VERSION);
      fields.write(out);
      out.writeInt(checksum(bytes.toByteArray(), 0, bytes.size()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  public static <T> T decode(byte[] message, Reader<T> fields) {
    int end = message.length - Integer.BYTES;
    try {
      if (end < 1 || ByteBuffer.wrap(message).getInt(end) != checksum(message, 0, end)) {
        throw new IOException("its checksum is wrong");
      }
      if (message[0] != VERSION) {
        throw new IOException("its version is " + message[0] + ", not " + VERSION);
      }
      return fields.read(new DataInputStream(new ByteArrayInputStream(message, 1, end - 1)));
    } catch (IOException e) {
      throw new SpinecutException(
          SpinecutException.Kind.CORRUPT,
          "BAD_INGEST_MESSAGE",
          "An ingest message can't be read: " + e.getMessage(),
          e);
    }
  }

  public static void writeBytes(DataOutput out, byte[] bytes) throws IOException {
    out.writeInt(bytes.length);
    out.write(bytes);
  }

  public static byte[] readBytes(DataInput in) throws IOException {
    int length = in.readInt();
    if (length < 0 || length > 4 * Limits.MARKUP_BYTES) {
      throw new IOException("a field claims " + length + " bytes");
    }
    byte[] bytes = new byte[length];
    in.readFully(bytes);
    return bytes;
  }

  public static void writeText(DataOutput out, String text) throws IOException {
    writeBytes(out, text.getBytes(StandardCharsets.UTF_8));
  }

  public static String readText(DataInput in) throws IOException {
    return new String(readBytes(in), StandardCharsets.UTF_8);
  }
}
