package io.spinecut.query.operator.text;

import io.spinecut.query.column.Texts;
import io.spinecut.query.kernel.Cancellation;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.model.Answer;
import io.spinecut.query.operator.item.Datum;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Parts;
import io.spinecut.query.regex.Regex;
import io.spinecut.query.regex.Searcher;
import io.spinecut.tree.Slice;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.memory.Heap;
import java.util.List;
import java.util.function.Predicate;

/** The words of one tile's strings, as offsets into those. */
public final class WordParts implements Parts.Values<Datum> {
  /** What a word takes here and in the first columns on its row. */
  private static final int BYTES_PER_WORD = 40;

  /** By row, the bytes of its string, and how many words come before its own. */
  private final byte[][] strings;

  private final int[] firsts;

  /** For each word, its start and its end. */
  private final int[] bounds;

  private WordParts(Scratch scratch, long[] rows, Texts texts, Searcher searcher) {
    Heap.expect((long) Long.BYTES * scratch.rows());
    strings = new byte[scratch.rows()][];
    firsts = scratch.ints();
    int[] starts = scratch.ints();
    int[] ends = scratch.ints();
    Slice text = new Slice();
    firsts[0] = 0;
    for (int row = 0; row < scratch.rows(); row++) {
      int words = 0;
      if (Bits.get(rows, row)) {
        texts.read(row, text);
        Cancellation.pollIfLong(text.length());
        strings[row] = text.bytes();
        starts[row] = text.start();
        ends[row] = text.end();
        words = text.length() == 0 ? 0 : searcher.count(text) + 1;
      }
      firsts[row + 1] = Math.addExact(firsts[row], words);
    }
    Heap.expect((long) BYTES_PER_WORD * firsts[scratch.rows()]);
    bounds = new int[Math.multiplyExact(2, firsts[scratch.rows()])];
    for (int row = scratch.next(rows, 0); row >= 0; row = scratch.next(rows, row + 1)) {
      if (starts[row] < ends[row]) {
        bounds[2 * firsts[row]] = starts[row];
        searcher.list(text.set(strings[row], starts[row], ends[row]), bounds, 2 * firsts[row] + 1);
        bounds[2 * firsts[row + 1] - 1] = ends[row];
      }
    }
  }

  /** A part for each word that {@code tokenize} finds on the rows of a mask. */
  public static Parts<Datum> of(Operator<long[]> mask, Operator<Texts> text, Regex separator) {
    return new Parts<>(
        "words by " + separator,
        List.of(mask, text),
        frame -> {
          Scratch scratch = frame.scratch();
          long[] rows = frame.among(frame.real(), mask);
          Texts texts =
              scratch.isEmpty(rows) ? Texts.constant(scratch, new byte[0]) : frame.get(text);
          WordParts words = new WordParts(scratch, rows, texts, separator.searcher());
          return new Parts.Split<>(frame, words.firsts, words);
        });
  }

  /** The strings of such parts. */
  public static Operator<Texts> texts(Parts<Datum> parts) {
    return Operator.local(
        "word", List.of(), List.of(parts), frame -> new Column(frame.scratch(), frame.get(parts)));
  }

  private Slice read(int row, int word, Slice into) {
    return into.set(strings[row], bounds[2 * word], bounds[2 * word + 1]);
  }

  @Override
  public Datum of(int row, int word) {
    return new Datum.Plain(Answer.Type.STRING, read(row, word, new Slice()).toString());
  }

  private static final class Column extends Texts {
    private final Parts.Split<Datum> split;
    private final WordParts words;

    Column(Scratch scratch, Parts.Split<Datum> split) {
      super(scratch);
      this.split = split;
      this.words = (WordParts) split.values();
    }

    @Override
    public void read(int word, Slice into) {
      var _ = words.read(split.owner(word), word, into);
    }

    @Override
    public void retain(Predicate<Slice> test, long[] rows) {
      Slice text = new Slice();
      for (int at = 0; at < Bits.words(scratch.rows()); at++) {
        for (long left = rows[at]; left != 0; left &= left - 1) {
          read(at * Long.SIZE + Long.numberOfTrailingZeros(left), text);
          Cancellation.pollIfLong(text.length());
          rows[at] ^= test.test(text) ? 0 : Long.lowestOneBit(left);
        }
      }
    }
  }
}
