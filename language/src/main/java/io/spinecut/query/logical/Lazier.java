package io.spinecut.query.logical;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The same query with fewer ways to fail. Each {@code let} goes behind the conditions that don't
 * need it, and a sort whose order nothing sees is left out. A query comes to this only once it has
 * failed, since values that wait for conditions can take more passes.
 */
public final class Lazier {
  private static final Set<String> BLIND_TO_ORDER =
      Set.of("count", "sum", "avg", "exists", "empty");

  private Lazier() {}

  public static Program of(Program program) {
    // Where a call of random() stands decides which numbers it gives.
    return program.contains(it -> it instanceof Expr.Call call && call.name().equals("random"))
        ? program
        : program.map(Lazier::of);
  }

  private static Expr of(Expr expr) {
    return switch (Exprs.map(unsorted(expr), Lazier::of)) {
      case Expr.Flwor flwor -> withLateLets(flwor);
      case Expr other -> other;
    };
  }

  private static Expr unsorted(Expr expr) {
    if (!(expr instanceof Expr.Call(int at, String name, List<Expr> arguments))
        || !BLIND_TO_ORDER.contains(name)
        || arguments.size() != 1
        || !(arguments.getFirst() instanceof Expr.Flwor flwor)) {
      return expr;
    }
    List<Clause> clauses = new ArrayList<>(flwor.clauses());
    // A grouping keeps the order of its members.
    flwor.clauses().reversed().stream()
        .takeWhile(it -> !(it instanceof Clause.GroupBy))
        .filter(Clause.OrderBy.class::isInstance)
        .forEach(clauses::remove);
    return new Expr.Call(
        at, name, List.of(new Expr.Flwor(flwor.position(), List.copyOf(clauses), flwor.result())));
  }

  private static Expr withLateLets(Expr.Flwor flwor) {
    List<Clause> later = new ArrayList<>();
    Expr result = flwor.result();
    for (Clause clause : flwor.clauses().reversed()) {
      int place = clause instanceof Clause.Let let ? makeRoom(let, later) : 0;
      if (clause instanceof Clause.Let let
          && place == later.size()
          && behindAGuard(let, result) instanceof Expr guarded) {
        result = guarded;
      } else if (clause instanceof Clause.Let let
          && inOnlyUser(let, later.subList(place, later.size()), result) instanceof Clause user) {
        later.set(place, user);
      } else {
        // Behind only other bindings, it would gain nothing.
        later.add(
            later.subList(0, place).stream().anyMatch(Clause.Where.class::isInstance) ? place : 0,
            clause);
      }
    }
    return later.isEmpty() ? result : new Expr.Flwor(flwor.position(), List.copyOf(later), result);
  }

  /** How many of the clauses it can go behind. A condition may be split for that. */
  private static int makeRoom(Clause.Let let, List<Clause> clauses) {
    for (int at = 0; at < clauses.size(); at++) {
      while (clauses.get(at) instanceof Clause.Where(int position, Expr.And both)
          && uses(both, let)
          && !uses(firstTest(both), let)) {
        clauses.set(at, new Clause.Where(position, both.left()));
        clauses.add(at + 1, new Clause.Where(position, both.right()));
      }
      boolean passes =
          switch (clauses.get(at)) {
            case Clause.Where where -> !uses(where.condition(), let);
            case Clause.Let other ->
                !uses(other.value(), let)
                    && !uses(let.value(), other)
                    && !other.variable().equals(let.variable());
            default -> false;
          };
      if (!passes) {
        return at;
      }
    }
    return clauses.size();
  }

  /**
   * The first of the clauses with the binding behind a guard, or null unless nothing else uses it.
   */
  private static @Nullable Clause inOnlyUser(Clause.Let let, List<Clause> clauses, Expr result) {
    if (clauses.isEmpty()
        || Exprs.usedVariables(
                new Expr.Flwor(let.position(), clauses.subList(1, clauses.size()), result))
            .contains(let.variable())) {
      return null;
    }
    Expr guarded =
        switch (clauses.getFirst()) {
          case Clause.Where where -> behindAGuard(let, where.condition());
          case Clause.Let other -> behindAGuard(let, other.value());
          default -> null;
        };
    return guarded == null ? null : clauses.getFirst().map(_ -> guarded);
  }

  private static Expr firstTest(Expr test) {
    return test instanceof Expr.And both ? firstTest(both.left()) : test;
  }

  /** With the binding in the one part that uses it. Null unless a condition guards that part. */
  private static @Nullable Expr behindAGuard(Clause.Let let, Expr expr) {
    List<Expr> parts = Exprs.operands(expr);
    List<Expr> using = parts.stream().filter(it -> uses(it, let)).toList();
    boolean guards = expr instanceof Expr.If || expr instanceof Expr.And || expr instanceof Expr.Or;
    if (using.size() != 1
        || !(guards
            || expr instanceof Expr.ArrayConstructor
            || expr instanceof Expr.Sequence
            || expr instanceof Expr.Call
            || expr instanceof Expr.Comparison
            || expr instanceof Expr.Negation
            || expr instanceof Expr.Arithmetic)) {
      return null;
    }
    Expr part = using.getFirst();
    Expr bound =
        guards && part != parts.getFirst()
            ? withLateLets(around(let, part))
            : behindAGuard(let, part);
    return bound == null ? null : Exprs.map(expr, it -> it == part ? bound : it);
  }

  private static Expr.Flwor around(Clause.Let let, Expr expr) {
    return new Expr.Flwor(let.position(), List.of(let), expr);
  }

  private static boolean uses(Expr expr, Clause.Let let) {
    return Exprs.variables(expr).contains(let.variable());
  }
}
