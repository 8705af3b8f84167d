package io.spinecut.query.engine;

import io.spinecut.query.physical.Homomorphism;
import io.spinecut.tree.Skeleton;
import java.util.Arrays;

/** Composes the summaries of a skeleton's parts as they come, in reverse preorder. */
final class Ascent {
  private final Skeleton skeleton;
  private final Homomorphism<Object, ?> scan;
  private final Object inHole;

  /** By part plus one, with the top level at 0. */
  private final Object[] fillings;

  /** {@code inHole} is the summary of what fills the skeleton's own hole. */
  Ascent(Skeleton skeleton, Homomorphism<Object, ?> scan, Object inHole) {
    this.skeleton = skeleton;
    this.scan = scan;
    this.inHole = inHole;
    fillings = new Object[skeleton.size() + 1];
    Arrays.fill(fillings, scan.empty());
  }

  /** Returns the summary of the part with its hole filled. The hole's own part needs no summary. */
  Object add(int part, Object[] summaries) {
    Object whole = part == skeleton.hole() ? inHole : scan.nest(summaries[part], inside(part));
    int parent = skeleton.parent(part);
    fillings[parent + 1] = scan.beside(whole, inside(parent));
    return whole;
  }

  /** The summary of the parts added so far in a part's hole, or for -1 at the top level. */
  Object inside(int part) {
    return fillings[part + 1];
  }
}
