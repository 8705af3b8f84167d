package io.spinecut.tree.format.v3;

import io.spinecut.tree.Slice;
import io.spinecut.tree.StringSink;
import io.spinecut.tree.TextRange;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.PlaneSieve;
import io.spinecut.tree.bits.Planes;
import io.spinecut.tree.bits.Scratch;
import io.spinecut.tree.text.PartReader;
import io.spinecut.tree.text.StringFilter;
import io.spinecut.tree.text.StringList;
import io.spinecut.tree.text.TextBounds;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The values of a {@link StoredColumn} as strings: its text, laid out as {@link TextHeader} says,
 * and its numbers spelled.
 */
final class ColumnStrings {
  private static final int MAX_LONE_READS = 16;

  /**
   * With fewer values wanted than one for so many entries of a dictionary, only theirs are used.
   */
  private static final int FEW_ENTRIES = 8;

  private final ColumnSections sections;
  private final ColumnHeader header;
  private final TextHeader text;
  private final Slots places;
  private final SpelledNumbers spelled;
  private final Scratch scratch;
  private final Scratch.Pool temporary;
  private @Nullable StringList list;
  private @Nullable Planes codePlanes;
  private int @Nullable [] codes;
  private int loneReads;

  ColumnStrings(
      ColumnSections sections, ColumnHeader header, Slots places, SpelledNumbers spelled) {
    this.sections = sections;
    this.header = header;
    this.places = places;
    this.spelled = spelled;
    text = TextHeader.read(sections.header());
    scratch = sections.scratch;
    temporary = scratch.temporary;
  }

  /** False only if no value lies in the range. It reads a block of the filter at most. */
  static boolean mayHave(ColumnSections sections, ColumnHeader header, TextRange range) {
    TextHeader text = TextHeader.read(sections.header());
    if (!text.isComplete()) {
      return true;
    }
    return TextBounds.mayMeet(sections.header(), TextHeader.BOUNDS_AT, range)
        && (!text.hasFilter()
            || !range.isOneString()
            || StringFilter.mayHave(
                parts(sections, 0), header.texts(), range.low(), sections.scratch.temporary));
  }

  private static PartReader parts(ColumnSections sections, int start) {
    return (offset, length, pool) ->
        sections.readPart(ColumnHeader.TEXT_SECTION, start + offset, length, pool);
  }

  private StringList list() {
    if (list == null) {
      int start = text.listStart(header);
      int end = sections.length(ColumnHeader.TEXT_SECTION) - PartReader.CHECKSUM_BYTES;
      list =
          StringList.open(
              text.form(),
              header.texts(),
              parts(sections, start),
              end - text.directoryBytes() - start,
              text.directoryBytes(),
              scratch);
    }
    return list;
  }

  private Planes codePlanes() {
    if (codePlanes == null) {
      byte[] part =
          parts(sections, 0).read(text.filterBytes(header), header.codeBytes(), scratch.kept);
      codePlanes = new Planes(part, 0, places.count, header.codeBits());
    }
    return codePlanes;
  }

  /** Each slot's code in the dictionary. */
  private int[] codes() {
    if (codes == null) {
      codes = scratch.kept.ints(places.count);
      codePlanes().unpack(codes, temporary);
    }
    return codes;
  }

  /** Writes each present row's code in the dictionary, and returns the dictionary's size. */
  int codes(int[] into) {
    places.spread(codes(), into);
    return header.texts();
  }

  /** The codes of some rows that have values, one after another. */
  void pack(long[] rows, int[] into) {
    int mark = temporary.mark();
    new PlaneSieve(slotsOf(rows), places.count, temporary)
        .sift(codePlanes())
        .unpack(into, temporary);
    temporary.release(mark);
  }

  void listEntries(long[] entries, StringSink into) {
    list().list(entries, into);
  }

  /** Whether string n of the list is slot n's value. */
  boolean isPlain() {
    return text.isComplete() && !header.dictionary();
  }

  /** No string of the list has more bytes. */
  int longest() {
    return list().longest();
  }

  /** For a {@linkplain #isPlain plain} column. */
  void list(long[] rows, StringSink into) {
    int mark = temporary.mark();
    list().list(slotsOf(rows), into);
    temporary.release(mark);
  }

  /** Where a slot's string is in the list. A read or two isn't worth unpacking every code for. */
  private int indexOf(int slot) {
    if (!header.dictionary()) {
      return slot;
    }
    if (codes != null || ++loneReads > MAX_LONE_READS) {
      return codes()[slot];
    }
    int code = 0;
    for (int bit = 0; bit < header.codeBits(); bit++) {
      code |= (int) (codePlanes().word(bit, slot >>> 6) >>> slot & 1) << bit;
    }
    return code;
  }

  private boolean isSpelled(int slot) {
    return !text.isComplete() && spelled.has(slot);
  }

  void read(int row, Slice into) {
    int slot = places.slotOf(row);
    if (isSpelled(slot)) {
      spelled.read(slot, into);
    } else {
      list().read(indexOf(slot), into);
    }
  }

  void lengths(long[] rows, int[] into) {
    measure(rows, /* codePoints= */ false, into);
  }

  void characters(long[] rows, int[] into) {
    if (isPlain() && places.count == places.rows) {
      list().measure(rows, /* codePoints= */ true, into);
    } else {
      measure(rows, /* codePoints= */ true, into);
    }
  }

  private void measure(long[] rows, boolean codePoints, int[] into) {
    int mark = temporary.mark();
    long[] slots = slotsOf(rows);
    int[] lengths = temporary.ints(header.texts());
    if (header.texts() > 0) {
      list().measure(indexesOf(slots), codePoints, lengths);
    }
    boolean isPlain = isPlain();
    long[] holders = places.present();
    for (int word = 0, before = 0; word < Bits.words(places.rows); word++) {
      long present = holders[word];
      for (long left = rows[word] & present; left != 0; left &= left - 1) {
        int slot = before + Long.bitCount(present & Long.lowestOneBit(left) - 1);
        into[word << 6 | Long.numberOfTrailingZeros(left)] =
            isPlain
                ? lengths[slot]
                : isSpelled(slot) ? spelled.length(slot, codePoints) : lengths[indexOf(slot)];
      }
      before += Long.bitCount(present);
    }
    temporary.release(mark);
  }

  void copy(long[] rows, int[] starts, byte[] into) {
    long[] holders = places.present();
    Slice value = new Slice();
    for (int word = 0; word < Bits.words(places.rows); word++) {
      for (long left = rows[word] & holders[word]; left != 0; left &= left - 1) {
        int row = word << 6 | Long.numberOfTrailingZeros(left);
        int slot = places.slotOf(row);
        if (isSpelled(slot)) {
          spelled.copy(slot, into, starts[row + 1]);
        } else {
          list().read(indexOf(slot), value);
          int length = value.length();
          System.arraycopy(value.bytes(), value.start(), into, starts[row + 1] - length, length);
        }
      }
    }
  }

  void retain(Predicate<Slice> test, long[] rows) {
    int mark = temporary.mark();
    long[] slots = slotsOf(rows);
    long[] passing = temporary.mask(places.count);
    if (header.texts() == 0) {
      Bits.clearAll(passing, places.count);
    } else if (header.dictionary()) {
      selectByCode(test, slots, passing);
    } else {
      list().select(test, slots, passing);
    }
    if (!text.isComplete()) {
      testSpelled(test, slots, passing);
    }
    places.toRows(passing, rows);
    temporary.release(mark);
  }

  /** Tests each entry of the dictionary at most once. */
  private void selectByCode(Predicate<Slice> test, long[] slots, long[] into) {
    long[] entries = temporary.mask(header.texts());
    list().select(test, indexesOf(slots), entries);
    if (Bits.isEmpty(entries, header.texts())) {
      Bits.clearAll(into, places.count);
    } else {
      codePlanes().select(entries, header.texts(), into, temporary);
      Bits.and(slots, into, places.count);
    }
  }

  private void testSpelled(Predicate<Slice> test, long[] slots, long[] passing) {
    Slice value = new Slice();
    IntPredicate mayPass = spelled.mayPass(test);
    for (int slot = Bits.next(slots, 0, places.count);
        slot >= 0;
        slot = Bits.next(slots, slot + 1, places.count)) {
      if (spelled.has(slot)) {
        Bits.clear(passing, slot);
        if (mayPass.test(slot)) {
          spelled.read(slot, value);
          passing[slot >>> 6] |= test.test(value) ? 1L << slot : 0;
        }
      }
    }
  }

  /** A temporary mask of the slots of some rows. */
  private long[] slotsOf(long[] rows) {
    long[] slots = temporary.mask(places.count);
    places.toSlots(rows, slots);
    return slots;
  }

  /** A mask of the strings in the list that some slots have, and perhaps of others. */
  private long[] indexesOf(long[] slots) {
    if (!header.dictionary()) {
      return slots;
    }
    long[] entries = temporary.mask(header.texts());
    if (FEW_ENTRIES * Bits.count(slots, places.count) >= header.texts()) {
      Bits.fill(entries, header.texts());
      return entries;
    }
    Bits.clearAll(entries, header.texts());
    for (int slot = Bits.next(slots, 0, places.count);
        slot >= 0;
        slot = Bits.next(slots, slot + 1, places.count)) {
      Bits.set(entries, indexOf(slot));
    }
    return entries;
  }
}
