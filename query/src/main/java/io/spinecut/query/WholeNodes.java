package io.spinecut.query;

import io.spinecut.query.ListedItems.Kind;
import io.spinecut.query.logical.Axis;
import io.spinecut.query.logical.Clause;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.NodeTest;
import io.spinecut.query.logical.Program;
import io.spinecut.query.syntax.Parameters;
import io.spinecut.query.syntax.Parser;
import io.spinecut.tree.DocumentName;
import io.spinecut.tree.NodeKind;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * A table only describes an XML element or a document node. This makes queries that give the same
 * rows with all of such a node: the XML as a string, or the JSON document's value.
 */
public final class WholeNodes {
  private static final String ITEM = "listed item";

  private final Query query;
  private final Expr body;
  private final ListedItems items;

  /** Takes the kinds of the node of the query's own document, and of those that it names. */
  public WholeNodes(
      Query query, Parameters parameters, Kind own, Function<DocumentName, Set<Kind>> named) {
    Program written = Parser.parse(query.text(), parameters);
    this.query = query;
    this.body = written.body();
    this.items = new ListedItems(written, own, named);
  }

  /** What the query's items can be. */
  public Set<Kind> kinds() {
    return items.of(body);
  }

  /** Has the text of each item. It fails with {@code TYPE_ERROR} at one that is no element. */
  public Query serialized() {
    return asTable(Subtrees.mapped(query, "serialize"));
  }

  /** Empty if none of these columns can have such a node. */
  public Optional<Query> inColumns(IntPredicate columns) {
    Expr inRows = inRows(body, columns);
    Expr changed = inRows.equals(body) && columns.test(0) ? whole(body, false) : inRows;
    return changed.equals(body)
        ? Optional.empty()
        : Optional.of(asTable(query.within(_ -> changed)));
  }

  private Expr inRows(Expr expr, IntPredicate columns) {
    if (!(expr instanceof Expr.ArrayConstructor row)) {
      return Exprs.map(expr, operand -> inRows(operand, columns));
    }
    List<Expr> cells =
        IntStream.range(0, row.members().size())
            .mapToObj(at -> {
              Expr cell = row.members().get(at);
              return columns.test(at) ? whole(cell, true) : cell;
            })
            .toList();
    return new Expr.ArrayConstructor(row.position(), cells, row.headings());
  }

  private Expr whole(Expr expr, boolean isCell) {
    Set<Kind> kinds = items.of(expr);
    if (!kinds.contains(Kind.XML_ELEMENT) && !kinds.contains(Kind.JSON_DOCUMENT)) {
      return expr;
    }
    int at = expr.position();
    if (!kinds.contains(Kind.VALUE)) {
      // A cell keeps an array or an object only from a path, and a list must keep its order.
      Expr node = wholeNode(at, kinds);
      return isCell ? new Expr.Path(at, expr, node) : new Expr.SimpleMap(at, expr, node);
    }
    // No test tells a node from a value, so each is changed where it is still apart.
    return switch (expr) {
      case Expr.Flwor it -> new Expr.Flwor(at, it.clauses(), whole(it.result(), isCell));
      case Expr.If it ->
          new Expr.If(at, it.condition(), whole(it.then(), isCell), whole(it.otherwise(), isCell));
      case Expr.Sequence it ->
          new Expr.Sequence(at, it.items().stream().map(item -> whole(item, isCell)).toList());
      case Expr.SimpleMap it -> new Expr.SimpleMap(at, it.left(), whole(it.right(), isCell));
      case Expr.Path it -> new Expr.Path(at, it.left(), whole(it.right(), isCell));
      default -> expr;
    };
  }

  private static Expr wholeNode(int at, Set<Kind> kinds) {
    Expr node = new Expr.ContextItem(at);
    Expr text = new Expr.Call(at, "serialize", List.of(node));
    Expr ofDocument =
        kinds.contains(Kind.JSON_DOCUMENT) ? step(at, Axis.CHILD, NodeKind.ELEMENT) : text;
    if (kinds.size() == 1) {
      return ofDocument;
    }
    Expr others = node;
    if (kinds.contains(Kind.XML_ELEMENT)) {
      Expr isJson = new Expr.Call(at, "json-type", List.of(node));
      Expr isXml = new Expr.Call(at, "not", List.of(isJson));
      others =
          new Expr.If(
              at, new Expr.And(at, step(at, Axis.SELF, NodeKind.ELEMENT), isXml), text, node);
    }
    return new Expr.If(at, step(at, Axis.SELF, NodeKind.DOCUMENT), ofDocument, others);
  }

  private static Expr step(int at, Axis axis, NodeKind kind) {
    return new Expr.Step(at, axis, new NodeTest(kind, null), List.of());
  }

  /** One node is a table, and the string of it would be a scalar. */
  private static Query asTable(Query query) {
    return query.givesScalar() ? query.within(WholeNodes::asRow) : query;
  }

  private static Expr asRow(Expr value) {
    int at = value.position();
    var row = new Expr.ArrayConstructor(at, List.of(new Expr.Variable(at, ITEM)), List.of("value"));
    return new Expr.Flwor(at, List.of(new Clause.For(at, ITEM, null, value)), row);
  }
}
