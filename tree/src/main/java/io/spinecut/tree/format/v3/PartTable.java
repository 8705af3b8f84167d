package io.spinecut.tree.format.v3;

import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.file.BlobFile;

/**
 * Ties the parts of a tile of release a5670f57 to its file. A part is followed by its own checksum,
 * which another file's part would bring along. So the synopsis ends with a hash table of those
 * checksums, 32 bits a slot, with linear probing.
 *
 * <p>A read looks at a slot or two, and doesn't check the table. It needn't: each entry is mixed
 * with a <i>salt</i>, a digest of them all. Another file's table has another salt, so it vouches
 * for nothing here. The header ends with the salt and the table's CRC32C.
 */
final class PartTable {
  private static final int EMPTY = 0;

  final long start;
  final int length;
  final int checksum;
  private final BlobFile file;
  private final int salt;

  PartTable(BlobFile file, long start, int length, byte[] header, int headerBytes) {
    this.file = file;
    this.start = start;
    this.length = length;
    salt = Bytes.getInt(header, headerBytes - 2 * Integer.BYTES);
    checksum = Bytes.getInt(header, headerBytes - Integer.BYTES);
  }

  boolean contains(int partChecksum) {
    int slots = length / Integer.BYTES;
    int entry = entry(partChecksum, salt);
    int slot = home(entry, slots);
    for (int left = slots; left > 0; left--) {
      int found = file.readInt(start + (long) Integer.BYTES * slot);
      if (found == entry || found == EMPTY) {
        return found == entry;
      }
      slot = (slot + 1) % slots;
    }
    return false;
  }

  private static int entry(int checksum, int salt) {
    return checksum == salt ? ~EMPTY : checksum ^ salt;
  }

  /** Equal parts have checksums that differ only by their places, so the bits are stirred. */
  private static int home(int entry, int slots) {
    return (int) (Integer.toUnsignedLong(entry * 0x9e3779b9) * slots >>> Integer.SIZE);
  }
}
