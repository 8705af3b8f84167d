package io.spinecut.tree.text;

import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.bits.Planes;
import io.spinecut.tree.bits.Scratch;

/**
 * Strings of any lengths, joined into blocks of about equal size, each a part. If there are
 * several, the next part has every string's number of code points, as planes.
 *
 * <p>The directory starts with the number of blocks and of those planes. Then it has two ints for
 * each block, and for their end: the first string, and where the part starts.
 */
abstract sealed class BlockedStrings extends StringList
    permits PackedStrings, SlicedStrings, CodedStrings {
  final int blocks;
  private final int lengthBits;
  private final byte[] directory;
  private final int entries;

  BlockedStrings(PartReader parts, int size, ByteReader in, Scratch scratch) {
    super(parts, size, scratch);
    blocks = in.readCount();
    lengthBits = in.readCount();
    directory = in.array();
    entries = in.skip(Long.BYTES * (blocks + 1));
  }

  @Override
  final int first(int block) {
    return Bytes.getInt(directory, entries + Long.BYTES * block);
  }

  private int partAt(int block) {
    return Bytes.getInt(directory, entries + Long.BYTES * block + Integer.BYTES);
  }

  @Override
  final int blockOf(int index) {
    int block = 0;
    for (int left = blocks; left > 1; left -= left >>> 1) {
      int probe = block + (left >>> 1);
      block = first(probe) <= index ? probe : block;
    }
    return block;
  }

  final int count(int block) {
    return first(block + 1) - first(block);
  }

  /** The planes have room for lengths in bytes. */
  @Override
  public final int longest() {
    return (1 << lengthBits) - 1;
  }

  final int partBytes(int block) {
    return partAt(block + 1) - partAt(block) - PartReader.CHECKSUM_BYTES;
  }

  final byte[] readPart(int block, Scratch.Pool pool) {
    return parts.read(partAt(block), partBytes(block), pool);
  }

  private int lengthBytes() {
    return 8 * Bits.words(size) * lengthBits;
  }

  /** Where the parts end that this class knows of. */
  final int partsEnd() {
    return partAt(blocks) + (blocks > 1 ? lengthBytes() + PartReader.CHECKSUM_BYTES : 0);
  }

  /**
   * Reads how many bytes a length takes, and each string's length. Writes where each starts in the
   * block's text, and where the last ends.
   */
  final void readStarts(int block, ByteReader in, int[] into) {
    int count = count(block);
    int width = in.readCount();
    byte[] lengths = in.array();
    int at = in.skip(width * count);
    int mask = -1 >>> Integer.SIZE - Byte.SIZE * width;
    into[0] = 0;
    for (int string = 0, sum = 0; string < count; string++) {
      sum += Bytes.getInt(lengths, at + width * string) & mask;
      into[string + 1] = sum;
    }
  }

  @Override
  public final void measure(long[] chosen, boolean codePoints, int[] into) {
    if (!codePoints || blocks == 1) {
      super.measure(chosen, codePoints, into);
      return;
    }
    int mark = scratch.temporary.mark();
    byte[] part = parts.read(partAt(blocks), lengthBytes(), scratch.temporary);
    new Planes(part, 0, size, lengthBits).unpack(into, scratch.temporary);
    scratch.temporary.release(mark);
  }
}
