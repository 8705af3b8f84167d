package io.spinecut.tree.format.v3;

import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.bits.Scratch;
import io.spinecut.tree.file.BlobFile;
import io.spinecut.tree.file.StoredFormat;
import java.util.zip.CRC32;

/**
 * Stands in for the {@link PartTable}s of a chunk that has none. Only the whole file can vouch for
 * its parts, so that is read once, and a CRC32 of each block is kept in memory. A part is the
 * file's own if the block with its checksum is unchanged.
 */
final class BlockDigests {
  private static final int LEAST_BLOCK_BYTES = 4 << 10;

  /** So a chunk's digests take 4 KiB, however large it is. */
  private static final int MOST_BLOCKS = 1_024;

  private final BlobFile file;
  private final long length;
  private final int blockBytes;
  private final int[] digests;

  BlockDigests(BlobFile file, boolean hasIdentity) {
    this.file = file;
    length = file.indexStart();
    blockBytes = (int) Math.max(LEAST_BLOCK_BYTES, Math.ceilDiv(length, MOST_BLOCKS));
    digests = new int[(int) Math.ceilDiv(length, blockBytes)];
    CRC32 whole = new CRC32();
    byte[] bytes = new byte[blockBytes];
    for (int block = 0; block < digests.length; block++) {
      int size = copy(block, block, bytes);
      whole.update(bytes, 0, size);
      digests[block] = digest(bytes, 0, size);
    }
    if (hasIdentity && (int) whole.getValue() != file.identity()) {
      throw StoredFormat.CHUNK.corrupt("its second checksum doesn't match");
    }
  }

  /** Whether the file had this checksum at this offset. */
  boolean had(int checksum, long offset, Scratch.Pool pool) {
    int first = (int) (offset / blockBytes);
    int last = (int) ((offset + Integer.BYTES - 1) / blockBytes);
    int mark = pool.mark();
    byte[] bytes = pool.bytes((last - first + 1) * blockBytes);
    int size = copy(first, last, bytes);
    boolean same = Bytes.getInt(bytes, (int) (offset % blockBytes)) == checksum;
    for (int block = first, at = 0; block <= last; block++, at += blockBytes) {
      same &= digest(bytes, at, Math.min(blockBytes, size - at)) == digests[block];
    }
    pool.release(mark);
    return same;
  }

  private int copy(int first, int last, byte[] into) {
    long start = (long) first * blockBytes;
    int size = (int) (Math.min(length, (last + 1L) * blockBytes) - start);
    file.copy(start, into, size);
    return size;
  }

  private static int digest(byte[] bytes, int start, int size) {
    CRC32 crc = new CRC32();
    crc.update(bytes, start, size);
    return (int) crc.getValue();
  }
}
