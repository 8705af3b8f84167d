package io.spinecut.tree;

import io.spinecut.tree.bits.Bytes;

/** Takes strings in bulk. It keeps none of the bytes that it is shown. */
@FunctionalInterface
public interface StringSink {
  void add(Slice text);

  /** The same for a string of under eight bytes, as its {@link Bytes#key}. */
  default void addShort(long key) {
    byte[] bytes = new byte[Long.BYTES];
    Bytes.setLong(bytes, 0, key);
    add(new Slice().set(bytes, 0, Bytes.keyLength(key)));
  }
}
