package io.spinecut.query.engine;

import io.spinecut.query.physical.Homomorphism;
import io.spinecut.tree.Skeleton;
import java.util.BitSet;

/**
 * The parts of a skeleton whose summaries a scan needs, to give some of them their boundaries. Any
 * other may pass for blank.
 *
 * @param outward those that are seen from above or beside them
 * @param inward those that are seen from their holes
 */
record Seen(BitSet outward, BitSet inward) {
  /**
   * @param wanting the parts that want their boundaries, which may include the skeleton's hole
   * @param fromAround whether the whole is seen from above or beside it
   */
  static Seen by(Skeleton skeleton, Homomorphism<?, ?> scan, BitSet wanting, boolean fromAround) {
    Seen seen = new Seen(new BitSet(), new BitSet());
    if (wanting.isEmpty() && !fromAround) {
      return seen;
    }
    if (scan.looksOneLevel()) {
      seen.addNeighbours(skeleton, scan, wanting, fromAround);
    } else if (!scan.looksInside()) {
      seen.addAncestors(skeleton, wanting);
    } else if (!scan.looksOutside()) {
      seen.addDescendants(skeleton, wanting, fromAround);
    } else {
      seen.outward.set(0, skeleton.size());
      seen.inward.set(0, skeleton.size());
    }
    return seen;
  }

  private void addAncestors(Skeleton skeleton, BitSet wanting) {
    for (int part = skeleton.size() - 1; part >= 0; part--) {
      if (skeleton.parent(part) >= 0 && (wanting.get(part) || inward.get(part))) {
        inward.set(skeleton.parent(part));
      }
    }
  }

  private void addDescendants(Skeleton skeleton, BitSet wanting, boolean fromAround) {
    for (int part = 0; part < skeleton.size(); part++) {
      int parent = skeleton.parent(part);
      if (parent < 0 ? fromAround : wanting.get(parent) || outward.get(parent)) {
        outward.set(part);
      }
    }
  }

  /**
   * A <i>family</i> is one node's children. It has the number of the part that has that node, plus
   * one, and the top level is 0. A part's roots are in one family, and its hole is in one.
   */
  private void addNeighbours(
      Skeleton skeleton, Homomorphism<?, ?> scan, BitSet wanting, boolean fromAround) {
    int[] ofHole = new int[skeleton.size() + 1];
    BitSet looked = new BitSet();
    looked.set(0, fromAround);
    for (int part = 0; part < skeleton.size(); part++) {
      int ofRoots = ofHole[skeleton.parent(part) + 1];
      boolean isAboveHole = skeleton.extent(part).levels() > 0;
      ofHole[part + 1] = isAboveHole ? part + 1 : ofRoots;
      if (wanting.get(part) && scan.looksOutside()) {
        looked.set(ofRoots);
      }
      if (wanting.get(part) && scan.looksInside() && isAboveHole) {
        looked.set(part + 1);
      }
    }
    for (int part = 0; part < skeleton.size(); part++) {
      if (scan.looksInside() && looked.get(ofHole[skeleton.parent(part) + 1])) {
        outward.set(part);
      }
      if (scan.looksOutside() && skeleton.hasChildren(part) && looked.get(ofHole[part + 1])) {
        inward.set(part);
      }
    }
  }

  /** Those that are seen at all, as a new set. */
  BitSet parts() {
    BitSet parts = (BitSet) outward.clone();
    parts.or(inward);
    return parts;
  }
}
