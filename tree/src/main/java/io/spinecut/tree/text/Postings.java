package io.spinecut.tree.text;

import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.ByteWriter;
import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.bits.Planes;
import io.spinecut.tree.bits.Scratch;
import java.util.Arrays;

/**
 * For each term of a vocabulary, the strings that have it: a mask if they are many, and otherwise
 * their indexes in Elias and Fano's code, which is each one's low bits and then the rest in unary.
 *
 * <p>A part has some terms' bits, without gaps, and then their numbers of strings. The directory
 * has the number of parts, and three ints for each and for their end: the first term, where the
 * part starts, and where the last one's numbers did.
 */
final class Postings {
  private static final int PART_BYTES = 2 << 10;
  private static final int ENTRY_BYTES = 3 * Integer.BYTES;

  /** With fewer low bits than this, a mask is about as small. */
  private static final int FEWEST_LOW_BITS = 2;

  private final int strings;
  private final int parts;
  private final byte[] directory;
  private final int entries;

  Postings(int strings, ByteReader in) {
    this.strings = strings;
    parts = in.readCount();
    directory = in.array();
    entries = in.skip(ENTRY_BYTES * (parts + 1));
  }

  /** How many low bits each of so many indexes has, or 0 for a mask. */
  private static int lowBits(int count, int strings) {
    int bits = Planes.bitsFor(strings - 1) - Planes.bitsFor(count);
    return bits < FEWEST_LOW_BITS ? 0 : bits;
  }

  static int bits(int count, int strings) {
    int low = lowBits(count, strings);
    return count * (low + Math.min(low, 1)) + (strings - 1 >>> low) + (low == 0 ? 1 : 0);
  }

  private int field(int part, int number) {
    return Bytes.getInt(directory, entries + ENTRY_BYTES * part + Integer.BYTES * number);
  }

  /** How many bytes the parts take. */
  int bytes() {
    return field(parts, 1);
  }

  /** Adds to a mask the strings that have any of some terms, given where the parts start. */
  void addStrings(long[] terms, PartReader reader, int start, Scratch.Pool pool, long[] into) {
    int all = field(parts, 0);
    int part = 0;
    for (int term = Bits.next(terms, 0, all); term >= 0; ) {
      while (field(part + 1, 0) <= term) {
        part++;
      }
      int mark = pool.mark();
      int length = field(part + 1, 1) - field(part, 1) - PartReader.CHECKSUM_BYTES;
      byte[] bytes = reader.read(start + field(part, 1), length, pool);
      ByteReader counts = new ByteReader(bytes, field(part + 1, 2));
      int end = field(part + 1, 0);
      for (int next = field(part, 0), bit = 0; term >= 0 && term < end; next++) {
        int count = counts.readCount();
        if (next == term) {
          decode(bytes, bit, count, into);
          term = Bits.next(terms, term + 1, all);
        }
        bit += bits(count, strings);
      }
      pool.release(mark);
    }
  }

  private void decode(byte[] bytes, int start, int count, long[] into) {
    int low = lowBits(count, strings);
    if (low == 0) {
      for (int first = 0; first < strings; first += Integer.SIZE) {
        long some = read(bytes, start + first, Math.min(Integer.SIZE, strings - first));
        into[first >>> 6] |= some << first;
      }
      return;
    }
    int unary = start + low * count;
    for (int passed = 0, done = 0; done < count; passed += Integer.SIZE) {
      long ones = read(bytes, unary + passed, Integer.SIZE);
      for (; ones != 0 && done < count; ones &= ones - 1, done++) {
        int high = passed + Long.numberOfTrailingZeros(ones) - done;
        Bits.set(into, high << low | (int) read(bytes, start + low * done, low));
      }
    }
  }

  private static long read(byte[] bytes, int bit, int bits) {
    return Bytes.getLong(bytes, bit >>> 3) >>> (bit & 7) & (1L << bits) - 1;
  }

  /** Takes each term's number of strings, then the strings in order, and then writes them. */
  static final class Builder {
    /** What is kept for each term while its strings are added. */
    private static final int NEXT_LOW = 0;

    private static final int NEXT_UNARY = 1;
    private static final int LOW_BITS = 2;
    private static final int FIELDS = 3;

    private final ByteWriter body = new ByteWriter();
    private final ByteWriter entries = new ByteWriter();
    private int[] cursors = {};

    /** Lays the parts out. */
    void begin(int[] counts, int terms, int strings) {
      if (cursors.length < FIELDS * terms) {
        cursors = new int[FIELDS * (terms + terms / 4)];
      }
      body.clear();
      entries.clear();
      addEntry(0, 0);
      for (int first = 0, end = 0; first < terms; first = end) {
        int start = body.size();
        int bit = Byte.SIZE * start;
        for (; end < terms && bit / Byte.SIZE - start + end - first < PART_BYTES; end++) {
          int low = lowBits(counts[end], strings);
          cursors[FIELDS * end + NEXT_LOW] = bit;
          cursors[FIELDS * end + NEXT_UNARY] = bit + low * counts[end];
          cursors[FIELDS * end + LOW_BITS] = low;
          bit += bits(counts[end], strings);
        }
        int length = Math.ceilDiv(bit, Byte.SIZE) - start;
        body.reserve(length);
        Arrays.fill(body.array(), start, start + length, (byte) 0);
        body.resize(start + length);
        for (int term = first; term < end; term++) {
          body.writeVarint(counts[term]);
        }
        body.writeInt(0);
        addEntry(end, length);
      }
      body.reserve(Long.BYTES);
    }

    private void addEntry(int firstTerm, int bitBytes) {
      entries.writeInt(firstTerm);
      entries.writeInt(body.size());
      entries.writeInt(bitBytes);
    }

    /** How many bytes the parts will take. */
    int bytes() {
      return body.size();
    }

    /** Adds a string to each of some distinct terms. */
    void add(int string, int[] terms, int count) {
      byte[] bytes = body.array();
      for (int at = 0; at < count; at++) {
        int cursor = FIELDS * terms[at];
        int low = cursors[cursor + LOW_BITS];
        int lowAt = cursors[cursor + NEXT_LOW];
        int unaryAt = cursors[cursor + NEXT_UNARY];
        cursors[cursor + NEXT_LOW] = lowAt + low;
        cursors[cursor + NEXT_UNARY] = unaryAt + (-low >>> 31);
        long lowest = (long) (string & (1 << low) - 1) << (lowAt & 7);
        Bytes.setLong(bytes, lowAt >>> 3, Bytes.getLong(bytes, lowAt >>> 3) | lowest);
        int one = unaryAt + (string >>> low);
        bytes[one >>> 3] |= (byte) (1 << (one & 7));
      }
    }

    void write(PartWriter out, ByteWriter directory) {
      byte[] table = entries.array();
      for (int at = Integer.BYTES; at + ENTRY_BYTES < entries.size(); at += ENTRY_BYTES) {
        int end = Bytes.getInt(table, at + ENTRY_BYTES) - PartReader.CHECKSUM_BYTES;
        out.writePart(body.array(), Bytes.getInt(table, at), end);
      }
      directory.writeVarint(entries.size() / ENTRY_BYTES - 1);
      directory.write(table, 0, entries.size());
    }
  }
}
