package io.spinecut.query.syntax;

import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.Program;
import java.math.BigDecimal;
import java.util.List;

/**
 * Spells {@code $s[1]} as {@code ($s, ())[1]} where a list such as {@code (x, 0)} may reach it, so
 * that the rule on a null in place of a default holds however the list gets there.
 */
final class IndirectDefaults implements Flow.Rules {
  private IndirectDefaults() {}

  static Program apply(Program program) {
    var rules = new IndirectDefaults();
    if (!program.contains(rules::isSource) || !program.contains(IndirectDefaults::takesFirst)) {
      return program;
    }
    var lists = new Flow(program, rules);
    return program.map(body -> respell(body, lists));
  }

  @Override
  public boolean isSource(Expr expr) {
    return expr instanceof Expr.Sequence(_, List<Expr> parts)
        && parts.stream().limit(Math.max(0, parts.size() - 1)).anyMatch(it -> mayBeNamedNull(it));
  }

  @Override
  public boolean passesOn(Expr expr) {
    return switch (expr) {
      // Nodes come in document order there, so the last step is no default.
      case Expr.Path(_, _, Expr.Sequence list) -> !list.items().stream().allMatch(it -> isStep(it));
      case Expr.Call(_, String name, _) -> name.equals("data") || !Flow.SELECTIONS.contains(name);
      default -> !takesFirst(expr);
    };
  }

  @Override
  public boolean followsItems() {
    return false;
  }

  private static boolean mayBeNamedNull(Expr part) {
    return !Exprs.isAnyChild(part)
        && Exprs.contains(
            part,
            it ->
                it instanceof Expr.Step
                    || it instanceof Expr.Variable
                    || it instanceof Expr.ContextItem);
  }

  private static boolean isStep(Expr expr) {
    return (expr instanceof Expr.Path path ? path.right() : expr) instanceof Expr.Step;
  }

  private static Expr respell(Expr expr, Flow lists) {
    Expr inner = Exprs.map(expr, part -> respell(part, lists));
    if (!takesFirst(expr) || !isIndirect(Exprs.operands(expr).getFirst(), lists)) {
      return inner;
    }
    int at = expr.position();
    List<Expr> operands = Exprs.operands(inner);
    Expr list =
        new Expr.Sequence(at, List.of(operands.getFirst(), new Expr.Sequence(at, List.of())));
    return inner instanceof Expr.Filter
        ? new Expr.Filter(at, list, operands.getLast())
        : new Expr.Call(at, "head", List.of(list));
  }

  /** The rule itself sees all parts of a written list but its last. */
  private static boolean isIndirect(Expr items, Flow lists) {
    return items instanceof Expr.Sequence(_, List<Expr> parts)
        ? !parts.isEmpty() && lists.reaches(parts.getLast())
        : lists.reaches(items);
  }

  private static boolean takesFirst(Expr expr) {
    return switch (expr) {
      case Expr.Call call -> call.name().equals("head") && call.arguments().size() == 1;
      case Expr.Filter(_, _, Expr.Comparison(_, var relation, _, Expr.Call call, Expr bound))
          when call.name().equals("position") ->
          switch (relation) {
            case EQUAL, LESS_OR_EQUAL -> is(bound, BigDecimal.ONE);
            case LESS -> is(bound, BigDecimal.TWO);
            default -> false;
          };
      case Expr.Filter filter -> is(filter.predicate(), BigDecimal.ONE);
      default -> false;
    };
  }

  private static boolean is(Expr expr, BigDecimal number) {
    return expr instanceof Expr.NumberLiteral(_, BigDecimal value) && value.compareTo(number) == 0;
  }
}
