package io.spinecut.query.rows;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/**
 * Numbers the characters of ids, eight at a time: first a range of digits, and then one of letters.
 * So only four bits of a hexadecimal character vary, and five of one in base 32.
 *
 * @param ones has a 1 in each byte that is numbered
 * @param gap how many characters lie between the two ranges
 */
record IdDigits(long ones, int firstDigit, int digits, int gap) {
  private static final IdDigits NONE = new IdDigits(0, 0, 0, 0);
  private static final long ONES = 0x0101010101010101L;
  private static final int SAMPLE = 24;

  /** Letters have this bit, and digits don't. */
  private static final int LETTER_BIT = 6;

  private static final int TOP_BIT = 7;

  /**
   * Writes the numbers for so many longs of ids, or copies them if the ranges that the first ones
   * show don't do for all. It returns what restores them.
   */
  static IdDigits number(long[] parts, int count, long[] into) {
    IdDigits guess = guess(parts, Math.min(count, SAMPLE));
    long lost = 0;
    for (int at = 0; at < count; at++) {
      into[at] = guess.number(parts[at]);
      lost |= guess.restore(into[at]) ^ parts[at];
    }
    if (lost == 0 && width(into, count) < width(parts, count)) {
      return guess;
    }
    System.arraycopy(parts, 0, into, 0, count);
    return NONE;
  }

  private static int width(long[] values, int count) {
    return Long.bitCount(PackedLongs.varying(values, 0, count));
  }

  private static IdDigits guess(long[] parts, int count) {
    long varying = PackedLongs.varying(parts, 0, count);
    long ones = 0;
    long digits = 0;
    long letters = 0;
    for (int shift = 0; shift < Long.SIZE; shift += Byte.SIZE) {
      if ((varying >>> shift & 0xFF) != 0) {
        ones |= 1L << shift;
        for (int at = 0; at < count; at++) {
          long character = parts[at] >>> shift;
          long isLetter = character >>> LETTER_BIT & 1;
          letters |= isLetter << character;
          digits |= (isLetter ^ 1) << character;
        }
      }
    }
    if (digits == 0 || letters == 0) {
      return NONE;
    }
    int first = Long.numberOfTrailingZeros(digits);
    int after = Long.numberOfLeadingZeros(digits);
    return new IdDigits(
        ones, first, Long.SIZE - after - first, after + Long.numberOfTrailingZeros(letters));
  }

  private long number(long part) {
    return part - ones * firstDigit - (part >>> LETTER_BIT & ones) * gap;
  }

  private long restore(long number) {
    long areLetters = (number + ones * ((1L << TOP_BIT) - digits)) >>> TOP_BIT & ones;
    return number + ones * firstDigit + areLetters * gap;
  }

  void restore(long[] numbers, int count) {
    if (ones != 0) {
      for (int at = 0; at < count; at++) {
        numbers[at] = restore(numbers[at]);
      }
    }
  }

  void write(DataOutput out) throws IOException {
    out.writeByte((int) Long.compress(ones, ONES));
    if (ones != 0) {
      out.writeByte(firstDigit);
      out.writeByte(digits);
      out.writeByte(gap);
    }
  }

  static IdDigits read(DataInput in) throws IOException {
    long ones = Long.expand(in.readUnsignedByte(), ONES);
    return ones == 0 ? NONE : new IdDigits(ones, in.readByte(), in.readByte(), in.readByte());
  }
}
