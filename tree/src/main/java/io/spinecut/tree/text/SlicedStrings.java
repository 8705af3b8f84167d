package io.spinecut.tree.text;

import io.spinecut.tree.Affixes;
import io.spinecut.tree.Needle;
import io.spinecut.tree.Slice;
import io.spinecut.tree.TextRange;
import io.spinecut.tree.WordTest;
import io.spinecut.tree.bits.BitPattern;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.bits.Planes;
import io.spinecut.tree.bits.Scratch;
import io.spinecut.tree.bits.SymbolKernels;
import io.spinecut.tree.file.StoredFormat;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Prose as the codes of an {@link Alphabet}, which ends the directory. A block is the length of its
 * text as an int, the planes of its bytes' codes, its strings' lengths, and its exceptions. A
 * {@link GramFilter} of the blocks follows the other parts. If a {@link WordIndex} follows too, the
 * filter has only the terms that the index lacks, and is left out if there are none.
 *
 * <p>A search reads the blocks that those let through, and compares the word's bits with their
 * planes. It spells out a string only if that leaves a doubt.
 */
final class SlicedStrings extends BlockedStrings {
  private final Alphabet alphabet;
  private final @Nullable WordIndex wordIndex;

  SlicedStrings(
      PartReader parts, int size, ByteReader directory, boolean isIndexed, Scratch scratch) {
    super(parts, size, directory, scratch);
    alphabet = Alphabet.read(directory);
    wordIndex = isIndexed ? new WordIndex(this, directory) : null;
  }

  private Planes readCodes(int block) {
    byte[] part = readPart(block, scratch.temporary);
    return new Planes(part, Integer.BYTES, Bytes.getInt(part, 0), alphabet.bits());
  }

  /** Writes where the strings start, and returns where the exceptions do. */
  private int readStarts(int block, Planes codes, int[] into) {
    ByteReader in = new ByteReader(codes.bytes(), codes.end());
    readStarts(block, in, into);
    return in.position();
  }

  @Override
  Block decode(int block, Scratch.Pool pool) {
    Planes codes = readCodes(block);
    int[] starts = pool.ints(count(block) + 1);
    byte[] text = pool.bytes(codes.count());
    int exceptions = readStarts(block, codes, starts);
    var _ =
        spell(
            codes,
            findEscapes(block, codes, exceptions),
            exceptions,
            0,
            Bits.words(codes.count()),
            text);
    return new Block(first(block), count(block), text, starts);
  }

  private long[] findEscapes(int block, Planes codes, int exceptions) {
    long[] escaped = scratch.temporary.mask(codes.count());
    alphabet.findEscapes(codes, escaped);
    if (Bits.count(escaped, codes.count()) != partBytes(block) - exceptions) {
      throw StoredFormat.CHUNK.corrupt("its text doesn't decode");
    }
    return escaped;
  }

  /**
   * Writes some words of 64 bytes in their place, given their first exception. Returns the next.
   */
  private int spell(Planes codes, long[] escaped, int exception, int first, int end, byte[] text) {
    SymbolKernels.BEST.spell(codes, first, end - first, alphabet.byteOf(), text, 64 * first);
    SymbolKernels.BEST.patch(codes.bytes(), exception, escaped, first, end, text);
    return exception + Bits.count(escaped, first, end);
  }

  @Override
  public void select(Predicate<Slice> test, long[] chosen, long[] into) {
    if (wordIndex == null) {
      search(test, chosen, into);
    } else {
      wordIndex.select(test, chosen, into, this::search);
    }
  }

  /** Adds to a mask the strings of the blocks in which the filter allows one of some words. */
  void addLikely(List<Needle> words, long[] strings) {
    if (words.isEmpty()) {
      Bits.fill(strings, size);
    }
    int mark = scratch.temporary.mark();
    long[] likely = scratch.temporary.mask(blocks);
    for (Needle word : words) {
      new GramFilter(blocks).find(word, parts, partsEnd(), scratch.temporary, likely);
      for (int block = Bits.next(likely, 0, blocks);
          block >= 0;
          block = Bits.next(likely, block + 1, blocks)) {
        Bits.setRange(strings, first(block), first(block + 1));
      }
    }
    scratch.temporary.release(mark);
  }

  private void search(Predicate<Slice> test, long[] chosen, long[] into) {
    if (!(test instanceof WordTest sought) || sought.words().isEmpty()) {
      super.select(test, chosen, into);
      return;
    }
    Bits.clearAll(into, size);
    Scratch.Pool pool = scratch.temporary;
    int start = pool.mark();
    long[] likely = pool.mask(blocks);
    int mark = pool.mark();
    for (Needle word : sought.words()) {
      if (wordIndex == null) {
        new GramFilter(blocks).find(word, parts, partsEnd(), pool, likely);
      } else {
        Bits.clearAll(likely, blocks);
        for (int block = nextBlock(chosen, 0); block >= 0; block = nextBlock(chosen, block + 1)) {
          Bits.set(likely, block);
        }
      }
      if (Bits.isEmpty(likely, blocks)) {
        continue;
      }
      Search search = new Search(sought, alphabet.pattern(word), chosen, into);
      for (int block = Bits.next(likely, 0, blocks);
          block >= 0;
          block = Bits.next(likely, block + 1, blocks)) {
        int index = Bits.next(chosen, first(block), first(block + 1));
        if (index >= 0 && index < first(block + 1)) {
          search.in(block);
          pool.release(mark);
        }
      }
    }
    pool.release(start);
  }

  /** Adds to a mask the chosen strings that have one word, and pass a test. */
  private final class Search {
    private final WordTest test;
    private final Alphabet.Pattern pattern;
    private final long[] chosen;
    private final long[] passing;
    private final Slice value = new Slice();

    Search(WordTest test, Alphabet.Pattern pattern, long[] chosen, long[] passing) {
      this.test = test;
      this.pattern = pattern;
      this.chosen = chosen;
      this.passing = passing;
    }

    void in(int block) {
      Planes codes = readCodes(block);
      long[] places = scratch.temporary.mask(codes.count());
      if (!findPlaces(codes, places)) {
        return;
      }
      int[] starts = scratch.temporary.ints(count(block) + 1);
      int exceptions = readStarts(block, codes, starts);
      int[] found = scratch.temporary.ints(count(block));
      int first = first(block);
      int count;
      if (test instanceof TextRange range) {
        int most = range.isOneString() ? range.sharedBytes() : Integer.MAX_VALUE;
        count = findAnchored(range.sharedBytes(), most, 0, places, starts, block, found);
      } else if (isSuffix()) {
        int length = pattern.word().bytes().length;
        count = findAnchored(length, Integer.MAX_VALUE, -1, places, starts, block, found);
      } else {
        count = findStrings(places, starts, count(block), found);
      }
      if (pattern.isExact() && (test.isOnlyWords() || isOnlyItsStart() || isSuffix())) {
        for (int i = 0; i < count; i++) {
          int index = first + found[i];
          passing[index >>> 6] |= chosen[index >>> 6] & 1L << index;
        }
      } else if (count > 0) {
        long[] escaped = findEscapes(block, codes, exceptions);
        byte[] text = scratch.temporary.bytes(codes.count());
        for (int i = 0, spelled = 0; i < count; i++) {
          int index = first + found[i];
          if (Bits.get(chosen, index) && !Bits.get(passing, index)) {
            value.set(text, starts[found[i]], starts[found[i] + 1]);
            int word = Math.max(spelled, value.start() >>> 6);
            exceptions += Bits.count(escaped, spelled, word);
            spelled = Bits.words(value.end());
            exceptions = spell(codes, escaped, exceptions, word, spelled, text);
            boolean passes = (pattern.isExact() || pattern.word().test(value)) && test.test(value);
            passing[index >>> 6] |= passes ? 1L << index : 0;
          }
        }
      }
    }

    private boolean isOnlyItsStart() {
      return test instanceof TextRange range && (range.isOneString() || range.isPrefix());
    }

    private boolean isSuffix() {
      return test instanceof Affixes affixes && affixes.isOneSuffix();
    }

    /**
     * Lists the chosen strings of a length in a range that have the word's place at their start.
     *
     * @param atEnd -1 if the place must be the least length before their end instead, or else 0
     */
    private int findAnchored(
        int least, int most, int atEnd, long[] places, int[] starts, int block, int[] into) {
      int first = first(block);
      int end = first(block + 1);
      int count = 0;
      for (int from = first; from < end; from = (from | 63) + 1) {
        for (long left = chosenFrom(chosen, from, end); left != 0; left &= left - 1) {
          int string = from - first + Long.numberOfTrailingZeros(left);
          int length = starts[string + 1] - starts[string];
          int start = starts[string] + (Math.max(0, length - least) & atEnd);
          into[count] = string;
          count += (int) (places[start >>> 6] >>> start) & ~(length - least | most - length) >>> 31;
        }
      }
      return count;
    }

    /** Writes the mask of the places where the word may start, and says whether there are any. */
    private boolean findPlaces(Planes codes, long[] places) {
      int words = Bits.words(codes.count());
      Arrays.fill(places, words, words + SymbolKernels.MATCH_WORDS, 0);
      Bits.fill(places, codes.count());
      for (int bit = 0; bit < codes.bits(); bit++) {
        int at = codes.offset() + 8 * words * bit;
        for (BitPattern eight : pattern.planes()[bit]) {
          if (!SymbolKernels.BEST.match(codes.bytes(), at++, words, eight, places)) {
            return false;
          }
        }
      }
      return true;
    }

    /**
     * Lists the strings that have a place with room for the word, and returns how many they are.
     * Whether a string has a common word is a toss-up, so nothing branches on it.
     */
    private int findStrings(long[] places, int[] starts, int strings, int[] into) {
      int words = Bits.words(starts[strings]);
      int[] before = scratch.temporary.ints(words + 1);
      before[0] = 0;
      for (int word = 0, sum = 0; word < words; word++) {
        sum += Long.bitCount(places[word]);
        before[word + 1] = sum;
      }
      int overhang = pattern.word().bytes().length - 1;

      int count = 0;
      for (int string = 0; string < strings; string++) {
        int start = starts[string];
        int end = start + Math.max(0, starts[string + 1] - start - overhang);
        into[count] = string;
        count += rank(places, before, start) - rank(places, before, end) >>> 31;
      }
      return count;
    }

    private static int rank(long[] places, int[] beforeWord, int at) {
      return beforeWord[at >>> 6] + Long.bitCount(places[at >>> 6] & (1L << at) - 1);
    }
  }
}
