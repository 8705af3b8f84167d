package io.spinecut.tree.file;

import io.spinecut.tree.bits.ByteWriter;
import io.spinecut.tree.bits.Bytes;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.function.Consumer;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;

/**
 * Writes a draft, a run or a chunk front to back: the format's header, blobs, an index, and the
 * index's 32-bit length. The index is a message that starts with the CRC32C of all that precedes
 * it.
 *
 * <p>The index ends with a CRC32 of the same bytes. A file is named by its CRC32C, and that is
 * blind to a part that is followed by its own, as a tile's values are. The other polynomial sees
 * them, so files that differ only there get different names.
 */
public final class BlobWriter implements Blobs {
  private static final int COPY_STEP = 1 << 16;

  private final OutputStream out;
  private final StoredFormat format;
  private final CRC32C crc = new CRC32C();
  private final CRC32 identity = new CRC32();
  private final ByteWriter buffer = new ByteWriter();
  private long size;

  public BlobWriter(OutputStream out, StoredFormat format) {
    this.out = out;
    this.format = format;
    buffer.writeLong(format.fileHeader());
    write(buffer.array(), buffer.size());
  }

  @Override
  public Blob append(ByteWriter bytes) {
    Blob blob = new Blob(size, bytes.size(), Bytes.checksum(bytes.array(), 0, bytes.size()));
    write(bytes.array(), bytes.size());
    return blob;
  }

  @Override
  public Blob copy(BlobFile source, Blob blob) {
    Blob copy = new Blob(size, blob.length(), blob.checksum());
    source.check(blob, copyUnchecked(source, blob.offset(), blob.length()));
    return copy;
  }

  @Override
  public void giveWay() {
    if (out instanceof PausingOutput pausing) {
      pausing.giveWay();
    }
  }

  /** Appends bytes of another file, in steps that stay in the cache, and returns their CRC32C. */
  public int copyUnchecked(BlobFile source, long offset, int length) {
    CRC32C copied = new CRC32C();
    for (int done = 0; done < length; done += COPY_STEP) {
      int step = Math.min(COPY_STEP, length - done);
      buffer.clear();
      buffer.reserve(step);
      source.copy(offset + done, buffer.array(), step);
      copied.update(buffer.array(), 0, step);
      write(buffer.array(), step);
    }
    return (int) copied.getValue();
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

  public void write(byte[] bytes) {
    write(bytes, bytes.length);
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
