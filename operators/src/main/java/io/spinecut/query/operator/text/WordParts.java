package io.spinecut.query.operator.text;

import io.spinecut.query.column.Narrow;
import io.spinecut.query.column.Numbers;
import io.spinecut.query.column.Texts;
import io.spinecut.query.kernel.Cancellation;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.model.Answer;
import io.spinecut.query.operator.item.Datum;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Parts;
import io.spinecut.query.regex.Regex;
import io.spinecut.query.regex.Searcher;
import io.spinecut.tree.Slice;
import io.spinecut.tree.StringSink;
import io.spinecut.tree.TextRange;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.memory.Heap;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/** The words of one tile's strings, as offsets into a copy of those. */
public final class WordParts implements Parts.Values<Datum> {
  /** What a word takes here and in the first columns on its row. */
  private static final int BYTES_PER_WORD = 40;

  /** Room for a vector that starts in the last string. */
  private static final int SPARE_BYTES = 128;

  private static final int WORDS_AT_ONCE = 1024;

  private byte[] text = new byte[1 << 12];
  private int strings;

  /** By row, how many words come before its own. */
  private final int[] firsts;

  /** For each word, its start and its end. */
  private final int[] bounds;

  private WordParts(Scratch scratch, long[] rows, Texts texts, Searcher searcher) {
    int[] starts = scratch.ints();
    int[] ends = scratch.ints();
    texts.list(rows, value -> append(value, starts, ends));

    firsts = scratch.ints();
    firsts[0] = 0;
    Slice value = new Slice();
    for (int row = 0, string = 0; row < scratch.rows(); row++) {
      int words = 0;
      if (Bits.get(rows, row)) {
        value.set(text, starts[string], ends[string++]);
        Cancellation.pollIfLong(value.length());
        words = value.length() == 0 ? 0 : searcher.count(value) + 1;
      }
      firsts[row + 1] = Math.addExact(firsts[row], words);
    }

    Heap.expect((long) BYTES_PER_WORD * firsts[scratch.rows()]);
    bounds = new int[Math.multiplyExact(2, firsts[scratch.rows()])];
    int string = 0;
    for (int row = scratch.next(rows, 0); row >= 0; row = scratch.next(rows, row + 1)) {
      if (value.set(text, starts[string], ends[string++]).length() > 0) {
        bounds[2 * firsts[row]] = value.start();
        searcher.list(value, bounds, 2 * firsts[row] + 1);
        bounds[2 * firsts[row + 1] - 1] = value.end();
      }
    }
  }

  /** Many rows in turn may have one long string, such as their parent's. It is copied once. */
  private void append(Slice value, int[] starts, int[] ends) {
    int size = strings == 0 ? 0 : ends[strings - 1];
    if (value.length() > SPARE_BYTES
        && value.length() <= size
        && Arrays.equals(
            text, size - value.length(), size, value.bytes(), value.start(), value.end())) {
      size -= value.length();
    }
    int room = Math.addExact(size + SPARE_BYTES, value.length());
    if (room > text.length) {
      Heap.expect(2L * room);
      text = Arrays.copyOf(text, Math.max(room, 2 * text.length));
    }
    System.arraycopy(value.bytes(), value.start(), text, size, value.length());
    starts[strings] = size;
    ends[strings++] = size + value.length();
  }

  /** A part for each word that {@code tokenize} finds on the rows of a mask. */
  public static Parts<Datum> of(Operator<long[]> mask, Operator<Texts> text, Regex separator) {
    return new Parts<>(
        "words by " + separator,
        List.of(mask, text),
        frame -> {
          WordParts words = split(frame, mask, text, separator);
          return new Parts.Split<>(frame, words.firsts, words);
        });
  }

  private static WordParts split(
      Frame frame, Operator<long[]> mask, Operator<Texts> text, Regex separator) {
    Scratch scratch = frame.scratch();
    long[] rows = frame.among(frame.real(), mask);
    Texts texts = scratch.isEmpty(rows) ? Texts.constant(scratch, new byte[0]) : frame.get(text);
    return new WordParts(scratch, rows, texts, separator.searcher());
  }

  /** The parts that have found a word, and those words, with "" for the others. */
  public record Found(Operator<long[]> present, Operator<Texts> texts) {}

  /** On any parts, the word of their owner's text at a position. Each text is split once. */
  public static Found at(
      Parts<?> parts,
      Operator<long[]> mask,
      Operator<Texts> text,
      Regex separator,
      Operator<Numbers> position) {
    Operator<WordParts> words =
        Operator.local(
            "owner's words by " + separator,
            List.of(),
            List.of(parts, mask, text),
            frame -> split(frame.get(parts).owners(), mask, text, separator));
    Operator<int[]> indexes =
        Operator.local(
            "word at",
            List.of(),
            List.of(parts, words, position),
            frame -> frame.get(words).find(frame.scratch(), frame.get(parts), frame.get(position)));
    return new Found(
        Operator.local(
            "has word",
            List.of(),
            List.of(indexes),
            frame -> {
              int[] found = frame.get(indexes);
              long[] rows = frame.scratch().copy(frame.real());
              frame.scratch().retain(rows, part -> found[part] >= 0);
              return rows;
            }),
        Operator.local(
            "found word",
            List.of(),
            List.of(words, indexes),
            frame -> {
              int[] found = frame.get(indexes);
              WordParts all = frame.get(words);
              return Texts.of(
                  frame.scratch(), (part, into) -> all.readOrNothing(found[part], into), false);
            }));
  }

  /** For each part the index of a word, or -1. */
  private int[] find(Scratch scratch, Parts.Split<?> parts, Numbers positions) {
    int[] found = scratch.ints();
    Arrays.fill(found, 0, scratch.rows(), -1);
    long[] whole =
        positions instanceof Narrow narrow
                && narrow.scale() == 0
                && !scratch.isEmpty(narrow.valid())
            ? narrow.values()
            : null;
    for (int part = 0; part < parts.size(); part++) {
      if (Bits.get(positions.valid(), part)) {
        long at = whole != null ? whole[part] : wholeOrZero(positions.get(part));
        int owner = parts.owner(part);
        found[part] =
            at >= 1 && at <= firsts[owner + 1] - firsts[owner] ? firsts[owner] + (int) at - 1 : -1;
      }
    }
    return found;
  }

  private static long wholeOrZero(BigDecimal number) {
    return BigDecimal.valueOf(number.longValue()).compareTo(number) == 0 ? number.longValue() : 0;
  }

  private void readOrNothing(int word, Slice into) {
    into.set(text, word < 0 ? 0 : bounds[2 * word], word < 0 ? 0 : bounds[2 * word + 1]);
  }

  /** The strings of such parts. */
  public static Operator<Texts> texts(Parts<Datum> parts) {
    return Operator.local(
        "word",
        List.of(),
        List.of(parts),
        frame -> ((WordParts) frame.get(parts).values()).new Column(frame.scratch()));
  }

  @Override
  public Datum of(int row, int word) {
    Slice value = new Slice().set(text, bounds[2 * word], bounds[2 * word + 1]);
    return new Datum.Plain(Answer.Type.STRING, value.toString());
  }

  private final class Column extends Texts {
    Column(Scratch scratch) {
      super(scratch);
    }

    @Override
    public void read(int word, Slice into) {
      into.set(text, bounds[2 * word], bounds[2 * word + 1]);
    }

    @Override
    public void list(long[] rows, StringSink into) {
      int[] starts = new int[WORDS_AT_ONCE + Long.SIZE];
      int[] lengths = new int[starts.length];
      for (int at = 0, count = 0, last = Bits.words(scratch.rows()) - 1; at <= last; at++) {
        for (long left = rows[at]; left != 0; left &= left - 1) {
          int word = at * Long.SIZE + Long.numberOfTrailingZeros(left);
          starts[count] = bounds[2 * word];
          lengths[count++] = bounds[2 * word + 1] - bounds[2 * word];
        }
        if (count >= WORDS_AT_ONCE || at == last) {
          into.addAll(text, starts, lengths, count);
          count = 0;
        }
      }
    }

    @Override
    public void retain(Predicate<Slice> test, long[] rows) {
      if (test instanceof TextRange range && range.isOneString()) {
        retainOfLength(range.low().length, rows);
      }
      Slice value = new Slice();
      for (int at = 0; at < Bits.words(scratch.rows()); at++) {
        for (long left = rows[at]; left != 0; left &= left - 1) {
          read(at * Long.SIZE + Long.numberOfTrailingZeros(left), value);
          Cancellation.pollIfLong(value.length());
          rows[at] ^= test.test(value) ? 0 : Long.lowestOneBit(left);
        }
      }
    }

    private void retainOfLength(int bytes, long[] rows) {
      for (int first = 0; first < scratch.rows(); first += Long.SIZE) {
        long alike = 0;
        for (int word = first; word < Math.min(scratch.rows(), first + Long.SIZE); word++) {
          alike |= ((bounds[2 * word + 1] - bounds[2 * word] ^ bytes) - 1L >>> 63) << word;
        }
        rows[first / Long.SIZE] &= alike;
      }
    }
  }

  /** A test of a part, given how many come before it. */
  public interface PartTest {
    boolean passes(int index, Slice part);
  }

  /** Points {@code part} at the first one that passes, if any does. */
  public static boolean find(Regex separator, Slice text, Slice part, PartTest test) {
    Searcher searcher = separator.searcher();
    boolean more = text.length() > 0;
    for (int index = 0, start = text.start(); more; index++, start = searcher.matchEnd()) {
      more = searcher.find(text, start);
      if (test.passes(
          index, part.set(text.bytes(), start, more ? searcher.matchStart() : text.end()))) {
        return true;
      }
    }
    return false;
  }
}
