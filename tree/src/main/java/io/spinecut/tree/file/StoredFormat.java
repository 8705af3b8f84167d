package io.spinecut.tree.file;

import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.ByteWriter;
import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.error.SpinecutException;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.function.Consumer;

/**
 * Every kind of bytes that this module stores or ships. A <i>message</i> of any kind is a CRC32C of
 * the rest, four magic letters, a 32-bit version and a body.
 */
public enum StoredFormat {
  DRAFT("SPdr", 7, 4),
  RUN("SPru", 6, 3),
  CHUNK("SPch", 5, 1),
  DRAFT_REPORT("SPdp", 2),
  CHUNK_PLAN("SPpl"),
  CHUNK_REPORT("SPcp", 2),
  MANIFEST("SPma", 4, 1);

  private static final int BODY = 12;

  private final int magic;
  private final int version;
  private final int oldest;

  StoredFormat(String letters) {
    this(letters, 1);
  }

  StoredFormat(String letters, int version) {
    this(letters, version, version);
  }

  /** It reads every version from the oldest on. */
  StoredFormat(String letters, int version, int oldest) {
    this.version = version;
    this.oldest = oldest;
    magic = Bytes.getInt(letters.getBytes(StandardCharsets.US_ASCII), 0);
  }

  /** The version that this release writes. */
  public int version() {
    return version;
  }

  /** The magic letters and the version. */
  long header() {
    return (long) version << 32 | magic;
  }

  /** What a file starts with. Drafts have kept the header of a chunk of version 3. */
  long fileHeader() {
    return this == DRAFT ? 3L << 32 | CHUNK.magic : header();
  }

  /** Whether a file with this header is of this kind, and late enough to have an identity. */
  boolean mayHaveIdentity(long fileHeader) {
    long found = fileHeader >> 32;
    return this == CHUNK
        ? (int) fileHeader == magic && found >= 3 && found <= version
        : fileHeader == fileHeader();
  }

  public byte[] write(Consumer<ByteWriter> body) {
    return write(version, body);
  }

  /** The same for a body that needs nothing of the later versions. */
  public byte[] write(int earlier, Consumer<ByteWriter> body) {
    ByteWriter out = new ByteWriter();
    out.writeInt(0);
    out.writeInt(magic);
    out.writeInt(earlier);
    body.accept(out);
    Bytes.setInt(out.array(), 0, Bytes.checksum(out.array(), 4, out.size()));
    return out.toArray();
  }

  /** Checks a message, and returns a reader of its body. */
  public ByteReader read(byte[] message) {
    if (message.length < BODY
        || Bytes.getInt(message, 0) != Bytes.checksum(message, 4, message.length)) {
      throw corrupt("its checksum doesn't match");
    }
    if (Bytes.getInt(message, 4) != magic) {
      throw corrupt("it is something else");
    }
    int found = Bytes.getInt(message, 8);
    if (found < oldest || found > version) {
      throw new SpinecutException(
          SpinecutException.Kind.INTERNAL,
          "UNSUPPORTED_FORMAT_VERSION",
          "A "
              + noun()
              + " has format version "
              + found
              + ", and this release reads version "
              + version
              + ".");
    }
    return new ByteReader(message, BODY);
  }

  public SpinecutException corrupt(String cause) {
    return new SpinecutException(
        SpinecutException.Kind.CORRUPT,
        "CORRUPT_" + name(),
        "A " + noun() + " is damaged: " + cause + ".");
  }

  private String noun() {
    return name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }

  /** The version of the message whose body this reads. */
  public static int versionOf(ByteReader body) {
    return Bytes.getInt(body.array(), 8);
  }
}
