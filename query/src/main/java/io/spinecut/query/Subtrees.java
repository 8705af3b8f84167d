package io.spinecut.query;

import io.spinecut.query.logical.Axis;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.NodeTest;
import io.spinecut.query.model.Answer;
import io.spinecut.query.model.Page;
import io.spinecut.query.model.StoredCells;
import io.spinecut.query.operator.text.Serialization.Declaring;
import io.spinecut.query.syntax.Parameters;
import io.spinecut.results.store.Shelf;
import io.spinecut.results.store.StoredTable;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.error.SpinecutException;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.PrimitiveIterator;
import java.util.function.BiFunction;
import java.util.function.Predicate;

/** The positions of the elements that a query selects for export, in document order. */
public final class Subtrees implements PrimitiveIterator.OfLong {
  private final Iterator<long[]> batches;
  private long[] batch = {};
  private int taken;

  private Subtrees(StoredTable nodes, Shelf shelf) {
    batches =
        nodes.read(
            shelf,
            0,
            nodes.rows(),
            rows ->
                StoredCells.rows(rows).stream().mapToLong(it -> position(it.getFirst())).toArray());
    if (batches.hasNext()) {
      batch = batches.next();
    }
  }

  /**
   * Throws unless the query gives elements of which none is inside another.
   *
   * @param shelf holds the positions for as long as they are read
   * @param runner answers a query, always on the same version
   */
  public static Subtrees select(
      String text,
      Parameters parameters,
      Shelf shelf,
      BiFunction<Query, Page, Query.Result> runner) {
    Query query = Query.parse(text, parameters);
    if (query.givesScalar()) {
      throw notElements("a value");
    }
    Query listing = listing(query);
    if (!(runner.apply(listing, new Page(0, 0).storingOn(shelf)).table()
        instanceof StoredTable table)) {
      throw notElements("a value");
    }
    var subtrees = new Subtrees(table, shelf);
    if (subtrees.batches.hasNext()) {
      // Once the export has begun, an error could only cut it short.
      var others = runner.apply(listing.within(Subtrees::withoutElements), new Page(0, 2)).answer();
      ((Answer.Table) others).rows().forEach(row -> position(row.getFirst()));
    }
    if (table.rows() > 1) {
      Query outermost = query.within(it -> call("count", call("outermost", it)));
      var count = (Answer.Scalar) runner.apply(outermost, Page.FIRST).answer();
      long nested = table.rows() - Long.parseLong(count.value().text());
      if (nested > 0) {
        throw SpinecutException.invalid(
            "NESTED_SUBTREES",
            "%d of these %d nodes are inside others, and writing each whole is quadratic: use outermost(...)"
                .formatted(nested, table.rows()));
      }
    }
    return subtrees;
  }

  /** The query's nodes, each once and in document order. */
  public static Query listing(Query query) {
    return query.within(
        it -> new Expr.Path(it.position(), it, new Expr.ContextItem(it.position())));
  }

  /** The value of the nearest attribute of a name on or above the query's node, or else "". */
  public static Query inherited(Query query, String name) {
    return query.within(it -> {
      int at = it.position();
      var above =
          new Expr.Step(at, Axis.ANCESTOR_OR_SELF, new NodeTest(NodeKind.ELEMENT, null), List.of());
      var named =
          new Expr.Step(at, Axis.ATTRIBUTE, new NodeTest(NodeKind.ATTRIBUTE, name), List.of());
      Expr all = new Expr.Path(at, new Expr.Path(at, it, above), named);
      return call("string", new Expr.Filter(at, all, new Expr.Call(at, "last", List.of())));
    });
  }

  /** For the objects in the query's array: each JSON type and key, with a space between them. */
  public static Query memberTypes(Query query) {
    return query.within(it -> {
      int at = it.position();
      Expr self = new Expr.ContextItem(at);
      List<Expr> parts =
          List.of(call("json-type", self), new Expr.StringLiteral(at, " "), call("name", self));
      return distinct(membersOfItems(it), new Expr.Call(at, "concat", parts));
    });
  }

  /** For the objects in the query's array: each string that stands under a key. */
  public static Query memberStrings(Query query, String key) {
    return query.within(it -> {
      Expr strings = having(having(membersOfItems(it), "name", key), "json-type", "string");
      return distinct(strings, call("string", new Expr.ContextItem(it.position())));
    });
  }

  private static Expr membersOfItems(Expr array) {
    int at = array.position();
    var items = new Expr.Step(at, Axis.CHILD, new NodeTest(NodeKind.ELEMENT, "_"), List.of());
    var members = new Expr.Step(at, Axis.CHILD, new NodeTest(NodeKind.ELEMENT, null), List.of());
    return new Expr.Path(at, new Expr.Path(at, array, items), members);
  }

  private static Expr having(Expr nodes, String function, String value) {
    int at = nodes.position();
    Expr own = call(function, new Expr.ContextItem(at));
    Expr wanted = new Expr.StringLiteral(at, value);
    return new Expr.Filter(
        at, nodes, new Expr.Comparison(at, Expr.Relation.EQUAL, true, own, wanted));
  }

  private static Expr distinct(Expr nodes, Expr value) {
    return call("distinct-values", new Expr.SimpleMap(nodes.position(), nodes, value));
  }

  /** A function of each of the query's items, in the query's own order. */
  public static Query mapped(Query query, String function) {
    return query.within(it ->
        new Expr.SimpleMap(it.position(), it, call(function, new Expr.ContextItem(it.position()))));
  }

  /** The query with another function in the last call of {@code serialize} that its text has. */
  public static Query declaring(Query query, Declaring declaring) {
    int position = query.text().lastIndexOf(Declaring.ITS_SCOPE.function());
    return query.within(it -> renamed(it, call -> call.position() == position, declaring));
  }

  /** The same in every such call. */
  public static Query allDeclaring(Query query, Declaring declaring) {
    String usual = Declaring.ITS_SCOPE.function();
    return query.within(it -> renamed(it, call -> call.name().equals(usual), declaring));
  }

  private static Expr renamed(Expr expr, Predicate<Expr.Call> isMeant, Declaring declaring) {
    return expr instanceof Expr.Call call && isMeant.test(call)
        ? new Expr.Call(call.position(), declaring.function(), call.arguments())
        : Exprs.map(expr, it -> renamed(it, isMeant, declaring));
  }

  private static Expr withoutElements(Expr nodes) {
    var element = new NodeTest(NodeKind.ELEMENT, null);
    var self = new Expr.Step(nodes.position(), Axis.SELF, element, List.of());
    return new Expr.Filter(nodes.position(), nodes, call("empty", self));
  }

  private static Expr call(String function, Expr argument) {
    return new Expr.Call(argument.position(), function, List.of(argument));
  }

  @Override
  public boolean hasNext() {
    return taken < batch.length || batches.hasNext();
  }

  @Override
  public long nextLong() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    if (taken == batch.length) {
      batch = batches.next();
      taken = 0;
    }
    return batch[taken++];
  }

  private static long position(Answer.Cell cell) {
    if (!(cell instanceof Answer.Node node)) {
      throw notElements("values");
    }
    if (node.depth() > 0 && !node.kind().equals("element")) {
      throw notElements(node.kind() + " nodes");
    }
    return node.position();
  }

  private static SpinecutException notElements(String found) {
    return SpinecutException.invalid(
        "TYPE_ERROR", "an export takes elements, and this query gives " + found);
  }
}
