package io.spinecut.query.projection;

import io.spinecut.query.logical.ArrayUses;
import io.spinecut.query.logical.Clause;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.Program;
import io.spinecut.tree.JsonType;
import io.spinecut.tree.LabelTest;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Profile;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The paths that a rewrite may evaluate for fewer rows than the query does: those of a {@code let}
 * before a loop or a {@code group by}, the arguments of declared functions, and steps from rows
 * that are copied whole, which a build doesn't take. That loses no error unless one of their steps
 * {@linkplain ArrayUses passes over an array}.
 */
public final class MovedPaths {
  private final Program query;
  private final ArrayUses uses;
  private final Profile profile;

  private MovedPaths(Program query, Profile profile) {
    this.query = query;
    this.profile = profile;
    uses = ArrayUses.of(query);
  }

  /** Whether one may be refused on a document. */
  public static boolean mayFail(Program query, Projection projection, Profile profile) {
    var paths = new MovedPaths(query, profile);
    return query.contains(paths::hasFailing)
        || (projection.definition().sides().stream().anyMatch(Side::isScalar)
            && query.contains(paths::mayPassOverObject));
  }

  private boolean mayPassOverObject(Expr expr) {
    return expr instanceof Expr.Step step && mayMeet(uses.throughItems(step), JsonType.OBJECT);
  }

  private boolean hasFailing(Expr expr) {
    if (expr instanceof Expr.Call(_, String name, List<Expr> arguments)) {
      return query.function(name, arguments.size()).isPresent()
          && arguments.stream().anyMatch(it -> mayFail(it, Set.of()));
    }
    List<Clause> clauses = expr instanceof Expr.Flwor flwor ? flwor.clauses() : List.of();
    for (int at = 0; at < clauses.size(); at++) {
      if (clauses.get(at) instanceof Clause.Let let
          && mayFail(let, clauses.subList(0, at), clauses.subList(at + 1, clauses.size()))) {
        return true;
      }
    }
    return false;
  }

  private boolean mayFail(Clause.Let let, List<Clause> before, List<Clause> after) {
    if (after.stream().anyMatch(Clause.For.class::isInstance)) {
      return mayFail(let.value(), Set.of());
    }
    // A build computes the key of every row, and takes no array for a row.
    Set<String> rows =
        before.stream()
            .filter(Clause.For.class::isInstance)
            .reduce((_, last) -> last)
            .map(it -> Set.copyOf(it.binds()))
            .orElse(Set.of());
    return after.stream()
            .anyMatch(it ->
                it instanceof Clause.GroupBy group && !group.variables().contains(let.variable()))
        && mayFail(let.value(), rows);
  }

  /**
   * A path from the root is evaluated whole, wherever it stands.
   *
   * @param rows variables that have no array
   */
  private boolean mayFail(Expr value, Set<String> rows) {
    if (Relations.startsAtRoot(value)) {
      return false;
    }
    if (value instanceof Expr.Path(_, Expr.Variable start, Expr.Step step)
        && rows.contains(start.name())
        && step.predicates().isEmpty()) {
      return mayPassOverObject(step);
    }
    return (value instanceof Expr.Step step && mayMeet(uses.descent(step), JsonType.ARRAY))
        || mayPassOverObject(value)
        || Exprs.operands(value).stream().anyMatch(it -> mayFail(it, rows));
  }

  private boolean mayMeet(ArrayUses.@Nullable Descent descent, JsonType type) {
    return descent != null
        && descent.members().stream()
            .anyMatch(it -> profile.mayHaveType(LabelTest.named(NodeKind.ELEMENT, it), type));
  }
}
