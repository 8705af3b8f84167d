package io.spinecut.query.engine;

import static java.util.Objects.requireNonNull;

import io.spinecut.query.kernel.Shape;
import io.spinecut.query.physical.Boundary;
import io.spinecut.query.physical.FarSighted.Sight;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Homomorphism;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Origin;
import io.spinecut.query.physical.Sink;
import io.spinecut.tree.Extent;
import io.spinecut.tree.LabelTest;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Tile;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One field of a tile, each on the row of its parent. Columns pass to and fro as they are. */
final class FieldFrame extends MemoFrame {
  private static final LabelTest ANY_FIELD = LabelTest.of(NodeKind.ELEMENT);

  /** A list of just this frame. */
  final List<Frame> alone = List.of(this);

  private final TileFrame owner;
  private @Nullable Tile field;
  private long classes;
  private long @Nullable [] real;

  /** For each field, in document order: its rank in the high half, and its row in the low. */
  private long @Nullable [] byRank;

  FieldFrame(TileFrame owner, Guesses guesses) {
    super(owner.graph, guesses, owner.scratch(), owner.never);
    this.owner = owner;
  }

  void open(Tile next, long itsClass) {
    forget();
    classes = itsClass;
    narrow(next);
  }

  /** Moves on to a view of some of the same fields. */
  void narrow(Tile view) {
    forgetColumns();
    field = view;
    real = null;
    byRank = null;
  }

  @Override
  int world() {
    return owner.world();
  }

  @Override
  long classes() {
    return classes;
  }

  /** Of folded text only the parents are known, so only what lies above it can rule it out. */
  @Override
  boolean rulesItselfOut(Operator<?> operator) {
    return (classes != Relevance.FOLDED_TEXT || Sight.of(operator) == Sight.ROWS_ABOVE)
        && super.rulesItselfOut(operator);
  }

  @Override
  public Frame owner() {
    return owner;
  }

  @Override
  public long[] real() {
    if (real == null) {
      real = scratch().mask();
      tile().select(ANY_FIELD, real);
    }
    return real;
  }

  /** The test isn't ruled out, so it is for this name or any. */
  @Override
  boolean areKnownToPass(LabelTest test, long[] rows) {
    return real != null
        && test.passesEveryType()
        && test.refinement() == null
        && scratch().isWithin(rows, real);
  }

  @Override
  public int fieldAt(long position) {
    long offset = position - origin().start();
    long rank = offset < extent().before() ? offset : offset - origin().skipped();
    long[] sorted = byRank();
    int found = Arrays.binarySearch(sorted, rank << 32);
    int at = found < 0 ? ~found : found;
    return at < sorted.length && sorted[at] >>> 32 == rank ? (int) sorted[at] : -1;
  }

  private long[] byRank() {
    if (byRank == null) {
      long[] ranks = scratch().longs();
      tile().ranks(ranks);
      byRank = new long[scratch().count(real())];
      for (int at = 0, row = -1; at < byRank.length; at++) {
        row = scratch().next(real(), row + 1);
        byRank[at] = ranks[row] << 32 | row;
      }
      Arrays.sort(byRank);
    }
    return byRank;
  }

  @Override
  public Tile tile() {
    return requireNonNull(field);
  }

  @Override
  public Shape shape() {
    throw new IllegalStateException("an operator that needs rows was evaluated on a field");
  }

  @Override
  public Origin origin() {
    return owner.origin();
  }

  @Override
  public Extent extent() {
    return owner.extent();
  }

  @Override
  public <S> Boundary<S> boundary(Homomorphism<S, ?> homomorphism) {
    return owner.boundary(homomorphism);
  }

  @Override
  public <R> R result(Sink<R> sink) {
    return owner.result(sink);
  }
}
