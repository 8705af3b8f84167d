package io.spinecut.tree.write;

import io.spinecut.tree.Numeral;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.ByteTable;
import io.spinecut.tree.bits.ByteWriter;
import io.spinecut.tree.bits.PlaneWriter;
import io.spinecut.tree.bits.Planes;
import io.spinecut.tree.census.Tally;
import io.spinecut.tree.format.v3.ColumnHeader;
import io.spinecut.tree.format.v3.RowSets;
import java.util.function.IntFunction;

/** Encodes the values of one column of a tile. {@link ColumnHeader} gives the layout. */
final class ColumnEncoder {

  private final Numeral numeral = new Numeral();
  private final TextEncoder text;
  private final PlaneWriter planes = new PlaneWriter();
  private final SortedCells cells;
  private int first;
  private int count;

  // By slot.
  private long[] unscaled = {};
  private int[] spellings = {};
  private byte[] scales = {};
  private long[] numeric = {};

  private int numbers;
  private int scale;
  private long minimum;
  private long maximum;

  /** If the two are equal, {@link #spellings} isn't filled in. */
  private int lowestSpelling;

  private int highestSpelling;
  private boolean narrow;
  private boolean hasOtherText;
  private boolean hasText;
  private boolean hasDictionary;

  ColumnEncoder(SortedCells cells) {
    this.cells = cells;
    text = new TextEncoder(cells);
  }

  /** Reads the values of some cells, and chooses how to store them. */
  void load(int firstCell, int cellCount) {
    first = firstCell;
    count = cellCount;
    // A padded column has up to a third more slots than values.
    if (unscaled.length < count + count / 3 + 2 * PlaneWriter.SPARE) {
      int capacity = count + count / 2 + 2 * PlaneWriter.SPARE;
      unscaled = new long[capacity];
      spellings = new int[capacity];
      scales = new byte[capacity];
      numeric = new long[Bits.words(capacity)];
    }
    text.load(first, count);
    narrow = true;
    hasOtherText = false;
    hasDictionary = false;
    scale = 0;
    if (areIntegers()) {
      loadIntegers();
    } else {
      loadAny();
    }
    findRange();
  }

  /** Writes the column, given the mask of its values' rows. Then there is nothing to tally. */
  void write(long[] present, int rowCount, boolean alphabets, ColumnOutput out) {
    writeNumbers(present, rowCount, out.header(), out.body());
    out.endSection();
    writeText(alphabets, out.body());
    out.endSection();
  }

  private void writeNumbers(long[] present, int rowCount, ByteWriter headerOut, ByteWriter out) {
    boolean padded = !hasText && count < rowCount && 4L * count >= 3L * rowCount;
    int texts = hasText ? text.strings() : 0;
    ColumnHeader header =
        new ColumnHeader(
            count,
            numbers,
            minimum,
            maximum,
            texts,
            scale,
            lowestSpelling,
            Planes.bitsFor((long) highestSpelling - lowestSpelling),
            narrow,
            hasDictionary,
            padded);
    header.write(headerOut);
    if (padded) {
      pad(present, rowCount);
    } else {
      RowSets.write(numeric, numbers, count, out);
    }
    int slots = padded ? rowCount : count;
    planes.write(unscaled, slots, minimum, header.numberBits(), out);
    planes.write(spellings, slots, lowestSpelling, PlaneWriter.lowest(header.spellingBits()), out);
  }

  /** Writes the text section, if any value needs it. */
  private void writeText(boolean alphabets, ByteWriter out) {
    if (hasText) {
      text.write(this::isSpelled, alphabets, out);
    }
  }

  /** Adds all of the values to a tally. */
  void addTo(Tally tally) {
    if (!narrow) {
      addTo(_ -> tally);
      return;
    }
    tally.values += count;
    tally.numbers += numbers;
    tally.hasOtherText |= hasOtherText;
    if (numbers > 0) {
      tally.include(minimum, scale);
      tally.include(maximum, scale);
    }
  }

  /** Adds each slot's value to its own tally. */
  void addTo(IntFunction<Tally> tallyOfSlot) {
    for (int slot = 0; slot < count; slot++) {
      Tally tally = tallyOfSlot.apply(slot);
      tally.values++;
      if (!Bits.get(numeric, slot)) {
        tally.hasOtherText = tally.hasOtherText || scan(slot) != Numeral.Form.BLANK;
      } else if (narrow) {
        tally.numbers++;
        tally.include(unscaled[slot], scale);
      } else {
        tally.numbers++;
        tally.include(cells.parse(first + slot));
      }
    }
  }

  private boolean isSpelled(int slot) {
    return highestSpelling > 0 && spellings[slot] != 0;
  }

  private Numeral.Form scan(int slot) {
    return cells.scan(first + slot, numeral);
  }

  private boolean areIntegers() {
    long[] values = cells.values;
    if (!Cells.isInteger(values[first])) {
      return false;
    }
    long any = 0;
    for (int cell = first; cell < first + count; cell++) {
      any |= values[cell];
    }
    return Cells.isInteger(any);
  }

  private void loadIntegers() {
    long[] into = unscaled;
    System.arraycopy(cells.values, first, into, 0, count);
    for (int slot = 0; slot < count; slot++) {
      into[slot] = Cells.integer(into[slot]);
    }
    Bits.fill(numeric, count);
    numbers = count;
    lowestSpelling = 1;
    highestSpelling = 1;
    hasText = false;
  }

  private void loadAny() {
    // A column that starts with text needs text, and its dictionary may spare a look at each slot.
    boolean startsWithText = scan(0) != Numeral.Form.NARROW;
    hasText = true;
    lowestSpelling = 0;
    highestSpelling = 0;
    hasDictionary = startsWithText && text.buildDictionary();
    if (startsWithText && (hasDictionary ? dictionaryHasNoNumber() : slotsHaveNoNumber())) {
      Bits.clearAll(numeric, count);
      numbers = 0;
      return;
    }
    int plainNumbers = parse();
    hasText = !narrow || plainNumbers < count;
    hasDictionary |= hasText && !startsWithText && text.buildDictionary();
    if (narrow && !hasDictionary) {
      findSpellings();
    }
  }

  private boolean dictionaryHasNoNumber() {
    ByteTable dictionary = text.dictionary();
    for (int code = 0; code < dictionary.size(); code++) {
      if (isNumber(
          numeral.scan(dictionary.bytes(), dictionary.start(code), dictionary.end(code)))) {
        return false;
      }
    }
    return true;
  }

  private boolean slotsHaveNoNumber() {
    for (int slot = 0; slot < count; slot++) {
      if (isNumber(scan(slot))) {
        return false;
      }
    }
    return true;
  }

  /** It also notes any text that isn't blank. */
  private boolean isNumber(Numeral.Form form) {
    hasOtherText |= form == Numeral.Form.NOT_A_NUMBER;
    return form == Numeral.Form.NARROW || form == Numeral.Form.WIDE;
  }

  /** Parses every value, and returns how many are plain numbers. */
  private int parse() {
    Bits.fill(numeric, count);
    int scalesSeen = 0;
    int plain = 0;
    for (int slot = 0; slot < count; slot++) {
      long value = cells.values[first + slot];
      long number = 0;
      int decimals = 0;
      int isPlain = 0;
      Numeral.Form form = Cells.isInteger(value) ? Numeral.Form.NARROW : scan(slot);
      if (form == Numeral.Form.NARROW) {
        boolean integer = Cells.isInteger(value);
        number = integer ? Cells.integer(value) : numeral.unscaled();
        decimals = integer ? 0 : numeral.scale();
        isPlain = integer || numeral.isPlain() ? 1 : 0;
        scalesSeen |= 1 << decimals;
      } else if (form == Numeral.Form.WIDE) {
        narrow = false;
      } else {
        Bits.clear(numeric, slot);
        hasOtherText |= form == Numeral.Form.NOT_A_NUMBER;
      }
      unscaled[slot] = number;
      scales[slot] = (byte) decimals;
      spellings[slot] = -isPlain & (decimals + 1);
      plain += isPlain;
    }
    numbers = Bits.count(numeric, count);
    scale = Math.max(0, Planes.bitsFor(scalesSeen) - 1);
    if (Integer.bitCount(scalesSeen) > 1) {
      rescale();
    }
    return plain;
  }

  private void findSpellings() {
    int lowest = Integer.MAX_VALUE;
    int highest = 0;
    for (int slot = 0; slot < count; slot++) {
      lowest = Math.min(lowest, spellings[slot]);
      highest = Math.max(highest, spellings[slot]);
    }
    lowestSpelling = lowest;
    highestSpelling = highest;
  }

  private void rescale() {
    for (int slot = 0; slot < count && narrow; slot++) {
      long factor = Numeral.powerOfTen(scale - scales[slot]);
      narrow = ColumnHeader.staysNarrow(unscaled[slot], factor);
      unscaled[slot] *= factor;
    }
  }

  /** Finds the range of the numbers. Slots without one take a value from it, to cost no bits. */
  private void findRange() {
    minimum = 0;
    maximum = 0;
    if (!narrow || numbers == 0) {
      return;
    }
    if (numbers < count) {
      int filler = 0;
      while (!Bits.get(numeric, filler)) {
        filler++;
      }
      for (int slot = 0; slot < count; slot++) {
        unscaled[slot] = unscaled[Bits.get(numeric, slot) ? slot : filler];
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

  /**
   * Moves each slot's number and spelling to its row, one stretch between absent rows at a time.
   */
  private void pad(long[] present, int rowCount) {
    int end = rowCount;
    int absent = rowCount - count;
    for (int word = Bits.words(rowCount) - 1; absent > 0; word--) {
      long rows = ~present[word] & (end >>> 6 == word ? (1L << end) - 1 : -1L);
      for (; rows != 0; rows ^= Long.highestOneBit(rows), absent--) {
        int row = word << 6 | (63 - Long.numberOfLeadingZeros(rows));
        System.arraycopy(unscaled, row + 1 - absent, unscaled, row + 1, end - row - 1);
        unscaled[row] = minimum;
        if (highestSpelling > lowestSpelling) {
          System.arraycopy(spellings, row + 1 - absent, spellings, row + 1, end - row - 1);
          spellings[row] = lowestSpelling;
        }
        end = row;
      }
    }
  }
}
