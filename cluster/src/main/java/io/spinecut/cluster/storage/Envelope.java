package io.spinecut.cluster.storage;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.error.SpinecutException;
import java.nio.ByteBuffer;

/**
 * How a message is stored, in a file or in the catalog. Big-endian:
 *
 * <pre>
 * 4 bytes   "SPNS"
 * 4 bytes   format version
 * 4 bytes   CRC-32C of the message
 * the rest  the message
 * </pre>
 */
public final class Envelope {
  private static final int MAGIC = 0x53504e53;
  private static final int VERSION = 1;
  private static final int HEADER_BYTES = 12;

  private Envelope() {}

  public static byte[] wrap(MessageLite message) {
    byte[] body = message.toByteArray();
    return ByteBuffer.allocate(HEADER_BYTES + body.length)
        .putInt(MAGIC)
        .putInt(VERSION)
        .putInt(checksum(body))
        .put(body)
        .array();
  }

  /** Throws {@code CORRUPT_RECORD} for damaged bytes and {@code UNKNOWN_FORMAT} for newer ones. */
  public static <T> T unwrap(byte[] bytes, Parser<T> parser) {
    ByteBuffer header = ByteBuffer.wrap(bytes);
    if (bytes.length < HEADER_BYTES
        || header.getInt(0) != MAGIC
        || header.getInt(8) != checksum(bytes, HEADER_BYTES)) {
      throw corrupt();
    }
    if (header.getInt(4) != VERSION) {
      throw new SpinecutException(
          SpinecutException.Kind.INTERNAL,
          "UNKNOWN_FORMAT",
          "a stored record has format version " + header.getInt(4) + "; this is " + VERSION);
    }
    try {
      return parser.parseFrom(bytes, HEADER_BYTES, bytes.length - HEADER_BYTES);
    } catch (InvalidProtocolBufferException e) {
      throw corrupt();
    }
  }

  /** The CRC-32C of the bytes. */
  public static int checksum(byte[] bytes) {
    return checksum(bytes, 0);
  }

  private static int checksum(byte[] bytes, int from) {
    return Bytes.checksum(bytes, from, bytes.length);
  }

  private static SpinecutException corrupt() {
    return new SpinecutException(
        SpinecutException.Kind.CORRUPT, "CORRUPT_RECORD", "a stored record failed its checksum");
  }
}
