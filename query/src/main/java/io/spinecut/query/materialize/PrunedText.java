package io.spinecut.query.materialize;

import io.spinecut.query.projection.Column;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Expressions that give the text of a {@linkplain Column#isPruned pruned} column. Every node on the
 * way to a leaf is written, so counts and positions among nodes of one name stay as they are.
 */
final class PrunedText {
  /** With their escapes, many more would be too many parts for one string. */
  static final int MOST_ATTRIBUTES = 6;

  /** A pattern and its replacement. The ampersand comes first, since the others write one. */
  private static final List<List<String>> ATTRIBUTE_ESCAPES =
      List.of(
          List.of("&", "&amp;"),
          List.of("<", "&lt;"),
          List.of("\"", "&quot;"),
          List.of("\\t", "&#9;"),
          List.of("\\n", "&#10;"),
          List.of("\\r", "&#13;"));

  private PrunedText() {}

  /** The text of the context item, which is one of the column's nodes. */
  static String of(Column column, boolean isXml) {
    if (column.kind() != Column.Kind.PARTIAL && !column.isPruned()) {
      return "serialize(.)";
    }
    return isXml
        ? element(column)
        : "(if (json-type(.) = 'null') then 'null' else %s)"
            .formatted(column.kind() == Column.Kind.PRUNED_LIST ? array(column) : object(column));
  }

  private static String element(Column column) {
    StringBuilder attributes = new StringBuilder();
    StringBuilder children = new StringBuilder();
    for (Column it : column.members()) {
      if (it.kind() == Column.Kind.ATTRIBUTE) {
        attributes.append(attribute(it)).append(", ");
      } else {
        children.append("string-join(%s/%s, ''), ".formatted(it.step(), of(it, true)));
      }
    }
    return "concat('<%1$s', %2$s'>', %3$s'</%1$s>')".formatted(column.name(), attributes, children);
  }

  private static String attribute(Column column) {
    String value = "string(.)";
    for (List<String> escape : ATTRIBUTE_ESCAPES) {
      value = "replace(%s, '%s', '%s')".formatted(value, escape.getFirst(), escape.getLast());
    }
    return "%s/concat(' %s=\"', %s, '\"')".formatted(column.step(), column.name(), value);
  }

  private static String array(Column column) {
    return "concat('[', string-join(_/%s, ','), ']')"
        .formatted(of(column.members().getFirst(), false));
  }

  /** Each member is written after a comma, and the first of those is cut off. */
  private static String object(Column column) {
    String members =
        column.members().stream()
            .map(it ->
                ", string-join(%1$s/concat(',\"%1$s\":', %2$s), '')"
                    .formatted(it.name(), of(it, false)))
            .collect(Collectors.joining());
    return "concat('{', substring(concat('', ''%s), 2), '}')".formatted(members);
  }
}
