package io.spinecut.tree.text;

import io.spinecut.tree.Needle;
import io.spinecut.tree.Slice;
import io.spinecut.tree.StringSink;
import io.spinecut.tree.TextRange;
import io.spinecut.tree.WordTest;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.bits.PlaneKernels;
import io.spinecut.tree.bits.PlaneSieve;
import io.spinecut.tree.bits.Planes;
import io.spinecut.tree.bits.Processor;
import io.spinecut.tree.bits.Scratch;
import io.spinecut.tree.bits.SymbolKernels;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Short strings that follow a pattern, such as identifiers, hashes and times, stored by position.
 * The directory has the number of positions, and for each the bytes that occur there, sorted, with
 * zero for a string that has ended. A position with more than one has a part: each string's place
 * in that list, as planes.
 *
 * <p>So codes are in the strings' order, and a comparison reads positions only until it is decided.
 */
final class GridStrings extends StringList {
  private static final int BLOCK_WORDS = 8;
  private static final int BLOCK_STRINGS = 64 * BLOCK_WORDS;
  private static final long LOW_SHORTS = 0x0000FFFF0000FFFFL;
  private static final long LOW_BYTES = 0x00FF00FF00FF00FFL;

  /** With one chosen string in so many, it is quicker to spell all than to take out their bits. */
  private static final int DENSE = 64;

  /** For more words, or for so few strings, it is quicker to spell them than to search planes. */
  private static final int MOST_WORDS = 4;

  private static final int FEW_STRINGS = 4;

  private static final int MOST_LONE_READS = BLOCK_STRINGS / 4;
  private static final int LONE_BYTES = 4 << 10;
  private static final byte[] NOTHING = {};

  private final int width;
  private final byte[] directory;

  // By position.
  private final int[] symbolsAt;
  private final int[] symbolCounts;
  private final int[] partsAt;
  private final @Nullable Planes[] codes;

  private final byte[] byteOf = new byte[256];

  // For lone reads: the latest block by position, how many it has had, and room for the strings.
  private int loneReads;
  private int spelledBlock = -1;
  private byte[] columns = NOTHING;
  private byte[] lone = NOTHING;
  private int loneEnd;

  GridStrings(PartReader parts, int size, ByteReader in, Scratch scratch) {
    super(parts, size, scratch);
    directory = in.array();
    width = in.readCount();
    symbolsAt = new int[width];
    symbolCounts = new int[width];
    partsAt = new int[width];
    codes = new Planes[width];
    for (int position = 0, offset = 0; position < width; position++) {
      symbolCounts[position] = in.readCount();
      symbolsAt[position] = in.skip(symbolCounts[position]);
      partsAt[position] = offset;
      offset += bits(position) == 0 ? 0 : partBytes(position) + PartReader.CHECKSUM_BYTES;
    }
  }

  private int bits(int position) {
    return Planes.bitsFor(symbolCounts[position] - 1);
  }

  private int partBytes(int position) {
    return 8 * Bits.words(size) * bits(position);
  }

  private Planes codes(int position) {
    Planes planes = codes[position];
    if (planes == null) {
      byte[] bytes =
          bits(position) == 0
              ? directory
              : parts.read(partsAt[position], partBytes(position), scratch.kept);
      planes = new Planes(bytes, 0, size, bits(position));
      codes[position] = planes;
    }
    return planes;
  }

  private int symbol(int position, int code) {
    return directory[symbolsAt[position] + code] & 0xFF;
  }

  @Override
  int first(int block) {
    return Math.min(block * BLOCK_STRINGS, size);
  }

  @Override
  int blockOf(int index) {
    return index / BLOCK_STRINGS;
  }

  @Override
  public int longest() {
    return width;
  }

  /** While reads are few and in ascending order, each takes only its own bytes. */
  @Override
  public void read(int index, Slice into) {
    int block = blockOf(index);
    if (block < spelledBlock || loneReads == MOST_LONE_READS) {
      super.read(index, into);
      return;
    }
    if (block > spelledBlock) {
      columns = spelledBlock < 0 ? scratch.kept.bytes(width * BLOCK_STRINGS) : columns;
      spell(block, columns);
      spelledBlock = block;
      loneReads = 0;
    }
    loneReads++;
    if (loneEnd + width > lone.length) {
      lone = scratch.kept.bytes(LONE_BYTES);
      loneEnd = 0;
    }
    int start = loneEnd;
    loneEnd += gather(columns, index % BLOCK_STRINGS, lone, start);
    into.set(lone, start, loneEnd);
  }

  /** Returns the string's length. */
  private int gather(byte[] from, int string, byte[] text, int start) {
    int length = 0;
    for (int position = 0; position < width; position++) {
      byte symbol = from[position * BLOCK_STRINGS + string];
      text[start + position] = symbol;
      length += (symbol & 0xFF) + 0xFF >>> 8;
    }
    return length;
  }

  /** Writes a block's bytes, a position at a time. */
  private void spell(int block, byte[] into) {
    for (int position = 0; position < width; position++) {
      spell(codes(position), position, block, into);
    }
  }

  private void spell(Planes planes, int position, int block, byte[] into) {
    int words = Math.min(BLOCK_WORDS, Bits.words(planes.count()) - block * BLOCK_WORDS);
    System.arraycopy(directory, symbolsAt[position], byteOf, 0, symbolCounts[position]);
    SymbolKernels.BEST.spell(
        planes, block * BLOCK_WORDS, words, byteOf, into, position * BLOCK_STRINGS);
  }

  /** A short string is never anything but a word. */
  @Override
  public void list(long[] chosen, StringSink into) {
    int width = Math.min(this.width, into.bytesRead());
    Scratch.Pool pool = scratch.temporary;
    int mark = pool.mark();
    PlaneSieve sieve = new PlaneSieve(chosen, size, pool);
    boolean spellsAll =
        PlaneKernels.HAS_VECTORS
            && Processor.COMPRESSES_SHORTS
            && sieve.kept() < size
            && sieve.kept() > size / DENSE;
    Planes[] sifted = new Planes[spellsAll ? 0 : width];
    Arrays.setAll(sifted, position -> sieve.sift(codes(position)));
    byte[][] listed = spellsAll ? spellChosen(width, chosen, sieve.kept()) : null;
    int eights = Math.max(1, Math.ceilDiv(width, 8));
    byte[] spelled = pool.bytes(8 * eights * BLOCK_STRINGS);
    long[] words = pool.longs(eights * BLOCK_STRINGS);
    byte[] text = pool.bytes(8 * eights * BLOCK_STRINGS);
    int[] starts = pool.ints(BLOCK_STRINGS);
    int[] lengths = pool.ints(BLOCK_STRINGS);
    for (int string = Math.min(BLOCK_STRINGS, sieve.kept()) - 1; string >= 0; string--) {
      starts[string] = 8 * eights * string;
    }
    Arrays.fill(spelled, width * BLOCK_STRINGS, 8 * eights * BLOCK_STRINGS, (byte) 0);
    for (int block = 0; block * BLOCK_STRINGS < sieve.kept(); block++) {
      int count = Math.min(BLOCK_STRINGS, sieve.kept() - block * BLOCK_STRINGS);
      for (int position = 0; position < width; position++) {
        if (listed == null) {
          spell(sifted[position], position, block, spelled);
        } else {
          System.arraycopy(
              listed[position], block * BLOCK_STRINGS, spelled, position * BLOCK_STRINGS, count);
        }
      }
      for (int eight = 0; eight < eights; eight++) {
        transpose(spelled, eight * BLOCK_STRINGS, count, words);
      }
      if (width < Long.BYTES) {
        handOver(words, count, into);
        continue;
      }
      Arrays.fill(lengths, 0, count, 0);
      for (int eight = 0; eight < eights; eight++) {
        countBytes(words, eight * BLOCK_STRINGS, count, lengths, 0);
        scatter(words, eight, count, starts, text);
      }
      into.addAll(text, starts, lengths, count);
    }
    pool.release(mark);
  }

  /** The bytes of so many chosen strings, at each of the first positions. */
  private byte[][] spellChosen(int positions, long[] chosen, int count) {
    int words = Bits.words(size);
    byte[] all = scratch.temporary.bytes(64 * words);
    byte[][] listed = new byte[positions][];
    for (int position = 0; position < positions; position++) {
      System.arraycopy(directory, symbolsAt[position], byteOf, 0, symbolCounts[position]);
      SymbolKernels.BEST.spell(codes(position), 0, words, byteOf, all, 0);
      listed[position] = scratch.temporary.bytes(count + 64);
      var _ = SymbolKernels.BEST.list(all, 0, chosen, words, listed[position], 0);
    }
    return listed;
  }

  private static void handOver(long[] words, int count, StringSink into) {
    for (int string = 0; string < count; string++) {
      into.addShort(words[string] | 1L << 8 * bytesIn(words[string]));
    }
  }

  private static int bytesIn(long word) {
    return Long.BYTES - (Long.numberOfLeadingZeros(word) >>> 3);
  }

  @Override
  Block decode(int block, Scratch.Pool pool) {
    int count = first(block + 1) - first(block);
    int[] starts = pool.ints(count + 1);
    byte[] text = pool.bytes((count + 1) * width);
    int eights = Math.ceilDiv(width, 8);
    byte[] spelled = scratch.temporary.bytes(8 * eights * BLOCK_STRINGS);
    long[] words = scratch.temporary.longs(eights * BLOCK_STRINGS);
    spell(block, spelled);
    Arrays.fill(spelled, width * BLOCK_STRINGS, 8 * eights * BLOCK_STRINGS, (byte) 0);
    Arrays.fill(starts, 0, count + 1, 0);
    for (int eight = 0; eight < eights; eight++) {
      transpose(spelled, eight * BLOCK_STRINGS, count, words);
      countBytes(words, eight * BLOCK_STRINGS, count, starts, 1);
    }
    for (int string = 0, sum = 0; string < count; string++) {
      sum += starts[string + 1];
      starts[string + 1] = sum;
    }
    // Backwards, so that the zeros after a string's end are overwritten by the strings after it.
    for (int eight = eights - 1; eight >= 0; eight--) {
      scatter(words, eight, count, starts, text);
    }
    return new Block(first(block), count, text, starts);
  }

  /** Turns eight positions of so many strings into a word for each, a square of bytes at a time. */
  private static void transpose(byte[] spelled, int at, int count, long[] into) {
    for (int string = 0; string < count; string += 8) {
      int from = 8 * at + string;
      for (int half = 0; half < 2; half++) {
        long first = halves(spelled, from + 4 * half);
        long second = halves(spelled, from + 4 * half + BLOCK_STRINGS);
        long third = halves(spelled, from + 4 * half + 2 * BLOCK_STRINGS);
        long fourth = halves(spelled, from + 4 * half + 3 * BLOCK_STRINGS);
        long swapped = (first >>> 16 ^ third) & LOW_SHORTS;
        first ^= swapped << 16;
        third ^= swapped;
        swapped = (second >>> 16 ^ fourth) & LOW_SHORTS;
        second ^= swapped << 16;
        fourth ^= swapped;
        int to = at + string + 4 * half;
        swapped = (first >>> 8 ^ second) & LOW_BYTES;
        into[to] = first ^ swapped << 8;
        into[to + 1] = second ^ swapped;
        swapped = (third >>> 8 ^ fourth) & LOW_BYTES;
        into[to + 2] = third ^ swapped << 8;
        into[to + 3] = fourth ^ swapped;
      }
    }
  }

  /** Four strings' bytes at one position, and above them those four positions on. */
  private static long halves(byte[] spelled, int at) {
    return Integer.toUnsignedLong(Bytes.getInt(spelled, at))
        | (long) Bytes.getInt(spelled, at + 4 * BLOCK_STRINGS) << Integer.SIZE;
  }

  private static void countBytes(long[] words, int at, int count, int[] lengths, int first) {
    for (int string = 0; string < count; string++) {
      lengths[first + string] += bytesIn(words[at + string]);
    }
  }

  private static void scatter(long[] words, int eight, int count, int[] starts, byte[] text) {
    for (int string = 0; string < count; string++) {
      Bytes.setLong(text, starts[string] + 8 * eight, words[eight * BLOCK_STRINGS + string]);
    }
  }

  @Override
  public void select(Predicate<Slice> test, long[] chosen, long[] into) {
    if (!(test instanceof TextRange range)) {
      selectByWords(test, chosen, into);
      return;
    }
    Bits.copy(chosen, into, size);
    for (int position = 0; position < range.sharedBytes(); position++) {
      if (!keepEqual(position, range.low()[position], into)) {
        return;
      }
    }
    int mark = scratch.temporary.mark();
    long[] past = scratch.temporary.mask(size);
    keepAtLeast(range.low(), range.sharedBytes(), into);
    Bits.copy(into, past, size);
    keepAtLeast(range.high(), range.sharedBytes(), past);
    var _ = Bits.andNot(into, past, into, size);
    scratch.temporary.release(mark);
  }

  /** A word is tried at each position, where a few of its bytes mostly rule out every string. */
  private void selectByWords(Predicate<Slice> test, long[] chosen, long[] into) {
    List<Needle> words = WordTest.wordsOf(test);
    if (words.isEmpty() || words.size() > MOST_WORDS || Bits.count(chosen, size) <= FEW_STRINGS) {
      super.select(test, chosen, into);
      return;
    }
    int mark = scratch.temporary.mark();
    long[] having = scratch.temporary.mask(size);
    long[] left = scratch.temporary.mask(size);
    Bits.clearAll(having, size);
    for (Needle word : words) {
      for (int start = 0; start + word.bytes().length <= width; start++) {
        if (keepHaving(word, start, Bits.andNot(chosen, having, left, size))) {
          Bits.or(left, having, size);
        }
      }
    }
    if (((WordTest) test).isOnlyWords()) {
      Bits.copy(having, into, size);
    } else {
      super.select(test, having, into);
    }
    scratch.temporary.release(mark);
  }

  /** Keeps the strings that have a word from a position on, and returns whether there are any. */
  private boolean keepHaving(Needle word, int start, long[] strings) {
    int mark = scratch.temporary.mark();
    long[] others = scratch.temporary.mask(size);
    boolean any = true;
    for (int at = 0; any && at < word.bytes().length; at++) {
      byte symbol = word.bytes()[at];
      if (word.isAnyCase()) {
        Bits.copy(strings, others, size);
        boolean inOtherCase = keepEqual(start + at, (byte) (symbol ^ Needle.CASE_BIT), others);
        any = keepEqual(start + at, symbol, strings) || inOtherCase;
        Bits.or(others, strings, size);
      } else {
        any = keepEqual(start + at, symbol, strings);
      }
    }
    scratch.temporary.release(mark);
    return any;
  }

  /** Of strings that start with so many bytes of a bound, keeps those that aren't less than it. */
  private void keepAtLeast(byte[] bound, int alike, long[] strings) {
    int mark = scratch.temporary.mark();
    long[] greater = scratch.temporary.mask(size);
    long[] mask = scratch.temporary.mask(size);
    Bits.clearAll(greater, size);
    boolean undecided = true;
    for (int position = alike; position < bound.length && undecided; position++) {
      if (position < width) {
        int above = codesUpTo(position, bound[position]);
        if (above < symbolCounts[position]) {
          between(position, above, symbolCounts[position] - 1, mask);
          Bits.or(Bits.and(strings, mask, mask, size), greater, size);
        }
      }
      undecided = keepEqual(position, bound[position], strings);
    }
    Bits.or(greater, strings, size);
    scratch.temporary.release(mark);
  }

  /** Keeps the strings that have a byte at a position, and returns whether there are any. */
  private boolean keepEqual(int position, byte symbol, long[] strings) {
    int code = position < width && symbol != 0 ? codesUpTo(position, symbol) - 1 : -1;
    if (code < 0 || symbol(position, code) != (symbol & 0xFF)) {
      Bits.clearAll(strings, size);
      return false;
    }
    int mark = scratch.temporary.mark();
    long[] mask = scratch.temporary.mask(size);
    between(position, code, code, mask);
    Bits.and(mask, strings, size);
    scratch.temporary.release(mark);
    return !Bits.isEmpty(strings, size);
  }

  private void between(int position, int lowCode, int highCode, long[] into) {
    if (highCode - lowCode == symbolCounts[position] - 1) {
      Bits.fill(into, size);
    } else {
      codes(position).between(lowCode, highCode, into);
    }
  }

  /** How many of a position's symbols are no greater than a byte. */
  private int codesUpTo(int position, byte symbol) {
    int code = 0;
    while (code < symbolCounts[position] && symbol(position, code) <= (symbol & 0xFF)) {
      code++;
    }
    return code;
  }
}
