package io.spinecut.reference.evaluator;

import static java.util.stream.Collectors.joining;

import io.spinecut.query.model.Answer;
import io.spinecut.query.model.Answer.Cell;
import io.spinecut.tree.JsonType;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.error.SpinecutException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.SequencedMap;

/** What came of a query, in a form in which the engine and the evaluator can be compared. */
public sealed interface Outcome {
  /** A row for each item. The empty sequence has none. */
  record Rows(List<List<Cell>> rows) implements Outcome {
    /** Tabs between cells and newlines between rows. A node prints as {@code #position}. */
    @Override
    public String toString() {
      return rows.stream()
          .map(row -> row.stream().map(Rows::print).collect(joining("\t")))
          .collect(joining("\n"));
    }

    public static String print(Cell cell) {
      return switch (cell) {
        case Answer.Atom atom -> atom.text();
        case Answer.Node node -> "#" + node.position();
      };
    }
  }

  /** An error or a refusal. */
  record Failure(String code, String message) implements Outcome {}

  static Outcome of(SpinecutException failure) {
    return new Failure(failure.code(), String.valueOf(failure.getMessage()));
  }

  static Outcome of(Answer answer) {
    return switch (answer) {
      case Answer.Table table -> new Rows(table.rows());
      case Answer.Scalar(Answer.Atom atom) ->
          new Rows(atom.type() == Answer.Type.EMPTY ? List.of() : List.of(List.of(atom)));
    };
  }

  /** A node's cell holds its whole string value, where the engine's holds the start. */
  static Outcome ofItems(List<Object> items) {
    return new Rows(items.stream().map(Outcome::row).toList());
  }

  private static List<Cell> row(Object item) {
    return item instanceof Values.Row row
        ? row.members().stream().map(Outcome::member).toList()
        : List.of(cell(item));
  }

  private static Cell member(List<Object> value) {
    return Values.atMostOne(value)
        .map(Outcome::cell)
        .orElse(new Answer.Atom(Answer.Type.EMPTY, ""));
  }

  private static Cell cell(Object item) {
    if (item instanceof Analyzed node) {
      return cell(node.value());
    }
    if (item instanceof TreeNode node) {
      SequencedMap<String, String> attributes = new LinkedHashMap<>();
      node.attributes.forEach(attribute -> attributes.put(attribute.name, attribute.content));
      String kind = node.kind.name().toLowerCase(Locale.ROOT).replace('_', '-');
      JsonType own = node.jsonType;
      JsonType shown = node.kind == NodeKind.DOCUMENT ? node.children.getLast().jsonType : own;
      return new Answer.Node(
          node.position,
          node.depth,
          kind,
          node.name,
          attributes,
          shown == JsonType.ARRAY || shown == JsonType.OBJECT
              ? Serializer.start(node)
              : node.stringValue(),
          own == JsonType.NONE ? "" : own.name().toLowerCase(Locale.ROOT),
          false,
          false);
    }
    return item instanceof Untyped value
        ? value.typed().map(Outcome::atom).orElse(new Answer.Atom(Answer.Type.EMPTY, ""))
        : atom(item);
  }

  private static Answer.Atom atom(Object item) {
    Answer.Type type =
        item instanceof Boolean
            ? Answer.Type.BOOLEAN
            : Values.isNumber(item) ? Answer.Type.NUMBER : Answer.Type.STRING;
    return new Answer.Atom(type, Values.string(item));
  }
}
