package io.spinecut.tree.format.v3;

import io.spinecut.tree.Slice;
import io.spinecut.tree.TextRange;
import io.spinecut.tree.ValueColumn;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.PlaneKernels;
import io.spinecut.tree.bits.Planes;
import io.spinecut.tree.bits.Scratch;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A column of a {@link StoredTile}, laid out as {@link ColumnHeader} says. */
final class StoredColumn implements ValueColumn {
  private final ColumnSections sections;
  private final int rows;
  private final Scratch.Pool kept;
  private final Scratch.Pool temporary;
  private final ColumnHeader header;
  private final int slots;
  private final long[] presentRows;
  private final long[] numericRows;
  private final Planes numbers;
  private final Slots places;
  private @Nullable ColumnStrings strings;

  StoredColumn(ColumnSections sections) {
    this.sections = sections;
    rows = sections.rows();
    kept = sections.scratch.kept;
    temporary = sections.scratch.temporary;
    byte[] bytes = sections.read(ColumnHeader.NUMBERS_SECTION, kept);
    header = ColumnHeader.read(sections.header());
    slots = header.padded() ? rows : header.values();
    presentRows = sections.present();
    int at = 0;
    if (header.numbers() == header.values()) {
      numericRows = presentRows;
    } else {
      numericRows = kept.mask(rows);
      int mark = temporary.mark();
      long[] numericSlots = temporary.mask(slots);
      RowSets.read(bytes, at, header.numbers(), slots, numericSlots);
      Bits.deposit(numericSlots, presentRows, rows, numericRows);
      temporary.release(mark);
      at += RowSets.bytes(header.numbers(), slots);
    }
    numbers = new Planes(bytes, at, slots, header.numberBits());
    places = new Slots(rows, slots, header.values(), presentRows, sections.scratch);
  }

  int rows() {
    return rows;
  }

  int valueCount() {
    return header.values();
  }

  boolean hasNumbers() {
    return header.numbers() > 0;
  }

  /** Numbers in a small range that are all spelled alike are their own codes. */
  boolean hasCodes() {
    return header.dictionary()
        || (header.texts() == 0 && header.spellingBits() == 0 && maximum() - minimum() < rows);
  }

  GatheredColumn.Part asPart() {
    return new GatheredColumn.InPlace(this);
  }

  /** The row of each value. */
  int[] valueRows() {
    return places.valueRows();
  }

  @Override
  public void present(long[] into) {
    Bits.copy(presentRows, into, rows);
  }

  @Override
  public void numeric(long[] into) {
    Bits.copy(numericRows, into, rows);
  }

  @Override
  public boolean isNarrow() {
    return header.narrow();
  }

  @Override
  public int scale() {
    return header.scale();
  }

  @Override
  public long minimum() {
    return header.minimum();
  }

  @Override
  public long maximum() {
    return header.maximum();
  }

  @Override
  public void between(long low, long high, long[] into) {
    long from = Math.max(low, minimum());
    long to = Math.min(high, maximum());
    if (from > to) {
      Bits.clearAll(into, rows);
    } else if (from == minimum() && to == maximum()) {
      numeric(into);
    } else {
      int mark = temporary.mark();
      long[] bySlot = slots == rows ? into : temporary.mask(slots);
      numbers.between(from - minimum(), to - minimum(), bySlot);
      if (slots < rows) {
        Bits.deposit(bySlot, presentRows, rows, into);
      }
      Bits.and(numericRows, into, rows);
      temporary.release(mark);
    }
  }

  @Override
  public void unscaled(long[] into) {
    if (slots == rows) {
      numbers.unpack(minimum(), into);
    } else {
      int mark = temporary.mark();
      long[] bySlot = temporary.longs(slots);
      numbers.unpack(minimum(), bySlot);
      PlaneKernels.BEST.spread(bySlot, presentRows, Bits.words(rows), into);
      temporary.release(mark);
    }
    if (header.numbers() < slots) {
      PlaneKernels.BEST.keep(numericRows, Bits.words(rows), into);
    }
  }

  @Override
  public boolean unscaledPacked(long[] into, long[] present) {
    if (slots == rows || header.numbers() < slots) {
      return ValueColumn.super.unscaledPacked(into, present);
    }
    numbers.unpack(minimum(), into);
    present(present);
    return true;
  }

  @Override
  public boolean unscaledPacked(int[] into, long[] present) {
    if (slots < rows && header.numbers() < slots) {
      return false;
    }
    numbers.unpack((int) minimum(), into, temporary);
    if (slots < rows) {
      present(present);
    } else {
      Bits.fill(present, rows);
      PlaneKernels.BEST.keep(numericRows, Bits.words(rows), into);
    }
    return true;
  }

  @Override
  public long sum(long[] chosen) {
    int mark = temporary.mark();
    long[] byRow = temporary.mask(rows);
    numeric(byRow);
    Bits.and(chosen, byRow, rows);
    long[] bySlot = byRow;
    if (slots < rows) {
      bySlot = temporary.mask(slots);
      Bits.extract(byRow, presentRows, rows, bySlot);
    }
    long sum = PlaneKernels.BEST.sum(numbers, bySlot) + minimum() * Bits.count(bySlot, slots);
    temporary.release(mark);
    return sum;
  }

  @Override
  public void read(int row, Slice into) {
    strings().read(row, into);
  }

  @Override
  public void lengths(long[] chosen, int[] into) {
    strings().lengths(chosen, into);
  }

  @Override
  public void characters(long[] chosen, int[] into) {
    strings().characters(chosen, into);
  }

  @Override
  public boolean mayHave(TextRange range) {
    return true;
  }

  @Override
  public void copy(long[] chosen, int[] starts, byte[] into) {
    strings().copy(chosen, starts, into);
  }

  @Override
  public void retain(Predicate<Slice> test, long[] chosen) {
    strings().retain(test, chosen);
  }

  @Override
  public int codes(int[] into) {
    if (!hasCodes()) {
      return -1;
    }
    if (header.dictionary()) {
      return strings().codes(into);
    }
    int[] codes = kept.ints(slots);
    numbers.unpack(codes, temporary);
    places.spread(codes, into);
    return (int) (maximum() - minimum()) + 1;
  }

  private ColumnStrings strings() {
    if (strings == null) {
      strings =
          new ColumnStrings(
              sections, header, places, new SpelledNumbers(header, numbers, sections.scratch));
    }
    return strings;
  }
}
