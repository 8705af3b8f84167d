package io.spinecut.query.compile;

import io.spinecut.query.operator.order.Window;

/**
 * Why a query isn't accepted, thrown by code that doesn't know where in the text it is. The
 * translator adds the position of the innermost expression.
 */
final class Refusal extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final String code;

  Refusal(String code, String message) {
    super(message, null, false, false);
    this.code = code;
  }

  /** The query relates each node to a set of its own, which can take quadratic time. */
  static Refusal join(String message) {
    return new Refusal("NOT_LINEAR", message);
  }

  /** A path can be neither rewritten nor walked so that it reaches each node in one way. */
  static Refusal ambiguousPath() {
    return new Refusal(
        "AMBIGUOUS_PATH",
        "this path can reach one node in several ways, and is too long to tell them apart, or goes on"
            + " from 'intersect', 'except' or a position in brackets. End it with one step and put the"
            + " rest in a predicate, as in descendant::*[b] for descendant::b/.., or go on from one"
            + " node, as in ancestor::a[1]/b//c. min, max and exists take any path");
  }

  /** A position would take an automaton past the cap, or depends on the start in any way. */
  static Refusal position() {
    return join(
        "a position here depends on where the path starts, so it can't be had for all nodes at"
            + " once. Child steps and paths from the root, as in (//a)[position() mod 2 = 0], take"
            + " any position. Other paths take constants, as in ancestor::a[2] or [position() < 4]:"
            + " up to "
            + Window.MAX_POSITION
            + " on one step other than preceding, and otherwise up to "
            + Positions.MAX_HOPS
            + " from either end, unless they go on from"
            + " another position, 'intersect' or 'except'");
  }

  static Refusal unsupported(String message) {
    return new Refusal("UNSUPPORTED", message);
  }

  static Refusal type(String message) {
    return new Refusal("TYPE_ERROR", message);
  }

  static Refusal tooComplex(String message) {
    return new Refusal("QUERY_TOO_COMPLEX", message + ": split the query in two");
  }

  String code() {
    return code;
  }
}
