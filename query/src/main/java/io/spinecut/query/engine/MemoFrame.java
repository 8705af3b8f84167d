package io.spinecut.query.engine;

import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.plan.Filter;
import io.spinecut.query.plan.Frame;
import io.spinecut.query.plan.Operator;
import io.spinecut.query.plan.Parts;
import io.spinecut.tree.bits.Bits;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Evaluates operators on demand and remembers them, apart for the worlds that they tell apart. */
abstract class MemoFrame implements Frame {
  /** The rows that a filter has been asked about, and those of them that passed. */
  private record Answered(long[] asked, long[] passed) {}

  final Graph graph;
  private final Guesses guesses;
  private final Scratch scratch;
  private final @Nullable Object[] columns;
  private final @Nullable Answered[] answered;
  private final @Nullable Boolean[] ruledOut;
  private final @Nullable Boolean[] never;
  int world;

  MemoFrame(Graph graph, Guesses guesses, Scratch scratch) {
    this.graph = graph;
    this.guesses = guesses;
    this.scratch = scratch;
    this.columns = new Object[graph.size() * guesses.worlds()];
    this.answered = new Answered[columns.length];
    this.ruledOut = new Boolean[columns.length];
    this.never = new Boolean[graph.size()];
  }

  /** Forgets everything, and moves on to this many other rows. */
  final void reset(int rows) {
    scratch.reset(rows);
    Arrays.fill(columns, null);
    Arrays.fill(answered, null);
    Arrays.fill(ruledOut, null);
  }

  @Override
  public final Scratch scratch() {
    return scratch;
  }

  private int slot(int id) {
    return id * guesses.worlds() + (world & guesses.dependence(id));
  }

  @Override
  @SuppressWarnings("unchecked")
  public final <C> C get(Operator<C> operator) {
    int id = graph.id(operator);
    int slot = slot(id);
    Object column = columns[slot];
    if (column == null) {
      column = graph.operator(id).evaluate(this);
      columns[slot] = column;
    }
    return (C) column;
  }

  final <C> void remember(Operator<C> operator, C column) {
    columns[slot(graph.id(operator))] = column;
  }

  @Override
  public final Frame rowsOf(Operator<?> operator) {
    return operator.scope() == Operator.Scope.PARTS ? partsOf(Parts.under(operator)) : this;
  }

  private <V> Frame partsOf(Parts<V> parts) {
    return new PartFrame(graph, parts, get(parts));
  }

  @Override
  public final boolean isRuledOut(Operator<long[]> mask) {
    return isRuledOut(graph.id(mask));
  }

  private boolean isRuledOut(int id) {
    Boolean known = ruledOut[slot(id)];
    if (known == null) {
      known = isNever(id) || graph.operator(id).isRuledOut(this);
      ruledOut[slot(id)] = known;
    }
    return known;
  }

  @Override
  public final boolean isNever(Operator<long[]> mask) {
    return isNever(graph.id(mask));
  }

  private boolean isNever(int id) {
    Boolean known = never[id];
    if (known == null) {
      known = graph.operator(id).isNever(this);
      never[id] = known;
    }
    return known;
  }

  @Override
  public final void retain(Operator<long[]> mask, long[] rows) {
    if (scratch.isEmpty(rows)) {
      return;
    }
    int id = graph.id(mask);
    if (isRuledOut(id)) {
      Bits.clearAll(rows, scratch.rows());
      return;
    }
    if (!(graph.operator(id) instanceof Filter filter)) {
      Bits.and(rows, get(mask), rows, scratch.rows());
      return;
    }
    Answered before = answered[slot(id)];
    if (before == null) {
      long[] asked = scratch.copy(rows);
      filter.body().retain(this, rows);
      answered[slot(id)] = new Answered(asked, scratch.copy(rows));
      return;
    }
    long[] fresh = scratch.andNot(rows, before.asked);
    if (!scratch.isEmpty(fresh)) {
      Bits.or(before.asked, fresh, before.asked, scratch.rows());
      filter.body().retain(this, fresh);
      Bits.or(before.passed, fresh, before.passed, scratch.rows());
    }
    Bits.and(rows, before.passed, rows, scratch.rows());
  }
}
