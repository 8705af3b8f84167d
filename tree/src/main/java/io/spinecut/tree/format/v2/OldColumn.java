package io.spinecut.tree.format.v2;

import io.spinecut.tree.Numeral;
import io.spinecut.tree.Slice;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.bits.Planes;
import io.spinecut.tree.bits.Scratch;
import java.util.function.IntConsumer;

/**
 * Reads the values of an old column as they were written, in order.
 *
 * <p>There is a <i>slot</i> for each value or, if the column is padded, for each row. The first
 * section is a header, the set of rows with a value, the set of slots with a number unless all have
 * one, and planes of the numbers and of their <i>spellings</i>: 0 for a value that is text, or else
 * one more than its decimals. The second has each slot's code if there is a dictionary, and then,
 * packed, the strings' lengths and their bytes.
 */
final class OldColumn {
  private static final int HEADER_BYTES = 32;
  private static final int DICTIONARY = 2;
  private static final int PADDED = 4;
  private static final int ROWS_PER_LISTED_ROW = 32;
  private static final int MOST_LISTED_ROWS = 1 << 16;

  private final int rows;
  private final int slots;
  private final int scale;
  private final boolean hasDictionary;
  private final long[] present;
  private final long[] numbers;
  private final int[] spellings;
  private final int[] codes;
  private final int[] starts;
  private final ByteReader text;
  private final byte[] digits = new byte[Numeral.MAX_PLAIN_BYTES];
  private int read;

  OldColumn(Sections sections, int section, int rows) {
    this.rows = rows;
    Scratch.Pool pool = sections.scratch.kept;
    byte[] bytes = sections.read(section);
    int values = Bytes.getInt(bytes, 0);
    int numeric = Bytes.getInt(bytes, 4);
    long minimum = Bytes.getLong(bytes, 8);
    int numberBits = Planes.bitsFor(Bytes.getLong(bytes, 16) - minimum);
    int texts = Bytes.getInt(bytes, 24);
    scale = bytes[28];
    hasDictionary = (bytes[31] & DICTIONARY) != 0;
    slots = (bytes[31] & PADDED) != 0 ? rows : values;
    present = readSet(bytes, values, rows, pool.mask(rows));

    int start = HEADER_BYTES + setBytes(values, rows);
    start += numeric == values ? 0 : setBytes(numeric, slots);
    Planes planes = new Planes(bytes, start, slots, numberBits);
    numbers = pool.longs(slots);
    planes.unpack(minimum, numbers);
    spellings = pool.ints(slots);
    new Planes(bytes, planes.end(), slots, bytes[30])
        .unpack(bytes[29], spellings, sections.scratch.temporary);

    bytes = sections.read(section + 1);
    planes = new Planes(bytes, 0, slots, hasDictionary ? Planes.bitsFor(texts - 1) : 0);
    codes = pool.ints(slots);
    planes.unpack(codes, sections.scratch.temporary);
    text = texts == 0 ? new ByteReader(bytes, 0) : OldPacking.unpack(bytes, planes.end(), pool);
    starts = pool.ints(texts + 1);
    text.readSums(texts, starts);
  }

  boolean has(int row) {
    return Bits.get(present, row);
  }

  void forEachRow(IntConsumer visitor) {
    for (int word = 0; word < Bits.words(rows); word++) {
      for (long bits = present[word]; bits != 0; bits &= bits - 1) {
        visitor.accept(word << 6 | Long.numberOfTrailingZeros(bits));
      }
    }
  }

  /** Reads the value of the next row that has one. */
  void next(int row, Slice into) {
    int slot = slots == rows ? row : read++;
    int decimals = spellings[slot] - 1;
    if (decimals < 0) {
      int index = hasDictionary ? codes[slot] : slot;
      into.set(text.array(), text.position() + starts[index], text.position() + starts[index + 1]);
    } else {
      long number = numbers[slot] / Numeral.powerOfTen(scale - decimals);
      into.set(digits, Numeral.format(number, decimals, digits, digits.length), digits.length);
    }
  }

  /** A set is a 16-bit list of its members or of the other rows, if either are few, or a mask. */
  private static long[] readSet(byte[] bytes, int members, int rows, long[] mask) {
    Bits.clearAll(mask, rows);
    if (isList(members, rows)) {
      if (members > rows - members) {
        Bits.fill(mask, rows);
      }
      for (int at = 0; at < setBytes(members, rows); at += 2) {
        int row = Bytes.getInt(bytes, HEADER_BYTES + at) & 0xFFFF;
        mask[row >>> 6] ^= 1L << row;
      }
    } else {
      for (int word = 0; word < Bits.words(rows); word++) {
        mask[word] = Bytes.getLong(bytes, HEADER_BYTES + 8 * word);
      }
    }
    return mask;
  }

  private static int setBytes(int members, int rows) {
    return isList(members, rows) ? 2 * Math.min(members, rows - members) : 8 * Bits.words(rows);
  }

  private static boolean isList(int members, int rows) {
    int listed = Math.min(members, rows - members);
    return listed == 0 || (rows <= MOST_LISTED_ROWS && listed * ROWS_PER_LISTED_ROW <= rows);
  }
}
