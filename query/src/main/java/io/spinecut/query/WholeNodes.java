package io.spinecut.query;

import io.spinecut.query.ListedItems.Kind;
import io.spinecut.query.logical.Axis;
import io.spinecut.query.logical.Clause;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.NodeTest;
import io.spinecut.query.logical.Program;
import io.spinecut.query.model.Answer;
import io.spinecut.query.operator.text.Serialization.Declaring;
import io.spinecut.query.syntax.Parameters;
import io.spinecut.query.syntax.Parser;
import io.spinecut.tree.DocumentName;
import io.spinecut.tree.NodeKind;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * A table only describes an XML element or a document node. This makes queries that give the same
 * rows with all of such a node: the XML as a string, or the JSON document's value.
 */
public final class WholeNodes {
  private static final String ITEM = "listed item";

  /** So many columns are tested by one query, which keeps its plan within the limits. */
  private static final int COLUMNS_ASKED = 24;

  private final Query query;
  private final Program written;
  private final ListedItems items;
  private final ElementCells elements;

  /** Takes the kinds of the node of the query's own document, and of those that it names. */
  public WholeNodes(
      Query query, Parameters parameters, Kind own, Function<DocumentName, Set<Kind>> named) {
    this.written = Parser.parse(query.text(), parameters);
    this.query = query;
    this.elements = new ElementCells(written);
    this.items = new ListedItems(written, own, named);
  }

  /** What the query's items can be. */
  public Set<Kind> kinds() {
    return items.of(written.body());
  }

  /** Has the text of each item. It fails with {@code TYPE_ERROR} at one that is no element. */
  public Query serialized(Declaring declaring) {
    return asTable(Subtrees.mapped(query, declaring.function()));
  }

  /** Empty if none of these columns can have such a node. */
  public Optional<Query> inColumns(IntPredicate columns) {
    Program changed =
        withCells(
            (at, cell) -> columns.test(at) ? whole(cell, cell != written.body()) : cell,
            (row, cells) -> new Expr.ArrayConstructor(row.position(), cells, row.headings()));
    return changed.equals(written)
        ? Optional.empty()
        : Optional.of(asTable(query.changedTo(changed)));
  }

  /**
   * Those of some columns with XML elements whose text can't stand for them. An item's can't if it
   * has attributes or children. Nor can a field's, unless some element of the column has text of
   * its own.
   *
   * @param runner answers the queries that find out
   */
  public Set<Integer> columnsOfRecords(IntPredicate among, Function<Query, Answer> runner) {
    Set<Integer> columns = new TreeSet<>();
    Set<Integer> ofItems = new HashSet<>();
    var _ =
        withCells(
            (column, cell) ->
                onElements(
                    cell,
                    part -> {
                      columns.add(column);
                      if (!elements.isField(part)) {
                        ofItems.add(column);
                      }
                      return part;
                    },
                    part -> part),
            (row, _) -> row);
    columns.removeIf(it -> !among.test(it));
    int at = written.body().position();
    Expr children = step(at, Axis.CHILD, NodeKind.ELEMENT);
    Expr text = new Expr.Call(at, "normalize-space", List.of(new Expr.ContextItem(at)));
    Expr filled =
        new Expr.Comparison(
            at, Expr.Relation.NOT_EQUAL, true, text, new Expr.StringLiteral(at, ""));
    // The first test is the cheaper, and settles most columns.
    for (Expr ownText :
        List.of(
            new Expr.And(at, new Expr.Call(at, "not", List.of(children)), filled),
            new Expr.Filter(at, step(at, Axis.CHILD, NodeKind.TEXT), filled))) {
      columns.removeAll(
          having(ownText, columns.stream().filter(it -> !ofItems.contains(it)).toList(), runner));
    }
    Expr structured = new Expr.Or(at, children, step(at, Axis.ATTRIBUTE, NodeKind.ATTRIBUTE));
    return having(structured, List.copyOf(columns), runner);
  }

  /**
   * Those of some columns in which an element passes a test. Each row becomes a number with a bit
   * for each column, so the greatest tells of at least one.
   */
  private Set<Integer> having(Expr test, List<Integer> columns, Function<Query, Answer> runner) {
    Set<Integer> found = new HashSet<>();
    for (List<Integer> open = new ArrayList<>(columns); !open.isEmpty(); open.removeAll(found)) {
      List<Integer> asked = open.subList(0, Math.min(open.size(), COLUMNS_ASKED));
      var greatest = ((Answer.Scalar) runner.apply(greatestBits(test, asked))).value();
      int bits = greatest.type() == Answer.Type.EMPTY ? 0 : Integer.parseInt(greatest.text());
      BitSet.valueOf(new long[] {bits}).stream().forEach(bit -> found.add(asked.get(bit)));
      if (bits == 0) {
        asked.clear();
      }
    }
    return found;
  }

  private Query greatestBits(Expr test, List<Integer> columns) {
    int at = written.body().position();
    Expr zero = new Expr.NumberLiteral(at, BigDecimal.ZERO);
    Program bits =
        withCells(
            (column, cell) ->
                !columns.contains(column)
                    ? zero
                    : onElements(
                        cell,
                        part -> {
                          Expr bit =
                              new Expr.NumberLiteral(
                                  at, BigDecimal.TWO.pow(columns.indexOf(column)));
                          return new Expr.SimpleMap(at, part, new Expr.If(at, test, bit, zero));
                        },
                        part -> new Expr.SimpleMap(at, part, zero)),
            (_, cells) -> new Expr.Call(at, "sum", List.of(new Expr.Sequence(at, cells))));
    return query.changedTo(
        new Program(bits.functions(), new Expr.Call(at, "max", List.of(bits.body()))));
  }

  /** The query with each cell and then each row changed. Without rows, its items are one column. */
  private Program withCells(
      BiFunction<Integer, Expr, Expr> cell,
      BiFunction<Expr.ArrayConstructor, List<Expr>, Expr> row) {
    return written.contains(this::isRow)
        ? written.map(body ->
            inRows(
                body,
                it ->
                    row.apply(
                        it,
                        IntStream.range(0, it.members().size())
                            .mapToObj(at -> cell.apply(at, it.members().get(at)))
                            .toList())))
        : new Program(written.functions(), cell.apply(0, written.body()));
  }

  private boolean isRow(Expr expr) {
    return expr instanceof Expr.ArrayConstructor && !items.of(expr).isEmpty();
  }

  private Expr inRows(Expr expr, Function<Expr.ArrayConstructor, Expr> change) {
    return isRow(expr)
        ? change.apply((Expr.ArrayConstructor) expr)
        : Exprs.map(expr, operand -> inRows(operand, change));
  }

  private Expr whole(Expr expr, boolean isCell) {
    return onNodes(
        expr,
        Set.of(Kind.XML_ELEMENT, Kind.JSON_DOCUMENT),
        part -> {
          int at = part.position();
          // A cell keeps an array or an object only from a path, and a list must keep its order.
          Expr node = wholeNode(at, items.of(part));
          return isCell ? new Expr.Path(at, part, node) : new Expr.SimpleMap(at, part, node);
        },
        part -> part);
  }

  private Expr onElements(Expr expr, UnaryOperator<Expr> elements, UnaryOperator<Expr> others) {
    return onNodes(expr, Set.of(Kind.XML_ELEMENT), elements, others);
  }

  /** No test tells a node from a value, so each is changed where it is still apart. */
  private Expr onNodes(
      Expr expr, Set<Kind> sought, UnaryOperator<Expr> nodes, UnaryOperator<Expr> others) {
    Set<Kind> kinds = items.of(expr);
    if (Collections.disjoint(kinds, sought)) {
      return others.apply(expr);
    }
    if (!kinds.contains(Kind.VALUE)) {
      return nodes.apply(expr);
    }
    int at = expr.position();
    UnaryOperator<Expr> inner = part -> onNodes(part, sought, nodes, others);
    return switch (expr) {
      case Expr.Flwor it -> new Expr.Flwor(at, it.clauses(), inner.apply(it.result()));
      case Expr.If it ->
          new Expr.If(at, it.condition(), inner.apply(it.then()), inner.apply(it.otherwise()));
      case Expr.Sequence it -> Exprs.map(it, inner);
      case Expr.SimpleMap it -> new Expr.SimpleMap(at, it.left(), inner.apply(it.right()));
      case Expr.Path it -> new Expr.Path(at, it.left(), inner.apply(it.right()));
      case Expr.Filter(_, Expr base, Expr.NumberLiteral place) ->
          new Expr.Filter(at, inner.apply(base), place);
      case Expr.Call it when it.name().equals("head") -> Exprs.map(it, inner);
      case Expr.Variable it when elements.valueOf(it) instanceof Expr value -> inner.apply(value);
      default -> others.apply(expr);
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
