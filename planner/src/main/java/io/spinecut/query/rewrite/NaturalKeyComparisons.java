package io.spinecut.query.rewrite;

import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.Refusal;
import io.spinecut.query.physical.Arguments;

/** Refuses {@code natural-key(x) >= '3.9'}, which would compare a key with a text that is none. */
final class NaturalKeyComparisons {
  private NaturalKeyComparisons() {}

  /** Gives the expression back. */
  static Expr check(Expr expr, Arguments.Pointer pointer) {
    if (expr instanceof Expr.Comparison it
        && ((isKey(it.left()) && isPlain(it.right()))
            || (isKey(it.right()) && isPlain(it.left())))) {
      throw Refusal.type(
              "a natural key compares only with another: write natural-key on both sides, as in"
                  + " natural-key(x) >= natural-key('3.9')")
          .at(pointer.pointAt(it.position()));
    }
    return Exprs.map(expr, part -> check(part, pointer));
  }

  private static boolean isKey(Expr expr) {
    return last(expr) instanceof Expr.Call call && call.name().equals("natural-key");
  }

  private static boolean isPlain(Expr expr) {
    return last(expr) instanceof Expr.StringLiteral
        || last(expr) instanceof Expr.Parameter
        || last(expr) instanceof Expr.Step;
  }

  private static Expr last(Expr expr) {
    return expr instanceof Expr.Path path ? path.right() : expr;
  }
}
