package io.spinecut.query;

import io.spinecut.query.logical.Axis;
import io.spinecut.query.logical.Clause;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.Program;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells a cell that names a field, as {@code $p/title} does, from one that names an item: a loop's,
 * one that is looked up, or an ancestor.
 */
final class ElementCells {
  private static final Set<Axis> TO_FIELDS =
      Set.of(
          Axis.CHILD,
          Axis.DESCENDANT,
          Axis.FOLLOWING_SIBLING,
          Axis.PRECEDING_SIBLING,
          Axis.FOLLOWING,
          Axis.PRECEDING);

  /** The variables to which a {@code let} has given a field. */
  private final Set<String> fields = new HashSet<>();

  /** What each {@code let} gives, unless a grouping follows it. */
  private final Map<String, Expr> values = new HashMap<>();

  private final List<String> bound = new ArrayList<>();

  ElementCells(Program program) {
    program.functions().forEach(it -> bound.addAll(it.parameters()));
    var _ =
        program.contains(it -> {
          if (it instanceof Expr.Flwor flwor) {
            flwor.clauses().forEach(this::note);
          }
          return false;
        });
  }

  /**
   * The expression that a variable stands for. Null if that might mean something else in its place.
   */
  @Nullable Expr valueOf(Expr.Variable variable) {
    return values.get(variable.name()) instanceof Expr value
            && !Exprs.usesContextItem(value)
            && Stream.concat(Stream.of(variable.name()), Exprs.variables(value).stream())
                .allMatch(name -> Collections.frequency(bound, name) == 1)
        ? value
        : null;
  }

  private void note(Clause clause) {
    bound.addAll(clause.binds());
    if (clause instanceof Clause.Let let) {
      values.put(let.variable(), let.value());
    } else if (clause instanceof Clause.GroupBy) {
      values.clear();
    }
    if (clause instanceof Clause.Let let && isField(let.value())) {
      fields.add(let.variable());
    } else {
      clause.binds().forEach(fields::remove);
    }
  }

  boolean isField(Expr cell) {
    return switch (cell) {
      case Expr.Variable it -> fields.contains(it.name());
      case Expr.ContextItem _, Expr.Root _, Expr.Documents _ -> false;
      case Expr.Step it ->
          TO_FIELDS.contains(it.axis())
              && it.predicates().stream().noneMatch(ElementCells::looksUp);
      case Expr.Path it -> isField(it.right());
      case Expr.SimpleMap it -> isField(it.right());
      case Expr.Filter it -> isField(it.base()) && !looksUp(it.predicate());
      case Expr.If it -> isField(it.then()) && isField(it.otherwise());
      case Expr.Flwor it -> isField(it.result());
      default -> Exprs.operands(cell).stream().allMatch(this::isField);
    };
  }

  private static boolean looksUp(Expr predicate) {
    return Exprs.contains(
        predicate,
        it ->
            it instanceof Expr.Comparison test
                && test.relation() == Expr.Relation.EQUAL
                && !Exprs.variables(test).isEmpty());
  }
}
