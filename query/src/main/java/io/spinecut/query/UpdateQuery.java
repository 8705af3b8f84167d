package io.spinecut.query;

import io.spinecut.query.logical.Clause;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.Program;
import io.spinecut.query.logical.Source;
import io.spinecut.query.syntax.Parameters;
import io.spinecut.query.syntax.Parser;
import io.spinecut.query.syntax.Updating;
import io.spinecut.results.rows.CellKind;
import io.spinecut.results.rows.Cells;
import io.spinecut.tree.DocumentList;
import io.spinecut.tree.JsonType;
import io.spinecut.tree.Slice;
import io.spinecut.tree.error.SpinecutException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * An update, as one query for each of its {@code delete} and {@code replace} expressions. A row of
 * such a query has a target's position, and for a {@code replace} its new value.
 */
public final class UpdateQuery {
  /** Each takes its own passes over the document. */
  private static final int MOST_CHANGES = 64;

  private static final String TARGET = "update target";

  /** Takes the edit that a row describes. */
  public interface Receiver {
    void delete(long position);

    void replace(long position, JsonType type, Slice text);
  }

  private final Source source;
  private final Program written;
  private final List<Query> listings = new ArrayList<>();

  /** Throws unless the text is an update whose queries are accepted. */
  public UpdateQuery(String text, Parameters parameters) {
    source = new Source(text);
    written = Parser.parseUpdate(text, parameters);
    written.functions().forEach(it -> requireNoChange(it.body()));
    split(written.body(), UnaryOperator.identity());
    if (listings.isEmpty()) {
      throw notAnUpdate(written.body());
    }
  }

  public List<Query> listings() {
    return listings;
  }

  /** {@code around} puts an expression where this one stands, and leaves out all beside it. */
  private void split(Expr expr, UnaryOperator<Expr> around) {
    int at = expr.position();
    Expr nothing = new Expr.Sequence(at, List.of());
    switch (expr) {
      case Expr.Call call when isChange(call) -> add(call, around);
      case Expr.Sequence list -> list.items().forEach(item -> split(item, around));
      case Expr.Flwor(_, List<Clause> clauses, Expr result) -> {
        requireNoChange(new Expr.Flwor(at, clauses, nothing));
        split(result, it -> around.apply(new Expr.Flwor(at, clauses, it)));
      }
      case Expr.If(_, Expr condition, Expr then, Expr otherwise) -> {
        requireNoChange(condition);
        split(then, it -> around.apply(new Expr.If(at, condition, it, nothing)));
        split(otherwise, it -> around.apply(new Expr.If(at, condition, nothing, it)));
      }
      default -> {
        requireNoChange(expr);
        throw notAnUpdate(expr);
      }
    }
  }

  private void add(Expr.Call change, UnaryOperator<Expr> around) {
    change.arguments().forEach(this::requireNoChange);
    int at = change.position();
    if (listings.size() == MOST_CHANGES) {
      throw source.error(
          at,
          "QUERY_TOO_COMPLEX",
          "an update has at most %d changes: let one take many nodes, as in //a[@id = $ids]"
              .formatted(MOST_CHANGES));
    }
    Expr target = change.arguments().getFirst();
    Expr rows;
    if (change.name().equals(Updating.DELETE)) {
      Expr nodes = new Expr.Path(at, around.apply(target), new Expr.ContextItem(at));
      rows =
          new Expr.Flwor(
              at,
              List.of(new Clause.For(at, TARGET, null, nodes)),
              row(at, call(Updating.POSITION, new Expr.Variable(at, TARGET))));
    } else {
      Expr value = call("data", change.arguments().getLast());
      rows = around.apply(row(at, call(Updating.POSITION, target), value));
    }
    listings.add(Query.of(source, new Program(written.functions(), rows)));
  }

  private static Expr call(String function, Expr argument) {
    return new Expr.Call(argument.position(), function, List.of(argument));
  }

  private static Expr row(int at, Expr... cells) {
    return new Expr.ArrayConstructor(
        at, List.of(cells), List.of("target", "value").subList(0, cells.length));
  }

  private static boolean isChange(Expr expr) {
    return expr instanceof Expr.Call(_, String name, _)
        && (name.equals(Updating.DELETE) || name.equals(Updating.REPLACE));
  }

  private void requireNoChange(Expr expr) {
    if (isChange(expr)) {
      throw source.error(
          expr.position(),
          "QUERY_SYNTAX",
          "a change stands alone, in a list, or after 'return', 'then' or 'else'");
    }
    Exprs.operands(expr).forEach(this::requireNoChange);
  }

  private SpinecutException notAnUpdate(Expr expr) {
    return source.error(
        expr.position(),
        "QUERY_SYNTAX",
        "expected 'delete nodes PATH' or 'replace value of node PATH with VALUE'."
            + " Put several after 'return' in parentheses");
  }

  /** The error of one of its queries, in terms of the update. */
  public static SpinecutException explained(SpinecutException error) {
    return error.code().equals("MORE_THAN_ONE")
        ? new SpinecutException(
            error.kind(),
            error.code(),
            error.getMessage() + "\nA 'replace' takes one node and one value. " + forEach(),
            error)
        : error;
  }

  private static String forEach() {
    return "For any number of nodes, write 'for $n in PATH return replace value of node $n with ...'";
  }

  /**
   * Reads a row of one of the listings.
   *
   * @param document the index of the updated version among those that the listing has read
   */
  public static void read(Cells row, int document, Receiver receiver) {
    if (row.next().kind() == CellKind.EMPTY) {
      throw SpinecutException.invalid(
          "BAD_TARGET", "the target of a 'replace' selects nothing. " + forEach());
    }
    long place = Long.parseLong(row.text());
    if (DocumentList.documentAt(place) != document) {
      throw SpinecutException.invalid(
          "BAD_TARGET", "a target is in another document or version: start its path at '/'");
    }
    long position = DocumentList.withinDocument(place);
    if (row.hasNext()) {
      JsonType type = typeOf(row.next().kind());
      receiver.replace(position, type, new Slice().set(row.bytes(), row.start(), row.end()));
    } else {
      receiver.delete(position);
    }
  }

  private static JsonType typeOf(CellKind kind) {
    return switch (kind) {
      case EMPTY -> JsonType.NULL;
      case BOOLEAN -> JsonType.BOOLEAN;
      case NUMBER -> JsonType.NUMBER;
      case STRING, DATE, DATE_TIME -> JsonType.STRING;
      case NODE ->
          throw SpinecutException.invalid(
              "BAD_VALUE", "a new value is a string, a number, a Boolean or (): use string(...)");
    };
  }
}
