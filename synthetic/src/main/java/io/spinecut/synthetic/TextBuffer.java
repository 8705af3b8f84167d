package io.spinecut.synthetic;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.stream.LongStream;

/** The text of one block. Short strings are packed in a {@code long} and written in one store. */
public final class TextBuffer {
  /** No item's opening or closing text is longer. */
  private static final int MAX_ITEM_BYTES = 1024;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private static final long[] POWERS_OF_TEN =
      LongStream.iterate(1, power -> 10 * power).limit(19).toArray();
  private static final byte[] HEX = "0123456789abcdef".getBytes(UTF_8);

  private byte[] bytes = new byte[4 * MAX_ITEM_BYTES];
  private int length;

  /** Packs up to 7 bytes of UTF-8, with their number in the top byte. */
  public static long pack(String text) {
    byte[] utf8 = text.getBytes(UTF_8);
    if (utf8.length > 7) {
      throw new IllegalArgumentException("too long to pack: " + text);
    }
    return (long) LONGS.get(Arrays.copyOf(utf8, 8), 0) | (long) utf8.length << 56;
  }

  byte[] bytes() {
    return bytes;
  }

  int length() {
    return length;
  }

  void clear() {
    length = 0;
  }

  /** Makes room for the opening or closing text of one item. */
  public TextBuffer reserve() {
    if (bytes.length - length < MAX_ITEM_BYTES) {
      bytes = Arrays.copyOf(bytes, 2 * bytes.length);
    }
    return this;
  }

  public TextBuffer packed(long text) {
    LONGS.set(bytes, length, text);
    length += (int) (text >>> 56);
    return this;
  }

  @SuppressWarnings("deprecation") // The one method that copies ASCII without allocating.
  public TextBuffer ascii(String text) {
    text.getBytes(0, text.length(), bytes, length);
    length += text.length();
    return this;
  }

  /** Text of any length. It makes its own room. */
  public TextBuffer utf8(String text) {
    byte[] encoded = text.getBytes(UTF_8);
    if (bytes.length - length < encoded.length) {
      bytes = Arrays.copyOf(bytes, bytes.length + bytes.length / 4 + encoded.length);
    }
    System.arraycopy(encoded, 0, bytes, length, encoded.length);
    length += encoded.length;
    return this;
  }

  public TextBuffer character(int ascii) {
    bytes[length++] = (byte) ascii;
    return this;
  }

  public TextBuffer natural(long value) {
    int atLeast = (64 - Long.numberOfLeadingZeros(value)) * 1233 >>> 12;
    return digits(value, Math.max(1, value >= POWERS_OF_TEN[atLeast] ? atLeast + 1 : atLeast));
  }

  public TextBuffer integer(long value) {
    return value < 0 ? character('-').natural(-value) : natural(value);
  }

  /** The last {@code count} digits, with leading zeros. */
  public TextBuffer digits(long value, int count) {
    long rest = value;
    for (int i = count - 1; i >= 0; i--, rest /= 10) {
      bytes[length + i] = (byte) ('0' + rest % 10);
    }
    length += count;
    return this;
  }

  /** {@code unscaled} ÷ 10^places, with every place written. */
  public TextBuffer fixed(long unscaled, int places) {
    if (unscaled < 0) {
      return character('-').fixed(-unscaled, places);
    }
    return natural(unscaled / POWERS_OF_TEN[places]).character('.').digits(unscaled, places);
  }

  /** The same without trailing zeros, but for one straight after the point. */
  public TextBuffer decimal(long unscaled, int places) {
    fixed(unscaled, places);
    while (bytes[length - 1] == '0' && bytes[length - 2] != '.') {
      length--;
    }
    return this;
  }

  /** The shortest digits that identify the double, with an exponent if it is small or large. */
  public TextBuffer shortest(double value) {
    return ascii(Double.toString(value));
  }

  /** The low {@code count} nibbles. */
  public TextBuffer hex(long bits, int count) {
    for (int i = 0; i < count; i++) {
      bytes[length + i] = HEX[(int) (bits >>> 4 * (count - 1 - i)) & 15];
    }
    length += count;
    return this;
  }

  /** Such as {@code 2023-07-01T12:00:00}, with no zone. */
  public TextBuffer dateTime(long epochSecond) {
    LocalDate day = LocalDate.ofEpochDay(epochSecond / 86_400);
    long second = epochSecond % 86_400;
    digits(day.getYear(), 4).character('-').digits(day.getMonthValue(), 2).character('-');
    digits(day.getDayOfMonth(), 2).character('T').digits(second / 3600, 2).character(':');
    return digits(second / 60 % 60, 2).character(':').digits(second % 60, 2);
  }

  /** Up to 15 bytes in two stores, with their number in the top byte of {@code high}. */
  public TextBuffer packed(long low, long high) {
    LONGS.set(bytes, length, low);
    LONGS.set(bytes, length + Long.BYTES, high);
    length += (int) (high >>> 56);
    return this;
  }

  /** Adds spaces at the end, or else inside the tag that ends the text. */
  void padTo(int total, boolean insideTag) {
    if (total < length) {
      throw new IllegalStateException("a block of " + length + " bytes has room for " + total);
    }
    int kept = !insideTag ? 0 : bytes[length - 2] == '/' ? 2 : 1;
    if (bytes.length < total) {
      bytes = Arrays.copyOf(bytes, total + MAX_ITEM_BYTES);
    }
    System.arraycopy(bytes, length - kept, bytes, total - kept, kept);
    Arrays.fill(bytes, length - kept, total - kept, (byte) ' ');
    length = total;
  }

  void dropLastByte() {
    length--;
  }
}
