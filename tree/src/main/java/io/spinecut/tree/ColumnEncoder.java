package io.spinecut.tree;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/** Encodes the values of one column of a tile. {@link ColumnHeader} gives the layout. */
final class ColumnEncoder {
  /** No unscaled number of a narrow column has this magnitude. */
  static final long NARROW_LIMIT = 1L << 62;

  private static final int MAX_DICTIONARY_STRING_BYTES = 256;
  private static final int DICTIONARY_SAMPLE = 1024;

  private final Numeral numeral = new Numeral();
  private final ByteTable dictionary = new ByteTable();
  private final ByteWriter strings = new ByteWriter();
  private final Slice value = new Slice();
  private Rows rows = new Rows();
  private int[] cells = {};
  private int firstCell;
  private int count;

  // By slot.
  private long[] unscaled = {};
  private long[] spellings = {};
  private long[] codes = {};
  private byte[] scales = {};
  private long[] numeric = {};
  private long[] present = {};

  private int numbers;
  private int plainNumbers;
  private int scale;
  private long minimum;
  private long maximum;
  private boolean narrow;
  private boolean hasOtherText;
  private boolean hasText;
  private boolean hasDictionary;

  /** Reads the values of some cells, and chooses how to store them. */
  void load(Rows source, int[] cellList, int first, int cellCount) {
    rows = source;
    cells = cellList;
    firstCell = first;
    count = cellCount;
    // A padded column has up to a third more slots than values.
    if (unscaled.length < count + count / 3 + 66) {
      int capacity = count + count / 2 + 66;
      unscaled = new long[capacity];
      spellings = new long[capacity];
      codes = new long[capacity];
      scales = new byte[capacity];
      numeric = new long[Masks.words(capacity)];
    }
    int scalesSeen = scan();
    scale = Math.max(0, Planes.bitsFor(scalesSeen) - 1);
    if (narrow && Integer.bitCount(scalesSeen) > 1) {
      rescale();
    }
    findRange();
    hasText = !narrow || plainNumbers < count;
    hasDictionary = hasText && buildDictionary();
    if (hasDictionary || !narrow) {
      Arrays.fill(spellings, 0, count, 0);
    }
  }

  /**
   * Writes the numbers section, after which there is nothing to tally. Without a first row (-1),
   * value n is on row n.
   */
  void writeNumbers(int firstRow, int rowCount, ByteWriter out) {
    long lowest = spellings[0];
    long highest = lowest;
    for (int slot = 1; slot < count; slot++) {
      lowest = Math.min(lowest, spellings[slot]);
      highest = Math.max(highest, spellings[slot]);
    }
    boolean padded = !hasText && count < rowCount && 4L * count >= 3L * rowCount;
    int texts = hasDictionary ? dictionary.size() : hasText ? count : 0;
    ColumnHeader header =
        new ColumnHeader(
            count,
            numbers,
            minimum,
            maximum,
            texts,
            scale,
            (int) lowest,
            Planes.bitsFor(highest - lowest),
            narrow,
            hasDictionary,
            padded);
    header.write(out);
    if (count < rowCount) {
      markRows(firstRow, rowCount);
      RowSets.write(present, count, rowCount, out);
    }
    if (padded) {
      pad(unscaled, minimum, rowCount);
      if (highest > lowest) {
        pad(spellings, lowest, rowCount);
      }
    } else {
      RowSets.write(numeric, numbers, count, out);
    }
    int slots = padded ? rowCount : count;
    Planes.write(unscaled, slots, minimum, header.numberBits(), out);
    Planes.write(spellings, slots, lowest, header.spellingBits(), out);
  }

  /** Writes the text section: any codes, then packed, the strings' lengths and the strings. */
  void writeText(ByteWriter out) {
    if (!hasText) {
      return;
    }
    strings.clear();
    if (hasDictionary) {
      Planes.write(codes, count, 0, Planes.bitsFor(dictionary.size() - 1), out);
      for (int code = 0; code < dictionary.size(); code++) {
        strings.writeVarint(dictionary.length(code));
      }
      strings.write(dictionary.bytes(), 0, dictionary.totalBytes());
    } else {
      for (int slot = 0; slot < count; slot++) {
        strings.writeVarint(spellings[slot] == 0 ? end(slot) - start(slot) : 0);
      }
      for (int slot = 0; slot < count; slot++) {
        if (spellings[slot] == 0) {
          strings.write(rows.text, start(slot), end(slot));
        }
      }
    }
    Packing.pack(strings, hasDictionary ? dictionary.size() : count, out);
  }

  /** What the values add to a census, if they all have one label. */
  Tally tally() {
    if (!narrow) {
      return tallies(_ -> 0, 1)[0];
    }
    Tally tally = new Tally();
    tally.values = count;
    tally.numbers = numbers;
    tally.hasOtherText = hasOtherText;
    includeRange(tally, minimum, maximum);
    return tally;
  }

  /** What the values of each group of slots add to a census. */
  Tally[] tallies(IntUnaryOperator groupOfSlot, int groups) {
    Tally[] tallies = new Tally[groups];
    Arrays.setAll(tallies, _ -> new Tally());
    long[] lows = new long[groups];
    long[] highs = new long[groups];
    Arrays.fill(lows, Long.MAX_VALUE);
    Arrays.fill(highs, Long.MIN_VALUE);
    for (int slot = 0; slot < count; slot++) {
      int group = groupOfSlot.applyAsInt(slot);
      Tally tally = tallies[group];
      tally.values++;
      if (!Masks.get(numeric, slot)) {
        tally.hasOtherText =
            tally.hasOtherText
                || numeral.scan(rows.text, start(slot), end(slot)) != Numeral.Form.BLANK;
      } else if (narrow) {
        tally.numbers++;
        lows[group] = Math.min(lows[group], unscaled[slot]);
        highs[group] = Math.max(highs[group], unscaled[slot]);
      } else {
        tally.numbers++;
        tally.include(Numeral.parse(value.set(rows.text, start(slot), end(slot))));
      }
    }
    for (int group = 0; group < groups && narrow; group++) {
      includeRange(tallies[group], lows[group], highs[group]);
    }
    return tallies;
  }

  private void includeRange(Tally tally, long low, long high) {
    if (tally.numbers > 0) {
      tally.include(BigDecimal.valueOf(low, scale));
      tally.include(BigDecimal.valueOf(high, scale));
    }
  }

  private int start(int slot) {
    return rows.cellStarts[cells[firstCell + slot]];
  }

  private int end(int slot) {
    return rows.cellStarts[cells[firstCell + slot] + 1];
  }

  /** Parses every value, and returns a bit for each scale seen. */
  private int scan() {
    Masks.fill(numeric, count);
    narrow = true;
    hasOtherText = false;
    int scalesSeen = 0;
    int plain = 0;
    for (int slot = 0; slot < count; slot++) {
      Numeral.Form form = numeral.scan(rows.text, start(slot), end(slot));
      if (form == Numeral.Form.NARROW) {
        int isPlain = numeral.isPlain() ? 1 : 0;
        unscaled[slot] = numeral.unscaled();
        scales[slot] = (byte) numeral.scale();
        spellings[slot] = -isPlain & (numeral.scale() + 1L);
        scalesSeen |= 1 << numeral.scale();
        plain += isPlain;
      } else {
        scanned(slot, form);
      }
    }
    plainNumbers = plain;
    numbers = Masks.count(numeric, count);
    return scalesSeen;
  }

  private void scanned(int slot, Numeral.Form form) {
    unscaled[slot] = 0;
    scales[slot] = 0;
    spellings[slot] = 0;
    if (form == Numeral.Form.WIDE) {
      narrow = false;
    } else {
      Masks.unset(numeric, slot);
      hasOtherText |= form == Numeral.Form.NOT_A_NUMBER;
    }
  }

  private void rescale() {
    for (int slot = 0; slot < count && narrow; slot++) {
      long factor = Numeral.powerOfTen(scale - scales[slot]);
      narrow = staysNarrow(unscaled[slot], factor);
      unscaled[slot] *= factor;
    }
  }

  static boolean staysNarrow(long number, long factor) {
    long product = Math.abs(number) * factor;
    return Math.multiplyHigh(Math.abs(number), factor) == 0
        && product >= 0
        && product < NARROW_LIMIT;
  }

  /** Finds the range of the numbers. Slots without one take a value from it, to cost no bits. */
  private void findRange() {
    minimum = 0;
    maximum = 0;
    if (!narrow || numbers == 0) {
      return;
    }
    if (numbers < count) {
      int first = 0;
      while (!Masks.get(numeric, first)) {
        first++;
      }
      for (int slot = 0; slot < count; slot++) {
        unscaled[slot] = unscaled[Masks.get(numeric, slot) ? slot : first];
      }
    }
    long low = Long.MAX_VALUE;
    long high = Long.MIN_VALUE;
    for (int slot = 0; slot < count; slot++) {
      low = Math.min(low, unscaled[slot]);
      high = Math.max(high, unscaled[slot]);
    }
    minimum = low;
    maximum = high;
  }

  /** Codes the values if they are short and, on average, each occurs at least twice. */
  private boolean buildDictionary() {
    dictionary.clear();
    int most = Math.max(1, count / 2);
    for (int slot = 0; slot < count; slot++) {
      if (end(slot) - start(slot) > MAX_DICTIONARY_STRING_BYTES) {
        return false;
      }
      codes[slot] = dictionary.intern(0, rows.text, start(slot), end(slot));
      if (dictionary.size() > most
          || (slot == DICTIONARY_SAMPLE && dictionary.size() > slot - slot / 16)) {
        return false;
      }
    }
    return true;
  }

  private void markRows(int firstRow, int rowCount) {
    if (present.length < Masks.words(rowCount)) {
      present = new long[2 * Masks.words(rowCount)];
    }
    Masks.clear(present, rowCount);
    for (int slot = 0; slot < count; slot++) {
      Masks.set(present, rows.cellRows[cells[firstCell + slot]] - firstRow);
    }
  }

  /** Moves each slot's value to its row. */
  private void pad(long[] values, long filler, int rowCount) {
    for (int row = rowCount - 1, slot = count - 1; row > slot; row--) {
      values[row] = Masks.get(present, row) ? values[slot--] : filler;
    }
  }
}
