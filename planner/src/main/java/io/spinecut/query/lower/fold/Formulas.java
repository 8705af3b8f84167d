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
  private final Cycle cycle;

  /**
   * The rows on which each of the cycle's formulas holds, once that is known, and until then
   * nothing.
   */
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

  Verdict body(Context rows, int function) {
    return cycle.body(rows, function, this::result);
  }

  Verdict ofNoNode(Context rows, int function) {
    return cycle.ofNoNode(rows, function, this::result, Verdict.FALSE);
  }

  /** Once the cycle is solved. */
  Atom truth(Verdict verdict) {
    return new Atom.Truth(rows(verdict.holds()), rows(verdict.empty()).not());
  }

  /** An expression that has to be at most one Boolean. */
  private Verdict result(Site site, Expr expr) {
    return cycle.at(
        site,
        expr,
        () -> {
          if (!cycle.recurses(site, expr)) {
            if (cycle.translate(site, expr) instanceof Atom atom
                && atom.here() instanceof Atom.Truth(Mask value, Mask present)) {
              return new Verdict(new Formula.Known(value), new Formula.Known(present.not()));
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
        ? cycle.at(site, expr, () -> recursive(site, expr, false)).holds()
        : new Formula.Known(cycle.test(site, expr));
  }

  private Verdict read(Site site, Expr expr, boolean exact) {
    return exact ? result(site, expr) : Verdict.of(truth(site, expr));
  }

  private Verdict recursive(Site site, Expr expr, boolean exact) {
    return switch (expr) {
      case Expr.Variable(_, String name) ->
          cycle.recall(site, name, (there, value) -> read(there, value, exact));
      case Expr.If(_, Expr test, Expr then, Expr otherwise) -> {
        Formula condition = truth(site, test);
        Verdict chosen = read(given(site, condition), then, exact);
        Verdict others = read(given(site, Formula.not(condition)), otherwise, exact);
        yield new Verdict(
            Formula.choice(condition, chosen.holds(), others.holds()),
            Formula.choice(condition, chosen.empty(), others.empty()));
      }
      case Expr.Comparison comparison
          when comparison.relation() == Expr.Relation.EQUAL
              || comparison.relation() == Expr.Relation.NOT_EQUAL ->
          compare(site, comparison);
      case Expr.Call call when cycle.indexOf(call) >= 0 -> call(site, call);
      case Expr.Flwor(_, List<Clause> clauses, Expr result)
          when clauses.stream().allMatch(Clause.Let.class::isInstance) ->
          cycle.flwor(site, clauses, Verdict.ANY, inner -> read(inner, result, exact));
      default -> Verdict.of(neverEmpty(site, expr, exact));
    };
  }

  private Formula neverEmpty(Site site, Expr expr, boolean exact) {
    return switch (expr) {
      case Expr.And(_, Expr left, Expr right) -> {
        Formula first = truth(site, left);
        yield Formula.and(first, truth(given(site, first), right));
      }
      case Expr.Or(_, Expr left, Expr right) -> {
        Formula first = truth(site, left);
        yield Formula.or(first, truth(given(site, Formula.not(first)), right));
      }
      case Expr.Quantified(_, boolean every, String name, Expr source, Expr condition) -> {
        Verdict witnessed =
            Loop.over(
                site,
                cycle.translate(site, source),
                false,
                Verdict.ANY,
                (inner, item, _) ->
                    Verdict.of(flip(every, truth(inner.with(name, item), condition))));
        yield flip(every, witnessed.holds());
      }
      case Expr.Call(_, String name, List<Expr> arguments)
          when arguments.size() == 1 && name.matches("not|boolean") ->
          flip(name.equals("not"), truth(site, arguments.getFirst()));
      case Expr.Call(_, String name, List<Expr> arguments)
          when arguments.size() == 1 && name.matches("exists|empty") ->
          flip(name.equals("empty"), exists(site, arguments.getFirst()));
      case Expr.Path(_, Expr left, Expr right) when !exact && !(right instanceof Expr.Step) ->
          cycle
              .only(
                  site,
                  left,
                  Verdict.ANY,
                  inner -> result(inner, right),
                  this::present,
                  results -> Singles.requireAtMostOne(site.context(), results))
              .holds();
      default -> exact ? refuse() : exists(site, expr);
    };
  }

  /** With an empty side, a general comparison is false and a value comparison is empty. */
  private Verdict compare(Site site, Expr.Comparison comparison) {
    Verdict right = result(site, comparison.right());
    Verdict left = result(site, comparison.left());
    Formula equal = Formula.choice(left.holds(), right.holds(), Formula.not(right.holds()));
    Formula empty = Formula.or(left.empty(), right.empty());
    return new Verdict(
        Formula.and(Formula.not(empty), flip(comparison.relation() != Expr.Relation.EQUAL, equal)),
        comparison.general() ? Formula.FALSE : empty);
  }

  /** Whether a path whose last predicate recurses has a node, as in {@code $n/*[local:f(.)]}. */
  private Formula exists(Site site, Expr expr) {
    if (!(Exprs.withoutLastPredicate(expr)
            instanceof Exprs.Filtered(Expr.Path base, Expr predicate))
        || !(expr instanceof Expr.Path)) {
      return refuse();
    }
    Function<Site, Verdict> test = inner -> result(inner, predicate);
    if (!Cycle.asksForPosition(predicate)) {
      return any(site, cycle.nodes(site, base), test).holds();
    }
    // Positions count in the last step alone.
    Nodes parents = cycle.nodes(site, base.left());
    return any(
            site,
            parents,
            inner -> any(inner, cycle.numbered(inner, base.right(), predicate), test))
        .holds();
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

  private Mask present(Verdict verdict) {
    return solved.isEmpty() ? Mask.ALL : rows(verdict.empty()).not();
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

  private Verdict call(Site site, Expr.Call call) {
    int function = cycle.indexOf(call);
    Nodes node = cycle.argument(site, call);
    Mask missing = node.route().exists().not();
    return Verdict.ANY.join(
        any(site, node, inner -> cycle.called(inner, function, Verdict::call)),
        Verdict.ANY.where(missing, ofNoNode(site.context().where(missing), function)));
  }

  private Verdict any(Site site, Nodes nodes, Function<Site, Verdict> body) {
    return cycle.over(site, nodes, Verdict.ANY, body);
  }
}
