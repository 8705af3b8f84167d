package io.spinecut.tree.write;

import io.spinecut.tree.bits.ByteTable;
import io.spinecut.tree.bits.ByteWriter;
import io.spinecut.tree.bits.PlaneWriter;
import io.spinecut.tree.bits.Planes;
import io.spinecut.tree.file.Packing;
import java.util.function.IntPredicate;

/** Encodes the strings of one column of a tile. */
final class TextEncoder {
  private static final int MAX_DICTIONARY_STRING_BYTES = 256;
  private static final int DICTIONARY_SAMPLE = 1024;

  /** So many values without a repeat, which have this many bytes, are taken for prose. */
  private static final int PROSE_SAMPLE = 128;

  private static final int PROSE_SAMPLE_BYTES = 32 * PROSE_SAMPLE;

  private final ByteTable dictionary = new ByteTable();
  private final ByteWriter strings = new ByteWriter();
  private final PlaneWriter planes = new PlaneWriter();
  private final SortedCells cells;
  private int first;
  private int count;
  private int[] codes = {};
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
   * Writes the text section: any codes, then packed, the strings' lengths and the strings.
   *
   * @param isSpelled the slots that need no text, unless there is a dictionary
   */
  void write(IntPredicate isSpelled, boolean alphabets, ByteWriter out) {
    strings.clear();
    if (hasDictionary) {
      planes.write(codes, count, 0, PlaneWriter.lowest(Planes.bitsFor(dictionary.size() - 1)), out);
      for (int code = 0; code < dictionary.size(); code++) {
        strings.writeVarint(dictionary.length(code));
      }
      strings.write(dictionary.bytes(), 0, dictionary.totalBytes());
    } else {
      for (int slot = 0; slot < count; slot++) {
        strings.writeVarint(isSpelled.test(slot) ? 0 : cells.length(first + slot));
      }
      for (int slot = 0; slot < count; slot++) {
        if (!isSpelled.test(slot)) {
          cells.write(first + slot, strings);
        }
      }
    }
    Packing.pack(strings, strings(), alphabets, out);
  }
}
