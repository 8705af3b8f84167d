package io.spinecut.query.syntax;

import io.spinecut.query.logical.Clause;
import io.spinecut.query.logical.Expr;
import java.util.List;

/**
 * {@code a otherwise b} is {@code let $v := a[not(is-null(.))] return if (exists($v)) then $v else
 * b}, so everything that follows variables and guards follows it too.
 */
public final class Otherwise {
  /** The function that tells whether one item is a JSON null. No query can write its name. */
  public static final String IS_NULL = "is null";

  private static final String VARIABLE = "before otherwise";

  private Otherwise() {}

  static Expr of(int at, Expr value, Expr fallback) {
    Expr isNull = new Expr.Call(at, IS_NULL, List.of(new Expr.ContextItem(at)));
    Expr filled = new Expr.Filter(at, value, new Expr.Call(at, "not", List.of(isNull)));
    Expr bound = new Expr.Variable(at, VARIABLE);
    return new Expr.Flwor(
        at,
        List.of(new Clause.Let(at, VARIABLE, filled)),
        new Expr.If(at, new Expr.Call(at, "exists", List.of(bound)), bound, fallback));
  }
}
