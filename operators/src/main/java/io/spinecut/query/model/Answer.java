package io.spinecut.query.model;

import java.util.List;
import java.util.SequencedMap;

/** What a query returns. It is a pure function of the version, the query text and the page. */
public sealed interface Answer {
  /** A query that can give at most one atomic value. */
  record Scalar(Atom value) implements Answer {}

  /** One page of a sequence: a row for each item, and a cell for each member of an array item. */
  record Table(List<String> columns, List<List<Cell>> rows, long offset, long total)
      implements Answer {}

  /** One value in a table. */
  sealed interface Cell {}

  /** An atomic value as it prints. The empty sequence prints as "". */
  record Atom(Type type, String text) implements Cell {}

  /** The type of an atom. */
  enum Type {
    EMPTY,
    BOOLEAN,
    NUMBER,
    STRING
  }

  /**
   * A reference to a node.
   *
   * @param position its place in document order, attributes included; the document node is 0
   * @param depth how many ancestors it has
   * @param kind as in a kind test: element, attribute, text and so on
   * @param text the start of its string value, or of the JSON text of an array or object
   * @param jsonType as {@code json-type} gives it, which is "" in XML
   * @param cut whether the text or an attribute was cut short, and so ends in an added "…"
   * @param wholeLeaf whether whole values were asked for and it has no child elements
   */
  record Node(
      long position,
      long depth,
      String kind,
      String name,
      SequencedMap<String, String> attributes,
      String text,
      String jsonType,
      boolean cut,
      boolean wholeLeaf)
      implements Cell {}
}
