package io.spinecut.query.projection;

import io.spinecut.query.logical.Clause;
import io.spinecut.query.logical.Expr;
import java.util.List;
import java.util.Map;

/**
 * A part of a query as a relational plan, whatever its spelling. Its per-row values are tree
 * expressions that start at a row. {@link Relations} finds these.
 */
sealed interface Relation {
  /**
   * The nodes of a path that pass some conditions.
   *
   * @param rows a path from the root, with no predicates but those of an {@link Ancestry}
   * @param filters in the order in which they guard one another
   */
  record Scan(Expr rows, List<Expr> filters) implements Relation {
    Scan filtered(List<Expr> more) {
      return new Scan(rows, Paths.both(filters, more));
    }
  }

  /** The key of each row. */
  record Keys(Scan scan, Expr key) implements Relation {}

  /**
   * The rows whose key equals a value from outside them.
   *
   * @param after the conditions on those rows
   */
  record Lookup(Keys keys, Expr value, List<Expr> after) implements Relation {}

  /**
   * The two loops that a FLWOR expression begins with, and the equality that pairs their rows.
   *
   * @param rest the clauses on the pairs
   */
  record Join(Loop left, Loop right, List<Clause> rest) implements Relation {
    Join turned() {
      return new Join(/* left= */ right, /* right= */ left, rest);
    }
  }

  /** A side of a join, and the variable that has its row. */
  record Loop(String variable, Keys keys) {}

  /**
   * A FLWOR expression up to its first {@code group by}.
   *
   * @param keys its key is an array if there are several
   * @param variables the keys'
   * @param values what each other variable is from a row
   * @param rest the clauses on the groups
   */
  record Aggregate(Keys keys, List<String> variables, Map<String, Expr> values, List<Clause> rest)
      implements Relation {}
}
