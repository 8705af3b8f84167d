package io.spinecut.tree.format.v3;

import io.spinecut.tree.SpinecutException;
import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.bits.Scratch;
import io.spinecut.tree.file.BlobFile;
import io.spinecut.tree.file.StoredFormat;

/** Copies the sections of one tile out of its file, and checks the copies. */
final class TileSections {
  final TileHeader header;
  final Scratch scratch;
  private final BlobFile file;
  private final long offset;
  private final byte[] table;

  TileSections(BlobFile file, long offset, int length, int headerChecksum, Scratch scratch) {
    this.file = file;
    this.offset = offset;
    this.scratch = scratch;
    int headerBytes = file.readInt(offset);
    if (headerBytes < TileHeader.FIXED_BYTES || headerBytes > length) {
      throw damaged(0);
    }
    table = copy(0, headerBytes, headerChecksum, scratch.kept);
    header = TileHeader.read(table);
  }

  int length(int section) {
    return Bytes.getInt(table, TileHeader.entry(section)) - start(section);
  }

  /** An array from the pool that starts with the section. */
  byte[] read(int section, Scratch.Pool pool) {
    return copy(
        start(section), length(section), Bytes.getInt(table, TileHeader.entry(section) + 4), pool);
  }

  /** The same for a part of it that is followed by its own checksum. */
  byte[] readPart(int section, int from, int length, Scratch.Pool pool) {
    int start = start(section) + from;
    byte[] bytes = pool.bytes(length + ColumnHeader.PART_CHECKSUM_BYTES);
    file.copy(offset + start, bytes, length + ColumnHeader.PART_CHECKSUM_BYTES);
    if (Bytes.checksum(bytes, 0, length) != Bytes.getInt(bytes, length)) {
      throw damaged(start);
    }
    return bytes;
  }

  private int start(int section) {
    return section == 0 ? header.bytes() : Bytes.getInt(table, TileHeader.entry(section - 1));
  }

  private byte[] copy(int start, int length, int checksum, Scratch.Pool pool) {
    byte[] bytes = pool.bytes(length);
    file.copy(offset + start, bytes, length);
    if (Bytes.checksum(bytes, 0, length) != checksum) {
      throw damaged(start);
    }
    return bytes;
  }

  private SpinecutException damaged(int start) {
    return StoredFormat.CHUNK.corrupt(
        "the checksum of the section at byte " + (offset + start) + " doesn't match");
  }
}
