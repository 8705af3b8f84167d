package io.spinecut.query.column;

import io.spinecut.query.kernel.Cancellation;
import io.spinecut.query.kernel.TextChange;
import io.spinecut.tree.Needle;
import io.spinecut.tree.Slice;
import io.spinecut.tree.StringSink;
import io.spinecut.tree.WordTest;
import io.spinecut.tree.bits.Bytes;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A function of each string of another column. Tests and codes go through to that. */
final class ChangedTexts extends Texts {
  private static final int ROOM_BYTES = 4096;
  private static final int STRINGS_AT_ONCE = 512;

  private static final Needle CAPITAL_SIGMA = new Needle(Slice.of("Σ"));

  private final Texts source;
  private final TextChange change;
  private final Slice last = new Slice();
  private int lastRow = -1;
  private byte[] room = {};

  ChangedTexts(Texts source, TextChange change) {
    super(source.scratch);
    this.source = source;
    this.change = change;
  }

  @Override
  public void read(int row, Slice into) {
    if (row != lastRow) {
      source.read(row, last);
      int before = last.length();
      change.apply(last);
      Cancellation.pollIfLong(Math.max(before, last.length()));
      lastRow = row;
    }
    into.set(last.bytes(), last.start(), last.end());
  }

  /** The result is good until the next call. */
  private Slice changeBriefly(Slice text) {
    int before = text.length();
    if (room.length == 0) {
      room = new byte[ROOM_BYTES];
    }
    change.apply(text, room);
    Cancellation.pollIfLong(Math.max(before, text.length()));
    return text;
  }

  @Override
  public boolean isConstant() {
    return source.isConstant();
  }

  @Override
  public void retain(Predicate<Slice> test, long[] rows) {
    source.retain(
        new Before(test instanceof WordTest known ? known : WordTest.of(List.of(), test), false),
        rows);
  }

  /** The test of the strings whose results pass another. */
  private final class Before implements WordTest {
    private final WordTest after;
    private final boolean isPlain;
    private final List<Needle> words;
    private final Slice own = new Slice();

    Before(WordTest after, boolean isPlain) {
      this.after = after;
      this.isPlain = isPlain;
      words = isPlain ? change.plainWordsBefore(after.words()) : change.wordsBefore(after.words());
    }

    /** A change of case leaves plain text plain. */
    @Override
    public WordTest onPlainText() {
      return change.keepsTerms() ? new Before(after.onPlainText(), true) : this;
    }

    @Override
    public List<Needle> words() {
      return words;
    }

    @Override
    public boolean test(Slice value) {
      return after.test(changeBriefly(own.set(value.bytes(), value.start(), value.end())));
    }

    @Override
    public boolean isByTerm() {
      return change.keepsTerms() && after.isByTerm() && !heedsSigma(after);
    }

    @Override
    public List<WordTest> termTests() {
      return change.keepsTerms()
          ? after.termTests().stream().map(this::ofTerm).toList()
          : WordTest.super.termTests();
    }

    /** The lower case of a capital sigma may depend on the terms beside it. */
    private WordTest ofTerm(WordTest test) {
      Before changed = new Before(test, isPlain);
      return heedsSigma(test)
          ? WordTest.of(List.of(), term -> CAPITAL_SIGMA.test(term) || changed.test(term))
          : changed;
    }
  }

  private static boolean heedsSigma(WordTest test) {
    return test.tellsApart('σ', 'ς');
  }

  @Override
  public int codes(long[] rows, int[] into) {
    return source.codes(rows, into);
  }

  @Override
  public Numbers numbers(long[] rows) {
    return change.keepsNumbers() ? source.numbers(rows) : super.numbers(rows);
  }

  @Override
  public @Nullable Joined joinAtOnce(long[] rows, int gapRow, int gapBytes) {
    Joined joined = source.joinAtOnce(rows, gapRow, gapBytes);
    return joined != null && change.applyInPlace(joined.slice(0, scratch.rows(), new Slice()))
        ? joined
        : null;
  }

  @Override
  public @Nullable Coded coded(long[] rows) {
    return source.coded(rows) instanceof Coded own
        ? new Coded(
            own.codes(),
            own.bound(),
            (wanted, into) -> own.entries().accept(wanted, new Changing(into)))
        : null;
  }

  @Override
  public void forEachSource(long[] rows, BiConsumer<Texts, long[]> reader) {
    source.forEachSource(rows, (part, own) -> reader.accept(part.map(change), own));
  }

  @Override
  public void list(long[] rows, StringSink into) {
    source.list(rows, new Changing(into));
  }

  private final class Changing implements StringSink {
    private final StringSink into;
    private final Slice own = new Slice();

    /** With room for a vector that starts in the string. */
    private final byte[] shortString = new byte[2 * Long.SIZE];

    private int[] starts = {};
    private int[] lengths = {};

    Changing(StringSink into) {
      this.into = into;
    }

    @Override
    public void add(Slice text) {
      into.add(changeBriefly(own.set(text.bytes(), text.start(), text.end())));
    }

    @Override
    public void addShort(long key) {
      Bytes.setLong(shortString, 0, key);
      into.add(changeBriefly(own.set(shortString, 0, Bytes.keyLength(key))));
    }

    /** Results that are parts of their strings go on in bulk. */
    @Override
    public void addAll(byte[] text, int[] from, int[] bytes, int count) {
      if (starts.length == 0) {
        starts = new int[STRINGS_AT_ONCE];
        lengths = new int[STRINGS_AT_ONCE];
      }
      for (int at = 0, held = 0; at < count; at++) {
        boolean isPart =
            changeBriefly(own.set(text, from[at], from[at] + bytes[at])).bytes() == text;
        if (isPart) {
          starts[held] = own.start();
          lengths[held++] = own.length();
        }
        if (held > 0 && (!isPart || held == STRINGS_AT_ONCE || at == count - 1)) {
          into.addAll(text, starts, lengths, held);
          held = 0;
        }
        if (!isPart) {
          into.add(own);
        }
      }
    }
  }
}
