package io.spinecut.tree.text;

import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.Scratch;
import io.spinecut.tree.file.Packing;
import java.util.Arrays;

/**
 * Strings of any lengths, joined into blocks of about equal size. The directory starts with the
 * number of blocks, and then lists their numbers of strings, their bytes of text, and their stored
 * bytes.
 *
 * <p>Those come first, and end for each block with its own part. That starts with the block's
 * <i>measures</i>, packed: the length of each string, then for each that isn't ASCII the bytes that
 * continue a character and how many strings on it lies, and last a zero.
 */
abstract sealed class BlockedStrings extends StringList permits PackedStrings, SlicedStrings {
  final int blocks;
  private final int[] firsts;
  private final int[] textBefore;
  private final int[] storedBefore;

  BlockedStrings(PartReader parts, int size, ByteReader directory, Scratch scratch) {
    super(parts, size, scratch);
    blocks = directory.readCount();
    firsts = readSums(directory);
    textBefore = readSums(directory);
    storedBefore = readSums(directory);
  }

  private int[] readSums(ByteReader directory) {
    int[] sums = scratch.kept.ints(blocks + 1);
    directory.readSums(blocks, sums);
    return sums;
  }

  @Override
  final int first(int block) {
    return firsts[block];
  }

  @Override
  final int blockOf(int index) {
    int found = Arrays.binarySearch(firsts, 0, blocks, index);
    return found >= 0 ? found : -found - 2;
  }

  final int count(int block) {
    return firsts[block + 1] - firsts[block];
  }

  final int textBytes(int block) {
    return textBefore[block + 1] - textBefore[block];
  }

  /** Where a block's stored bytes start, and after the last block where they end. */
  final int blockAt(int block) {
    return storedBefore[block];
  }

  /** How many of a block's stored bytes are other parts than its own. */
  int bytesBeforePart(int block) {
    return 0;
  }

  final int partBytes(int block) {
    return blockAt(block + 1) - blockAt(block) - bytesBeforePart(block) - PartReader.CHECKSUM_BYTES;
  }

  final byte[] readPart(int block, Scratch.Pool pool) {
    return parts.read(blockAt(block) + bytesBeforePart(block), partBytes(block), pool);
  }

  /**
   * Writes where each string starts in the block's text, and where the last ends. Returns the rest
   * of the measures, which may be in the temporary pool.
   */
  final ByteReader readStarts(int block, byte[] part, int[] into) {
    ByteReader measures = Packing.unpack(part, 0, scratch.temporary::bytes);
    measures.readSums(count(block), into);
    return measures;
  }

  @Override
  final void measure(int block, boolean codePoints, int[] into) {
    int[] starts = scratch.temporary.ints(count(block) + 1);
    ByteReader measures = readStarts(block, readPart(block, scratch.temporary), starts);
    int index = firsts[block];
    for (int string = 0; string < count(block); string++) {
      into[index + string] = starts[string + 1] - starts[string];
    }
    for (int extra = measures.readCount(); codePoints && extra > 0; extra = measures.readCount()) {
      index += measures.readCount();
      into[index] -= extra;
    }
  }
}
