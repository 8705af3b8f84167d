package io.spinecut.tree.text;

import io.spinecut.tree.bits.Bloom;
import io.spinecut.tree.bits.ByteTable;
import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.bits.Scratch;

/** A {@link Bloom} filter of strings, with a part for each block. */
public final class StringFilter {
  private static final int PART_BYTES = Bloom.BLOCK_BYTES + PartReader.CHECKSUM_BYTES;

  /** Fewer strings tend to be a fixed list, of which every tile has all. */
  private static final int FEWEST = 16;

  /** Strings that are longer on average are seldom looked up whole. */
  private static final int LONGEST_MEAN = 64;

  private StringFilter() {}

  public static boolean isWorthwhile(StringPile strings) {
    return strings.size() >= FEWEST && strings.totalBytes() <= (long) LONGEST_MEAN * strings.size();
  }

  /** How many bytes the filter of so many strings takes. */
  public static int bytes(int strings) {
    return PART_BYTES * Bloom.blocksFor(strings);
  }

  public static void write(StringPile strings, PartWriter out) {
    int blocks = Bloom.blocksFor(strings.size());
    long[] filter = new long[Bloom.BLOCK_WORDS * blocks];
    byte[] text = strings.bytes();
    int[] starts = strings.starts();
    for (int index = 0; index < strings.size(); index++) {
      Bloom.add(hash(text, starts[index], starts[index + 1]), filter, blocks);
    }
    for (int block = 0; block < blocks; block++) {
      int start = out.body().size();
      for (int word = 0; word < Bloom.BLOCK_WORDS; word++) {
        out.body().writeLong(filter[Bloom.BLOCK_WORDS * block + word]);
      }
      out.endPart(start);
    }
  }

  /** False only if the string isn't among so many, whose filter starts the parts. */
  public static boolean mayHave(PartReader parts, int strings, byte[] string, Scratch.Pool pool) {
    long hash = hash(string, 0, string.length);
    int block = Bloom.block(hash, Bloom.blocksFor(strings));
    int mark = pool.mark();
    boolean found = Bloom.mayHave(hash, parts.read(PART_BYTES * block, Bloom.BLOCK_BYTES, pool));
    pool.release(mark);
    return found;
  }

  private static long hash(byte[] text, int from, int to) {
    long hash = (to - from) * ByteTable.MULTIPLIER;
    int at = from;
    for (; at < to - 8; at += 8) {
      hash = Long.rotateLeft((hash ^ Bytes.getLong(text, at)) * ByteTable.MULTIPLIER, 29);
    }
    return Bloom.hash(hash ^ StringPile.word(text, at, to - at));
  }
}
