package io.spinecut.tree;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.zip.CRC32C;

/** Reads what a {@link BlobWriter} wrote. */
record BlobFile(MemorySegment bytes, StoredFormat format) {
  private static final int HEADER_BYTES = 8;
  private static final int TRAILER_BYTES = 4;

  /** No index is this long, so a damaged length is refused before it is allocated. */
  private static final int MAX_INDEX_BYTES = 1 << 30;

  /** Checks the header and the index, and returns a reader of the index. */
  ByteReader index() {
    ByteReader index = message();
    index.readInt();
    return index;
  }

  /** Checks every byte, and returns the CRC32C of the whole file. */
  int verify() {
    int expected = message().readInt();
    CRC32C crc = new CRC32C();
    Bytes.update(crc, bytes.asSlice(0, indexStart()));
    if ((int) crc.getValue() != expected) {
      throw format.corrupt("its checksum doesn't match");
    }
    Bytes.update(crc, bytes.asSlice(indexStart()));
    return (int) crc.getValue();
  }

  /** Replaces the writer's content with a checked blob. */
  void read(Blob blob, ByteWriter into) {
    if (blob.offset() + blob.length() > bytes.byteSize()) {
      throw format.corrupt("it is cut short");
    }
    into.clear();
    into.write(bytes.asSlice(blob.offset(), blob.length()));
    if (Bytes.checksum(into.array(), 0, into.size()) != blob.checksum()) {
      throw format.corrupt("the checksum at byte " + blob.offset() + " doesn't match");
    }
  }

  private ByteReader message() {
    long start = indexStart();
    MemorySegment message = bytes.asSlice(start, bytes.byteSize() - TRAILER_BYTES - start);
    if (message.byteSize() < 4 || message.get(Bytes.INT, 0) != Bytes.checksum(message.asSlice(4))) {
      throw format.corrupt("the checksum of its index doesn't match");
    }
    ByteReader index = format.read(message.toArray(ValueLayout.JAVA_BYTE));
    if (bytes.get(Bytes.LONG, 0) != format.header()) {
      throw format.corrupt("its header is wrong");
    }
    return index;
  }

  private long indexStart() {
    long end = bytes.byteSize() - TRAILER_BYTES;
    int length = end < HEADER_BYTES ? -1 : bytes.get(Bytes.INT, end);
    if (length < 0 || length > Math.min(end - HEADER_BYTES, MAX_INDEX_BYTES)) {
      throw format.corrupt("it is cut short");
    }
    return end - length;
  }
}
