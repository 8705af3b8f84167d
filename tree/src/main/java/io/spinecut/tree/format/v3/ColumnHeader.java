package io.spinecut.tree.format.v3;

import io.spinecut.tree.bits.ByteWriter;
import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.bits.Planes;

/**
 * What a tile's synopsis says of a column. A column keeps its values in <i>slots</i>: one for each
 * row that has a value or, if it is padded, for every row. The numbers section holds, unless
 * padded, the set of slots that hold a number; the numbers less the minimum, as planes; and each
 * slot's spelling less the lowest, as planes. A <i>spelling</i> is 0 for a value that is in the
 * text section, and otherwise one more than the decimals it was written with.
 *
 * @param texts how many strings the text section holds
 * @param dictionary whether that section starts with each slot's code; if not, string n is slot n's
 * @param padded only a column of nothing but numbers that need no text is
 */
public record ColumnHeader(
    int values,
    int numbers,
    long minimum,
    long maximum,
    int texts,
    int scale,
    int lowestSpelling,
    int spellingBits,
    boolean narrow,
    boolean dictionary,
    boolean padded) {
  public static final int BYTES = 32;

  static final int NUMBERS_SECTION = 0;
  static final int TEXT_SECTION = 1;
  public static final int SECTIONS = 2;

  public static final int PART_CHECKSUM_BYTES = 4;

  /** No unscaled number of a narrow column has this magnitude. */
  private static final long NARROW_LIMIT = 1L << 62;

  public int numberBits() {
    return Planes.bitsFor(maximum - minimum);
  }

  public void write(ByteWriter out) {
    out.writeInt(values);
    out.writeInt(numbers);
    out.writeLong(minimum);
    out.writeLong(maximum);
    out.writeInt(texts);
    int flags = (narrow ? 1 : 0) | (dictionary ? 2 : 0) | (padded ? 4 : 0);
    out.writeInt(scale | lowestSpelling << 8 | spellingBits << 16 | flags << 24);
  }

  static ColumnHeader read(byte[] bytes) {
    int flags = bytes[31];
    return new ColumnHeader(
        Bytes.getInt(bytes, 0),
        Bytes.getInt(bytes, 4),
        Bytes.getLong(bytes, 8),
        Bytes.getLong(bytes, 16),
        Bytes.getInt(bytes, 24),
        bytes[28],
        bytes[29],
        bytes[30],
        (flags & 1) != 0,
        (flags & 2) != 0,
        (flags & 4) != 0);
  }

  /** Whether a number times a factor is still one that a narrow column can hold. */
  public static boolean staysNarrow(long number, long factor) {
    long product = Math.abs(number) * factor;
    return Math.multiplyHigh(Math.abs(number), factor) == 0
        && product >= 0
        && product < NARROW_LIMIT;
  }
}
