package io.spinecut.query.projection;

import io.spinecut.query.logical.Expr;
import java.util.Set;

/** One value of a row that a projection sorts by. */
public final class Key {
  private static final Set<String> STRING_FUNCTIONS =
      Coverage.words(
          """
          string concat substring substring-before substring-after normalize-space upper-case
          lower-case translate replace xs:string format-date format-dateTime\
          """);
  private static final Set<String> NUMBER_FUNCTIONS =
      Coverage.words(
          """
          string-length number abs floor ceiling round hash count xs:integer xs:decimal xs:int
          xs:long year-from-date month-from-date day-from-date year-from-dateTime
          month-from-dateTime day-from-dateTime hours-from-dateTime minutes-from-dateTime
          day-of-week to-unix-time\
          """);

  /** What its values are. Computed ones sort as they group, since none has a time zone. */
  public enum Kind {
    /** A node's value, which may be of any JSON type. */
    NODE,
    STRING,
    NUMBER
  }

  private final Expr expr;
  private final Kind kind;

  /** Throws {@code BAD_PROJECTION}. */
  Key(Expr fromRow) {
    expr = Paths.normalized(fromRow);
    kind =
        switch (Paths.steps(expr).getLast()) {
          case Expr.Step _, Expr.ContextItem _ -> Kind.NODE;
          case Expr.Call call when STRING_FUNCTIONS.contains(call.name()) -> Kind.STRING;
          case Expr.Call call when NUMBER_FUNCTIONS.contains(call.name()) -> Kind.NUMBER;
          case Expr.Arithmetic _ -> Kind.NUMBER;
          default ->
              throw Definition.refusal(
                  "the key is a path from a row, or a string or a number that is made from one");
        };
  }

  Expr expr() {
    return expr;
  }

  public Kind kind() {
    return kind;
  }

  public String text() {
    return Spelling.of(expr);
  }

  /** Whether a query's expression, which starts at a row, is this. */
  boolean is(Expr other) {
    return Paths.areSame(Paths.normalized(other), expr);
  }
}
