package io.spinecut.query.engine;

import static java.util.Objects.requireNonNull;

import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.kernel.Shape;
import io.spinecut.query.plan.Boundary;
import io.spinecut.query.plan.Homomorphism;
import io.spinecut.query.plan.Origin;
import io.spinecut.query.plan.Sink;
import io.spinecut.tree.Extent;
import io.spinecut.tree.Piece;
import io.spinecut.tree.Tile;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** A worker's frame, which visits the tiles of one piece. */
final class TileFrame extends MemoFrame {
  private final Guesses guesses;
  private final boolean expanded;
  private final @Nullable Object[] results;
  private final Piece piece;
  private final Origin[] origins;
  private final Map<Integer, IntFunction<Boundary<Object>>> boundaries = new HashMap<>();
  private int part;
  private @Nullable Tile tile;
  private @Nullable Shape shape;

  TileFrame(
      Plan plan,
      Pass pass,
      @Nullable Object[] results,
      Scratch scratch,
      Piece piece,
      Origin origin) {
    super(plan.graph(), pass.guesses(), scratch);
    this.guesses = pass.guesses();
    this.expanded = plan.isExpanded();
    this.results = results;
    this.piece = piece;
    this.origins = Solver.origins(piece.skeleton(), origin);
  }

  /** Supplies a scan's boundary for each tile. */
  void learn(int scan, IntFunction<Boundary<Object>> byPart) {
    boundaries.put(scan, byPart);
  }

  void open(int part) {
    Tile opened = expanded ? piece.tile(part).expanded() : piece.tile(part);
    reset(opened.rows());
    this.part = part;
    this.tile = opened;
    this.shape = new Shape(opened, scratch());
  }

  void enter(int world) {
    this.world = world;
  }

  @Override
  public long[] real() {
    return shape().real();
  }

  @Override
  public Tile tile() {
    return requireNonNull(tile);
  }

  @Override
  public Shape shape() {
    return requireNonNull(shape);
  }

  @Override
  public Origin origin() {
    return origins[part];
  }

  @Override
  public Extent extent() {
    return piece.skeleton().extent(part);
  }

  @Override
  @SuppressWarnings("unchecked")
  public <S> Boundary<S> boundary(Homomorphism<S, ?> homomorphism) {
    int id = graph.id(homomorphism);
    return (Boundary<S>)
        (guesses.covers(id)
            ? guesses.boundary(id, world)
            : requireNonNull(boundaries.get(id)).apply(part));
  }

  @Override
  @SuppressWarnings("unchecked")
  public <R> R result(Sink<R> sink) {
    return (R) requireNonNull(results[graph.id(sink)]);
  }
}
