package io.spinecut.query.rewrite;

import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.Program;
import io.spinecut.query.logical.Source;
import io.spinecut.query.physical.Arguments;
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

  /** For a query as it is parsed, since these read its literals: it then makes no nodes. */
  public static Program withoutNewNodes(Source source, Program parsed) {
    return UsesOfMatches.apply(
        source, NewElements.apply(source, parsed).map(AnalyzedStrings::apply));
  }

  public static Program apply(Program plan, Arguments.Pointer pointer) {
    Program paired = plan.map(body -> Correlations.apply(body, pointer));
    Program drawn = new RandomCalls(plan, pointer).bind(RandomCallers.apply(plan, paired));
    return RootsOfItems.apply(drawn).map(Rewrites::rewrite);
  }

  private static Expr rewrite(Expr expr) {
    Expr rewritten = Exprs.map(expr, Rewrites::rewrite);
    for (UnaryOperator<Expr> rule : RULES) {
      rewritten = rule.apply(rewritten);
    }
    return rewritten;
  }
}
