package io.spinecut.query;

import io.spinecut.query.logical.Clause;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/**
 * The steps and comparisons whose name, if no node has it, only takes items from the answer. In an
 * update that means fewer targets, so it may name a field that is absent today.
 */
final class OptionalNames {
  private final Set<Expr> found = Collections.newSetFromMap(new IdentityHashMap<>());

  private OptionalNames() {}

  /** They are told apart by identity. */
  static Set<Expr> in(Expr query) {
    var names = new OptionalNames();
    names.addInItems(query);
    return names.found;
  }

  private void addInItems(Expr expr) {
    switch (expr) {
      case Expr.Step step -> {
        found.add(step);
        if (step.predicates().stream().allMatch(OptionalNames::isNoPosition)) {
          step.predicates().forEach(this::addInCondition);
        }
      }
      case Expr.Path(_, Expr left, Expr right) when !Exprs.usesPosition(right) -> {
        addInItems(left);
        addInItems(right);
      }
      case Expr.Filter(_, Expr base, Expr predicate) when isNoPosition(predicate) -> {
        addInItems(base);
        addInCondition(predicate);
      }
      case Expr.Sequence(_, List<Expr> items) -> items.forEach(this::addInItems);
      case Expr.SetOperation(_, Expr.SetOperator operator, Expr left, Expr right) -> {
        addInItems(left);
        if (operator != Expr.SetOperator.EXCEPT) {
          addInItems(right);
        }
      }
      case Expr.If(_, Expr condition, Expr then, Expr otherwise) -> {
        if (otherwise instanceof Expr.Sequence(_, List<Expr> items) && items.isEmpty()) {
          addInCondition(condition);
        }
        addInItems(then);
        addInItems(otherwise);
      }
      case Expr.Flwor(_, List<Clause> clauses, Expr result)
          when clauses.stream().allMatch(OptionalNames::takesEachAlone) -> {
        for (Clause clause : clauses) {
          if (clause instanceof Clause.For loop) {
            addInItems(loop.source());
          } else if (clause instanceof Clause.Where where) {
            addInCondition(where.condition());
          }
        }
        addInItems(result);
      }
      default -> {}
    }
  }

  private void addInCondition(Expr test) {
    switch (test) {
      case Expr.And _, Expr.Or _ -> Exprs.operands(test).forEach(this::addInCondition);
      case Expr.Comparison comparison -> {
        if (comparison.relation() == Expr.Relation.EQUAL) {
          found.add(comparison);
        }
        Exprs.operands(test).stream().filter(Exprs::namesNodes).forEach(this::addInItems);
      }
      case Expr.Call(_, String name, List<Expr> arguments) when name.equals("exists") ->
          arguments.forEach(this::addInItems);
      default -> {
        if (Exprs.namesNodes(test)) {
          addInItems(test);
        }
      }
    }
  }

  private static boolean isNoPosition(Expr predicate) {
    return Exprs.isCondition(predicate) && !Exprs.usesPosition(predicate);
  }

  private static boolean takesEachAlone(Clause clause) {
    return clause instanceof Clause.Let
        || clause instanceof Clause.Where
        || (clause instanceof Clause.For loop && loop.counter() == null);
  }
}
