package io.spinecut.query.engine;

import static java.util.Objects.requireNonNull;

import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.kernel.Shape;
import io.spinecut.query.physical.Boundary;
import io.spinecut.query.physical.Homomorphism;
import io.spinecut.query.physical.Located;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Origin;
import io.spinecut.query.physical.Sink;
import io.spinecut.tree.Extent;
import io.spinecut.tree.LabelTest;
import io.spinecut.tree.range.IndexedTile;
import io.spinecut.tree.range.NotIndexed;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The driver's frame for some pieces, as the version's index has them. It asks operators what a
 * {@link TileFrame} asks to skip a tile. One that needs more than the index isn't ruled out.
 */
final class IndexFrame extends MemoFrame {
  private final IntFunction<@Nullable Object> results;
  private IntFunction<@Nullable Boundary<Object>> boundaries = _ -> null;
  private @Nullable IndexedTile tile;
  private int document;
  private long depth;

  /** {@code results} gives null for a sink whose result isn't at hand. */
  IndexFrame(Graph graph, IntFunction<@Nullable Object> results, byte[] never) {
    super(graph, Guesses.none(graph), new Scratch(), never);
    this.results = results;
  }

  /**
   * {@code boundaries} gives a scan's boundary if all of the pieces are known to have it. None has
   * its roots above the depth.
   */
  void open(
      int document,
      IndexedTile tile,
      long depth,
      IntFunction<@Nullable Boundary<Object>> boundaries) {
    this.document = document;
    this.tile = tile;
    this.depth = depth;
    this.boundaries = boundaries;
    scratch().reset(1);
    forget();
  }

  /** Whether an operator is known to be empty on all nodes of the pieces. */
  boolean lacks(int id) {
    try {
      return isRuledOut(id);
    } catch (NotIndexed _) {
      return false;
    }
  }

  /** A column that is wanted only on the records and their members has narrower ranges. */
  @Override
  Object evaluate(int id) {
    IndexedTile whole = tile();
    if (graph.inputs(id).isEmpty()
        && graph.confines().deepestWanted(id) <= Math.min(depth + 1, Located.ANY_DEPTH - 1)) {
      tile = whole.nearTop();
    }
    try {
      return super.evaluate(id);
    } finally {
      tile = whole;
    }
  }

  @Override
  boolean rulesItselfOut(Operator<?> operator) {
    try {
      return operator.isRuledOut(this);
    } catch (NotIndexed _) {
      return false;
    }
  }

  @Override
  public int mostChildrenWith(Operator<?> operator) {
    if (isRuledOut(operator)) {
      return 0;
    }
    return areOneField(relevance.present(graph.id(operator))) ? 1 : -1;
  }

  @Override
  public boolean keepsToOneField(Operator<?> scan, Operator<?> input) {
    return areOneField(relevance.wanted(graph.id(scan)) | relevance.present(graph.id(input)));
  }

  private boolean areOneField(long classes) {
    return relevance.soleName(classes) instanceof LabelTest name && tile().areAllFolded(name);
  }

  @Override
  int world() {
    return 0;
  }

  @Override
  long classes() {
    return Relevance.ROWS;
  }

  @Override
  public IndexedTile tile() {
    return requireNonNull(tile);
  }

  @Override
  @SuppressWarnings("unchecked")
  public <S> Boundary<S> boundary(Homomorphism<S, ?> homomorphism) {
    return (Boundary<S>) known(boundaries.apply(graph.id(homomorphism)));
  }

  @Override
  @SuppressWarnings("unchecked")
  public <R> R result(Sink<R> sink) {
    return (R) known(results.apply(graph.id(sink)));
  }

  private static Object known(@Nullable Object value) {
    if (value == null) {
      throw new NotIndexed();
    }
    return value;
  }

  @Override
  public <S> S summary(Homomorphism<S, ?> homomorphism) {
    throw new NotIndexed();
  }

  @Override
  public long[] real() {
    throw new NotIndexed();
  }

  @Override
  public Shape shape() {
    throw new NotIndexed();
  }

  @Override
  public Origin origin() {
    throw new NotIndexed();
  }

  @Override
  public int document() {
    return document;
  }

  @Override
  public Extent extent() {
    throw new NotIndexed();
  }

  @Override
  public long[] runStarts() {
    throw new NotIndexed();
  }
}
