package io.spinecut.query.engine;

import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.physical.Arguments;
import io.spinecut.query.physical.Filter;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Homomorphism;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Parts;
import io.spinecut.query.physical.Support;
import io.spinecut.tree.LabelTest;
import io.spinecut.tree.bits.Bits;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Evaluates operators on demand and remembers them, apart for the worlds that they tell apart. */
abstract class MemoFrame implements Frame {
  private static final byte UNKNOWN = 0;
  private static final byte EMPTY = 1;
  private static final byte POSSIBLE = 2;

  /** The rows that a filter has been asked about, and those of them that passed. */
  private record Answered(long[] asked, long[] passed) {}

  final Graph graph;
  final Relevance relevance;
  private final Guards guards;
  private final Guesses guesses;
  private final boolean hasWorlds;
  private final IntPredicate rulesOut = this::isRuledOut;
  private Scratch scratch;
  private @Nullable Object[] columns;
  private @Nullable Answered[] answered;
  private final byte[] ruledOut;

  /** The same on all rows, so the frames of a pass share it. Threads write the same values. */
  final byte[] never;

  /** Whether any column or answer is remembered. A tile that is skipped leaves none. */
  private boolean evaluated;

  MemoFrame(Graph graph, Guesses guesses, Scratch scratch) {
    this(graph, guesses, scratch, new byte[graph.size()]);
  }

  MemoFrame(Graph graph, Guesses guesses, Scratch scratch, byte[] never) {
    this.graph = graph;
    this.relevance = graph.relevance();
    this.guesses = guesses;
    this.scratch = scratch;
    this.columns = new Object[graph.size() * guesses.worlds()];
    this.answered = new Answered[columns.length];
    this.ruledOut = new byte[columns.length];
    this.never = never;
    this.guards = graph.guards();
    this.hasWorlds = guesses.worlds() > 1;
  }

  /** The values that the guessed bits have. */
  abstract int world();

  /** The classes of {@link Relevance} that the rows may be in. */
  abstract long classes();

  /** Forgets all that depends on the rows. */
  final void forget() {
    forgetColumns();
    Arrays.fill(ruledOut, UNKNOWN);
  }

  /** The same, for rows that have another scratch. */
  final void moveTo(Scratch other) {
    forget();
    scratch = other;
  }

  /** Keeps only what is ruled out, which holds for any part of the rows. */
  final void forgetColumns() {
    if (evaluated) {
      columns = new Object[columns.length];
      answered = new Answered[columns.length];
      evaluated = false;
    }
  }

  @Override
  public final Scratch scratch() {
    return scratch;
  }

  @Override
  public final Arguments arguments() {
    return graph.arguments();
  }

  private int slot(int id) {
    return hasWorlds ? id + never.length * (world() & guesses.dependence(id)) : id;
  }

  @Override
  @SuppressWarnings("unchecked")
  public final <C> C get(Operator<C> operator) {
    return (C) get(graph.id(operator));
  }

  private Object get(int id) {
    int slot = slot(id);
    Object column = columns[slot];
    if (column == null) {
      column = evaluate(id);
      columns[slot] = column;
      evaluated = true;
    }
    return column;
  }

  Object evaluate(int id) {
    return graph.operator(id).evaluate(this);
  }

  final <C> void remember(Operator<C> operator, C column) {
    columns[slot(graph.id(operator))] = column;
    evaluated = true;
  }

  @Override
  public final Frame rowsOf(Operator<?> operator) {
    return operator.scope() == Operator.Scope.PARTS ? partsOf(Parts.under(operator)) : this;
  }

  private <V> Frame partsOf(Parts<V> parts) {
    return new PartFrame(graph, parts, get(parts));
  }

  @Override
  public final boolean isRuledOut(Operator<?> operator) {
    return isRuledOut(graph.id(operator));
  }

  final boolean isRuledOut(int id) {
    if ((relevance.present(id) & classes()) == 0) {
      return true;
    }
    int slot = slot(id);
    if (ruledOut[slot] == UNKNOWN) {
      boolean empty =
          isNever(id)
              || guards.presences[id].isEmpty(rulesOut)
              || (guards.asks[id] && rulesItselfOut(graph.operator(id)));
      ruledOut[slot] = empty ? EMPTY : POSSIBLE;
    }
    return ruledOut[slot] == EMPTY;
  }

  boolean rulesItselfOut(Operator<?> operator) {
    return operator.isRuledOut(this);
  }

  @Override
  public final boolean isNever(Operator<?> operator) {
    return isNever(graph.id(operator));
  }

  private boolean isNever(int id) {
    if (never[id] == UNKNOWN) {
      boolean empty =
          relevance.presence(id).isEmpty(this::isNever) || graph.operator(id).isNever(this);
      never[id] = empty ? EMPTY : POSSIBLE;
    }
    return never[id] == EMPTY;
  }

  @Override
  public final void retain(Operator<long[]> mask, long[] rows) {
    retain(graph.id(mask), rows);
  }

  private void retain(int id, long[] rows) {
    if (scratch.isEmpty(rows)) {
      return;
    }
    if (isRuledOut(id)) {
      Bits.clearAll(rows, scratch.rows());
    } else if (!(graph.operator(id) instanceof Filter filter)) {
      if (!(relevance.support(id) instanceof Support.Labelled(LabelTest test)
          && areKnownToPass(test, rows))) {
        Bits.and(rows, (long[]) get(id), rows, scratch.rows());
      }
    } else if (guards.isAskedOnce[id] && !hasWorlds) {
      apply(id, filter, rows);
    } else {
      answer(id, filter, rows);
    }
  }

  /** Whether some rows are known to pass a test on labels without a look at theirs. */
  boolean areKnownToPass(LabelTest test, long[] rows) {
    return false;
  }

  /** Applies a filter to those of the rows that it hasn't been asked about. */
  private void answer(int id, Filter filter, long[] rows) {
    Answered before = answered[slot(id)];
    if (before == null) {
      long[] asked = scratch.copy(rows);
      apply(id, filter, rows);
      answered[slot(id)] = new Answered(asked, scratch.copy(rows));
      evaluated = true;
      return;
    }
    long[] fresh = scratch.andNot(rows, before.asked);
    if (!scratch.isEmpty(fresh)) {
      Bits.or(before.asked, fresh, before.asked, scratch.rows());
      apply(id, filter, fresh);
      Bits.or(before.passed, fresh, before.passed, scratch.rows());
    }
    scratch.release(fresh);
    Bits.and(rows, before.passed, rows, scratch.rows());
  }

  private void apply(int id, Filter filter, long[] rows) {
    if (guards.conjuncts[id] instanceof int[] conjuncts) {
      retainAll(conjuncts, rows);
    } else if (guards.alternatives[id] instanceof int[] alternatives) {
      retainEither(alternatives[0], alternatives[1], rows);
    } else {
      filter.retain(this, rows);
    }
  }

  /** What a boundary alone decides goes first: it costs little, and may leave only the roots. */
  private void retainAll(int[] conjuncts, long[] rows) {
    for (int id : conjuncts) {
      if (comesFromBoundary(id)) {
        retain(id, rows);
      }
    }
    for (int id : conjuncts) {
      if (!comesFromBoundary(id)) {
        retain(id, rows);
      }
    }
  }

  private boolean comesFromBoundary(int id) {
    return guards.alternatives[id] instanceof int[] alternatives
        && graph.operator(alternatives[0]) instanceof Homomorphism.TwoValued
        && isRuledOut(alternatives[1]);
  }

  private void retainEither(int left, int right, long[] rows) {
    if (isRuledOut(left) || isRuledOut(right)) {
      retain(isRuledOut(left) ? right : left, rows);
      return;
    }
    long[] first = scratch.copy(rows);
    retain(left, first);
    Bits.andNot(rows, first, rows, scratch.rows());
    retain(right, rows);
    Bits.or(rows, first, rows, scratch.rows());
    scratch.release(first);
  }
}
