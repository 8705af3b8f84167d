package io.spinecut.query.rewrite;

import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Expr.Parameter.Type;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.Program;
import java.math.BigDecimal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Takes the literals out of a plan, so that queries of one form can share what is made of it. Those
 * that say what is asked stay: positions, names, and 0, 1 and the empty string. Equal literals
 * become one parameter, so that equal tests are still seen to be equal.
 */
public final class LiteralsAsParameters {
  private static final Set<String> OF_PLACES = Set.of("position", "last");
  private static final Set<String> OF_LABELS = Set.of("name", "local-name", "json-type");

  /** A plan, and the values of its parameters. */
  public record Split(Program plan, List<Object> values) {}

  private final Map<Object, Integer> indexes = new LinkedHashMap<>();

  private LiteralsAsParameters() {}

  public static Split apply(Program written) {
    LiteralsAsParameters rule = new LiteralsAsParameters();
    Program plan = written.map(body -> rule.replace(body, false));
    return new Split(plan, List.copyOf(rule.indexes.keySet()));
  }

  private Expr replace(Expr expr, boolean stays) {
    return switch (expr) {
      case Expr.LongList list -> parameter(expr, list.values(), Type.LIST);
      case Expr.NumberLiteral(_, BigDecimal value) ->
          stays || value.signum() == 0 || value.compareTo(BigDecimal.ONE) == 0
              ? expr
              : parameter(expr, value, Type.NUMBER);
      case Expr.StringLiteral(_, String value) ->
          stays || value.isEmpty() ? expr : parameter(expr, value, Type.STRING);
      case Expr.Step _, Expr.Filter _ ->
          Exprs.map(expr, inner -> replace(inner, inner instanceof Expr.NumberLiteral));
      case Expr.Comparison _, Expr.Arithmetic _, Expr.Range _ -> {
        boolean structural = stays || isStructural(expr);
        yield Exprs.map(expr, inner -> replace(inner, structural));
      }
      case Expr.Sequence _ ->
          Exprs.map(expr, inner -> replace(inner, stays && inner instanceof Expr.StringLiteral));
      default -> Exprs.map(expr, inner -> replace(inner, false));
    };
  }

  /** Whether it compares or calculates with a position or a label. */
  private static boolean isStructural(Expr expr) {
    return switch (expr) {
      case Expr.Call call -> OF_PLACES.contains(call.name()) || OF_LABELS.contains(call.name());
      case Expr.Comparison(_, _, _, Expr left, Expr right) ->
          isStructural(left) || isStructural(right);
      case Expr.Arithmetic(_, _, Expr left, Expr right) ->
          isStructural(left) || isStructural(right);
      default -> false;
    };
  }

  private Expr parameter(Expr literal, Object value, Type type) {
    return new Expr.Parameter(
        literal.position(), indexes.computeIfAbsent(value, _ -> indexes.size()), type);
  }
}
