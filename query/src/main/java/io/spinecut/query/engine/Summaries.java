package io.spinecut.query.engine;

import io.spinecut.query.physical.Homomorphism;
import io.spinecut.tree.Skeleton;
import java.util.Arrays;
import java.util.BitSet;

/**
 * One scan's summaries of the tiles of a piece, which tasks may share and so never change.
 *
 * @param made the tiles that were summarized. The others' are blank
 */
@SuppressWarnings("ArrayRecordComponent")
record Summaries(Object[] byPart, BitSet made) {
  static Summaries blank(Skeleton skeleton, Homomorphism<Object, ?> scan) {
    Object[] blanks = new Object[skeleton.size()];
    Arrays.setAll(blanks, part -> Solver.blank(skeleton, scan, part));
    return new Summaries(blanks, Demand.NONE);
  }

  boolean cover(BitSet parts) {
    BitSet missing = (BitSet) parts.clone();
    missing.andNot(made);
    return missing.isEmpty();
  }

  /** These and some more, given all of them by part. */
  Summaries with(BitSet more, Object[] all) {
    BitSet both = (BitSet) made.clone();
    both.or(more);
    return new Summaries(all, both);
  }
}
