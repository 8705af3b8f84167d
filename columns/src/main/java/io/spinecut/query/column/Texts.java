package io.spinecut.query.column;

import io.spinecut.query.kernel.Cancellation;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.kernel.TextChange;
import io.spinecut.query.kernel.Utf8;
import io.spinecut.tree.Needle;
import io.spinecut.tree.Numeral;
import io.spinecut.tree.Slice;
import io.spinecut.tree.StringSink;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.memory.Heap;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.function.ToIntBiFunction;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A string on every row, "" where there is nothing else to say. Strings are read or computed only
 * for the rows that are asked about.
 */
public abstract class Texts {
  protected final Scratch scratch;

  protected Texts(Scratch scratch) {
    this.scratch = scratch;
  }

  /** Reads a row's string. */
  @FunctionalInterface
  public interface Reader {
    void read(int row, Slice into);
  }

  /** With {@code constant}, the reader gives the same string for every row. */
  public static Texts of(Scratch scratch, Reader reader, boolean constant) {
    return new Texts(scratch) {
      @Override
      public boolean isConstant() {
        return constant;
      }

      @Override
      public int codes(long[] rows, int[] into) {
        if (constant) {
          Arrays.fill(into, 0, scratch.rows(), 0);
        }
        return constant ? 1 : -1;
      }

      @Override
      public void read(int row, Slice into) {
        reader.read(row, into);
      }
    };
  }

  public static Texts constant(Scratch scratch, byte[] utf8) {
    return of(scratch, (_, into) -> into.set(utf8, 0, utf8.length), true);
  }

  /** Strings computed on demand. The latest is remembered, for an operand that is used twice. */
  public static Texts computed(Scratch scratch, IntFunction<byte[]> compute) {
    return computed(scratch, compute, (_, _) -> -1);
  }

  /** The same, with a function that gives their {@link #codes}. */
  public static Texts computed(
      Scratch scratch, IntFunction<byte[]> compute, ToIntBiFunction<long[], int[]> coder) {
    return new Texts(scratch) {
      private int lastRow = -1;
      private byte[] last = {};

      @Override
      public void read(int row, Slice into) {
        if (row != lastRow) {
          last = compute.apply(row);
          lastRow = row;
        }
        into.set(last, 0, last.length);
      }

      @Override
      public int codes(long[] rows, int[] into) {
        return coder.applyAsInt(rows, into);
      }
    };
  }

  /** Strings given by a code below {@code bound} on each row, whose reader takes the code. */
  public static Texts byCode(Scratch scratch, int[] codes, int bound, Reader entries) {
    return new Texts(scratch) {
      @Override
      public void read(int row, Slice into) {
        entries.read(codes[row], into);
      }

      @Override
      public int codes(long[] rows, int[] into) {
        System.arraycopy(codes, 0, into, 0, scratch.rows());
        return bound;
      }
    };
  }

  /** The same for entries that are computed, each once. */
  public static Texts coded(Scratch scratch, int[] codes, int bound, IntFunction<byte[]> decode) {
    byte[][] entries = new byte[bound][];
    return byCode(
        scratch,
        codes,
        bound,
        (code, into) -> {
          if (entries[code] == null) {
            entries[code] = decode.apply(code);
            Heap.expect(entries[code].length);
          }
          into.set(entries[code], 0, entries[code].length);
        });
  }

  /** Points the slice at a row's string. The bytes stay valid while the tile is in hand. */
  public abstract void read(int row, Slice into);

  /** Whether every row is known to have the same string. */
  public boolean isConstant() {
    return false;
  }

  /**
   * The strings of some rows in one array, with room for so many bytes at one other row, or null if
   * they can't be had more cheaply than one by one.
   */
  public @Nullable Joined joinAtOnce(long[] rows, int gapRow, int gapBytes) {
    return null;
  }

  /**
   * These strings for a use that looks only at so many characters of each. Rows with the same
   * {@linkplain #codes code} may then differ after those.
   */
  public Texts forPrefix(int characters) {
    return this;
  }

  /** A function of each string. Tests and codes go through to this column. */
  public final Texts map(TextChange change) {
    return new ChangedTexts(this, change);
  }

  /** Clears from the mask the rows whose string fails a pure test. */
  public void retain(Predicate<Slice> test, long[] rows) {
    Slice slice = new Slice();
    if (isConstant()) {
      read(0, slice);
      if (!test.test(slice)) {
        Bits.clearAll(rows, scratch.rows());
      }
      return;
    }
    Predicate<Slice> once = test instanceof Needle needle ? needle.remembering() : test;
    retainRows(
        row -> {
          read(row, slice);
          Cancellation.pollIfLong(slice.length());
          return once.test(slice);
        },
        rows);
  }

  /** Clears from the mask the rows whose string has at most so many bytes. */
  public void retainLongerThan(int bytes, long[] rows) {
    retain(text -> text.length() > bytes, rows);
  }

  /** Clears from the mask the rows whose string has more than whitespace. */
  public void retainBlank(long[] rows) {
    retain(Utf8::isBlank, rows);
  }

  private void retainRows(IntPredicate test, long[] rows) {
    Representatives few = representatives(rows);
    if (few == null) {
      scratch.retain(rows, test);
    } else {
      few.retain(test);
    }
  }

  /** Null unless the strings have {@link #codes}. */
  public final @Nullable Representatives representatives(long[] rows) {
    int[] codes = scratch.ints();
    int bound = scratch.isEmpty(rows) ? -1 : codes(rows, codes);
    return bound < 0 ? null : new Representatives(scratch, rows, codes, bound);
  }

  /** How many code points the strings of these rows have. */
  public Numbers lengths(long[] rows) {
    return count(Slice::codePoints, rows);
  }

  /** A pure count of something in the string of each of the rows. */
  public Numbers count(ToIntFunction<Slice> counter, long[] rows) {
    Slice slice = new Slice();
    IntUnaryOperator ofRow =
        row -> {
          read(row, slice);
          Cancellation.pollIfLong(slice.length());
          return counter.applyAsInt(slice);
        };
    if (isConstant()) {
      return Numbers.constant(scratch, BigDecimal.valueOf(ofRow.applyAsInt(0))).where(rows);
    }
    if (representatives(rows) instanceof Representatives few) {
      return few.spread(NumberMath.counts(scratch, few.mask(), ofRow));
    }
    int[] counts = scratch.ints();
    int[] last = {-1};
    list(
        rows,
        text -> {
          Cancellation.pollIfLong(text.length());
          last[0] = scratch.next(rows, last[0] + 1);
          counts[last[0]] = counter.applyAsInt(text);
        });
    return NumberMath.counts(scratch, rows, row -> counts[row]);
  }

  /** The numbers that the strings of these rows spell. */
  public Numbers numbers(long[] rows) {
    if (!isConstant() && !scratch.isEmpty(rows)) {
      Numbers parsed =
          coded(rows) instanceof Coded coded && coded.bound() <= scratch.rows()
              ? ParsedNumbers.byCode(scratch, coded, rows)
              : ParsedNumbers.of(this, rows);
      if (parsed != null) {
        return parsed;
      }
    }
    return parse(Numeral::parse, rows);
  }

  /** A pure function's number, or none, for each of the rows. Equal strings may be read once. */
  final Numbers parse(Function<Slice, @Nullable BigDecimal> parser, long[] rows) {
    Slice slice = new Slice();
    IntFunction<@Nullable BigDecimal> ofRow =
        row -> {
          read(row, slice);
          Cancellation.pollIfLong(slice.length());
          return parser.apply(slice);
        };
    if (isConstant()) {
      BigDecimal number = ofRow.apply(0);
      return number == null ? Numbers.none(scratch) : Numbers.constant(scratch, number).where(rows);
    }
    Representatives few = representatives(rows);
    return few == null ? NumberMath.compute(scratch, rows, ofRow) : few.compute(ofRow);
  }

  /**
   * If strings repeat, writes a code for each of the rows and returns a bound on the codes; rows
   * with the same code have the same string. Otherwise returns -1.
   */
  public int codes(long[] rows, int[] into) {
    return -1;
  }

  public final String get(int row) {
    Slice slice = new Slice();
    read(row, slice);
    return slice.toString();
  }

  /** The strings of some rows by dictionary, or null unless they have {@link #codes}. */
  public @Nullable Coded coded(long[] rows) {
    int[] codes = scratch.ints();
    int bound = codes(rows, codes);
    if (bound < 0) {
      return null;
    }
    int[] packed = scratch.ints();
    int[] rowOfCode = bound <= scratch.rows() ? scratch.ints() : new int[bound];
    for (int at = 0, count = Bits.list(rows, scratch.rows(), packed); at < count; at++) {
      int row = packed[at];
      packed[at] = codes[row];
      rowOfCode[codes[row]] = row;
    }
    return new Coded(
        packed, bound, (wanted, into) -> readEach(wanted, bound, code -> rowOfCode[code], into));
  }

  /** Null unless the strings of some rows, one or more, all have them in one form. */
  public @Nullable Surrogates surrogates(long[] rows) {
    return null;
  }

  /** The {@link #coded} strings, or else a code for each row. */
  final Coded numbered(long[] rows) {
    return coded(rows) instanceof Coded coded ? coded : oneByOne(rows);
  }

  final Coded oneByOne(long[] rows) {
    int count = scratch.count(rows);
    long[] own = scratch.copy(rows);
    return new Coded(
        scratch.counting(count),
        count,
        (wanted, into) -> {
          long[] places = scratch.mask();
          Bits.copy(wanted, places, count);
          list(scratch.exactly(own).unpack(places), into);
        });
  }

  /** Parts some rows by the columns that their strings come from, each with its own dictionary. */
  public void forEachSource(long[] rows, BiConsumer<Texts, long[]> reader) {
    reader.accept(this, rows);
  }

  /** Hands over the strings of some rows in order. */
  public void list(long[] rows, StringSink into) {
    readEach(rows, scratch.rows(), row -> row, into);
  }

  final void readEach(long[] mask, int count, IntUnaryOperator rowOf, StringSink into) {
    Slice value = new Slice();
    for (int at = Bits.next(mask, 0, count); at >= 0; at = Bits.next(mask, at + 1, count)) {
      read(rowOf.applyAsInt(at), value);
      into.add(value);
    }
  }
}
