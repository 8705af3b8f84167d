package io.spinecut.query.compile;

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
