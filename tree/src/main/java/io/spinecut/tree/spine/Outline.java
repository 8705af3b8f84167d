package io.spinecut.tree.spine;

import io.spinecut.tree.Lineage;
import io.spinecut.tree.Rim;
import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.ByteWriter;

/**
 * How one tile or piece looks from the rest of the document.
 *
 * @param spine the nodes above its hole
 */
public record Outline(Rim rim, Lineage spine) {
  public static final Outline NONE = new Outline(Rim.NONE, Lineage.NONE);

  public void write(ByteWriter out) {
    rim.write(out);
    spine.write(out);
  }

  public static Outline read(ByteReader in) {
    return new Outline(Rim.read(in), Lineage.read(in));
  }
}
