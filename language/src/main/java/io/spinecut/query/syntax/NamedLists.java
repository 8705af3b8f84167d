package io.spinecut.query.syntax;

import io.spinecut.query.logical.Clause;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;

/**
 * Spells {@code let $s := (x, 0) return $s[1]} with {@code (x, 0)[1]}, so that the rule on a null
 * in place of a default holds for both.
 */
final class NamedLists {
  private final String list;

  /** No query can write this variable. */
  private final String first;

  private boolean isTaken;

  private NamedLists(String list) {
    this.list = list;
    this.first = "first of " + list;
  }

  static Expr apply(Expr expr) {
    Expr inner = Exprs.map(expr, NamedLists::apply);
    if (!(inner instanceof Expr.Flwor written)) {
      return inner;
    }
    Expr.Flwor flwor = written;
    for (int at = written.clauses().size() - 1; at >= 0; at--) {
      if (flwor.clauses().get(at)
              instanceof Clause.Let(int position, String name, Expr.Sequence list)
          && isPlain(list)) {
        var uses = new NamedLists(name);
        Expr.Flwor changed = uses.replace(flwor, at + 1, true);
        if (uses.isTaken) {
          List<Clause> clauses = new ArrayList<>(changed.clauses());
          Expr one = new Expr.NumberLiteral(position, BigDecimal.ONE);
          clauses.add(
              at, new Clause.Let(position, uses.first, new Expr.Filter(position, list, one)));
          flwor = new Expr.Flwor(changed.position(), List.copyOf(clauses), changed.result());
        }
      }
    }
    return flwor;
  }

  /** It is written twice, which must neither draw again nor double at each level. */
  private static boolean isPlain(Expr.Sequence list) {
    return !Exprs.contains(
        list,
        it ->
            it instanceof Expr.Flwor
                || (it instanceof Expr.Call call && call.name().equals("random")));
  }

  private Expr replace(Expr expr) {
    if (takesFirst(expr)) {
      isTaken = true;
      return new Expr.Variable(expr.position(), first);
    }
    return switch (expr) {
      case Expr.Flwor flwor -> replace(flwor, 0, false);
      case Expr.Quantified(int at, boolean every, String variable, Expr source, Expr condition)
          when variable.equals(list) ->
          new Expr.Quantified(at, every, variable, replace(source), condition);
      default -> Exprs.map(expr, this::replace);
    };
  }

  /** Up to where the name is bound again, as its own {@code group by} does too. */
  private Expr.Flwor replace(Expr.Flwor flwor, int from, boolean isOwn) {
    List<Clause> clauses = new ArrayList<>(flwor.clauses());
    for (int at = from; at < clauses.size(); at++) {
      Clause clause = clauses.get(at);
      clauses.set(at, clause.map(this::replace));
      if (clause.binds().contains(list) || (isOwn && clause instanceof Clause.GroupBy)) {
        return new Expr.Flwor(flwor.position(), List.copyOf(clauses), flwor.result());
      }
    }
    return new Expr.Flwor(flwor.position(), List.copyOf(clauses), replace(flwor.result()));
  }

  private boolean takesFirst(Expr expr) {
    return switch (expr) {
      case Expr.Filter(_, Expr.Variable(_, String name), Expr.NumberLiteral(_, BigDecimal place)) ->
          name.equals(list) && place.compareTo(BigDecimal.ONE) == 0;
      case Expr.Call(_, String function, List<Expr> arguments) ->
          function.equals("head")
              && arguments.size() == 1
              && arguments.getFirst() instanceof Expr.Variable(_, String name)
              && name.equals(list);
      default -> false;
    };
  }
}
