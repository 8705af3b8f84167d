package io.spinecut.client;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** What a query returns: one value, or a page of a table. */
public sealed interface Answer {
  /** The type of a value. */
  enum Type {
    EMPTY,
    BOOLEAN,
    NUMBER,
    STRING
  }

  /** One entry of a table. */
  sealed interface Cell {}

  /** A value as it prints, so that no number is rounded. The empty sequence prints as "". */
  record Scalar(Type type, String text) implements Answer, Cell {
    public BigDecimal decimal() {
      return new BigDecimal(text);
    }
  }

  /**
   * A reference to a node.
   *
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
      implements Cell {
    /** The value of a JSON string, number, Boolean or null, with a number as it was spelled. */
    public Optional<Scalar> value() {
      return switch (jsonType) {
        case "string", "number", "boolean" -> Optional.of(new Scalar(type(jsonType), text));
        case "null" -> Optional.of(new Scalar(Type.EMPTY, ""));
        default -> Optional.empty();
      };
    }
  }

  /** The rows from {@code offset} on, of {@code total} in all. */
  record Table(List<String> columns, List<List<Cell>> rows, long offset, long total)
      implements Answer {}

  /** Reads the {@code answer} and {@code type} of a reply. */
  static Answer of(JsonObject reply) {
    if (reply.get("answer") instanceof String text) {
      return new Scalar(type(reply.text("type")), text);
    }
    return table(reply.object("answer"));
  }

  /** Reads a page of a table. */
  static Table table(JsonObject table) {
    List<String> columnTypes = table.texts("types");
    List<List<Cell>> rows = new ArrayList<>();
    for (Object row : table.list("rows")) {
      List<?> types =
          table.has("cellTypes") ? (List<?>) table.list("cellTypes").get(rows.size()) : columnTypes;
      List<Cell> cells = new ArrayList<>();
      for (Object value : (List<?>) row) {
        cells.add(cell(value, type((String) types.get(cells.size()))));
      }
      rows.add(cells);
    }
    return new Table(table.texts("columns"), rows, table.number("offset"), table.number("total"));
  }

  private static Type type(String name) {
    return switch (name) {
      case "empty", "boolean", "number" -> Type.valueOf(name.toUpperCase(Locale.ROOT));
      default -> Type.STRING;
    };
  }

  private static Cell cell(@Nullable Object value, Type type) {
    return switch (value) {
      case null -> new Scalar(Type.EMPTY, "");
      case String text -> new Scalar(type, text);
      default -> node(JsonObject.of(value));
    };
  }

  private static Node node(JsonObject node) {
    SequencedMap<String, String> attributes = new LinkedHashMap<>();
    node.object("attributes")
        .members()
        .forEach((key, text) -> attributes.put(key, text.toString()));
    return new Node(
        node.number("position"),
        node.number("depth"),
        node.text("kind"),
        node.text("name"),
        attributes,
        node.text("text"),
        node.optionalText("jsonType").orElse(""),
        node.flag("cut"),
        node.flag("wholeLeaf"));
  }
}
