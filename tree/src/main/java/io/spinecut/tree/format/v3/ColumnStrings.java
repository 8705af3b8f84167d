package io.spinecut.tree.format.v3;

import io.spinecut.tree.Needle;
import io.spinecut.tree.Slice;
import io.spinecut.tree.WordTest;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.Planes;
import io.spinecut.tree.bits.Scratch;
import io.spinecut.tree.file.Packing;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The values of a {@link StoredColumn} as strings: its text, and its numbers spelled. */
final class ColumnStrings {
  private static final int MAX_LONE_READS = 16;

  /** With one value in this many wanted, one search of all the text is quicker than one of each. */
  private static final int SEARCH_ALL_ABOVE = 4;

  private final ColumnHeader header;
  private final Slots places;
  private final SpelledNumbers spelled;
  private final Scratch scratch;
  private final int slots;
  private final Planes codePlanes;
  private int @Nullable [] codes;
  private int loneReads;

  private final byte[] text;
  private final int[] starts;

  ColumnStrings(
      ColumnSections sections, ColumnHeader header, Slots places, SpelledNumbers spelled) {
    this.places = places;
    this.spelled = spelled;
    this.header = header;
    scratch = sections.scratch;
    slots = places.count;
    Scratch.Pool kept = scratch.kept;
    byte[] section = sections.read(ColumnHeader.TEXT_SECTION, kept);
    codePlanes =
        new Planes(section, 0, slots, header.dictionary() ? Planes.bitsFor(header.texts() - 1) : 0);
    ByteReader in =
        header.texts() == 0
            ? new ByteReader(section, 0)
            : Packing.unpack(section, codePlanes.end(), kept::bytes);
    text = in.array();
    starts = kept.ints(header.texts() + 1);
    in.readSums(header.texts(), starts);
    for (int i = 0; i <= header.texts(); i++) {
      starts[i] += in.position();
    }
  }

  void read(int row, Slice into) {
    int slot = places.slotOf(row);
    if (spelled.has(slot)) {
      spelled.read(slot, into);
    } else {
      readText(textOf(slot), into);
    }
  }

  void lengths(long[] chosen, int[] into) {
    int[] listed = places.valueRows();
    for (int value = 0; value < places.values; value++) {
      int row = listed[value];
      if (Bits.get(chosen, row)) {
        into[row] = length(slots == places.rows ? row : value);
      }
    }
  }

  void characters(long[] chosen, int[] into) {
    Slice value = new Slice();
    for (int index = 0; index < places.values; index++) {
      int row = places.valueRows()[index];
      if (Bits.get(chosen, row)) {
        read(row, value);
        into[row] = value.codePoints();
      }
    }
  }

  void copy(long[] chosen, int[] rowStarts, byte[] into) {
    int[] listed = places.valueRows();
    for (int value = 0; value < places.values; value++) {
      int row = listed[value];
      if (Bits.get(chosen, row)) {
        copy(slots == places.rows ? row : value, into, rowStarts[row + 1]);
      }
    }
  }

  void retain(Predicate<Slice> test, long[] chosen) {
    int rows = places.rows;
    Bits.and(places.present, chosen, rows);
    int candidates = Bits.count(chosen, rows);
    if (header.dictionary() && candidates >= header.texts()) {
      retainSlots(bySlot -> select(test, bySlot), chosen);
      return;
    }
    if (test instanceof WordTest sought
        && !sought.words().isEmpty()
        && !header.dictionary()
        && header.texts() > 0
        && candidates >= slots / SEARCH_ALL_ABOVE) {
      retainSlots(bySlot -> selectWith(sought.words(), bySlot), chosen);
    }
    Slice value = new Slice();
    for (int word = 0; word < Bits.words(rows); word++) {
      for (long bits = chosen[word]; bits != 0; bits &= bits - 1) {
        int row = word << 6 | Long.numberOfTrailingZeros(bits);
        read(row, value);
        chosen[word] ^= test.test(value) ? 0 : 1L << row;
      }
    }
  }

  /** Writes each present row's code in the dictionary, and returns the dictionary's size. */
  int codes(int[] into) {
    places.spread(codes(), into);
    return header.texts();
  }

  private void retainSlots(Consumer<long[]> selection, long[] chosen) {
    int mark = scratch.temporary.mark();
    long[] bySlot = scratch.temporary.mask(slots);
    long[] byRow = scratch.temporary.mask(places.rows);
    selection.accept(bySlot);
    places.toRows(bySlot, byRow);
    Bits.and(byRow, chosen, places.rows);
    scratch.temporary.release(mark);
  }

  private int length(int slot) {
    if (spelled.has(slot)) {
      return spelled.length(slot);
    }
    int index = textOf(slot);
    return starts[index + 1] - starts[index];
  }

  /** Writes a value so that it ends at {@code end}. */
  private void copy(int slot, byte[] into, int end) {
    if (spelled.has(slot)) {
      spelled.copy(slot, into, end);
    } else {
      int index = textOf(slot);
      int length = starts[index + 1] - starts[index];
      System.arraycopy(text, starts[index], into, end - length, length);
    }
  }

  private int textOf(int slot) {
    return header.dictionary() ? codeOf(slot) : slot;
  }

  /** A summary reads a value or two, which isn't worth unpacking every code for. */
  private int codeOf(int slot) {
    if (codes != null || ++loneReads > MAX_LONE_READS) {
      return codes()[slot];
    }
    int code = 0;
    for (int bit = 0; bit < codePlanes.bits(); bit++) {
      code |= (int) (codePlanes.word(bit, slot >>> 6) >>> slot & 1) << bit;
    }
    return code;
  }

  /** Each slot's code in the dictionary. */
  private int[] codes() {
    if (codes == null) {
      codes = scratch.kept.ints(slots);
      codePlanes.unpack(codes, scratch.temporary);
    }
    return codes;
  }

  /** Tests each string of the dictionary once, and writes the mask of the slots that pass. */
  private void select(Predicate<Slice> test, long[] into) {
    int mark = scratch.temporary.mark();
    long[] passing = scratch.temporary.mask(header.texts());
    Bits.clearAll(passing, header.texts());
    Slice value = new Slice();
    for (int code = 0; code < header.texts(); code++) {
      readText(code, value);
      if (test.test(value)) {
        Bits.set(passing, code);
      }
    }
    codePlanes.select(passing, header.texts(), into, scratch.temporary);
    scratch.temporary.release(mark);
  }

  /**
   * Writes a mask of the slots in which a word may be: all whose text has one, and those that are
   * spelled from their numbers. The column has no dictionary.
   */
  private void selectWith(List<Needle> words, long[] into) {
    Bits.clearAll(into, slots);
    int end = starts[header.texts()];
    for (Needle word : words) {
      int slot = 0;
      for (int at = word.find(text, starts[0], end);
          at >= 0;
          at = word.find(text, starts[slot + 1], end)) {
        while (starts[slot + 1] <= at) {
          slot++;
        }
        Bits.set(into, slot);
      }
    }
    for (int slot = 0; spelled.any() && slot < slots; slot++) {
      if (spelled.has(slot)) {
        Bits.set(into, slot);
      }
    }
  }

  private void readText(int index, Slice into) {
    into.set(text, starts[index], starts[index + 1]);
  }
}
