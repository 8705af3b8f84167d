package io.spinecut.query.analyze;

import io.spinecut.query.logical.Clause;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Expr.Relation;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.Labels;
import io.spinecut.query.logical.Program;
import io.spinecut.tree.LabelTest;
import io.spinecut.tree.Profile;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Finds what on XML has the standard's answer, but may surprise. On JSON the same is either read as
 * meant, or one of the {@link JsonSlips}.
 */
final class Pitfalls {
  private final Profile profile;
  private final Set<String> found = new LinkedHashSet<>();

  /** The last step of the path that each variable was most recently bound to. */
  private final Map<String, Optional<Expr.Step>> variables = new HashMap<>();

  private Pitfalls(Profile profile) {
    this.profile = profile;
  }

  static List<String> of(Program program, Profile profile) {

    Pitfalls pitfalls = new Pitfalls(profile);
    program.functions().forEach(function -> pitfalls.visit(function.body()));
    pitfalls.visit(program.body());
    return List.copyOf(pitfalls.found);
  }

  private void visit(Expr expr) {
    switch (expr) {
      case Expr.Flwor flwor -> flwor.clauses().forEach(this::visit);
      case Expr.Comparison(_, Relation relation, _, Expr left, Expr right)
          when relation != Relation.EQUAL && relation != Relation.NOT_EQUAL ->
          numeric(right).flatMap(_ -> numeric(left)).ifPresent(step -> asStrings(step, "compare"));
      case Expr.Step step -> step.predicates().forEach(this::checkPosition);
      case Expr.Filter filter -> checkPosition(filter.predicate());
      default -> {}
    }
    Exprs.operands(expr).forEach(this::visit);
  }

  private void visit(Clause clause) {
    switch (clause) {
      case Clause.For(_, String name, _, Expr source) -> variables.put(name, lastStep(source));
      case Clause.Let(_, String name, Expr value) -> variables.put(name, lastStep(value));
      case Clause.OrderBy order ->
          order
              .keys()
              .forEach(key -> numeric(key.value()).ifPresent(step -> asStrings(step, "sort")));
      case Clause.Count count -> variables.remove(count.variable());
      case Clause.Where _, Clause.GroupBy _ -> {}
    }
  }

  private Optional<Expr.Step> lastStep(Expr expr) {
    return switch (expr) {
      case Expr.Step step when step.test().name() != null -> Optional.of(step);
      case Expr.Path path -> lastStep(path.right());
      case Expr.Filter filter -> lastStep(filter.base());
      case Expr.Variable variable -> variables.getOrDefault(variable.name(), Optional.empty());
      default -> Optional.empty();
    };
  }

  /** The last step of a path to nodes that hold only numbers. */
  private Optional<Expr.Step> numeric(Expr expr) {
    return lastStep(expr)
        .filter(step -> {
          LabelTest test = Labels.of(step.test()).toTest();
          return profile.mayOccur(test) && !profile.mayBeNonNumeric(test);
        });
  }

  private void asStrings(Expr.Step step, String verb) {
    found.add(
        "%s holds numbers, but here they %s as strings, with 10 before 9: write number(%s)"
            .formatted(Labels.of(step.test()), verb, Labels.of(step.test())));
  }

  private void checkPosition(Expr predicate) {
    if (predicate instanceof Expr.NumberLiteral(_, BigDecimal value) && value.signum() == 0) {
      found.add("[0] finds nothing: positions start at 1");
    }
  }
}
