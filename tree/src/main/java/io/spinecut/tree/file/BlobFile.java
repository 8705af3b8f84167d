package io.spinecut.tree.file;

import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.ByteWriter;
import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.bits.Checksums;
import io.spinecut.tree.disk.DiskUse;
import io.spinecut.tree.disk.Pages;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.function.ObjIntConsumer;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import java.util.zip.Checksum;

/** Reads what a {@link BlobWriter} wrote. */
public record BlobFile(MemorySegment bytes, StoredFormat format, Pages pages) {
  /** Stands for the file that is being written, whose blobs can be listed but not read. */
  public static final BlobFile UNFINISHED = new BlobFile(MemorySegment.NULL, StoredFormat.DRAFT);

  private static final int HEADER_BYTES = 8;
  private static final int TRAILER_BYTES = 4;
  private static final int CHECKSUM_STEP = 1 << 16;

  /** For a reader of most of the file. */
  public BlobFile(MemorySegment bytes, StoredFormat format) {
    this(bytes, format, Pages.UNMANAGED);
  }

  /** Checks the header and the index, and returns a reader of the index. */
  public ByteReader index() {
    ByteReader index = message();
    index.readInt();
    return index;
  }

  /**
   * The CRC32C that the whole file has if it matches its index, which alone is read. Whatever is
   * then checked against the index belongs to the file with this checksum.
   */
  public int claimedChecksum() {
    long start = indexStart();
    CRC32C rest = new CRC32C();
    update(rest, start, bytes.byteSize(), (_, _) -> {});
    return Checksums.join(message().readInt(), (int) rest.getValue(), bytes.byteSize() - start);
  }

  /**
   * The CRC32 that ends the index: see {@link BlobWriter}. Older formats have other bytes there.
   */
  public int identity() {
    return readInt(bytes.byteSize() - TRAILER_BYTES - Integer.BYTES);
  }

  /** Whether an index that has been read to the end of its content has an identity after that. */
  public static boolean endsWithIdentity(ByteReader index) {
    return index.array().length - index.position() == Integer.BYTES;
  }

  /**
   * Whether the {@link #identity}, if that is one, is not of these bytes. The file then holds a
   * part of some other file, with that part's own checksum. Older formats have no such parts.
   */
  public boolean contradictsIdentity() {
    if (bytes.byteSize() < HEADER_BYTES || !format.mayHaveIdentity(header())) {
      return false;
    }
    CRC32 crc = new CRC32();
    update(crc, 0, indexStart(), (_, _) -> {});
    return (int) crc.getValue() != identity();
  }

  /** For a file that has an identity. It reads all of the file. */
  public void requireIdentity() {
    if (contradictsIdentity()) {
      throw format.corrupt("its second checksum doesn't match");
    }
  }

  /** Checks every byte, and returns the CRC32C of the whole file. */
  public int verify() {
    int expected = message().readInt();
    CRC32C crc = new CRC32C();
    update(crc, 0, indexStart(), (_, _) -> {});
    if ((int) crc.getValue() != expected) {
      throw format.corrupt("its checksum doesn't match");
    }
    update(crc, indexStart(), bytes.byteSize(), (_, _) -> {});
    return (int) crc.getValue();
  }

  /** Replaces the writer's content with a checked blob. */
  public void read(Blob blob, ByteWriter into) {
    into.clear();
    into.reserve(blob.length());
    into.resize(blob.length());
    copy(blob.offset(), into.array(), blob.length());
    check(blob, Bytes.checksum(into.array(), 0, into.size()));
  }

  /** Throws unless the checksum is that of one of its blobs. */
  public void check(Blob blob, int checksum) {
    if (checksum != blob.checksum()) {
      throw format.corrupt("the checksum at byte " + blob.offset() + " doesn't match");
    }
  }

  /**
   * All reading goes through here. A copy from a mapping whose file has shrunk or whose disk has
   * failed throws, where a checksum taken in place would bring the process down. Once compiled, it
   * returns instead, and an {@link InternalError} follows a little later.
   */
  public void copy(long offset, byte[] into, int length) {
    copy(offset, into, 0, length);
  }

  /** The same to some place in the array. */
  public void copy(long offset, byte[] into, int at, int length) {
    if (offset < 0 || offset + length > bytes.byteSize()) {
      throw format.corrupt("it is cut short");
    }
    if (length > 0 && !pages.has(offset, length)) {
      DiskUse.fetch(pages, offset, length);
    }
    try {
      MemorySegment.copy(bytes, ValueLayout.JAVA_BYTE, offset, into, at, length);
    } catch (InternalError e) {
      throw format.corrupt("byte " + offset + " can't be read (" + e.getMessage() + ")");
    }
  }

  public int readInt(long offset) {
    byte[] four = new byte[4];
    copy(offset, four, 4);
    return Bytes.getInt(four, 0);
  }

  private void update(Checksum crc, long start, long end, ObjIntConsumer<byte[]> reader) {
    byte[] buffer = new byte[Math.clamp(end - start, 0, CHECKSUM_STEP)];
    for (long at = start; at < end; at += CHECKSUM_STEP) {
      int length = (int) Math.min(CHECKSUM_STEP, end - at);
      copy(at, buffer, length);
      crc.update(buffer, 0, length);
      reader.accept(buffer, length);
    }
  }

  private ByteReader message() {
    long start = indexStart();
    long end = bytes.byteSize() - TRAILER_BYTES;
    // Checked in steps first, so that a damaged length is refused before it is allocated.
    CRC32C crc = new CRC32C();
    update(crc, start + 4, end, (_, _) -> {});
    if (readInt(start) != (int) crc.getValue()) {
      throw format.corrupt("the checksum of its index doesn't match");
    }
    byte[] message = new byte[(int) (end - start)];
    copy(start, message, message.length);
    ByteReader index = format.read(message);
    long header = format == StoredFormat.DRAFT ? format.fileHeader() : Bytes.getLong(message, 4);
    // The index says as much, so the header isn't worth a wait for the disk.
    if (pages.has(0, HEADER_BYTES) && header() != header) {
      throw format.corrupt("its header is wrong");
    }
    return index;
  }

  /** The version that it claims, unchecked. A header that is only on disk is left there. */
  public int claimedVersion() {
    boolean isAtHand = bytes.byteSize() < HEADER_BYTES || pages.has(0, HEADER_BYTES);
    return readInt(isAtHand ? Integer.BYTES : indexStart() + HEADER_BYTES);
  }

  private long header() {
    return (long) readInt(4) << 32 | Integer.toUnsignedLong(readInt(0));
  }

  public long indexStart() {
    long end = bytes.byteSize() - TRAILER_BYTES;
    if (end >= HEADER_BYTES && !pages.has(end, TRAILER_BYTES)) {
      DiskUse.fetchEnd(pages, bytes.byteSize());
    }
    int length = end < HEADER_BYTES ? -1 : readInt(end);
    if (length < 0 || length > end - HEADER_BYTES) {
      throw format.corrupt("it is cut short");
    }
    return end - length;
  }
}
