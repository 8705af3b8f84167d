package io.spinecut.tree.text;

import io.spinecut.tree.Needle;
import io.spinecut.tree.Slice;
import io.spinecut.tree.StringSink;
import io.spinecut.tree.WordTest;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.Scratch;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Stored strings, by index. They are decoded a <i>block</i> at a time, and only when one of the
 * block's strings is needed. A list is some parts, of which the last is its <i>directory</i>.
 */
public abstract sealed class StringList permits GridStrings, BlockedStrings {
  /** How a list is stored. */
  public enum Form {
    PACKED,
    SLICED,
    GRID,
    INDEXED,
    CODED;

    public boolean isIndexed() {
      return this == INDEXED || this == CODED;
    }
  }

  /** With one string in this many wanted, one search of a block is quicker than one of each. */
  private static final int SEARCH_ALL_ABOVE = 4;

  /** A block's strings: the n-th lies from {@code starts[n]} to {@code starts[n + 1]}. */
  record Block(int first, int count, byte[] bytes, int[] starts) {
    Slice read(int index, Slice into) {
      return into.set(bytes, starts[index - first], starts[index - first + 1]);
    }
  }

  final PartReader parts;
  final Scratch scratch;
  final int size;
  private @Nullable Block @Nullable [] kept;
  private Block current = new Block(0, 0, new byte[0], new int[0]);

  StringList(PartReader parts, int size, Scratch scratch) {
    this.parts = parts;
    this.size = size;
    this.scratch = scratch;
  }

  /** Reads the directory, which is at the given offset and lasts as long as the tile. */
  public static StringList open(
      Form form, int size, PartReader parts, int directoryAt, int directoryBytes, Scratch scratch) {
    ByteReader directory = new ByteReader(parts.read(directoryAt, directoryBytes, scratch.kept), 0);
    return switch (form) {
      case PACKED -> new PackedStrings(parts, size, directory, scratch);
      case SLICED, INDEXED ->
          new SlicedStrings(parts, size, directory, form == Form.INDEXED, scratch);
      case CODED -> new CodedStrings(parts, size, directory, scratch);
      case GRID -> new GridStrings(parts, size, directory, scratch);
    };
  }

  /** The index of a block's first string, and after the last block the size. */
  abstract int first(int block);

  abstract int blockOf(int index);

  /** No string has more bytes. */
  public abstract int longest();

  /** It may leave arrays in the temporary pool as well. */
  abstract Block decode(int block, Scratch.Pool pool);

  /** The same in the temporary pool, where any string that isn't chosen may be left empty. */
  Block decodeChosen(int block, long[] chosen) {
    return decode(block, scratch.temporary);
  }

  /** The bytes stay valid while the tile is in use. */
  public void read(int index, Slice into) {
    if (Integer.compareUnsigned(index - current.first, current.count) >= 0) {
      current = keep(blockOf(index));
    }
    current.read(index, into);
  }

  private Block keep(int block) {
    if (kept == null) {
      kept = new Block[blockOf(size - 1) + 1];
    }
    Block decoded = kept[block];
    if (decoded == null) {
      int mark = scratch.temporary.mark();
      decoded = decode(block, scratch.kept);
      scratch.temporary.release(mark);
      kept[block] = decoded;
    }
    return decoded;
  }

  /** A block with the chosen strings, which lasts until the temporary pool is released. */
  private Block borrow(int block, long[] chosen) {
    Block decoded = kept == null ? null : kept[block];
    return decoded != null ? decoded : decodeChosen(block, chosen);
  }

  /**
   * Writes the length of each chosen string, in bytes or in code points. It may write those of
   * others, and 64 past the last.
   */
  public void measure(long[] chosen, boolean codePoints, int[] into) {
    forEachBlock(chosen, block -> measure(borrow(block, chosen), chosen, codePoints, into));
  }

  private static void measure(Block decoded, long[] chosen, boolean codePoints, int[] into) {
    Slice value = new Slice();
    for (int index = decoded.first; index < decoded.first + decoded.count; index++) {
      if (Bits.get(chosen, index)) {
        decoded.read(index, value);
        into[index] = codePoints ? value.codePoints() : value.length();
      }
    }
  }

  /** Hands over the chosen strings in order. */
  public void list(long[] chosen, StringSink into) {
    forEachBlock(chosen, block -> list(borrow(block, chosen), chosen, into));
  }

  private void list(Block block, long[] chosen, StringSink into) {
    int mark = scratch.temporary.mark();
    int[] starts = scratch.temporary.ints(block.count);
    int[] lengths = scratch.temporary.ints(block.count);
    int count = 0;
    int end = block.first + block.count;
    for (int from = block.first; from < end; from = (from | 63) + 1) {
      for (long left = chosenFrom(chosen, from, end); left != 0; left &= left - 1) {
        int at = from - block.first + Long.numberOfTrailingZeros(left);
        starts[count] = block.starts[at];
        lengths[count++] = block.starts[at + 1] - block.starts[at];
      }
    }
    into.addAll(block.bytes, starts, lengths, count);
    scratch.temporary.release(mark);
  }

  /** The bits of a mask from one index up to another, or to the end of the first one's word. */
  static long chosenFrom(long[] chosen, int from, int end) {
    return chosen[from >>> 6] >>> from & -1L >>> -Math.min(Long.SIZE, end - from);
  }

  /** Writes the mask of the chosen strings that pass a test. */
  public void select(Predicate<Slice> test, long[] chosen, long[] into) {
    Bits.clearAll(into, size);
    List<Needle> words = WordTest.wordsOf(test);
    forEachBlock(
        chosen,
        block -> {
          Block decoded = borrow(block, chosen);
          if (words.isEmpty() || isSparse(chosen, decoded)) {
            testEach(test, decoded, chosen, into);
          } else {
            for (Needle word : words) {
              search((WordTest) test, word, decoded, chosen, into);
            }
          }
        });
  }

  /** Visits each block that has a chosen string, and then releases the temporary pool. */
  private void forEachBlock(long[] chosen, IntConsumer action) {
    for (int block = nextBlock(chosen, 0); block >= 0; block = nextBlock(chosen, block + 1)) {
      int mark = scratch.temporary.mark();
      action.accept(block);
      scratch.temporary.release(mark);
    }
  }

  /** The first block from a given one on that has a chosen string, or -1. */
  final int nextBlock(long[] chosen, int from) {
    int index = Bits.next(chosen, first(from), size);
    return index < 0 ? -1 : index < first(from + 1) ? from : blockOf(index);
  }

  private static boolean isSparse(long[] chosen, Block block) {
    int count = 0;
    for (int word = block.first >>> 6; word < Bits.words(block.first + block.count); word++) {
      count += Long.bitCount(chosen[word]);
    }
    return count < block.count / SEARCH_ALL_ABOVE;
  }

  private static void testEach(Predicate<Slice> test, Block block, long[] chosen, long[] into) {
    Slice value = new Slice();
    int end = block.first + block.count;
    for (int index = Bits.next(chosen, block.first, end);
        index >= 0 && index < end;
        index = Bits.next(chosen, index + 1, end)) {
      into[index >>> 6] |= test.test(block.read(index, value)) ? 1L << index : 0;
    }
  }

  private static void search(WordTest test, Needle word, Block block, long[] chosen, long[] into) {
    int[] starts = block.starts;
    int end = starts[block.count];
    Slice value = new Slice();
    int string = 0;
    for (int at = word.find(block.bytes, starts[0], end);
        at >= 0;
        at = word.find(block.bytes, starts[string + 1], end)) {
      while (starts[string + 1] <= at) {
        string++;
      }
      int index = block.first + string;
      if (at + word.bytes().length <= starts[string + 1]
          && Bits.get(chosen, index)
          && !Bits.get(into, index)
          && (test.isOnlyWords() || test.test(block.read(index, value)))) {
        Bits.set(into, index);
      }
    }
  }
}
