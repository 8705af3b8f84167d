package io.spinecut.reference.workload;

import io.spinecut.synthetic.Fields;
import io.spinecut.synthetic.Notation;
import io.spinecut.synthetic.Schema;
import io.spinecut.synthetic.Shape;
import java.util.List;
import java.util.function.IntFunction;

/**
 * How a query speaks of the items of one shape in one notation.
 *
 * @param anyItem a step that matches every item and nothing else
 * @param holder a node test that matches every item, and nothing else that has their fields
 * @param nameFilter what follows {@code holder} to pick one name, or the step itself in plain XML
 * @param list what leads from an item to the element that holds its children, with a final slash
 * @param child the test for a child in that element
 * @param tops the path to the outermost items of a list, or "" if the root is an item
 */
record Dialect(
    String anyItem,
    String holder,
    IntFunction<String> nameFilter,
    String list,
    String child,
    String weight,
    String author,
    String tops) {

  static Dialect of(Shape shape, Notation notation) {
    boolean xml = notation == Notation.XML;
    if (!shape.isRealistic()) {
      return xml
          ? new Dialect("*", "*", Fields.NAMES::get, "", "*", "@w", "", "")
          : new Dialect("*[w]", "*", equality("l", Fields.NAMES), "c/", "_", "w", "", "");
    }
    Schema schema = Schema.of(shape);
    String item = schema.item();
    if (xml) {
      String tops = topsOf(shape, "/records/record", "/forum/thread/post");
      return new Dialect(
          item, item, equality("@status", Fields.STATUSES), "", item, "score", "@author", tops);
    }
    String tops = topsOf(shape, "/json/_", "/json/_/replies/_");
    IntFunction<String> status = equality("status", Fields.STATUSES);
    return new Dialect(
        "*[score]", "*", status, schema.children() + "/", "_", "score", "author", tops);
  }

  private static IntFunction<String> equality(String field, List<String> values) {
    return name -> "[" + field + " = '" + values.get(name) + "']";
  }

  private static String topsOf(Shape shape, String records, String threads) {
    return shape == Shape.RECORDS ? records : shape == Shape.THREADS ? threads : "";
  }

  /** A step that matches the items with this name. */
  String named(int name) {
    return narrowed(holder, name);
  }

  /** A path from an item to its children with this name. */
  String childrenNamed(int name) {
    return list + narrowed(child, name);
  }

  /** A path from an item to its children. */
  String children() {
    return list + child;
  }

  String heavierThan(int threshold) {
    return "[" + weight + " > " + threshold + "]";
  }

  /** The sum of the weights of the items on an axis. */
  String sumOver(String axis) {
    return "sum(" + axis + "::" + holder + "/" + weight + ")";
  }

  private String narrowed(String test, int name) {
    String filter = nameFilter.apply(name);
    return filter.startsWith("[") ? test + filter : filter;
  }
}
