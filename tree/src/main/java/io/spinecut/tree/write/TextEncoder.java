package io.spinecut.tree.write;

import io.spinecut.tree.bits.ByteTable;
import io.spinecut.tree.bits.PlaneWriter;
import io.spinecut.tree.bits.Planes;
import io.spinecut.tree.format.v3.TextHeader;
import io.spinecut.tree.text.ListWriter;
import io.spinecut.tree.text.StringFilter;
import io.spinecut.tree.text.StringPile;
import io.spinecut.tree.text.TextBounds;
import java.util.Arrays;
import java.util.function.IntPredicate;

/** Encodes the strings of one column of a tile. */
final class TextEncoder {
  private static final int MAX_DICTIONARY_STRING_BYTES = 256;
  private static final int DICTIONARY_SAMPLE = 1024;

  /** So many values without a repeat, which have this many bytes, are taken for prose. */
  private static final int PROSE_SAMPLE = 128;

  private static final int PROSE_SAMPLE_BYTES = 32 * PROSE_SAMPLE;

  /** If no more than one value in so many is a number, they are stored as text as well. */
  private static final int STRAY_NUMBERS = 4;

  /** A sort key has its entry's number in the low bits. */
  private static final int ENTRY_BITS = 24;

  private static final long ENTRY = (1L << ENTRY_BITS) - 1;

  private final ByteTable dictionary = new ByteTable();
  private final StringPile strings = new StringPile();
  private final ListWriter list = new ListWriter();
  private final PlaneWriter planes = new PlaneWriter();
  private final SortedCells cells;
  private int first;
  private int count;
  private int[] codes = {};
  private long[] order = {};
  private int[] ranks = {};
  private boolean hasDictionary;

  TextEncoder(SortedCells cells) {
    this.cells = cells;
  }

  /** Starts on the values of some cells. */
  void load(int firstCell, int cellCount) {
    first = firstCell;
    count = cellCount;
    hasDictionary = false;
    if (codes.length < count + PlaneWriter.SPARE) {
      codes = new int[count + count / 2 + PlaneWriter.SPARE];
    }
  }

  /** Codes the values if they are short and, on average, each occurs at least twice. */
  boolean buildDictionary() {
    dictionary.clear(Math.min(4 * count, DICTIONARY_SAMPLE));
    int most = Math.max(1, count / 2);
    for (int slot = 0; slot < count; slot++) {
      long value = cells.values[first + slot];
      int length = Cells.textBytes(value);
      if (length > MAX_DICTIONARY_STRING_BYTES) {
        return false;
      }
      int start = cells.textStarts[first + slot];
      codes[slot] =
          length == 0
              ? dictionary.internShort(0, Cells.key(value))
              : dictionary.intern(0, cells.text, start, start + length);
      if (dictionary.size() > most || isHopeless(slot)) {
        return false;
      }
    }
    hasDictionary = true;
    return true;
  }

  private boolean isHopeless(int slot) {
    return slot == PROSE_SAMPLE
        ? dictionary.size() > slot && dictionary.totalBytes() > PROSE_SAMPLE_BYTES
        : slot == DICTIONARY_SAMPLE && dictionary.size() > slot - slot / 16;
  }

  /** The distinct values, once {@link #buildDictionary} has succeeded. */
  ByteTable dictionary() {
    return dictionary;
  }

  /** How many strings will be stored. */
  int strings() {
    return hasDictionary ? dictionary.size() : count;
  }

  /**
   * Writes the text section, and the {@link TextHeader}.
   *
   * @param isSpelled the slots that need no text, unless there is a dictionary
   */
  void write(IntPredicate isSpelled, boolean sliced, ColumnOutput out) {
    boolean isComplete = hasDictionary || !isWorthSpelling(isSpelled);
    strings.clear(strings());
    if (hasDictionary) {
      pileDictionary();
    } else {
      for (int slot = 0; slot < count; slot++) {
        if (isComplete || !isSpelled.test(slot)) {
          cells.write(first + slot, strings.text());
        }
        strings.endString();
      }
    }
    boolean hasFilter = sliced && isComplete && StringFilter.isWorthwhile(strings);
    if (hasFilter) {
      StringFilter.write(strings, out);
    }
    if (hasDictionary) {
      int start = out.body().size();
      int bits = Planes.bitsFor(dictionary.size() - 1);
      planes.write(codes, count, 0, PlaneWriter.lowest(bits), out.body());
      out.endPart(start);
    }
    ListWriter.Written written = list.write(strings, sliced, out);
    TextBounds.write(strings, out.header());
    new TextHeader(written.form(), written.directoryBytes(), hasFilter, isComplete)
        .write(out.header());
  }

  private boolean isWorthSpelling(IntPredicate isSpelled) {
    int spelled = 0;
    for (int slot = 0; slot < count; slot++) {
      spelled += isSpelled.test(slot) ? 1 : 0;
    }
    return spelled > count / STRAY_NUMBERS;
  }

  /** Puts the entries in order, so that a range of strings is one of codes. */
  private void pileDictionary() {
    int size = dictionary.size();
    if (order.length < size) {
      order = new long[2 * size];
      ranks = new int[order.length];
    }
    for (int entry = 0; entry < size; entry++) {
      order[entry] = entry;
    }
    sort(0, size, 0);
    for (int rank = 0; rank < size; rank++) {
      int entry = (int) (order[rank] & ENTRY);
      ranks[entry] = rank;
      strings.text().write(dictionary.bytes(), dictionary.start(entry), dictionary.end(entry));
      strings.endString();
    }
    for (int slot = 0; slot < count; slot++) {
      codes[slot] = ranks[codes[slot]];
    }
  }

  /** Sorts entries that start alike by their next few bytes, and then each run of ties. */
  private void sort(int from, int to, int alike) {
    for (int rank = from; rank < to; rank++) {
      int entry = (int) (order[rank] & ENTRY);
      long key =
          TextBounds.key(
              dictionary.bytes(), dictionary.start(entry) + alike, dictionary.end(entry));
      order[rank] = (key & ~ENTRY) | entry;
    }
    Arrays.sort(order, from, to);
    for (int start = from, end; start < to && alike < MAX_DICTIONARY_STRING_BYTES; start = end) {
      end = start + 1;
      while (end < to && (order[end] ^ order[start]) >>> ENTRY_BITS == 0) {
        end++;
      }
      if (end - start > 1) {
        sort(start, end, alike + (Long.SIZE - ENTRY_BITS) / Byte.SIZE);
      }
    }
  }
}
