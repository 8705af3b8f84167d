package io.spinecut.query.logical;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;

/**
 * A {@code let} can't move into a loop, where it would be made again for each item. So it stays,
 * and waits for a condition: that some item of the loop comes to a use of it.
 */
public final class LetGuards {
  private final Clause.Let let;
  private final BiPredicate<Expr, Clause.Let> mentions;
  private final int at;
  private final Expr always;
  private final Expr never;

  private LetGuards(Clause.Let let, BiPredicate<Expr, Clause.Let> mentions) {
    this.let = let;
    this.mentions = mentions;
    at = let.position();
    always = new Expr.Call(at, "true", List.of());
    never = new Expr.Call(at, "false", List.of());
  }

  /**
   * The same binding, but empty where the rest of its FLWOR expression doesn't read it. Its
   * variable needs a name that nothing else has.
   */
  static Clause.Let guarded(
      Clause.Let let, Expr.Flwor rest, BiPredicate<Expr, Clause.Let> mentions) {
    if (!Exprs.contains(let.value(), LetGuards::mayFail)) {
      return let;
    }
    var guards = new LetGuards(let, mentions);
    Expr isRead = guards.isRead(rest);
    if (isRead.equals(guards.always)) {
      return let;
    }
    // The condition may have uses in it too, but is decided before it comes to any.
    int at = let.position();
    Expr nothing = new Expr.Sequence(at, List.of());
    Expr condition =
        new Expr.Flwor(at, List.of(new Clause.Let(at, let.variable(), nothing)), isRead);
    return new Clause.Let(at, let.variable(), new Expr.If(at, condition, let.value(), nothing));
  }

  private static boolean mayFail(Expr part) {
    return switch (part) {
      case Expr.NumberLiteral _, Expr.StringLiteral _, Expr.LongList _, Expr.Parameter _ -> false;
      case Expr.Variable _, Expr.ContextItem _, Expr.Root _, Expr.Documents _ -> false;
      case Expr.Path _, Expr.Sequence _ -> false;
      case Expr.Step step -> !step.predicates().isEmpty();
      default -> true;
    };
  }

  /** A condition that holds where evaluating an expression reads the variable. */
  private Expr isRead(Expr expr) {
    if (!mentions.test(expr, let)) {
      return never;
    }
    return switch (expr) {
      case Expr.Variable _ -> always;
      case Expr.And(_, Expr left, Expr right) -> or(isRead(left), and(left, isRead(right)));
      case Expr.Or(_, Expr left, Expr right) ->
          or(isRead(left), choice(left, never, isRead(right)));
      case Expr.If(_, Expr condition, Expr then, Expr otherwise) ->
          or(isRead(condition), choice(condition, isRead(then), isRead(otherwise)));
      case Expr.Step step -> inPredicates(step);
      case Expr.Filter(_, Expr base, Expr predicate) ->
          or(isRead(base), forSome(base, isRead(predicate)));
      case Expr.SimpleMap(_, Expr left, Expr right) ->
          or(isRead(left), forSome(left, isRead(right)));
      case Expr.Path(_, Expr left, Expr right) -> or(isRead(left), along(left, isRead(right)));
      case Expr.Quantified(_, _, String name, Expr source, Expr condition) ->
          or(isRead(source), forSome(new Clause.For(at, name, null, source), isRead(condition)));
      case Expr.Flwor flwor -> inClauses(flwor);
      default -> Exprs.operands(expr).stream().map(this::isRead).reduce(never, this::or);
    };
  }

  private Expr inPredicates(Expr.Step step) {
    Expr any = never;
    for (int index = 0; index < step.predicates().size(); index++) {
      Expr own = isRead(step.predicates().get(index));
      if (!own.equals(never)) {
        List<Expr> tests = new ArrayList<>(step.predicates().subList(0, index));
        if (!own.equals(always)) {
          tests.add(own);
        }
        any = or(any, exists(new Expr.Step(at, step.axis(), step.test(), List.copyOf(tests))));
      }
    }
    return any;
  }

  private Expr inClauses(Expr.Flwor flwor) {
    List<Clause> clauses = flwor.clauses();
    if (clauses.isEmpty()) {
      return isRead(flwor.result());
    }
    if (clauses.stream()
        .anyMatch(it -> it instanceof Clause.GroupBy || it instanceof Clause.Count)) {
      return always;
    }
    Expr later = isRead(new Expr.Flwor(at, clauses.subList(1, clauses.size()), flwor.result()));
    return switch (clauses.getFirst()) {
      case Clause.Where where -> or(isRead(where.condition()), and(where.condition(), later));
      case Clause.For each -> or(isRead(each.source()), forSome(each, later));
      case Clause.Let other ->
          or(
              isRead(other.value()),
              Exprs.variables(later).contains(other.variable())
                  ? new Expr.Flwor(at, List.of(other), later)
                  : later);
      case Clause.OrderBy sort ->
          or(sort.keys().stream().map(it -> isRead(it.value())).reduce(never, this::or), later);
      case Clause.GroupBy _, Clause.Count _ -> always;
    };
  }

  /** A step stays on its path, since {@code //a} alone is far less work than its parts. */
  private Expr along(Expr start, Expr condition) {
    return condition instanceof Expr.Call(_, String name, List<Expr> given)
            && name.equals("exists")
            && given.getFirst() instanceof Expr.Step step
        ? exists(new Expr.Path(at, start, step))
        : forSome(start, condition);
  }

  private Expr forSome(Expr items, Expr condition) {
    return condition.equals(never)
        ? never
        : exists(condition.equals(always) ? items : new Expr.Filter(at, items, condition));
  }

  private Expr forSome(Clause.For each, Expr condition) {
    if (condition.equals(never) || condition.equals(always)) {
      return forSome(each.source(), condition);
    }
    return exists(new Expr.Flwor(at, List.of(each, new Clause.Where(at, condition)), always));
  }

  private Expr exists(Expr items) {
    return new Expr.Call(at, "exists", List.of(items));
  }

  private Expr or(Expr left, Expr right) {
    if (left.equals(always) || right.equals(never)) {
      return left;
    }
    return left.equals(never) || right.equals(always) ? right : new Expr.Or(at, left, right);
  }

  private Expr and(Expr written, Expr condition) {
    return condition.equals(never) ? never : new Expr.And(at, written, condition);
  }

  private Expr choice(Expr written, Expr then, Expr otherwise) {
    return then.equals(otherwise) ? then : new Expr.If(at, written, then, otherwise);
  }
}
