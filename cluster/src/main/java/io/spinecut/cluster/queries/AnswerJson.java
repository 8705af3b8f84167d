package io.spinecut.cluster.queries;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.ByteString;
import io.spinecut.query.Query;
import io.spinecut.query.model.Answer;
import io.spinecut.query.operator.item.Datum;
import io.spinecut.results.rows.Buffer;
import io.spinecut.results.rows.CellKind;
import io.spinecut.results.rows.Cells;
import io.spinecut.results.rows.ColumnSurvey;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.memory.Heap;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Locale;

/** An answer in the form that the API shows and the ledger keeps. */
final class AnswerJson {
  /** It leaves room for the statistics within the ledger's limit. */
  static final int MAX_BYTES = 768 << 10;

  private static final int MAX_LONE_ROW_BYTES = 8 << 20;

  /** The most that JSON takes for one character. */
  private static final long ESCAPE_BYTES = 6;

  private static final long NODE_FIELD_CHARACTERS = 100;

  private static final JsonFactory FACTORY = new JsonFactory();

  private AnswerJson() {}

  static String type(Answer answer) {
    return answer instanceof Answer.Scalar scalar ? type(scalar.value()) : "table";
  }

  /** For a scalar date or time, the type of a column that holds it. Otherwise this is empty. */
  static String columnType(Query.Result result) {
    if (result.stringKind() == CellKind.STRING
        || !(result.answer() instanceof Answer.Scalar(Answer.Atom value))
        || value.type() != Answer.Type.STRING) {
      return "";
    }
    Buffer cell = new Buffer(64);
    Cells.write(cell, result.stringKind(), value.text());
    var survey = new ColumnSurvey();
    survey.add(new Cells().open(cell).next());
    return survey.column("").type().name();
  }

  /**
   * A page that is too large loses its last rows, which the next page then starts with. It keeps
   * one, so that paging goes on.
   */
  static ByteString encode(Answer answer) {
    ByteString json = shorten(answer, 1);
    if (json.size() > MAX_LONE_ROW_BYTES) {
      throw tooLarge("one row in a page", MAX_LONE_ROW_BYTES);
    }
    return json;
  }

  /** The same for the first page, which may have to do without any row. */
  static ByteString encodeForLedger(Answer answer) {
    ByteString json = shorten(answer, 0);
    if (json.size() > MAX_BYTES) {
      throw tooLarge("a scalar answer", MAX_BYTES);
    }
    return json;
  }

  private static ByteString shorten(Answer answer, int leastRows) {
    ByteString json = write(answer);
    while (json.size() > MAX_BYTES
        && answer instanceof Answer.Table table
        && table.rows().size() > leastRows) {
      int size = table.rows().size();
      int rows = size == 1 ? 0 : (int) Math.max(1, 0.95 * size * MAX_BYTES / json.size());
      answer =
          new Answer.Table(
              table.columns(), table.rows().subList(0, rows), table.offset(), table.total());
      json = write(answer);
    }
    return json;
  }

  private static SpinecutException tooLarge(String what, int bytes) {
    return SpinecutException.invalid("ANSWER_TOO_LARGE", what + " has at most " + bytes + " bytes");
  }

  /** Whether this is a first page that has none of its table's rows. */
  static boolean lacksRows(ByteString json, long total) {
    String end = "\"rows\":[],\"offset\":0,\"total\":" + total + "}";
    return total > 0 && json.endsWith(ByteString.copyFromUtf8(end));
  }

  static ByteString write(Answer answer) {
    ByteString.Output bytes = ByteString.newOutput();
    try (JsonGenerator json = FACTORY.createGenerator(bytes)) {
      switch (answer) {
        case Answer.Scalar scalar -> json.writeString(scalar.value().text());
        case Answer.Table table -> writeTable(json, table);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteString();
  }

  private static void writeTable(JsonGenerator json, Answer.Table table) throws IOException {
    json.writeStartObject();
    json.writeArrayFieldStart("columns");
    for (String column : table.columns()) {
      json.writeString(column);
    }
    json.writeEndArray();
    json.writeArrayFieldStart("types");
    boolean mixed = false;
    for (int column = 0; column < table.columns().size(); column++) {
      String type = columnType(table, column);
      mixed |= type.equals("mixed");
      json.writeString(type);
    }
    json.writeEndArray();
    if (mixed) {
      writeCellTypes(json, table);
    }
    json.writeArrayFieldStart("rows");
    for (List<Answer.Cell> row : table.rows()) {
      json.writeStartArray();
      for (Answer.Cell cell : row) {
        writeCell(json, cell);
      }
      json.writeEndArray();
    }
    json.writeEndArray();
    json.writeNumberField("offset", table.offset());
    json.writeNumberField("total", table.total());
    json.writeEndObject();
  }

  /** Without them, a client couldn't tell the number 1 from the string "1" in a mixed column. */
  private static void writeCellTypes(JsonGenerator json, Answer.Table table) throws IOException {
    json.writeArrayFieldStart("cellTypes");
    for (List<Answer.Cell> row : table.rows()) {
      json.writeStartArray();
      for (Answer.Cell cell : row) {
        json.writeString(type(cell));
      }
      json.writeEndArray();
    }
    json.writeEndArray();
  }

  private static void writeCell(JsonGenerator json, Answer.Cell cell) throws IOException {
    Heap.expect(ESCAPE_BYTES * characters(cell));
    switch (cell) {
      case Answer.Atom atom when atom.type() == Answer.Type.EMPTY -> json.writeNull();
      case Answer.Atom atom -> json.writeString(atom.text());
      case Answer.Node node -> {
        json.writeStartObject();
        json.writeNumberField("position", node.position());
        json.writeNumberField("depth", node.depth());
        json.writeStringField("kind", node.kind());
        json.writeStringField("name", node.name());
        json.writeObjectFieldStart("attributes");
        for (var attribute : node.attributes().entrySet()) {
          json.writeStringField(attribute.getKey(), attribute.getValue());
        }
        json.writeEndObject();
        json.writeStringField("text", node.text());
        if (!node.jsonType().isEmpty()) {
          json.writeStringField("jsonType", node.jsonType());
        }
        if (node.cut()) {
          json.writeBooleanField("cut", true);
        }
        if (node.wholeLeaf()) {
          json.writeBooleanField("wholeLeaf", true);
        }
        json.writeEndObject();
      }
    }
  }

  private static long characters(Answer.Cell cell) {
    return switch (cell) {
      case Answer.Atom atom -> atom.text().length();
      case Answer.Node node -> new Datum.Reference(node).characters() + NODE_FIELD_CHARACTERS;
    };
  }

  private static String columnType(Answer.Table table, int column) {
    List<String> types =
        table.rows().stream()
            .filter(row -> column < row.size())
            .map(row -> type(row.get(column)))
            .filter(type -> !type.equals("empty"))
            .distinct()
            .toList();
    return types.isEmpty() ? "empty" : types.size() == 1 ? types.getFirst() : "mixed";
  }

  private static String type(Answer.Cell cell) {
    return cell instanceof Answer.Atom atom ? atom.type().name().toLowerCase(Locale.ROOT) : "node";
  }
}
