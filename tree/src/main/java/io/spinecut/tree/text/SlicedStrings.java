package io.spinecut.tree.text;

import io.spinecut.tree.Needle;
import io.spinecut.tree.Slice;
import io.spinecut.tree.TextRange;
import io.spinecut.tree.WordTest;
import io.spinecut.tree.bits.BitPattern;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.Planes;
import io.spinecut.tree.bits.Scratch;
import io.spinecut.tree.bits.SymbolKernels;
import io.spinecut.tree.file.Packing;
import io.spinecut.tree.file.StoredFormat;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Prose as the planes of each byte's code in an {@link Alphabet}, which ends the directory. Each
 * plane of a block is a part. A block's own part ends with its exceptions, and its upper planes
 * come just before it. After all those come the lowest plane of every block, then the next, and so
 * on.
 *
 * <p>A search compares a word's bits with one plane at a time. Each plane leaves one place in two
 * for each byte of the word, so the first two or three rule most blocks out.
 */
final class SlicedStrings extends BlockedStrings {
  /** A part that doesn't follow the last one read costs three that do, so these are kept apart. */
  static final int LOWER_PLANES = 3;

  private static final long[] NO_WORDS = {};

  private final Alphabet alphabet;

  /** Where each block's share of a lower plane starts, and where the plane ends. */
  private final int[] planeBefore;

  SlicedStrings(PartReader parts, int size, ByteReader directory, Scratch scratch) {
    super(parts, size, directory, scratch);
    alphabet = Alphabet.read(directory);
    planeBefore = scratch.kept.ints(blocks + 1);
    planeBefore[0] = 0;
    for (int block = 0; block < blocks; block++) {
      planeBefore[block + 1] =
          planeBefore[block] + 8 * Bits.words(textBytes(block)) + PartReader.CHECKSUM_BYTES;
    }
  }

  private int planeBytes(int block) {
    return planeBefore[block + 1] - planeBefore[block];
  }

  @Override
  int bytesBeforePart(int block) {
    return (alphabet.bits() - LOWER_PLANES) * planeBytes(block);
  }

  @Override
  Block decode(int block, Scratch.Pool pool) {
    byte[] text = pool.bytes(textBytes(block));
    int[] starts = pool.ints(count(block) + 1);
    int mark = scratch.temporary.mark();
    OpenBlock open = new OpenBlock(block);
    open.spell(0, open.words, text);
    var _ = readStarts(block, open.part(), starts);
    scratch.temporary.release(mark);
    return new Block(first(block), count(block), text, starts);
  }

  @Override
  public void select(Predicate<Slice> test, long[] chosen, long[] into) {
    if (!(test instanceof WordTest sought) || sought.words().isEmpty()) {
      super.select(test, chosen, into);
      return;
    }
    Bits.clearAll(into, size);
    List<Needle> words = sought.words();
    Alphabet.Pattern[] patterns = new Alphabet.Pattern[words.size()];
    Arrays.setAll(patterns, word -> alphabet.pattern(words.get(word)));
    forEachBlock(
        chosen,
        block -> {
          OpenBlock open = new OpenBlock(block);
          long[] places = scratch.temporary.mask(open.length);
          for (Alphabet.Pattern pattern : patterns) {
            if (open.find(pattern, places)) {
              open.confirm(sought, pattern, places, chosen, into);
            }
          }
        });
  }

  /** A block whose parts are read into the temporary pool as they are needed. */
  private final class OpenBlock {
    final int length;
    final int words;
    private final int block;
    private final byte[] @Nullable [] planes = new byte[Alphabet.MOST_BITS][];
    private byte @Nullable [] part;
    private @Nullable Planes codes;
    private long[] escaped = NO_WORDS;

    OpenBlock(int block) {
      this.block = block;
      length = textBytes(block);
      words = Bits.words(length);
    }

    private byte[] plane(int bit) {
      if (planes[bit] == null) {
        int offset =
            bit < LOWER_PLANES
                ? blockAt(blocks) + bit * planeBefore[blocks] + planeBefore[block]
                : blockAt(block) + (bit - LOWER_PLANES) * planeBytes(block);
        planes[bit] = parts.read(offset, 8 * words, scratch.temporary);
      }
      return planes[bit];
    }

    byte[] part() {
      if (part == null) {
        part = readPart(block, scratch.temporary);
      }
      return part;
    }

    /** Writes the mask of the places where a word may start, and returns whether there are any. */
    boolean find(Alphabet.Pattern pattern, long[] places) {
      Arrays.fill(places, words, words + SymbolKernels.MATCH_WORDS, 0);
      Bits.fill(places, length);
      for (int bit = 0; bit < alphabet.bits(); bit++) {
        BitPattern[] eighths = pattern.planes()[bit];
        for (int from = 0; from < eighths.length; from++) {
          if (!SymbolKernels.BEST.match(plane(bit), from, words, eighths[from], places)) {
            return false;
          }
        }
      }
      return true;
    }

    /** Adds to a mask the chosen strings that have one of the places and pass the test. */
    void confirm(
        WordTest test, Alphabet.Pattern pattern, long[] places, long[] chosen, long[] into) {
      int[] starts = scratch.temporary.ints(count(block) + 1);
      var _ = readStarts(block, part(), starts);
      boolean certain = pattern.isExact() && test.isOnlyWords();
      boolean isPrefix = test instanceof TextRange;
      byte[] text = scratch.temporary.bytes(length);
      Slice value = new Slice();
      int bytes = pattern.word().bytes().length;
      int first = first(block);
      int string = 0;
      for (int at = Bits.next(places, 0, length);
          at >= 0;
          at = Bits.next(places, starts[string + 1], length)) {
        while (starts[string + 1] <= at) {
          string++;
        }
        int end = starts[string + 1];
        if (at + bytes > end
            || (isPrefix && at > starts[string])
            || !Bits.get(chosen, first + string)) {
          continue;
        }
        if (!certain) {
          spell(starts[string] >>> 6, Bits.words(end), text);
          value.set(text, starts[string], end);
        }
        if (certain || ((pattern.isExact() || pattern.word().test(value)) && test.test(value))) {
          Bits.set(into, first + string);
        }
      }
    }

    /** Writes some words of the text in their place. */
    void spell(int firstWord, int endWord, byte[] text) {
      Planes all = codes();
      SymbolKernels.BEST.spell(
          all, firstWord, endWord - firstWord, alphabet.byteOf(), text, 64 * firstWord);
      int exception = Packing.end(part(), 0) + Bits.count(escaped, 64 * firstWord);
      SymbolKernels.BEST.patch(part(), exception, escaped, firstWord, endWord, text);
    }

    private Planes codes() {
      if (codes == null) {
        byte[] joined = scratch.temporary.bytes(8 * words * alphabet.bits());
        for (int bit = 0; bit < alphabet.bits(); bit++) {
          System.arraycopy(plane(bit), 0, joined, 8 * words * bit, 8 * words);
        }
        codes = new Planes(joined, 0, length, alphabet.bits());
        escaped = scratch.temporary.mask(length);
        alphabet.findEscapes(codes, escaped);
        if (Bits.count(escaped, length) != partBytes(block) - Packing.end(part(), 0)) {
          throw StoredFormat.CHUNK.corrupt("its text doesn't decode");
        }
      }
      return codes;
    }
  }
}
