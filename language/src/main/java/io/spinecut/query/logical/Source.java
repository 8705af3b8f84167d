package io.spinecut.query.logical;

import io.spinecut.tree.error.SpinecutException;

/** A query's text, which can point at a place in itself. */
public record Source(String text) {
  private static final int EXCERPT_REACH = 60;

  /** A refusal whose message ends with the line in question and a caret under the position. */
  public SpinecutException error(int position, String code, String message) {
    return SpinecutException.invalid(code, message + "\n" + pointAt(position));
  }

  /** From 1. */
  public int lineOf(int position) {
    return (int) text.chars().limit(position).filter(character -> character == '\n').count() + 1;
  }

  /** From 1. */
  public int columnOf(int position) {
    return text.codePointCount(text.lastIndexOf('\n', position - 1) + 1, position) + 1;
  }

  /** Three lines: the line and column, an excerpt, and the caret. */
  public String pointAt(int position) {
    int lineStart = text.lastIndexOf('\n', position - 1) + 1;
    int newline = text.indexOf('\n', position);
    int lineEnd = newline < 0 ? text.length() : newline;
    int column = columnOf(position) - 1;
    int rest = text.codePointCount(position, lineEnd);
    int from = text.offsetByCodePoints(position, -Math.min(column, EXCERPT_REACH));
    int to = text.offsetByCodePoints(position, Math.min(rest, EXCERPT_REACH));
    String before = (from > lineStart ? "..." : "") + text.substring(from, position);
    String after = text.substring(position, to) + (to < lineEnd ? "..." : "");
    return ("at line " + lineOf(position) + ", column " + (column + 1) + ":\n  ")
        + (before + after).replaceAll("\\p{Cc}", " ")
        + ("\n  " + " ".repeat(before.codePointCount(0, before.length())) + "^");
  }
}
