package io.spinecut.query.plan;

import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.kernel.Shape;
import io.spinecut.tree.Extent;
import io.spinecut.tree.Tile;

/**
 * The rows in hand: a tile or its rows' parts on a worker, or in the driver the groups or the
 * single row of the final expression. Only operators of the document's scope may ask for the tile,
 * shape, origin or a boundary.
 */
public interface Frame {
  Scratch scratch();

  /** An operator's column, evaluated at most once. The caller must not change it. */
  <C> C get(Operator<C> operator);

  /** Clears from {@code rows} those that aren't in the mask, evaluating as little as it can. */
  void retain(Operator<long[]> mask, long[] rows);

  /** Whether a mask is known at little cost to be empty here. */
  boolean isRuledOut(Operator<long[]> mask);

  /** Whether it is known to be empty everywhere. */
  boolean isNever(Operator<long[]> mask);

  /** Those of {@code rows} that are in the mask, as a new array. */
  default long[] among(long[] rows, Operator<long[]> mask) {
    long[] kept = scratch().copy(rows);
    retain(mask, kept);
    return kept;
  }

  /** The frame of an operator's rows: this one, unless they are the {@link Parts} of its rows. */
  Frame rowsOf(Operator<?> operator);

  /** Every row but the hole. */
  long[] real();

  Tile tile();

  Shape shape();

  Origin origin();

  /** How many nodes the tile has on each side of its hole. */
  Extent extent();

  <S> Boundary<S> boundary(Homomorphism<S, ?> homomorphism);

  /** What a sink made of the whole document in an earlier pass. */
  <R> R result(Sink<R> sink);
}
