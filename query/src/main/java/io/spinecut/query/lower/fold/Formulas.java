package io.spinecut.query.lower.fold;

import io.spinecut.query.kernel.Axis;
import io.spinecut.query.logical.Clause;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.lower.fold.Cycle.Site;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.value.Atom;
import io.spinecut.query.lower.value.Context;
import io.spinecut.query.lower.value.Singles;
import io.spinecut.query.lower.value.Value.Nodes;
import java.util.List;
import java.util.function.Function;

/** Reads the bodies of recursive functions that give Booleans. */
final class Formulas {
  private static final Formula FALSE = new Formula.Known(Mask.NONE);

  private static final Cycle.Gathering<Formula> ANY =
      new Cycle.Gathering<>() {
        @Override
        public Formula where(Mask rows, Formula value) {
          return Formula.and(new Formula.Known(rows), value);
        }

        @Override
        public Formula overChildren(Mask children, Formula value) {
          return new Formula.Some(children, value);
        }
      };

  private final Cycle cycle;

  /** The rows on which each function is true, once that is known, and until then nothing. */
  private final List<Mask> solved;

  Formulas(Cycle cycle, List<Mask> solved) {
    this.cycle = cycle;
    this.solved = solved;
  }

  /** Whether an expression plainly gives a Boolean. */
  static boolean isBoolean(Expr expr) {
    return switch (expr) {
      case Expr.And _, Expr.Or _, Expr.Quantified _, Expr.Comparison _ -> true;
      case Expr.Call call -> call.name().matches("not|boolean|exists|empty|true|false");
      case Expr.If choice -> isBoolean(choice.then()) || isBoolean(choice.otherwise());
      case Expr.Flwor flwor -> isBoolean(flwor.result());
      default -> false;
    };
  }

  Formula body(Context rows, int function) {
    return cycle.body(rows, function, this::result);
  }

  Formula ofNoNode(Context rows, int function) {
    return cycle.ofNoNode(rows, function, this::result, FALSE);
  }

  /** An expression that has to be exactly one Boolean. */
  private Formula result(Site site, Expr expr) {
    return cycle.at(
        site,
        expr,
        () -> {
          if (!cycle.recurses(site, expr)) {
            if (cycle.translate(site, expr) instanceof Atom atom
                && atom.here() instanceof Atom.Truth truth) {
              return new Formula.Known(truth.value());
            }
            throw Cycle.refusal(
                "functions that call one another have to give all numbers or all Booleans, and a"
                    + " recursive number can't be compared inside its own recursion. Compare the"
                    + " function's result, outside it");
          }
          return recursive(site, expr, true);
        });
  }

  /** An expression's effective Boolean value. */
  private Formula truth(Site site, Expr expr) {
    return cycle.recurses(site, expr)
        ? cycle.at(site, expr, () -> recursive(site, expr, false))
        : new Formula.Known(cycle.test(site, expr));
  }

  private Formula read(Site site, Expr expr, boolean exact) {
    return exact ? result(site, expr) : truth(site, expr);
  }

  private Formula recursive(Site site, Expr expr, boolean exact) {
    return switch (expr) {
      case Expr.Variable(_, String name) ->
          cycle.recall(site, name, (there, value) -> read(there, value, exact));
      case Expr.And(_, Expr left, Expr right) -> {
        Formula first = truth(site, left);
        yield Formula.and(first, truth(given(site, first), right));
      }
      case Expr.Or(_, Expr left, Expr right) -> {
        Formula first = truth(site, left);
        yield Formula.or(first, truth(given(site, Formula.not(first)), right));
      }
      case Expr.If(_, Expr test, Expr then, Expr otherwise) -> {
        Formula condition = truth(site, test);
        yield Formula.choice(
            condition,
            read(given(site, condition), then, exact),
            read(given(site, Formula.not(condition)), otherwise, exact));
      }
      case Expr.Quantified(_, boolean every, String name, Expr source, Expr condition) ->
          flip(
              every,
              cycle.bind(site, name, source, ANY, inner -> flip(every, truth(inner, condition))));
      case Expr.Comparison(_, Expr.Relation relation, _, Expr left, Expr right)
          when relation == Expr.Relation.EQUAL || relation == Expr.Relation.NOT_EQUAL -> {
        Formula second = result(site, right);
        yield flip(
            relation == Expr.Relation.NOT_EQUAL,
            Formula.choice(result(site, left), second, Formula.not(second)));
      }
      case Expr.Call call when cycle.indexOf(call) >= 0 -> call(site, call);
      case Expr.Call(_, String name, List<Expr> arguments)
          when arguments.size() == 1 && name.matches("not|boolean") ->
          flip(name.equals("not"), truth(site, arguments.getFirst()));
      case Expr.Call(_, String name, List<Expr> arguments)
          when arguments.size() == 1 && name.matches("exists|empty") ->
          flip(name.equals("empty"), exists(site, arguments.getFirst()));
      case Expr.Flwor(_, List<Clause> clauses, Expr result)
          when clauses.stream().allMatch(Clause.Let.class::isInstance) ->
          cycle.flwor(site, clauses, ANY, inner -> read(inner, result, exact));
      case Expr.Path(_, Expr left, Expr right) when !exact && !(right instanceof Expr.Step) ->
          only(site, cycle.nodes(site, left), inner -> result(inner, right));
      default -> exact ? refuse() : exists(site, expr);
    };
  }

  /** Whether a path whose last predicate recurses has a node, as in {@code $n/*[local:f(.)]}. */
  private Formula exists(Site site, Expr expr) {
    if (expr instanceof Expr.Path
        && Exprs.withoutLastPredicate(expr) instanceof Exprs.Filtered(Expr base, Expr predicate)) {
      return cycle.over(site, cycle.nodes(site, base), ANY, inner -> result(inner, predicate));
    }
    return refuse();
  }

  private static Formula refuse() {
    throw Cycle.refusal(
        "inside its own recursion a recursive Boolean can only go through and, or, not, =, !=, if, let,"
            + " some, every and a path's last predicate. A recursive number can't be compared there:"
            + " compare the function's result, outside it");
  }

  private Site given(Site site, Formula condition) {
    return condition instanceof Formula.Known || !solved.isEmpty()
        ? site.in(site.context().where(rows(condition)))
        : site;
  }

  private Mask rows(Formula formula) {
    return switch (formula) {
      case Formula.Known(Mask rows) -> rows;
      case Formula.Call(int function) -> solved.get(function);
      case Formula.Not(Formula operand) -> rows(operand).not();
      case Formula.And(Formula left, Formula right) -> rows(left).and(rows(right));
      case Formula.Some(Mask children, Formula body) -> children.and(rows(body)).scan(Axis.CHILD);
    };
  }

  private static Formula flip(boolean negate, Formula formula) {
    return negate ? Formula.not(formula) : formula;
  }

  private Formula call(Site site, Expr.Call call) {
    int function = cycle.indexOf(call);
    Nodes node = cycle.argument(site, call);
    Mask missing = node.route().exists().not();
    return Formula.or(
        only(site, node, inner -> cycle.called(inner, function, Formula.Call::new)),
        ANY.where(missing, ofNoNode(site.context().where(missing), function)));
  }

  private Formula only(Site site, Nodes node, Function<Site, Formula> body) {
    Singles.requireAtMostOne(site.context(), node);
    return cycle.over(site, node, ANY, body);
  }
}
