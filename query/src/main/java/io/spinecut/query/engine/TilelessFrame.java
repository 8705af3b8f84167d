package io.spinecut.query.engine;

import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.kernel.Shape;
import io.spinecut.query.physical.Boundary;
import io.spinecut.query.physical.Homomorphism;
import io.spinecut.query.physical.Origin;
import io.spinecut.tree.Extent;
import io.spinecut.tree.Tile;

/** A frame whose rows aren't nodes, so that only operators that work row by row can use it. */
abstract class TilelessFrame extends MemoFrame {

  TilelessFrame(Graph graph, Scratch scratch, int rows) {
    super(graph, Guesses.none(graph), scratch);
    scratch().reset(rows);
  }

  @Override
  final int world() {
    return 0;
  }

  @Override
  final long classes() {
    return Relevance.ROWS;
  }

  @Override
  public final long[] real() {
    return scratch().all();
  }

  @Override
  public final Tile tile() {
    throw noTile();
  }

  @Override
  public final Shape shape() {
    throw noTile();
  }

  @Override
  public final Extent extent() {
    throw noTile();
  }

  @Override
  public final Origin origin() {
    throw noTile();
  }

  @Override
  public final <S> Boundary<S> boundary(Homomorphism<S, ?> homomorphism) {
    throw noTile();
  }

  private static IllegalStateException noTile() {
    return new IllegalStateException("an operator on the document's rows was used outside a sink");
  }
}
