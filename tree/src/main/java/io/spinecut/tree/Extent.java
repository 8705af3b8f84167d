package io.spinecut.tree;

import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.ByteWriter;

/**
 * The size of a piece or a tile, counted in nodes of the data model.
 *
 * @param before nodes that open before the hole; all of them if there is no hole
 * @param after nodes that open after the hole
 * @param levels nodes that are ancestors of the hole
 */
public record Extent(long before, long after, long levels) {
  public void write(ByteWriter out) {
    out.writeVarint(before);
    out.writeVarint(after);
    out.writeVarint(levels);
  }

  public static Extent read(ByteReader in) {
    return new Extent(in.readVarint(), in.readVarint(), in.readVarint());
  }
}
