package io.spinecut.tree.format.v3;

import io.spinecut.tree.Numeral;
import io.spinecut.tree.TimeSpan;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.Bloom;
import io.spinecut.tree.bits.ByteWriter;
import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.bits.Planes;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/**
 * What a tile's synopsis says of a column. Its values are kept in <i>slots</i>, in the order of
 * their rows. The numbers section is a series of parts, each with its own checksum and left out if
 * it is empty:
 *
 * <ol>
 *   <li>the set of slots that hold a number, and with several limbs a {@link LimbHeader} for each;
 *   <li>each limb, the most significant first;
 *   <li>unless all slots have one spelling, a list of spellings and each slot's as planes;
 *   <li>each block of the filter.
 * </ol>
 *
 * @param minimum unscaled. With a single limb, this and the next two are that limb's. Otherwise
 *     they are rounded outward
 * @param texts how many strings the text section holds
 * @param limbs none if there are no numbers, or they are kept only as text
 * @param spellings how many different ones the slots have, or 2 for {@link MixedForms}
 * @param spelling the one that all slots have, or their {@link ClockForm} or {@link MixedForms}
 * @param dictionary whether the text section starts with each slot's code; if not, string n is slot
 *     n's
 * @param otherText whether some value is neither a number nor blank
 * @param clock whether the values are timestamps, which the one limb holds
 * @param filter whether there is a Bloom filter of the numbers, which are integers, modulo 2^64
 */
public record ColumnHeader(
    int values,
    int numbers,
    long minimum,
    long maximum,
    int scale,
    int texts,
    int limbs,
    int spellings,
    long spelling,
    boolean dictionary,
    boolean otherText,
    boolean blanks,
    boolean clock,
    boolean filter) {
  public static final int BYTES = 40 + TextHeader.BYTES;

  static final int NUMBERS_SECTION = 0;
  static final int TEXT_SECTION = 1;
  public static final int SECTIONS = 2;

  public static final int PART_CHECKSUM_BYTES = 4;

  public static final int MAX_SPELLINGS = 63;

  public void write(ByteWriter out) {
    out.writeInt(values);
    out.writeInt(numbers);
    out.writeLong(minimum);
    out.writeLong(maximum);
    out.writeLong(spelling);
    out.writeInt(texts);
    int flags =
        (dictionary ? 1 : 0)
            | (otherText ? 2 : 0)
            | (clock ? 4 : 0)
            | (filter ? 8 : 0)
            | (blanks ? 16 : 0);
    out.writeInt(scale << 17 | limbs << 11 | spellings << 5 | flags);
  }

  static ColumnHeader read(byte[] bytes) {
    int rest = Bytes.getInt(bytes, 36);
    return new ColumnHeader(
        Bytes.getInt(bytes, 0),
        Bytes.getInt(bytes, 4),
        Bytes.getLong(bytes, 8),
        Bytes.getLong(bytes, 16),
        rest >> 17,
        Bytes.getInt(bytes, 32),
        rest >>> 11 & 63,
        rest >>> 5 & 63,
        Bytes.getLong(bytes, 24),
        (rest & 1) != 0,
        (rest & 2) != 0,
        (rest & 16) != 0,
        (rest & 4) != 0,
        (rest & 8) != 0);
  }

  BigDecimal least() {
    return BigDecimal.valueOf(minimum, scale);
  }

  BigDecimal greatest() {
    return BigDecimal.valueOf(maximum, scale);
  }

  /** The form of the values, if they are timestamps that share one. */
  @Nullable ClockForm clockForm() {
    return clock && spellings == 1 ? new ClockForm(spelling, scale) : null;
  }

  @Nullable MixedForms mixedForms() {
    return clock && spellings > 1 ? MixedForms.of(spelling) : null;
  }

  /** Whether the values are ISO timestamps, and the limb has their instants. */
  boolean holdsInstants() {
    return clockForm() instanceof ClockForm form
        ? form.separator() != 0 && form.offset() == 0
        : clock;
  }

  /** Null unless the values are ISO dates. */
  @Nullable TimeSpan timeSpan() {
    if (!clock) {
      return null;
    }
    long first = Math.floorDiv(minimum, Numeral.powerOfTen(scale));
    long last = Math.floorDiv(maximum, Numeral.powerOfTen(scale));
    if (mixedForms() instanceof MixedForms mixed) {
      return new TimeSpan(true, first, last + 1, mixed.leastOffset(), mixed.greatestOffset());
    }
    ClockForm form = new ClockForm(spelling, scale);
    long shift = 60L * form.offset();
    return !form.isIso()
        ? null
        : new TimeSpan(
            form.separator() != 0,
            first * form.seconds() - shift,
            last * form.seconds() - shift + 1,
            form.offset(),
            form.offset());
  }

  /** How many bytes the filter takes, at the end of the numbers section. */
  int filterBytes() {
    return filter ? Bloom.blocksFor(numbers) * partBytes(Bloom.BLOCK_BYTES) : 0;
  }

  /** The planes of each value's code in the dictionary. */
  int codeBits() {
    return dictionary ? Planes.bitsFor(texts - 1) : 0;
  }

  int codeBytes() {
    return 8 * Bits.words(values) * codeBits();
  }

  /** How many bytes a part takes with its checksum. */
  static int partBytes(int length) {
    return length == 0 ? 0 : length + PART_CHECKSUM_BYTES;
  }
}
