package io.spinecut.query.engine;

import static java.util.Objects.requireNonNull;

import io.spinecut.query.kernel.Axis;
import io.spinecut.query.kernel.Runs;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.kernel.Shape;
import io.spinecut.query.physical.Boundary;
import io.spinecut.query.physical.FarSighted.Sight;
import io.spinecut.query.physical.FollowsPaths;
import io.spinecut.query.physical.Homomorphism;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Origin;
import io.spinecut.query.physical.PathFrame;
import io.spinecut.query.physical.Sink;
import io.spinecut.query.physical.Support;
import io.spinecut.tree.Extent;
import io.spinecut.tree.LabelTest;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Tile;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One path of the tile in hand. Its nodes count as rows, as they do in the unfolded view. */
final class OnePathFrame extends MemoFrame implements PathFrame {
  private static final LabelTest ANY_NODE = LabelTest.of(NodeKind.ELEMENT, NodeKind.DOCUMENT);

  /** A list of just this frame. */
  final List<PathFrame> alone = List.of(this);

  /** The operators that {@link Paths#serve} has come to here. */
  final BitSet visited = new BitSet();

  private final TileFrame whole;
  private final Paths paths;
  private int path;
  private boolean repeats;
  private long classes;
  private @Nullable Tile nodes;
  private @Nullable OnePathFrame parent;
  private long @Nullable [] real;
  private @Nullable Runs runs;
  private @Nullable Shape shape;
  private Origin origin = new Origin(0, 0, 0);

  OnePathFrame(TileFrame whole, Paths paths, Guesses guesses) {
    super(whole.graph, guesses, whole.scratch(), whole.never);
    this.whole = whole;
    this.paths = paths;
  }

  void open(int number, long itsClass, @Nullable OnePathFrame above) {
    path = number;
    classes = itsClass;
    parent = above;
    nodes = isRest() ? whole.tile().unfolded() : paths.stored().nodes(number);
    repeats = isRest() || paths.stored().repeats(number);
    real = null;
    runs = null;
    shape = null;
    Origin top = whole.origin();
    origin = above == null ? top : new Origin(top.start(), top.skipped(), above.origin.depth() + 1);
    visited.clear();
    moveTo(
        above == null || repeats()
            ? whole.scratch().other(isRest() ? 1 : nodes.rows())
            : above.scratch());
  }

  @Override
  public boolean isRest() {
    return path >= paths.stored().size();
  }

  @Override
  int world() {
    return whole.world();
  }

  @Override
  long classes() {
    return classes;
  }

  @Override
  boolean rulesItselfOut(Operator<?> operator) {
    boolean isLocal =
        isRest()
            ? operator.support() instanceof Support.Labelled
            : Sight.of(operator) == Sight.OWN_ROW;
    return (isLocal
            || operator.scope() == Operator.Scope.CONSTANT
            || operator instanceof FollowsPaths)
        && super.rulesItselfOut(operator);
  }

  @Override
  public @Nullable PathFrame parent() {
    return parent;
  }

  @Override
  public boolean repeats() {
    return repeats;
  }

  @Override
  public Runs runs() {
    if (runs == null) {
      Scratch above = requireNonNull(parent).scratch();
      long[] holders = above.mask();
      long[] firsts = scratch().mask();
      paths.stored().runs(path, holders, firsts);
      runs = new Runs(above, holders, scratch(), firsts);
    }
    return runs;
  }

  @Override
  public List<PathFrame> seen(Axis axis, Operator<?> operator) {
    if (axis == Axis.PARENT && !isRest()) {
      return parent == null || parent.isRuledOut(operator) ? List.of() : parent.alone;
    }
    return paths.seen(path, axis, graph.id(operator));
  }

  @Override
  public boolean mayBeOffPaths(Operator<?> operator) {
    return paths.mayBeOff(graph.id(operator));
  }

  @Override
  public boolean isAbsent(Operator<?> operator) {
    return !mayBeOffPaths(operator) && paths.having(graph.id(operator)).isEmpty();
  }

  @Override
  public long[] real() {
    if (real == null && (parent == null || repeats())) {
      real = scratch().all();
    } else if (real == null) {
      real = scratch().mask();
      tile().select(ANY_NODE, real);
    }
    return real;
  }

  @Override
  public Tile tile() {
    return requireNonNull(nodes);
  }

  @Override
  public Shape shape() {
    if (shape == null) {
      shape = new Shape(tile(), scratch());
    }
    return shape;
  }

  @Override
  public Origin origin() {
    return origin;
  }

  @Override
  public long[] runStarts() {
    return whole.runStarts();
  }

  @Override
  public Extent extent() {
    return whole.extent();
  }

  @Override
  public <S> Boundary<S> boundary(Homomorphism<S, ?> homomorphism) {
    return whole.boundary(homomorphism);
  }

  @Override
  public <S> S summary(Homomorphism<S, ?> homomorphism) {
    return whole.summary(homomorphism);
  }

  @Override
  public <R> R result(Sink<R> sink) {
    return whole.result(sink);
  }
}
