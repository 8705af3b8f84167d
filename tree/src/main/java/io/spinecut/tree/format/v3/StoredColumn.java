package io.spinecut.tree.format.v3;

import io.spinecut.tree.Limb;
import io.spinecut.tree.Numeral;
import io.spinecut.tree.Slice;
import io.spinecut.tree.Spellings;
import io.spinecut.tree.StringSink;
import io.spinecut.tree.TextRange;
import io.spinecut.tree.TimeSpan;
import io.spinecut.tree.Timestamps;
import io.spinecut.tree.ValueColumn;
import io.spinecut.tree.ZonedTimes;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.Scratch;
import io.spinecut.tree.text.StringList;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A column of a {@link StoredTile}, laid out as {@link ColumnHeader} says. */
final class StoredColumn implements ValueColumn {
  private final ColumnSections sections;
  private final int rows;
  private final ColumnHeader header;
  private final ColumnNumbers numbers;
  private @Nullable Slots slots;
  private @Nullable ColumnStrings strings;
  private @Nullable StoredTimes times;

  StoredColumn(ColumnSections sections) {
    this(sections, ColumnHeader.read(sections.header()));
  }

  private StoredColumn(ColumnSections sections, ColumnHeader header) {
    this.sections = sections;
    rows = sections.rows();
    this.header = header;
    numbers = new ColumnNumbers(sections, header);
  }

  int rows() {
    return rows;
  }

  boolean isOnRoots() {
    return sections.isOnRoots();
  }

  /** See {@link ColumnSections#onRoots}. */
  StoredColumn onRoots() {
    return new StoredColumn(sections.onRoots(), header);
  }

  /** See {@link ColumnSections#on}. */
  StoredColumn on(int otherRows, Supplier<long[]> present) {
    return new StoredColumn(sections.on(otherRows, present), header);
  }

  int valueCount() {
    return header.values();
  }

  boolean has(int row) {
    return Bits.get(sections.present(), row);
  }

  /** Numbers in a small range that are all spelled alike are their own codes. */
  boolean hasCodes() {
    return header.dictionary()
        || (header.texts() == 0
            && header.limbs() == 1
            && header.spellings() == 1
            && header.maximum() - header.minimum() < rows);
  }

  GatheredColumn.Part asPart() {
    return new GatheredColumn.InPlace(this);
  }

  /** The row of each value. */
  int[] valueRows() {
    return slots().valueRows();
  }

  @Override
  public void present(long[] into) {
    Bits.copy(sections.present(), into, rows);
  }

  boolean hasValuesOn(long[] chosen) {
    return Bits.isWithin(chosen, sections.present(), rows);
  }

  @Override
  public void numeric(long[] into) {
    if (mayHaveNumbers()) {
      Bits.copy(numbers.holders(), into, rows);
    } else {
      Bits.clearAll(into, rows);
    }
  }

  @Override
  public boolean mayHaveNumbers() {
    return header.numbers() > 0;
  }

  @Override
  public boolean mayHaveBlanks() {
    return header.blanks();
  }

  @Override
  public boolean mayHaveOtherText() {
    return header.otherText();
  }

  @Override
  public BigDecimal minimum() {
    return header.least();
  }

  @Override
  public BigDecimal maximum() {
    return header.greatest();
  }

  @Override
  public boolean mayHaveNumber(BigDecimal number) {
    return mayHaveNumbers()
        && minimum().compareTo(number) <= 0
        && maximum().compareTo(number) >= 0
        && (!header.filter() || numbers.mayHave(number.longValue()));
  }

  @Override
  public List<? extends Limb> limbs() {
    return header.clock() ? List.of() : numbers.limbs();
  }

  @Override
  public @Nullable Timestamps timestamps() {
    return header.clockForm() instanceof ClockForm form
        ? new Timestamps(numbers.limbs().getFirst(), form.seconds(), form.spell(header.minimum()))
        : null;
  }

  @Override
  public @Nullable ZonedTimes zonedTimes() {
    return header.holdsInstants() ? times() : null;
  }

  @Override
  public @Nullable TimeSpan timeSpan() {
    return header.timeSpan();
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
    return header.texts() > 0 ? ColumnStrings.mayHave(sections, header, range) : maySpell(range);
  }

  /** Numbers and the entries of a dictionary are within a number's limit. */
  @Override
  public boolean isIndexed() {
    return header.texts() > 0 && TextHeader.read(sections.header()).form().isIndexed();
  }

  @Override
  public boolean hasStoredLengths() {
    return header.texts() > 0
        && strings().isPlain()
        && TextHeader.read(sections.header()).form() != StringList.Form.GRID;
  }

  @Override
  public boolean mayBeLongerThan(int bytes) {
    return bytes < Numeral.MAX_BYTES
        || (header.texts() > 0 && !header.dictionary() && strings().longest() > bytes);
  }

  /** The same for a column that has no text. */
  private boolean maySpell(TextRange range) {
    if (header.clock()) {
      return SpelledRanges.overlaps(range, header);
    }
    return range.maySpell(this::mayHaveNumber);
  }

  @Override
  public void copy(long[] chosen, int[] starts, byte[] into) {
    strings().copy(chosen, starts, into);
  }

  @Override
  public void retain(Predicate<Slice> test, long[] chosen) {
    if (test instanceof TextRange range && header.limbs() > 0 && !header.dictionary()) {
      if (header.clockForm() instanceof ClockForm form) {
        SpelledRanges.retain(range, form, numbers, chosen);
        return;
      }
      if (header.clock()) {
        SpelledRanges.retainMixed(
            range, header, times(), numbers, chosen, unsure -> strings().retain(test, unsure));
        return;
      }
      if (range.onlyNumber() instanceof BigDecimal number) {
        SpelledRanges.retainNear(number, numbers, chosen);
      }
    }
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
    numbers.limbs().getFirst().codes(slots(), into);
    return (int) (header.maximum() - header.minimum()) + 1;
  }

  @Override
  public void list(long[] chosen, int count, StringSink into) {
    if (strings().isPlain()) {
      strings().list(chosen, into);
    } else if (areAllLongs()) {
      listLongs(chosen, into);
    } else {
      ValueColumn.super.list(chosen, count, into);
    }
  }

  @Override
  public boolean areAllLongs() {
    int spelling = (int) header.spelling();
    return header.texts() == 0
        && !header.clock()
        && header.spellings() == 1
        && !Spellings.isScientific(spelling)
        && Spellings.decimals(spelling) <= 0
        && numbers.limbs().stream()
            .allMatch(limb -> limb.scale() <= 0 && limb.scale() >= -Numeral.MAX_DIGITS)
        && minimum().abs().max(maximum().abs()).compareTo(BigDecimal.valueOf(Long.MAX_VALUE)) <= 0;
  }

  private void listLongs(long[] chosen, StringSink into) {
    Scratch.Pool temporary = sections.scratch.temporary;
    int mark = temporary.mark();
    int[] listed = temporary.ints(rows);
    int count = Bits.list(chosen, rows, listed);
    long[] sums = temporary.longs(count);
    long[] terms = temporary.longs(rows);
    Arrays.fill(sums, 0, count, 0);
    for (Limb limb : numbers.limbs()) {
      limb.unscaled(terms);
      long factor = Numeral.powerOfTen(-limb.scale());
      for (int at = 0; at < count; at++) {
        sums[at] += terms[listed[at]] * factor;
      }
    }
    into.addIntegers(sums, count);
    temporary.release(mark);
  }

  @Override
  public @Nullable Dictionary dictionary() {
    return !header.dictionary()
        ? null
        : new Dictionary() {
          @Override
          public int size() {
            return header.texts();
          }

          @Override
          public void pack(long[] chosen, int[] into) {
            strings().pack(chosen, into);
          }

          @Override
          public void list(long[] codes, StringSink into) {
            strings().listEntries(codes, into);
          }
        };
  }

  private Slots slots() {
    if (slots == null) {
      slots = new Slots(sections, header.values());
    }
    return slots;
  }

  private StoredTimes times() {
    if (times == null) {
      times = new StoredTimes(header, numbers, slots());
    }
    return times;
  }

  private ColumnStrings strings() {
    if (strings == null) {
      strings =
          new ColumnStrings(
              sections,
              header,
              slots(),
              new SpelledNumbers(header, numbers, slots(), header.clock() ? times() : null));
    }
    return strings;
  }
}
