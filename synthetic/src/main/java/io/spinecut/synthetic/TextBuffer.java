package io.spinecut.synthetic;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** The text of one block. Short strings are packed in a {@code long} and written in one store. */
final class TextBuffer {
  /** No item's opening or closing text is longer. */
  private static final int MAX_ITEM_BYTES = 1024;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private byte[] bytes = new byte[4 * MAX_ITEM_BYTES];
  private int length;

  /** Packs up to 7 bytes of UTF-8, with their number in the top byte. */
  static long pack(String text) {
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
  TextBuffer reserve() {
    if (bytes.length - length < MAX_ITEM_BYTES) {
      bytes = Arrays.copyOf(bytes, 2 * bytes.length);
    }
    return this;
  }

  TextBuffer packed(long text) {
    LONGS.set(bytes, length, text);
    length += (int) (text >>> 56);
    return this;
  }

  @SuppressWarnings("deprecation") // The one method that copies ASCII without allocating.
  TextBuffer ascii(String text) {
    text.getBytes(0, text.length(), bytes, length);
    length += text.length();
    return this;
  }

  TextBuffer character(int ascii) {
    bytes[length++] = (byte) ascii;
    return this;
  }

  TextBuffer natural(long value) {
    int digits = 1;
    for (long rest = value; rest >= 10; rest /= 10) {
      digits++;
    }
    long rest = value;
    for (int i = digits - 1; i >= 0; i--, rest /= 10) {
      bytes[length + i] = (byte) ('0' + rest % 10);
    }
    length += digits;
    return this;
  }

  TextBuffer hundredths(int value) {
    return natural(value / 100)
        .character('.')
        .character('0' + value / 10 % 10)
        .character('0' + value % 10);
  }

  void dropLastByte() {
    length--;
  }
}
