package io.spinecut.query.logical;

import java.util.ArrayList;
import java.util.List;

/**
 * The same query with fewer ways to fail. Each {@code let} goes behind the conditions that come
 * before its uses, or {@linkplain LetGuards waits for the loop} that has them, and {@linkplain
 * UnseenSorts a sort whose order nothing sees} is left out. A query comes to this only once it has
 * failed, since values that wait for conditions can take more passes.
 */
public final class Lazier {
  /** Copies of copies can double a query at each step. */
  private static final int MOST_STEPS = 2_000_000;

  /** How far a query goes to spare its variables. Each takes less of a plan than the one before. */
  public enum Reach {
    INTO_LOOPS,
    /** A {@code let} is bound again for each of several guarded uses. */
    EACH_USE,
    ONLY_USE
  }

  private final boolean copies;
  private int steps;
  private boolean hasMoved;

  private Lazier(boolean copies) {
    this.copies = copies;
  }

  /** Throws a {@link Refusal} if it grows too large. */
  public static Program of(Program program, Reach reach) {
    // Where a call of random() stands decides which numbers it gives.
    if (program.contains(it -> it instanceof Expr.Call call && call.name().equals("random"))) {
      return program;
    }
    Lazier lets = new Lazier(reach != Reach.ONLY_USE);
    UnseenSorts sorts = new UnseenSorts(lets::spend);
    Program lazier = program.map(sorts::apply).map(lets::withLateLets);
    if (reach == Reach.INTO_LOOPS) {
      lazier = lazier.map(lets::withGuards);
    }
    return lets.hasMoved || sorts.hasChanged() ? lazier : program;
  }

  private void spend() {
    if (++steps > MOST_STEPS) {
      throw Refusal.tooComplex("too many variables wait for conditions");
    }
  }

  private Expr withLateLets(Expr expr) {
    Expr inner = Exprs.map(expr, this::withLateLets);
    if (!(inner instanceof Expr.Flwor flwor)) {
      return inner;
    }
    Expr.Flwor rest = new Expr.Flwor(flwor.position(), List.of(), flwor.result());
    for (Clause clause : flwor.clauses().reversed()) {
      rest = clause instanceof Clause.Let let ? inClauses(let, rest) : after(clause, rest);
    }
    return rest.clauses().isEmpty() ? rest.result() : rest;
  }

  private Expr withGuards(Expr expr) {
    Expr inner = Exprs.map(expr, this::withGuards);
    if (!(inner instanceof Expr.Flwor flwor)) {
      return inner;
    }
    Expr.Flwor rest = new Expr.Flwor(flwor.position(), List.of(), flwor.result());
    for (Clause clause : flwor.clauses().reversed()) {
      Clause guarded =
          clause instanceof Clause.Let let ? LetGuards.guarded(let, rest, this::mentions) : clause;
      hasMoved |= !guarded.equals(clause);
      rest = after(guarded, rest);
    }
    return rest;
  }

  /** The rest of a FLWOR expression, with a binding wherever it is first sure to be read. */
  private Expr.Flwor inClauses(Clause.Let let, Expr.Flwor rest) {
    if (reads(rest, let)) {
      return after(let, rest);
    }
    if (!mentions(rest, let)) {
      // It may have been the only use of another.
      hasMoved = true;
      return rest;
    }
    if (rest.clauses().isEmpty()) {
      return new Expr.Flwor(rest.position(), List.of(), inParts(let, rest.result()));
    }
    Clause first = rest.clauses().getFirst();
    Expr.Flwor others = withoutFirst(rest);
    if (first instanceof Clause.Where(int at, Expr.And(_, Expr left, Expr right))
        && mentions(right, let)) {
      return inClauses(
          let, after(new Clause.Where(at, left), after(new Clause.Where(at, right), others)));
    }
    Expr value = Exprs.operands(rest).getFirst();
    if (!copies && mentions(value, let) && mentions(others, let)) {
      return after(let, rest);
    }
    hasMoved = true;
    return after(first.map(it -> inParts(let, it)), inClauses(let, others));
  }

  /** The same for any expression. */
  private Expr inParts(Clause.Let let, Expr expr) {
    if (!mentions(expr, let)) {
      return expr;
    }
    if (readsPart(expr, let)
        || (!copies
            && !(expr instanceof Expr.Flwor)
            && Exprs.operands(expr).stream().filter(it -> mentions(it, let)).count() > 1)) {
      return new Expr.Flwor(let.position(), List.of(let), expr);
    }
    hasMoved = true;
    return expr instanceof Expr.Flwor flwor
        ? inClauses(let, flwor)
        : Exprs.map(expr, it -> inParts(let, it));
  }

  /**
   * Whether no condition stands before some use. A binding enters no loop, where it would be made
   * again for each item.
   */
  private boolean reads(Expr expr, Clause.Let let) {
    spend();
    return switch (expr) {
      case Expr.If _, Expr.And _, Expr.Or _ -> readsPart(Exprs.operands(expr).getFirst(), let);
      case Expr.Flwor(_, List<Clause> clauses, Expr result) when clauses.isEmpty() ->
          readsPart(result, let);
      case Expr.Flwor flwor ->
          switch (flwor.clauses().getFirst()) {
            case Clause.Where where -> readsPart(where.condition(), let);
            case Clause.Let other ->
                readsPart(other.value(), let) || reads(withoutFirst(flwor), let);
            case Clause.For _, Clause.GroupBy _, Clause.OrderBy _, Clause.Count _ ->
                mentions(flwor, let);
          };
      case Expr.Variable _,
          Expr.Step _,
          Expr.Path _,
          Expr.SimpleMap _,
          Expr.Filter _,
          Expr.Quantified _ ->
          mentions(expr, let);
      default -> Exprs.operands(expr).stream().anyMatch(it -> readsPart(it, let));
    };
  }

  private boolean readsPart(Expr expr, Clause.Let let) {
    return isGrouping(expr) ? mentions(expr, let) : reads(expr, let);
  }

  /** It would gather a binding that moved in. */
  private static boolean isGrouping(Expr expr) {
    return expr instanceof Expr.Flwor flwor
        && flwor.clauses().stream().anyMatch(Clause.GroupBy.class::isInstance);
  }

  private boolean mentions(Expr expr, Clause.Let let) {
    return Exprs.contains(
        expr,
        it -> {
          spend();
          return switch (it) {
            case Expr.Variable(_, String name) -> name.equals(let.variable());
            case Expr.Flwor flwor ->
                flwor.clauses().stream()
                    .anyMatch(clause ->
                        clause instanceof Clause.GroupBy group
                            && group.variables().contains(let.variable()));
            default -> false;
          };
        });
  }

  private static Expr.Flwor after(Clause first, Expr.Flwor rest) {
    List<Clause> clauses = new ArrayList<>(rest.clauses());
    clauses.addFirst(first);
    return new Expr.Flwor(rest.position(), List.copyOf(clauses), rest.result());
  }

  private static Expr.Flwor withoutFirst(Expr.Flwor flwor) {
    return new Expr.Flwor(
        flwor.position(), flwor.clauses().subList(1, flwor.clauses().size()), flwor.result());
  }
}
