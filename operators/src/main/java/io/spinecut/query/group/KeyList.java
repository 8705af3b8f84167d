package io.spinecut.query.group;

import io.spinecut.query.column.Numbers;
import io.spinecut.query.kernel.PlainNumerals;
import io.spinecut.query.model.Answer;
import io.spinecut.query.rows.FewBytes;
import io.spinecut.query.rows.PackedLongs;
import io.spinecut.query.rows.RowColumn;
import io.spinecut.query.wire.Wire;
import io.spinecut.tree.Numeral;
import io.spinecut.tree.Slice;
import io.spinecut.tree.StringSink;
import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.memory.Heap;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Values of a key, with one word for each. Most values are their word. A long one has a negative
 * word, which holds a hash, and its bytes are kept beside it. Equal values have equal words and
 * bytes, so 1.50 and 1.5 are one value.
 */
public final class KeyList implements StringSink {
  private static final int FORM_SHIFT = 61;
  private static final long PAYLOAD = (1L << FORM_SHIFT) - 1;

  /** Empty, NaN, false and true, and above those the {@link #DIGITS}. No word is 0. */
  static final int SPECIAL = 0;

  /** The scale, then the unscaled number with its sign in the lowest bit. */
  static final int SHORT_NUMBER = 1;

  /** As {@link Bytes#key} gives it. */
  static final int SHORT_STRING = 2;

  /** Two numbers of other lists' values. */
  private static final int PAIR = 3;

  /** In plain notation. */
  static final int LONG_NUMBER = 4;

  static final int LONG_STRING = 5;

  static final long EMPTY = 1;
  static final long NAN = 2;
  static final long FALSE = 3;
  static final long TRUE = 4;

  /**
   * A string of 8 to 18 digits, as many ids are, is the integer that it spells, from this one up.
   * So a column of them is never spelled.
   */
  private static final long DIGITS = 10_000_000;

  private static final long PAST_DIGITS = Numeral.powerOfTen(Numeral.MAX_DIGITS);

  /** Marks such an integer as a number, which is too large to be short. */
  private static final long NUMERIC = 1L << FORM_SHIFT - 1;

  /** A short number's digits and power of ten are both exact as doubles. */
  private static final long SHORT_DIGITS = 1L << 53;

  private static final int MAX_SHORT_SCALE = 22;
  private static final int MAX_SHORT_PRECISION = 16;
  private static final int SCALE_SHIFT = 54;
  private static final int PAIR_SHIFT = 30;

  /** Up to this size, growing costs more than spare room. */
  private static final int DOUBLED = 1 << 16;

  /** So many values show how long the rest will be, and room is made for up to so many bytes. */
  private static final int TYPICAL_FROM = 64;

  private static final int MOST_GUESSED_BYTES = 1 << 20;

  /** So that no document can choose values with equal words. */
  static final KeyHasher HASHER = KeyHasher.secret();

  private static final Slice[] SPECIAL_TEXTS = {
    Slice.of(""), Slice.of("NaN"), Slice.of("false"), Slice.of("true")
  };

  private final Numeral numeral = new Numeral();
  private final byte[] room = new byte[Numeral.WHOLE_BYTES];
  private final Slice spelled = new Slice();
  private KeyHasher hasher = HASHER;
  private long[] words = new long[16];
  private int size;

  /**
   * Each long value's length, and below that where its bytes start. Others hold anything, and it
   * may be empty if there are only others.
   */
  private long[] spans = {};

  private byte[] bytes = {};
  private int used;

  /** Null if all values are kept. */
  private final @Nullable Consumer<KeyList> drain;

  private int drained;

  public KeyList() {
    drain = null;
  }

  /** A list that hands over and forgets each block of values, so that it stays in the cache. */
  KeyList(Consumer<KeyList> drain) {
    this.drain = drain;
  }

  /** How many values have been added. */
  public int size() {
    return drained + size;
  }

  /** How many of those, the last, can be read. */
  int held() {
    return size;
  }

  void clear() {
    size = 0;
    used = 0;
    drained = 0;
  }

  /** Hands over what it holds. */
  void drain() {
    if (size > 0) {
      Objects.requireNonNull(drain).accept(this);
    }
    drained += size;
    size = 0;
    used = 0;
  }

  /** The bytes of its arrays. */
  long room() {
    return (long) Long.BYTES * (words.length + spans.length) + bytes.length;
  }

  long[] words() {
    return words;
  }

  /** How many bytes the long values have. */
  long longBytes() {
    return used;
  }

  public void addEmpty() {
    add(EMPTY);
  }

  public void addNan() {
    add(NAN);
  }

  public void addBoolean(boolean value) {
    add(value ? TRUE : FALSE);
  }

  public void addString(Slice text) {
    add(stringWord(text.bytes(), text.start(), text.length()), text);
  }

  @Override
  public void add(Slice text) {
    addString(text);
  }

  @Override
  public void addShort(long key) {
    add(word(SHORT_STRING, key));
  }

  @Override
  public void addIntegers(long[] numbers, int count) {
    if (areWithin(numbers, count, 0, PAST_DIGITS)) {
      addWords(
          count,
          (from, to, into, shift) -> {
            for (int at = from; at < to; at++) {
              into[at + shift] = digitsWord(numbers[at]);
            }
          });
      return;
    }
    for (int at = 0; at < count; at++) {
      addString(Numeral.formatWhole(numbers[at], room, spelled));
    }
  }

  private static long digitsWord(long number) {
    return number < DIGITS ? word(SHORT_STRING, Numeral.keyOf(number)) : number;
  }

  private static boolean areWithin(long[] numbers, int count, long least, long past) {
    long signs = 0;
    for (int at = 0; at < count; at++) {
      signs |= numbers[at] - least | past - 1 - numbers[at];
    }
    return signs >= 0;
  }

  /** Writes the words of a range of some short values, each so much further on. */
  @FunctionalInterface
  private interface Words {
    void write(int from, int to, long[] into, int shift);
  }

  private void addWords(int count, Words source) {
    for (int from = 0; from < count; ) {
      int taken = drain == null ? count : Math.min(count - from, KeyIndex.BLOCK - size);
      expect(size + taken);
      source.write(from, from + taken, words, size - from);
      size += taken;
      from += taken;
      if (size == KeyIndex.BLOCK && drain != null) {
        drain();
      }
    }
  }

  /** A list that is drained only points at them. */
  @Override
  public void addAll(byte[] text, int[] starts, int[] lengths, int count) {
    if (drain == null) {
      StringSink.super.addAll(text, starts, lengths, count);
      return;
    }
    drain();
    byte[] own = bytes;
    for (int from = 0; from < count; from += KeyIndex.BLOCK) {
      view(text, Math.min(KeyIndex.BLOCK, count - from));
      if (point(text, starts, lengths, from) < 0) {
        hashLongValues();
      }
      drain();
    }
    bytes = own;
  }

  /** Adds a column's values to a list that is drained, which only points at their bytes. */
  void addAll(RowColumn column) {
    long[] given = column.words();
    if (!column.hasBytes()) {
      addWords(
          column.values(),
          (from, to, into, shift) -> System.arraycopy(given, from, into, from + shift, to - from));
      return;
    }
    drain();
    byte[] own = bytes;
    for (int from = 0, start = 0; from < column.values(); from += KeyIndex.BLOCK) {
      view(column.bytes(), Math.min(KeyIndex.BLOCK, column.values() - from));
      System.arraycopy(given, from, words, 0, size);
      start = findSpans(start);
      hashLongValues();
      drain();
    }
    bytes = own;
  }

  /** Its values as any process can read them. They last until it changes. */
  RowColumn column() {
    return new RowColumn(0, portableWords(), size, bytes, used);
  }

  /** Sets a view's strings, but for their hashes. The result is negative if any is long. */
  private long point(byte[] text, int[] starts, int[] lengths, int first) {
    long[] words = this.words;
    long[] spans = this.spans;
    long signs = 0;
    for (int at = 0, count = size; at < count; at++) {
      int start = starts[first + at];
      int length = lengths[first + at];
      long head = Bytes.word(text, start);
      long stop = 1L << Byte.SIZE * length;
      long isShort = (long) length - Long.BYTES >> 63;
      long word =
          word(SHORT_STRING, stop | head & stop - 1) & isShort | word(LONG_STRING, 0) & ~isShort;
      if ((Numeral.nonDigits(head ^ LongValues.ZEROS) | isShort) == 0
          && length <= Numeral.MAX_DIGITS) {
        long integer = LongValues.integer(text, start, length);
        word = integer > 0 ? integer : word;
      }
      signs |= word;
      words[at] = word;
      spans[at] = span(start, length);
    }
    return signs;
  }

  private long stringWord(byte[] text, int start, int length) {
    return length < Long.BYTES
        ? word(SHORT_STRING, Bytes.key(text, start, length))
        : longWord(LONG_STRING, text, start, length);
  }

  /** The number that a text spells, or NaN. */
  public void addNumeral(Slice text) {
    if (text.length() > MAX_SHORT_PRECISION
        && PlainNumerals.precision(text) > MAX_SHORT_PRECISION) {
      addLong(LONG_NUMBER, text);
    } else if (numeral.scan(text.bytes(), text.start(), text.end()) == Numeral.Form.NARROW) {
      addNumber(numeral.unscaled(), numeral.scale());
    } else if (Numeral.parse(text) instanceof BigDecimal number) {
      addNumber(number);
    } else {
      addNan();
    }
  }

  /** Takes strings as the numbers that they spell. */
  public StringSink numerals() {
    return new StringSink() {
      @Override
      public void add(Slice text) {
        addNumeral(text);
      }

      @Override
      public void addIntegers(long[] numbers, int count) {
        addNumbers(numbers, count, 0);
      }
    };
  }

  /** As the next, for so many numbers. */
  public void addNumbers(long[] unscaled, int count, int scale) {
    if (scale == 0 && areWithin(unscaled, count, 1 - SHORT_DIGITS, SHORT_DIGITS)) {
      addWords(
          count,
          (from, to, into, shift) -> {
            for (int at = from; at < to; at++) {
              into[at + shift] = word(SHORT_NUMBER, unscaled[at] << 1 ^ unscaled[at] >> 63);
            }
          });
      return;
    }
    for (int at = 0; at < count; at++) {
      addNumber(unscaled[at], scale);
    }
  }

  /** The scale is zero or more. */
  public void addNumber(long unscaled, int scale) {
    long digits = unscaled;
    int places = scale;
    for (; places > 0 && digits % 10 == 0; places--) {
      digits /= 10;
    }
    if (places <= MAX_SHORT_SCALE && digits > -SHORT_DIGITS && digits < SHORT_DIGITS) {
      add(word(SHORT_NUMBER, (long) places << SCALE_SHIFT | (digits << 1 ^ digits >> 63)));
    } else if (places == 0 && digits > 0 && digits < PAST_DIGITS) {
      add(NUMERIC | digits);
    } else if (places == 0 && digits != Long.MIN_VALUE) {
      addLong(LONG_NUMBER, Numeral.formatWhole(digits, room, spelled));
    } else {
      addLong(LONG_NUMBER, Slice.of(BigDecimal.valueOf(digits, places).toPlainString()));
    }
  }

  public void addNumber(BigDecimal number) {
    BigDecimal stripped = number.stripTrailingZeros();
    BigDecimal plain = stripped.scale() < 0 ? stripped.setScale(0) : stripped;
    if (plain.precision() <= MAX_SHORT_PRECISION) {
      addNumber(plain.unscaledValue().longValueExact(), plain.scale());
    } else {
      addLong(LONG_NUMBER, Slice.of(plain.toPlainString()));
    }
  }

  /** A pair with an absent number is a value that no list has. */
  void addPairs(int[] lefts, int[] rights, int count) {
    addWords(
        count,
        (from, to, into, shift) -> {
          for (int at = from; at < to; at++) {
            into[at + shift] = word(PAIR, ((long) lefts[at] << PAIR_SHIFT | rights[at]) & PAYLOAD);
          }
        });
  }

  void add(KeyList other, int at) {
    long word = other.words[at];
    if (word < 0) {
      keep(other.bytes, other.start(at), other.length(at));
      if (!hasher.equals(other.hasher)) {
        word = word & ~PAYLOAD | payload(hasher, other.bytes, other.spans[at]);
      }
    }
    add(word);
  }

  KeyHasher hasher() {
    return hasher;
  }

  /** Has an empty list make its long values' words with another hasher than {@link #HASHER}. */
  void hashBy(KeyHasher other) {
    hasher = other;
  }

  /** A list to be read, with the same values and the words that a hasher gives them. */
  KeyList hashedBy(KeyHasher other) {
    if (used == 0 || hasher.equals(other)) {
      return this;
    }
    KeyList list = rearranged(IntStream.range(0, size).toArray());
    list.hasher = other;
    list.hashLongValues();
    return list;
  }

  /** A list to be read, with each value at the place given for it. */
  KeyList rearranged(int[] places) {
    Heap.expect(16L * size);
    KeyList list = new KeyList();
    list.size = size;
    list.bytes = bytes;
    list.used = used;
    list.hasher = hasher;
    list.words = new long[size];
    list.spans = new long[used > 0 ? size : 0];
    for (int at = 0; at < size; at++) {
      list.words[places[at]] = words[at];
      if (words[at] < 0) {
        list.spans[places[at]] = spans[at];
      }
    }
    return list;
  }

  static long word(int form, long payload) {
    return (long) form << FORM_SHIFT | payload;
  }

  private void add(long word) {
    if (size == words.length) {
      expect(size + 1);
    }
    words[size++] = word;
    if (size == KeyIndex.BLOCK && drain != null) {
      drain();
    }
  }

  /** Makes room for so many values in all. */
  void expect(int values) {
    if (values > words.length) {
      reserve(Math.max(values, size + (size < DOUBLED ? size : size / 2)));
    }
  }

  /** Takes in the words that have been written into {@link #words}, up to a new size. */
  void extendTo(int newSize) {
    size = newSize;
  }

  private void reserve(int values) {
    Heap.expect((long) Long.BYTES * values);
    words = Arrays.copyOf(words, values);
    if (spans.length > 0 && spans.length < values) {
      Heap.expect((long) Long.BYTES * values);
      spans = Arrays.copyOf(spans, values);
    }
  }

  private void addLong(int form, Slice text) {
    add(longWord(form, text.bytes(), text.start(), text.length()), text);
  }

  private void add(long word, Slice text) {
    if (word < 0) {
      keep(text.bytes(), text.start(), text.length());
    }
    add(word);
  }

  private long longWord(int form, byte[] text, int start, int length) {
    boolean mayBeDigits = length <= Numeral.MAX_DIGITS && text[start] <= '9';
    long integer = mayBeDigits ? LongValues.integer(text, start, length) : -1;
    if (integer > 0) {
      return form == LONG_NUMBER ? NUMERIC | integer : integer;
    }
    return word(form, payload(hasher, text, span(start, length)));
  }

  private static long payload(KeyHasher hasher, byte[] bytes, long span) {
    return hasher.ofBytes(bytes, startOf(span), lengthOf(span)) >>> Long.SIZE - FORM_SHIFT;
  }

  /** Keeps the bytes of the value that is added next. */
  private void keep(byte[] from, int start, int length) {
    if (size >= spans.length || length > bytes.length - used) {
      reserveBytes(size + 1, length);
    }
    put(size, from, start, length);
  }

  /**
   * Keeps the bytes of the last values, whose words were written into {@link #words}.
   *
   * @param places where another list has each, from the first that has no bytes yet
   */
  void keepLast(int first, KeyList other, int[] places) {
    reserveBytes(size, 0);
    long[] words = this.words;
    long[] spans = this.spans;
    long[] theirs = other.spans;
    int count = size;
    long more = 0;
    for (int at = first; at < count; at++) {
      long span = theirs[places[at - first]] & words[at] >> 63;
      spans[at] = span;
      more += lengthOf(span);
    }
    reserveBytes(count, more);
    used = copy(other.bytes, spans, first, count, bytes, used);
  }

  /** Copies a range of spans to a place, moves them along, and returns where they end. */
  private static int copy(byte[] text, long[] spans, int from, int to, byte[] into, int start) {
    int end = start;
    for (int at = from; at < to; at++) {
      int length = lengthOf(spans[at]);
      FewBytes.copy(text, startOf(spans[at]), into, end, length);
      spans[at] = span(end, length);
      end += length;
    }
    return end;
  }

  /** Makes room for so many values in all, of which the new ones take so many bytes. */
  private void reserveBytes(int values, long more) {
    if (values > spans.length) {
      int capacity = values <= words.length ? words.length : values + values / 2;
      Heap.expect((long) Long.BYTES * capacity);
      spans = Arrays.copyOf(spans, capacity);
    }
    long needed = used + more;
    if (needed > bytes.length) {
      if (needed > Integer.MAX_VALUE - 8) {
        throw Heap.tooLarge();
      }
      // The values that have room for their words are likely to be as long as these.
      long likely = values < TYPICAL_FROM ? 0 : needed * words.length / values;
      long grown = needed + (size < DOUBLED ? used : used / 2) + 256;
      long wanted = Math.max(grown, Math.min(likely, needed + MOST_GUESSED_BYTES));
      int capacity = (int) Math.min(Integer.MAX_VALUE - 8, wanted);
      Heap.expect(capacity);
      bytes = Arrays.copyOf(bytes, capacity);
    }
  }

  private void put(int at, byte[] from, int start, int length) {
    FewBytes.copy(from, start, bytes, used, length);
    spans[at] = span(used, length);
    used += length;
  }

  static long span(int start, int length) {
    return (long) length << Integer.SIZE | start;
  }

  static int startOf(long span) {
    return (int) span;
  }

  static int lengthOf(long span) {
    return (int) (span >>> Integer.SIZE);
  }

  long[] spans() {
    return spans;
  }

  private int start(int at) {
    return startOf(spans[at]);
  }

  int length(int at) {
    return lengthOf(spans[at]);
  }

  /** Whether two long values have the same bytes. It is asked of equal hashes, so they will. */
  boolean sameBytes(int at, KeyList other, int otherAt) {
    return same(bytes, spans[at], other.bytes, other.spans[otherAt]);
  }

  private static boolean same(byte[] one, long span, byte[] other, long otherSpan) {
    return lengthOf(span) == lengthOf(otherSpan)
        && FewBytes.equal(one, startOf(span), other, startOf(otherSpan), lengthOf(span));
  }

  /**
   * Goes through a range of some places in another list, whose words this one has at their ids.
   * Returns the first whose bytes differ, or the range's end.
   */
  int firstUnlike(KeyList other, int[] places, int from, int to, int[] ids) {
    if (used == 0) {
      return to;
    }
    long[] theirWords = other.words;
    long[] theirs = other.spans;
    long[] ours = spans;
    byte[] theirBytes = other.bytes;
    byte[] ourBytes = bytes;
    for (int next = from; next < to; next++) {
      int at = places[next];
      long isLong = theirWords[at] >> 63;
      if (!same(ourBytes, ours[ids[at]] & isLong, theirBytes, theirs[at] & isLong)) {
        return next;
      }
    }
    return to;
  }

  int form(int at) {
    return (int) (words[at] >>> FORM_SHIFT);
  }

  /** As {@link #form}, but for {@link #DIGITS} that of the long values among which they sort. */
  int kind(int at) {
    long word = words[at];
    return word < DIGITS || word > PAYLOAD ? form(at) : word < NUMERIC ? LONG_STRING : LONG_NUMBER;
  }

  boolean isLong(int at) {
    return words[at] < 0;
  }

  int left(int at) {
    return (int) ((words[at] & PAYLOAD) >>> PAIR_SHIFT);
  }

  int right(int at) {
    return (int) words[at] & (1 << PAIR_SHIFT) - 1;
  }

  /** A short string's {@link Bytes#key}. */
  long string(int at) {
    return words[at] & PAYLOAD;
  }

  /** Of a short number. */
  long unscaled(int at) {
    long folded = words[at] & (1L << SCALE_SHIFT) - 1;
    return folded >>> 1 ^ -(folded & 1);
  }

  /** Of a short number. */
  int scale(int at) {
    return (int) ((words[at] & PAYLOAD) >>> SCALE_SHIFT);
  }

  /** NaN is a number. */
  public Answer.Type type(int at) {
    return switch (kind(at)) {
      case SHORT_STRING, LONG_STRING -> Answer.Type.STRING;
      case SPECIAL ->
          words[at] == EMPTY
              ? Answer.Type.EMPTY
              : words[at] == NAN ? Answer.Type.NUMBER : Answer.Type.BOOLEAN;
      default -> Answer.Type.NUMBER;
    };
  }

  /** Points the slice at the value as it prints. */
  public void text(int at, Slice into) {
    switch (kind(at)) {
      case SHORT_STRING -> {
        byte[] text = new byte[Long.BYTES];
        Bytes.setLong(text, 0, string(at));
        into.set(text, 0, Bytes.keyLength(string(at)));
      }
      case LONG_STRING, LONG_NUMBER -> {
        if (isLong(at)) {
          into.set(bytes, start(at), start(at) + length(at));
        } else {
          var _ = Numeral.formatWhole(words[at] & ~NUMERIC, new byte[Numeral.WHOLE_BYTES], into);
        }
      }
      default -> {
        Slice printed =
            number(at) instanceof BigDecimal number
                ? Slice.of(Numbers.print(number))
                : SPECIAL_TEXTS[(int) (words[at] - EMPTY)];
        into.set(printed.bytes(), printed.start(), printed.end());
      }
    }
  }

  /** Null unless the value is a number other than NaN. */
  public @Nullable BigDecimal number(int at) {
    return switch (kind(at)) {
      case SHORT_NUMBER -> BigDecimal.valueOf(unscaled(at), scale(at));
      case LONG_NUMBER ->
          isLong(at)
              ? new BigDecimal(new Slice().set(bytes, start(at), start(at) + length(at)).toString())
              : BigDecimal.valueOf(words[at] & ~NUMERIC);
      default -> null;
    };
  }

  /** Each value's hash, which is the same in every process. All of its bits are good. */
  long[] hashes(KeyHasher hasher) {
    Heap.expect((long) Long.BYTES * size);
    long[] hashes = Arrays.copyOf(words, size);
    if (used > 0 && !hasher.equals(this.hasher)) {
      hashLongValues(hasher, hashes);
    }
    hasher.ofWords(hashes, size);
    return hashes;
  }

  /** Finishes the words of a {@link #view}'s long values, which so far have only their forms. */
  private void hashLongValues() {
    hashLongValues(hasher, words);
  }

  private void hashLongValues(KeyHasher hasher, long[] words) {
    long[] spans = this.spans;
    byte[] bytes = this.bytes;
    for (int at = 0, count = size; at < count; at++) {
      if (words[at] < 0) {
        words[at] = words[at] & ~PAYLOAD | payload(hasher, bytes, spans[at]);
      }
    }
  }

  /** A word's hash is good only in this process, so a long value's is then its form and length. */
  private long[] portableWords() {
    if (used == 0) {
      return words;
    }
    Heap.expect((long) Long.BYTES * size);
    long[] portable = Arrays.copyOf(words, size);
    long[] spans = this.spans;
    for (int at = 0; at < portable.length; at++) {
      long word = portable[at];
      portable[at] = word ^ (word ^ spans[at] >>> Integer.SIZE) & PAYLOAD & word >> 63;
    }
    return portable;
  }

  /**
   * Makes this a list of so many values that are yet to be set in its {@link #words} and {@link
   * #spans}, and whose bytes are in an array. Nothing may be added to it.
   */
  private void view(byte[] content, int count) {
    if (Math.min(words.length, spans.length) < count) {
      words = new long[count];
      spans = new long[count];
    }
    bytes = content;
    size = count;
  }

  void write(DataOutput out) throws IOException {
    PackedLongs.write(portableWords(), size, out);
    Wire.writeLong(out, used);
    out.write(bytes, 0, used);
  }

  static KeyList read(DataInput in) throws IOException {
    KeyList list = new KeyList();
    list.words = PackedLongs.read(in);
    list.size = list.words.length;
    list.bytes = Wire.readBytes(in);
    if (list.bytes.length > 0) {
      Heap.expect((long) Long.BYTES * list.size);
      list.spans = new long[list.size];
      list.used = list.findSpans(0);
      list.hashLongValues();
    }
    return list;
  }

  /**
   * Sets the spans of {@link #portableWords} whose bytes start at a place, and returns their end.
   */
  private int findSpans(int start) {
    long[] words = this.words;
    long[] spans = this.spans;
    int end = start;
    for (int at = 0, count = size; at < count; at++) {
      int length = RowColumn.lengthOf(words[at]);
      spans[at] = span(end, length);
      end += length;
    }
    return end;
  }
}
