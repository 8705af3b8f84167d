package io.spinecut.tree.format.v3;

import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.ByteWriter;
import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.bits.Planes;

/**
 * Describes a stored limb. That is the set of the column's numbers that hold it, and then their
 * values less the minimum, as planes.
 */
public record LimbHeader(int holders, int scale, long minimum, long maximum) {
  static final int BYTES = 16;

  /** One of several limbs, whose values fit in ints. */
  public void write(ByteWriter out) {
    out.writeInt(holders);
    out.writeInt(scale);
    out.writeInt(Math.toIntExact(minimum));
    out.writeInt(Math.toIntExact(maximum));
  }

  static LimbHeader read(byte[] bytes, int at) {
    return new LimbHeader(
        Bytes.getInt(bytes, at),
        Bytes.getInt(bytes, at + 4),
        Bytes.getInt(bytes, at + 8),
        Bytes.getInt(bytes, at + 12));
  }

  public int bits() {
    return Planes.bitsFor(maximum - minimum);
  }

  /**
   * How many values the planes have. If most rows are holders then every row has one, so that masks
   * needn't be moved.
   */
  public int places(int rows) {
    return 4L * holders >= 3L * rows ? rows : holders;
  }

  int bytes(int numbers, int rows) {
    return RowSets.bytes(holders, numbers) + 8 * Bits.words(places(rows)) * bits();
  }
}
