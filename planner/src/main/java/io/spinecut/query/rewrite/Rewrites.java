package io.spinecut.query.rewrite;

import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.Program;
import java.util.List;
import java.util.function.UnaryOperator;

/** Applies each rule to each expression, from the inside out. A new rule is a class and a line. */
public final class Rewrites {
  /** Each gives back an expression that it doesn't apply to. */
  private static final List<UnaryOperator<Expr>> RULES =
      List.of(
          CountAsExistence::apply,
          SubstringAsPrefix::apply,
          SumsAlongOnePath::apply,
          TextSearches::apply);

  private Rewrites() {}

  public static Program apply(Program plan) {
    return RootsOfItems.apply(plan).map(Rewrites::rewrite);
  }

  private static Expr rewrite(Expr expr) {
    Expr rewritten = Exprs.map(expr, Rewrites::rewrite);
    for (UnaryOperator<Expr> rule : RULES) {
      rewritten = rule.apply(rewritten);
    }
    return rewritten;
  }
}
