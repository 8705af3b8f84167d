package io.spinecut.cluster.projections;

import io.spinecut.query.Query;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.projection.Definition;
import io.spinecut.query.syntax.Parser;
import java.math.BigDecimal;
import java.util.List;
import java.util.regex.Pattern;

/** All of a document's readers can list its projections, so a key must not show a user's values. */
final class KeyLiterals {
  private static final Pattern SEPARATOR = Pattern.compile("(\\\\[sW]|[\\p{Punct} T]){0,5}");
  private static final Pattern DATE_PICTURE = Pattern.compile("(\\[[YMDHmsW][01]*\\]|[-/:T ])+");
  private static final BigDecimal SECONDS_A_WEEK = BigDecimal.valueOf(604_800);
  private static final BigDecimal LONGEST_PREFIX = BigDecimal.valueOf(64);

  private KeyLiterals() {}

  /**
   * Whether its only literals give the key's shape: separators, dates' pictures, small positions
   * and lengths, and divisors. A query with parameters may give none, as any could be a parameter.
   */
  static boolean areHarmless(Definition definition, Query query) {
    Expr key = Parser.parse(definition.keyText()).body();
    return query.text().contains("external") ? !hasLiteral(key) : isHarmless(key);
  }

  private static boolean hasLiteral(Expr expr) {
    return Exprs.contains(
        expr,
        it ->
            it instanceof Expr.StringLiteral
                || it instanceof Expr.NumberLiteral
                || it instanceof Expr.LongList
                || it instanceof Expr.UnquotedDate);
  }

  private static boolean isHarmless(Expr expr) {
    return switch (expr) {
      case Expr.StringLiteral it ->
          SEPARATOR.matcher(it.value()).matches() || DATE_PICTURE.matcher(it.value()).matches();
      case Expr.NumberLiteral it -> it.value().compareTo(LONGEST_PREFIX) <= 0;
      case Expr.Arithmetic it when isDivisor(it) -> isHarmless(it.left());
      case Expr.Step it -> it.predicates().stream().allMatch(KeyLiterals::isHarmlessTest);
      case Expr.Filter it -> isHarmless(it.base()) && isHarmlessTest(it.predicate());
      case Expr.Call _, Expr.Path _, Expr.SimpleMap _, Expr.Sequence _, Expr.Arithmetic _ ->
          Exprs.operands(expr).stream().allMatch(KeyLiterals::isHarmless);
      case Expr.ArrayConstructor it -> it.members().stream().allMatch(KeyLiterals::isHarmless);
      default -> !hasLiteral(expr);
    };
  }

  private static boolean isDivisor(Expr.Arithmetic it) {
    return List.of(Expr.Operator.DIVIDE, Expr.Operator.INTEGER_DIVIDE).contains(it.operator())
        && it.right() instanceof Expr.NumberLiteral number
        && number.value().compareTo(SECONDS_A_WEEK) <= 0;
  }

  private static boolean isHarmlessTest(Expr predicate) {
    if (predicate instanceof Expr.Comparison(_, _, _, Expr left, Expr.StringLiteral(_, var text))) {
      return text.isEmpty() && !hasLiteral(left);
    }
    return predicate instanceof Expr.NumberLiteral ? isHarmless(predicate) : !hasLiteral(predicate);
  }
}
