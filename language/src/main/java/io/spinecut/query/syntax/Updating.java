package io.spinecut.query.syntax;

import io.spinecut.query.logical.Expr;
import java.util.List;
import java.util.function.Supplier;

/** The XQuery Update Facility's expressions. They are parsed as calls that no query can write. */
public final class Updating {
  /** Takes the targets. */
  public static final String DELETE = "delete nodes";

  /** Takes the target and the value. */
  public static final String REPLACE = "replace value of node";

  /** The function that gives a target's position among the nodes of a query's documents. */
  public static final String POSITION = "position of";

  private Updating() {}

  static boolean startsAt(Tokens tokens) {
    return (tokens.at("delete")
            || tokens.at("insert")
            || tokens.at("rename")
            || tokens.at("replace"))
        && (tokens.peek(1).is("node") || tokens.peek(1).is("nodes") || tokens.peek(1).is("value"));
  }

  static Expr parse(Tokens tokens, boolean isAllowed, Supplier<Expr> operand) {
    int position = tokens.position();
    if (!isAllowed) {
      throw tokens.unsupported("a query changes nothing: send this with 'spinecut update'");
    }
    if (tokens.accept("delete", "node") || tokens.accept("delete", "nodes")) {
      return new Expr.Call(position, DELETE, List.of(operand.get()));
    }
    if (!tokens.accept("replace", "value", "of", "node")) {
      throw tokens.unsupported(
          "an update takes 'delete nodes PATH' and 'replace value of node PATH with VALUE'."
              + " To add nodes, use 'spinecut ingest --append --under'");
    }
    Expr target = operand.get();
    tokens.expect("with");
    return new Expr.Call(position, REPLACE, List.of(target, operand.get()));
  }
}
