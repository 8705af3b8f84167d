package io.spinecut.tree.file;

import io.spinecut.tree.bits.ByteWriter;
import io.spinecut.tree.bits.Bytes;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.function.Consumer;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Writes a draft, a run or a chunk front to back: the format's header, blobs, an index, and the
 * index's 32-bit length. The index is a message that starts with the CRC32C of all that precedes
 * it.
 *
 * <p>The index ends with a CRC32 of the same bytes. A file is named by its CRC32C, and that is
 * blind to a part that is followed by its own, as a tile's values are. The other polynomial sees
 * them, so files that differ only there get different names.
 */
public final class BlobWriter {
  private final OutputStream out;
  private final StoredFormat format;
  private final CRC32C crc = new CRC32C();
  private final CRC32 identity = new CRC32();
  private final ByteWriter buffer = new ByteWriter();
  private final @Nullable BlobFile draft;
  private long size;

  public BlobWriter(OutputStream out, StoredFormat format) {
    this.out = out;
    this.format = format;
    this.draft = null;
    buffer.writeLong(format.outwardly().header());
    write(buffer.array(), buffer.size());
  }

  /** Starts a chunk with all of a draft, checked. Its blobs then need no copying. */
  public BlobWriter(OutputStream out, BlobFile draft) {
    this.out = out;
    this.format = StoredFormat.CHUNK;
    this.draft = draft;
    draft.verify(this::write);
  }

  public Blob append(ByteWriter bytes) {
    Blob blob = new Blob(size, bytes.size(), Bytes.checksum(bytes.array(), 0, bytes.size()));
    write(bytes.array(), bytes.size());
    return blob;
  }

  /** Appends a blob of another file. If it is damaged this throws, and the file has no end. */
  public Blob copy(BlobFile source, Blob blob) {
    if (source.equals(draft)) {
      return blob;
    }
    Blob copy = new Blob(size, blob.length(), blob.checksum());
    source.stream(blob, this::write);
    return copy;
  }

  public void finish(Consumer<ByteWriter> index) {
    byte[] message =
        format.write(body -> {
          body.writeInt(checksum());
          index.accept(body);
          body.writeInt((int) identity.getValue());
        });
    write(message, message.length);
    buffer.clear();
    buffer.writeInt(message.length);
    write(buffer.array(), buffer.size());
    try {
      out.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public long size() {
    return size;
  }

  /** The CRC32C of everything written so far. */
  public int checksum() {
    return (int) crc.getValue();
  }

  private void write(byte[] bytes, int length) {
    try {
      out.write(bytes, 0, length);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    crc.update(bytes, 0, length);
    identity.update(bytes, 0, length);
    size += length;
  }
}
