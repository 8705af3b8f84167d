package io.spinecut.tree;

import io.spinecut.tree.bits.Bytes;

/** Takes strings in bulk. It keeps none of the bytes that it is shown. */
@FunctionalInterface
public interface StringSink {
  void add(Slice text);

  /** The same for so many strings in one array, given where each starts and how long it is. */
  default void addAll(byte[] text, int[] starts, int[] lengths, int count) {
    Slice value = new Slice();
    for (int at = 0; at < count; at++) {
      add(value.set(text, starts[at], starts[at] + lengths[at]));
    }
  }

  /** The same for a string of under eight bytes, as its {@link Bytes#key}. */
  default void addShort(long key) {
    byte[] bytes = new byte[Long.BYTES];
    Bytes.setLong(bytes, 0, key);
    add(new Slice().set(bytes, 0, Bytes.keyLength(key)));
  }

  /** The same for the digits of some longs, none of which is the least. */
  default void addIntegers(long[] numbers, int count) {
    byte[] room = new byte[Numeral.WHOLE_BYTES];
    Slice digits = new Slice();
    for (int at = 0; at < count; at++) {
      if (numbers[at] >= 0 && numbers[at] < Numeral.SHORT_WHOLE) {
        addShort(Numeral.keyOf(numbers[at]));
      } else {
        add(Numeral.formatWhole(numbers[at], room, digits));
      }
    }
  }

  /** It may be shown only so many bytes of a longer string, which are eight or more. */
  default int bytesRead() {
    return Integer.MAX_VALUE;
  }
}
