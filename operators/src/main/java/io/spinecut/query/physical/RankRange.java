package io.spinecut.query.physical;

/**
 * Implemented by a mask that is empty wherever no marked row has a rank in some range, as those of
 * a page do. Summaries alone tell where that is, so the engine can leave out the rest.
 */
public interface RankRange<S> {
  /** The scan that counts the marked rows before each row. */
  Homomorphism<S, ?> ranks();

  /** Whether a piece or a tile has a row in the range. */
  boolean overlaps(Boundary<S> boundary, S summary);

  /** How many of a part's marked rows come before its hole. */
  long beforeHole(S summary);

  /** The first rank past the range. */
  long end();
}
