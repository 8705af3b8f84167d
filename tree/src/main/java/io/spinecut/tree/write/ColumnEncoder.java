package io.spinecut.tree.write;

import io.spinecut.tree.Numeral;
import io.spinecut.tree.Slice;
import io.spinecut.tree.Spellings;
import io.spinecut.tree.StringKind;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.ByteTable;
import io.spinecut.tree.census.Tally;
import io.spinecut.tree.format.v3.ColumnHeader;
import io.spinecut.tree.format.v3.LimbHeader;
import io.spinecut.tree.format.v3.RowSets;
import io.spinecut.tree.format.v3.TextHeader;
import java.math.BigDecimal;
import java.util.function.IntFunction;

/** Encodes the values of one column of a tile. {@link ColumnHeader} gives the layout. */
final class ColumnEncoder {
  private final Numeral numeral = new Numeral();
  private final Slice string = new Slice();
  private final Pieces pieces = new Pieces();
  private final NumberEncoder limbs = new NumberEncoder();
  private final SpellingEncoder spellings = new SpellingEncoder();
  private final TimeEncoder times;
  private final TextEncoder text;
  private final SortedCells cells;
  private int first;
  private int count;
  private long[] numericSlots = {};
  private long[] numericRows = {};
  private int numbers;
  private BigDecimal minimum = BigDecimal.ZERO;
  private BigDecimal maximum = BigDecimal.ZERO;
  private boolean areTimes;
  private boolean hasOtherText;
  private boolean hasBlanks;
  private boolean hasText;
  private boolean hasDictionary;

  ColumnEncoder(SortedCells cells) {
    this.cells = cells;
    times = new TimeEncoder(cells);
    text = new TextEncoder(cells);
  }

  /** Reads the values of some cells, and chooses how to store them. */
  void load(int firstCell, int cellCount) {
    first = firstCell;
    count = cellCount;
    if (numericSlots.length < Bits.words(count) + 2) {
      numericSlots = new long[2 * Bits.words(count) + 2];
    }
    cells.select(first, count);
    text.load(first, count);
    numbers = 0;
    hasOtherText = false;
    hasBlanks = false;
    hasText = false;
    hasDictionary = false;
    areTimes = false;
    if (areIntegers()) {
      loadIntegers();
    } else if (!loadTimestamps()) {
      loadAny();
    }
    findRange();
  }

  /** Writes the column, given the mask of its values' rows. */
  void write(long[] present, int rowCount, boolean alphabets, ColumnOutput out) {
    LimbHeader range = limbs.summarize(minimum, maximum);
    new ColumnHeader(
            count,
            numbers,
            range.minimum(),
            range.maximum(),
            range.scale(),
            hasText ? text.strings() : 0,
            limbs.limbs(),
            areTimes ? Math.min(times.forms(), 2) : spellings.distinct(),
            areTimes ? times.code() : spellings.first(),
            hasDictionary,
            hasOtherText,
            hasBlanks,
            areTimes,
            limbs.hasFilter())
        .write(out.header());
    writeNumbers(present, rowCount, out);
    out.endSection();
    if (hasText) {
      text.write(spellings::isSpelled, alphabets, out);
    } else {
      TextHeader.writeNone(out.header());
    }
    out.endSection();
  }

  private void writeNumbers(long[] present, int rowCount, ColumnOutput out) {
    int start = out.body().size();
    long[] holders = present;
    if (numbers > 0 && numbers < count) {
      RowSets.write(numericSlots, numbers, count, out.body());
      if (numericRows.length < Bits.words(rowCount)) {
        numericRows = new long[2 * Bits.words(rowCount)];
      }
      Bits.deposit(numericSlots, present, rowCount, numericRows);
      holders = numericRows;
    }
    limbs.writeHeaders(out.body());
    if (out.body().size() > start) {
      out.endPart(start);
    }
    limbs.writeLimbs(holders, rowCount, out);
    if (areTimes) {
      times.write(out);
    } else {
      spellings.write(out);
    }
    limbs.writeFilter(out);
  }

  /** Gives the appendix the numbers of the column that was written last, if they are of use. */
  void addSums(int column, long[] present, AppendixEncoder appendix) {
    long[] holders = numbers < count ? numericRows : present;
    if (appendix.wantsSums(numbers, holders) && limbs.summableLimb() instanceof long[] summable) {
      appendix.addSums(column, summable, numbers, holders);
    }
  }

  /** Adds all of the values to a tally. */
  void addTo(Tally tally) {
    tally.values += count;
    tally.numbers += numbers;
    tally.hasOtherText |= hasOtherText;
    if (numbers > 0) {
      tally.include(minimum);
      tally.include(maximum);
    }
    if (!tally.hasStrings()) {
      return;
    }
    if (hasDictionary) {
      ByteTable dictionary = text.dictionary();
      for (int code = 0; code < dictionary.size(); code++) {
        string.set(dictionary.bytes(), dictionary.start(code), dictionary.end(code));
        tally.forms = tally.forms.with(StringKind.formOf(string));
      }
    } else if (areTimes) {
      for (int form = 0; form < times.forms(); form++) {
        tally.forms = tally.forms.with(cells.formOf(first + times.slotWith(form), string));
      }
    } else {
      for (int slot = 0; slot < count; slot++) {
        tally.forms = tally.forms.with(cells.formOf(first + slot, string));
      }
    }
  }

  /** Adds each slot's value to its own tally. */
  void addTo(IntFunction<Tally> tallyOfSlot) {
    for (int slot = 0; slot < count; slot++) {
      Tally tally = tallyOfSlot.apply(slot);
      tally.values++;
      if (tally.hasStrings()) {
        tally.forms = tally.forms.with(cells.formOf(first + slot, string));
      }
      long value = cells.values[first + slot];
      if (Cells.isInteger(value)) {
        tally.numbers++;
        tally.include(Cells.integer(value), 0);
      } else if (numbers == 0 || !Bits.get(numericSlots, slot)) {
        tally.hasOtherText = tally.hasOtherText || scan(slot) != Numeral.Form.BLANK;
      } else {
        tally.numbers++;
        if (scan(slot) == Numeral.Form.NARROW) {
          tally.include(numeral.unscaled(), numeral.scale());
        } else {
          tally.include(numeral.value());
        }
      }
    }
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
    long[] into = limbs.begin(count);
    System.arraycopy(cells.values, first, into, 0, count);
    for (int slot = 0; slot < count; slot++) {
      into[slot] = Cells.integer(into[slot]);
    }
    limbs.loadSingle(0);
    spellings.setAll(Spellings.INTEGER);
    numbers = count;
  }

  /** Succeeds if all values are timestamps that can share a limb. */
  private boolean loadTimestamps() {
    areTimes = times.load(first, count, limbs);
    if (areTimes) {
      spellings.setAll(Spellings.NONE);
      hasOtherText = true;
    }
    return areTimes;
  }

  private void loadAny() {
    // A column that starts with text needs text, and its dictionary may spare a look at each slot.
    boolean startsWithText = !isNumber(scan(0));
    hasDictionary = startsWithText && text.buildDictionary();
    pieces.clear();
    if (!startsWithText || (hasDictionary ? dictionaryHasNumber() : slotsHaveNumber())) {
      parse();
    }
    limbs.load(pieces);
    hasText = limbs.limbs() == 0 || !spellings.areAllSpelled();
    hasDictionary |= hasText && !startsWithText && text.buildDictionary();
    if (limbs.limbs() == 0 || hasDictionary) {
      spellings.setAll(Spellings.NONE);
    }
  }

  private boolean dictionaryHasNumber() {
    ByteTable dictionary = text.dictionary();
    for (int code = 0; code < dictionary.size(); code++) {
      if (isNumber(
          numeral.scan(dictionary.bytes(), dictionary.start(code), dictionary.end(code)))) {
        return true;
      }
    }
    return false;
  }

  private boolean slotsHaveNumber() {
    for (int slot = 0; slot < count; slot++) {
      if (isNumber(scan(slot))) {
        return true;
      }
    }
    return false;
  }

  /** It also notes what else there is. */
  private boolean isNumber(Numeral.Form form) {
    hasOtherText |= form == Numeral.Form.NOT_A_NUMBER;
    hasBlanks |= form == Numeral.Form.BLANK;
    return form == Numeral.Form.NARROW || form == Numeral.Form.WIDE;
  }

  private void parse() {
    Bits.fill(numericSlots, count);
    int[] spelled = spellings.begin(count);
    for (int slot = 0; slot < count; slot++) {
      long value = cells.values[first + slot];
      if (Cells.isInteger(value)) {
        pieces.add(Cells.integer(value));
        spelled[slot] = Spellings.INTEGER;
      } else if (isNumber(scan(slot))) {
        pieces.add(numeral);
        spelled[slot] = numeral.spelling();
      } else {
        Bits.clear(numericSlots, slot);
        spelled[slot] = Spellings.NONE;
      }
    }
    numbers = pieces.numbers;
    spellings.settle();
  }

  private void findRange() {
    minimum = limbs.minimum();
    maximum = limbs.maximum();
    for (int slot = 0, seen = 0; limbs.limbs() == 0 && seen < numbers; slot++) {
      if (Bits.get(numericSlots, slot) && isNumber(scan(slot))) {
        BigDecimal number = numeral.value();
        minimum = seen == 0 ? number : minimum.min(number);
        maximum = seen++ == 0 ? number : maximum.max(number);
      }
    }
  }
}
