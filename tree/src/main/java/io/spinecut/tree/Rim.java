package io.spinecut.tree;

import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.ByteWriter;

/**
 * The labels at which some parts touch the rest of the document. A scan that involves none of them
 * stays within each part, and so needs no summaries.
 *
 * @param roots of the nodes that have no parent in their part
 * @param spines of the nodes that lie above a part's hole
 */
public record Rim(LabelSet roots, LabelSet spines) {
  public static final Rim NONE = new Rim(LabelSet.NONE, LabelSet.NONE);
  public static final Rim UNKNOWN = new Rim(LabelSet.ALL, LabelSet.ALL);

  public Rim or(Rim other) {
    return new Rim(roots.or(other.roots), spines.or(other.spines));
  }

  public void write(ByteWriter out) {
    roots.write(out);
    spines.write(out);
  }

  public static Rim read(ByteReader in) {
    return new Rim(LabelSet.read(in), LabelSet.read(in));
  }
}
