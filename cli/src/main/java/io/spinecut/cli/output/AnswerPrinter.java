package io.spinecut.cli.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.client.Answer;
import io.spinecut.client.Answer.Cell;
import io.spinecut.client.Answer.Node;
import io.spinecut.client.Answer.Scalar;
import io.spinecut.client.Answer.Table;
import io.spinecut.client.JsonObject;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Prints one answer, a page at a time. */
public final class AnswerPrinter {
  private static final List<String> NODE_COLUMNS =
      List.of("position", "depth", "kind", "name", "attributes", "text");

  private final Terminal terminal;
  private final OutputFormat format;
  private @Nullable TextTable table;
  private boolean started;

  /** Whether the answer is a list of nodes, whose parts then get a column each. */
  private boolean spreadNodes;

  public AnswerPrinter(Terminal terminal, OutputFormat format) {
    this.terminal = terminal;
    this.format = format;
  }

  /** A scalar is printed as it is in every format, and an empty sequence prints nothing. */
  public void print(Answer answer) throws IOException {
    if (answer instanceof Scalar scalar && scalar.type() != Answer.Type.EMPTY) {
      terminal.println(scalar.text());
    } else if (answer instanceof Table page && !page.rows().isEmpty()) {
      print(page);
    }
  }

  private void print(Table page) throws IOException {
    boolean single = page.columns().size() == 1;
    if (!started) {
      spreadNodes = single && page.rows().getFirst().getFirst() instanceof Node;
    }
    List<String> headings = spreadNodes ? NODE_COLUMNS : page.columns();
    StringBuilder lines = new StringBuilder();
    if (!started && format == OutputFormat.CSV) {
      lines.append(csv(headings));
    }
    if (!started && format == OutputFormat.TABLE && headings.size() > 1) {
      table = new TextTable(headings);
    }
    started = true;
    for (List<Cell> row : page.rows()) {
      if (table != null) {
        table.add(texts(row));
      } else {
        lines.append(
            switch (format) {
              case TABLE -> Printable.of(texts(row).getFirst()) + "\n";
              case CSV -> csv(texts(row));
              case JSONL -> (single ? json(row.getFirst()) : json(headings, row)) + "\n";
            });
      }
    }
    if (table != null) {
      table.print(terminal);
    }
    terminal.out().write(lines.toString().getBytes(UTF_8));
  }

  /** Whether a page is sure to print as it would if whole values had been asked for. */
  public static boolean hasAllValues(Table page) {
    boolean listsNodes =
        page.rows().stream().allMatch(row -> row.size() == 1 && row.getFirst() instanceof Node);
    return page.rows().stream()
        .flatMap(List::stream)
        .noneMatch(cell -> cell instanceof Node node && (node.cut() || !listsNodes));
  }

  private List<String> texts(List<Cell> row) {
    if (!spreadNodes) {
      return row.stream().map(AnswerPrinter::text).toList();
    }
    return switch (row.getFirst()) {
      case Scalar scalar -> List.of("", "", "", "", "", scalar.text());
      case Node node ->
          List.of(
              Long.toString(node.position()),
              Long.toString(node.depth()),
              node.kind(),
              node.name(),
              attributes(node),
              node.text());
    };
  }

  private static String text(Cell cell) {
    return switch (cell) {
      case Scalar scalar -> scalar.text();
      case Node node when node.kind().equals("element") && node.value().isEmpty() -> element(node);
      case Node node -> node.text();
    };
  }

  private static String element(Node node) {
    String tag = "<" + (node.name() + " " + attributes(node)).strip() + "> at " + node.position();
    if (!node.wholeLeaf() || node.text().isEmpty()) {
      return tag;
    }
    return node.attributes().isEmpty() ? node.text() : tag + ": " + node.text();
  }

  private static String attributes(Node node) {
    return node.attributes().entrySet().stream()
        .map(attribute -> attribute.getKey() + "=" + JsonObject.write(attribute.getValue()))
        .collect(Collectors.joining(" "));
  }

  /** One record, as in RFC 4180. A lone empty field is quoted, or readers would skip the line. */
  private static String csv(List<String> fields) {
    String line = fields.stream().map(AnswerPrinter::csv).collect(Collectors.joining(","));
    return (line.isEmpty() ? "\"\"" : line) + "\n";
  }

  private static String csv(String field) {
    boolean plain = field.chars().noneMatch(c -> c == ',' || c == '"' || c == '\n' || c == '\r');
    return plain ? field : '"' + field.replace("\"", "\"\"") + '"';
  }

  private static String json(List<String> columns, List<Cell> row) {
    StringBuilder object = new StringBuilder("{");
    for (int i = 0; i < row.size(); i++) {
      object.append(i == 0 ? "" : ",").append(JsonObject.write(columns.get(i)));
      object.append(':').append(json(row.get(i)));
    }
    return object.append('}').toString();
  }

  private static String json(Cell cell) {
    return switch (cell) {
      case Scalar scalar ->
          switch (scalar.type()) {
            case EMPTY -> "null";
            case BOOLEAN -> scalar.text();
            case NUMBER -> isFinite(scalar) ? scalar.text() : JsonObject.write(scalar.text());
            case STRING -> JsonObject.write(scalar.text());
          };
      case Node node -> {
        Map<String, Object> members = new LinkedHashMap<>();
        members.put("position", node.position());
        members.put("depth", node.depth());
        members.put("kind", node.kind());
        members.put("name", node.name());
        members.put("attributes", node.attributes());
        members.put("text", node.text());
        if (node.cut()) {
          members.put("cut", true);
        }
        if (!node.jsonType().isEmpty()) {
          members.put("jsonType", node.jsonType());
        }
        String object = JsonObject.write(members);
        // A number goes in as it was spelled, which no Java type would keep.
        yield node.value()
            .map(value ->
                object.substring(0, object.length() - 1) + ",\"value\":" + json(value) + "}")
            .orElse(object);
      }
    };
  }

  /** JSON has no NaN or INF. */
  private static boolean isFinite(Scalar number) {
    return Character.isDigit(number.text().charAt(number.text().length() - 1));
  }
}
