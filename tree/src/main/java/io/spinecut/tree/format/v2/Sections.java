package io.spinecut.tree.format.v2;

import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.bits.Scratch;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.file.Blob;
import io.spinecut.tree.file.BlobFile;
import io.spinecut.tree.file.StoredFormat;

/**
 * Copies the sections of an old tile out of its file, and checks the copies. The header is eight
 * 32-bit fields, of which the first is its length, and then each section's end and checksum.
 */
final class Sections {
  private static final int FIXED_BYTES = 32;

  final Scratch scratch = Scratch.forNewTile();
  final byte[] header;
  private final BlobFile file;
  private final long offset;
  private final int headerBytes;

  Sections(BlobFile file, Blob tile) {
    this.file = file;
    offset = tile.offset();
    headerBytes = file.readInt(offset);
    if (headerBytes < FIXED_BYTES || headerBytes > tile.length()) {
      throw damaged(0);
    }
    header = copy(0, headerBytes, tile.checksum());
  }

  boolean has(int section) {
    return entry(section) < headerBytes && end(section) > end(section - 1);
  }

  /** An array that starts with the section. */
  byte[] read(int section) {
    return copy(end(section - 1), end(section), Bytes.getInt(header, entry(section) + 4));
  }

  private static int entry(int section) {
    return FIXED_BYTES + 8 * section;
  }

  private int end(int section) {
    return section < 0 ? headerBytes : Bytes.getInt(header, entry(section));
  }

  private byte[] copy(int start, int end, int checksum) {
    byte[] bytes = scratch.kept.bytes(end - start);
    file.copy(offset + start, bytes, end - start);
    if (Bytes.checksum(bytes, 0, end - start) != checksum) {
      throw damaged(start);
    }
    return bytes;
  }

  private SpinecutException damaged(int start) {
    return StoredFormat.CHUNK.corrupt("its tile doesn't check at byte " + (offset + start));
  }
}
