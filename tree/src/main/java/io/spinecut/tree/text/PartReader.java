package io.spinecut.tree.text;

import io.spinecut.tree.bits.Scratch;

/** Reads what a {@link PartWriter} took. */
@FunctionalInterface
public interface PartReader {
  /** Each part is followed by so many bytes, which its length leaves out. */
  int CHECKSUM_BYTES = Integer.BYTES;

  /** An array from the pool that starts with the part, which has been checked. */
  byte[] read(int offset, int length, Scratch.Pool pool);
}
