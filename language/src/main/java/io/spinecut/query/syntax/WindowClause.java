package io.spinecut.query.syntax;

import io.spinecut.query.logical.Clause;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Expr.Operator;
import io.spinecut.query.logical.Expr.Relation;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.FreeVariables;
import io.spinecut.query.logical.RangeLoop;
import io.spinecut.query.logical.Source;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * {@code for tumbling window} and {@code for sliding window}, as a loop over the items at which
 * windows start. A window's end is the least position in a {@linkplain RangeLoop range}, and the
 * window is a range too, so nothing after the parser knows of these clauses.
 */
final class WindowClause {
  /** {@code start} or {@code end}, with its variables, each of which may be left out. */
  record Edge(
      @Nullable String item,
      @Nullable String counter,
      @Nullable String previous,
      @Nullable String next,
      Expr condition) {
    List<String> variables() {
      return Stream.of(item, counter, previous, next).filter(Objects::nonNull).toList();
    }

    boolean isAlwaysMet() {
      return condition instanceof Expr.Call(_, String name, var none)
          && name.equals("true")
          && none.isEmpty();
    }
  }

  private final Source source;
  private final int at;
  private final boolean tumbles;
  private final Edge start;
  private final @Nullable Edge end;
  private final Expr.Variable items;
  private int names;

  /** Null unless the end is a number of places after the start. It is empty if there is none. */
  private final @Nullable Expr places;

  /** Holds those places, or else more than any sequence has. */
  private final Expr.Variable distance;

  WindowClause(Source source, int at, boolean tumbles, Edge start, @Nullable Edge end) {
    this.source = source;
    this.at = at;
    this.tumbles = tumbles;
    this.start = start;
    this.end = end;
    this.items = fresh();
    this.distance = fresh();
    this.places = end == null ? null : placesTo(end);
  }

  /**
   * @param only whether a window that meets no end is left out
   */
  List<Clause> clauses(String window, Expr sequence, boolean only) {
    Expr.Variable size = fresh();
    Expr.Variable item = fresh();
    Expr.Variable first = fresh();
    Expr.Variable found = fresh();
    Expr.Variable last = fresh();
    List<Clause> clauses = new ArrayList<>();
    clauses.add(let(items, sequence));
    clauses.add(let(size, call("count", items)));
    Expr endless = number(Integer.MAX_VALUE);
    if (places != null) {
      clauses.add(let(distance, call("sum", places, endless)));
    }
    clauses.add(new Clause.For(at, item.name(), first.name(), items));
    clauses.add(new Clause.Where(at, opens(item, first)));
    clauses.add(let(found, endOf(first, size)));
    if (only) {
      clauses.add(new Clause.Where(at, call("exists", found)));
    }
    clauses.add(let(last, call("sum", found, size)));
    // The range may reach past the sequence, and so needn't wait for its size.
    Expr limit =
        places == null ? call("sum", found, endless) : arithmetic(first, Operator.ADD, distance);
    Expr position = call("position");
    Expr range =
        new Expr.Filter(
            at,
            items,
            new Expr.And(
                at,
                compare(position, Relation.GREATER_OR_EQUAL, first),
                compare(position, Relation.LESS_OR_EQUAL, limit)));
    if (tumbles) {
      clauses.add(new Clause.Let(at, window + RangeVariables.AS_RANGE, range));
    }
    clauses.add(new Clause.Let(at, window, tumbles ? joined(first, last) : range));
    clauses.addAll(bindings(start, item, first));
    if (end != null) {
      clauses.addAll(bindings(end, itemAt(last), last));
    }
    return clauses;
  }

  /** Whether a window starts at an item. A tumbling one doesn't while another is open. */
  private Expr opens(Expr item, Expr position) {
    if (!tumbles || end == null) {
      return meets(start, item, position);
    }
    if (places != null) {
      Expr before = arithmetic(position, Operator.SUBTRACT, number(1));
      Expr length = arithmetic(distance, Operator.ADD, number(1));
      return compare(arithmetic(before, Operator.MODULO, length), Relation.EQUAL, number(0));
    }
    // Any item that meets the end leaves no window open.
    Expr lastEnd = call("sum", nearest(Relation.LESS, position, (it, own) -> meets(end, it, own)));
    Expr lastStart =
        start.isAlwaysMet()
            ? arithmetic(position, Operator.SUBTRACT, number(1))
            : call("sum", nearest(Relation.LESS, position, (it, own) -> meets(start, it, own)));
    return new Expr.And(
        at, compare(lastStart, Relation.LESS_OR_EQUAL, lastEnd), meets(start, item, position));
  }

  /** The position of a window's last item, or nothing if the sequence ends before that is found. */
  private Expr endOf(Expr first, Expr size) {
    if (end == null) {
      return arithmetic(
          nearest(Relation.GREATER, first, this::opens), Operator.SUBTRACT, number(1));
    }
    if (places == null) {
      return nearest(Relation.GREATER_OR_EQUAL, first, (it, own) -> meets(end, it, own));
    }
    Expr last = arithmetic(first, Operator.ADD, distance);
    return onlyIf(compare(last, Relation.LESS_OR_EQUAL, size), last);
  }

  /** A tumbling window as a join, which can list its items, since no item is in two. */
  private Expr joined(Expr first, Expr last) {
    Expr.Variable item = fresh();
    Expr.Variable own = fresh();
    Expr isInside =
        compare(nearest(Relation.LESS_OR_EQUAL, own, this::opens), Relation.EQUAL, first);
    return new Expr.Flwor(
        at,
        List.of(
            new Clause.For(at, item.name(), own.name(), items),
            new Clause.Where(
                at,
                end == null || start.isAlwaysMet()
                    ? isInside
                    : new Expr.And(at, isInside, compare(own, Relation.LESS_OR_EQUAL, last)))),
        item);
  }

  /** Of the positions in a relation to one, the nearest that passes a test with its item. */
  private Expr nearest(Relation relation, Expr position, BinaryOperator<Expr> test) {
    Expr.Variable item = fresh();
    Expr.Variable own = fresh();
    List<Clause> clauses =
        List.of(
            new Clause.For(at, item.name(), own.name(), items),
            new Clause.Where(at, compare(own, relation, position)),
            new Clause.Where(at, test.apply(item, own)));
    boolean looksBack = relation == Relation.LESS || relation == Relation.LESS_OR_EQUAL;
    return call(looksBack ? "max" : "min", new Expr.Flwor(at, clauses, own));
  }

  private Expr meets(Edge edge, Expr item, Expr position) {
    Set<String> used = FreeVariables.of(edge.condition);
    List<Clause> lets =
        bindings(edge, item, position).stream().filter(it -> used.containsAll(it.binds())).toList();
    Expr truth = call("boolean", edge.condition);
    return lets.isEmpty() ? truth : new Expr.Flwor(at, lets, truth);
  }

  private List<Clause> bindings(Edge edge, Expr item, Expr position) {
    List<Clause> lets = new ArrayList<>();
    if (edge.item != null) {
      lets.add(new Clause.Let(at, edge.item, item));
    }
    if (edge.counter != null) {
      lets.add(new Clause.Let(at, edge.counter, position));
    }
    if (edge.previous != null) {
      Expr before = arithmetic(position, Operator.SUBTRACT, number(1));
      lets.add(new Clause.Let(at, edge.previous, itemAt(before)));
    }
    if (edge.next != null) {
      lets.add(
          new Clause.Let(at, edge.next, itemAt(arithmetic(position, Operator.ADD, number(1)))));
    }
    return lets;
  }

  /** Null if the end's condition uses nothing of the start, and a refusal if it uses too much. */
  private @Nullable Expr placesTo(Edge edge) {
    if (Collections.disjoint(FreeVariables.of(edge.condition), start.variables())) {
      return null;
    }
    if (!(edge.condition
        instanceof Expr.Comparison(_, Relation written, _, Expr left, Expr right))) {
      throw unboundedSearch(edge);
    }
    Expr difference = arithmetic(left, Operator.SUBTRACT, right);
    int sign = factor(difference, edge.counter);
    Expr rest = withoutCounters(difference, edge);
    Set<String> used = FreeVariables.of(rest);
    if (Math.abs(sign) != 1
        || factor(difference, start.counter) != -sign
        || !Collections.disjoint(used, start.variables())
        || !Collections.disjoint(used, edge.variables())) {
      throw unboundedSearch(edge);
    }
    if (tumbles && !start.isAlwaysMet()) {
      throw source.error(
          start.condition.position(),
          "UNSUPPORTED",
          "a tumbling window of a fixed size takes only 'when true()' as its start. For one that"
              + " starts on a condition, use a sliding window, which may overlap the one before");
    }
    // The condition is now: the end's position, less the start's, in the relation to this.
    Expr limit = sign > 0 ? new Expr.Negation(at, rest) : rest;
    Expr whole = call("floor", limit);
    Expr least =
        switch (sign > 0 ? written : RangeLoop.converse(written)) {
          case EQUAL -> onlyIf(compare(call("abs", whole), Relation.EQUAL, limit), whole);
          case GREATER_OR_EQUAL -> call("ceiling", limit);
          case GREATER -> arithmetic(whole, Operator.ADD, number(1));
          case LESS, LESS_OR_EQUAL, NOT_EQUAL -> throw unboundedSearch(edge);
        };
    return new Expr.If(at, compare(least, Relation.LESS, number(0)), number(0), least);
  }

  private RuntimeException unboundedSearch(Edge edge) {
    return source.error(
        edge.condition.position(),
        "NOT_LINEAR",
        "this end depends on the start, so finding it for each window can take quadratic time. Let"
            + " it use only its own variables, as in end $e next $n when $n/k != $e/k, or give the"
            + " window a size, as in start at $s when true() end at $e when $e - $s = 6");
  }

  /** How often a sum or difference adds a variable. */
  private static int factor(Expr expr, @Nullable String variable) {
    return switch (expr) {
      case Expr.Variable(_, String name) when name.equals(variable) -> 1;
      case Expr.Arithmetic(_, Operator operator, Expr left, Expr right) when isAdditive(operator) ->
          factor(left, variable) + (operator == Operator.ADD ? 1 : -1) * factor(right, variable);
      default -> 0;
    };
  }

  private Expr withoutCounters(Expr expr, Edge edge) {
    return switch (expr) {
      case Expr.Variable(_, String name)
          when name.equals(start.counter) || name.equals(edge.counter) ->
          number(0);
      case Expr.Arithmetic sum when isAdditive(sum.operator()) ->
          Exprs.map(sum, it -> withoutCounters(it, edge));
      default -> expr;
    };
  }

  private static boolean isAdditive(Operator operator) {
    return operator == Operator.ADD || operator == Operator.SUBTRACT;
  }

  /** No variable that a query can write has a space in its name. */
  private Expr.Variable fresh() {
    return new Expr.Variable(at, "window " + at + " " + names++);
  }

  private Clause let(Expr.Variable variable, Expr value) {
    return new Clause.Let(at, variable.name(), value);
  }

  private Expr itemAt(Expr position) {
    return new Expr.Filter(at, items, position);
  }

  private Expr onlyIf(Expr condition, Expr value) {
    return new Expr.If(at, condition, value, new Expr.Sequence(at, List.of()));
  }

  private Expr call(String name, Expr... arguments) {
    return new Expr.Call(at, name, List.of(arguments));
  }

  private Expr compare(Expr left, Relation relation, Expr right) {
    return new Expr.Comparison(at, relation, true, left, right);
  }

  private Expr arithmetic(Expr left, Operator operator, Expr right) {
    return new Expr.Arithmetic(at, operator, left, right);
  }

  private Expr number(int value) {
    return new Expr.NumberLiteral(at, BigDecimal.valueOf(value));
  }
}
