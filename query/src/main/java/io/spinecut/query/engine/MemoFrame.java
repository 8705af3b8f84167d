package io.spinecut.query.engine;

import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.plan.Arguments;
import io.spinecut.query.plan.Filter;
import io.spinecut.query.plan.Frame;
import io.spinecut.query.plan.Operator;
import io.spinecut.query.plan.Parts;
import io.spinecut.query.plan.Support;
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
  private final Guesses guesses;
  private final Scratch scratch;
  private final @Nullable Object[] columns;
  private final @Nullable Answered[] answered;
  private final byte[] ruledOut;
  private final byte[] never;
  private final IntPredicate isRuledOut = this::isRuledOut;
  private final IntPredicate isNever = this::isNever;

  /** Whether any column or answer is remembered. A tile that is skipped leaves none. */
  private boolean evaluated;

  MemoFrame(Graph graph, Guesses guesses, Scratch scratch) {
    this.graph = graph;
    this.relevance = graph.relevance();
    this.guesses = guesses;
    this.scratch = scratch;
    this.columns = new Object[graph.size() * guesses.worlds()];
    this.answered = new Answered[columns.length];
    this.ruledOut = new byte[columns.length];
    this.never = new byte[graph.size()];
  }

  /** The values that the guessed bits have. */
  abstract int world();

  /** The classes of {@link Relevance} that the rows may be in. */
  abstract long classes();

  /** Forgets all that depends on the rows. */
  final void forget() {
    if (evaluated) {
      Arrays.fill(columns, null);
      Arrays.fill(answered, null);
      evaluated = false;
    }
    Arrays.fill(ruledOut, UNKNOWN);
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
    int dependence = guesses.dependence(id);
    return dependence == 0 ? id : id + graph.size() * (world() & dependence);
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
      evaluated = true;
    }
    return (C) column;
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
          isNever(id) || followsFromInputs(id, isRuledOut) || rulesItselfOut(graph.operator(id));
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
      boolean empty = followsFromInputs(id, isNever) || graph.operator(id).isNever(this);
      never[id] = empty ? EMPTY : POSSIBLE;
    }
    return never[id] == EMPTY;
  }

  /** Whether an operator's support shows it to be empty, given which inputs are. */
  final boolean followsFromInputs(int id, IntPredicate isEmpty) {
    int[] inputs = relevance.guards(id);
    Support support = relevance.support(id);
    if (support instanceof Support.Choice) {
      return isEmpty.test(inputs[2]) && (isEmpty.test(inputs[0]) || isEmpty.test(inputs[1]));
    }
    // The later operand of "and" tends to be the more selective.
    boolean needsAll = support instanceof Support.Either;
    for (int at = inputs.length - 1; at >= 0; at--) {
      if (isEmpty.test(inputs[at]) != needsAll) {
        return !needsAll;
      }
    }
    return needsAll;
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
      filter.retain(this, rows);
      answered[slot(id)] = new Answered(asked, scratch.copy(rows));
      evaluated = true;
      return;
    }
    long[] fresh = scratch.andNot(rows, before.asked);
    if (!scratch.isEmpty(fresh)) {
      Bits.or(before.asked, fresh, before.asked, scratch.rows());
      filter.retain(this, fresh);
      Bits.or(before.passed, fresh, before.passed, scratch.rows());
    }
    Bits.and(rows, before.passed, rows, scratch.rows());
  }
}
