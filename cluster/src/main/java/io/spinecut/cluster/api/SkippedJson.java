package io.spinecut.cluster.api;

import com.fasterxml.jackson.databind.JsonNode;
import io.spinecut.formats.input.SkippedLines;
import io.spinecut.formats.input.SkippedLines.Line;
import io.spinecut.tree.ColumnType;
import io.spinecut.tree.CsvColumns;
import io.spinecut.tree.error.SpinecutException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The member {@code skippedLines} of a version, and of a commit's body. */
public final class SkippedJson {
  static final String MEMBER = "skippedLines";

  private SkippedJson() {}

  public static Map<String, Object> write(SkippedLines skipped) {
    Map<String, Object> json = new LinkedHashMap<>();
    json.put("count", skipped.count());
    json.put("cause", skipped.cause());
    json.put("first", skipped.first().stream().map(SkippedJson::write).toList());
    if (!skipped.columns().isEmpty() || !skipped.types().isEmpty()) {
      Map<String, Object> columns = new LinkedHashMap<>();
      skipped
          .columns()
          .byName()
          .forEach((name, it) ->
              columns.put(name, it.hasSeconds() ? Map.of("seconds", true) : Map.of()));
      json.put("columns", columns);
      json.put("types", names(skipped.types()));
    }
    return json;
  }

  private static Map<String, Object> write(Line line) {
    Map<String, Object> json = new LinkedHashMap<>();
    if (!line.source().isEmpty()) {
      json.put("source", line.source());
    }
    json.put("line", line.line());
    return json;
  }

  static SkippedLines read(JsonNode json) {
    if (json.isMissingNode()) {
      return SkippedLines.NONE;
    }
    List<Line> first = new ArrayList<>();
    for (JsonNode line : json.path("first")) {
      first.add(new Line(line.path("source").asText(), line.path("line").asLong()));
    }
    long count = json.path("count").asLong(-1);
    if (count < first.size() || first.stream().anyMatch(line -> line.line() < 1)) {
      throw SpinecutException.invalid(
          "BAD_REQUEST",
          "'skippedLines' has a count, a cause, and the first lines, as in a version");
    }
    Map<String, CsvColumns.Content> columns = new LinkedHashMap<>();
    for (var column : json.path("columns").properties()) {
      if (column.getValue().path("text").asBoolean()
          && column.getValue().path("numbers").asBoolean()) {
        throw SpinecutException.invalid(
            "BAD_REQUEST",
            "a column has one type, so convert this table with the command of 0.6.0 or later");
      }
      boolean hasSeconds = column.getValue().path("seconds").asBoolean();
      columns.put(
          column.getKey(),
          hasSeconds ? CsvColumns.Content.SECONDS : new CsvColumns.Content(false, false));
    }
    Map<String, ColumnType> types = new LinkedHashMap<>();
    for (var column : json.path("types").properties()) {
      types.put(column.getKey(), ColumnType.parse(column.getValue().asText()));
    }
    return new SkippedLines(count, first, json.path("cause").asText())
        .with(new CsvColumns(columns))
        .withTypes(types);
  }

  /** The name of each column's type. */
  public static Map<String, String> names(Map<String, ColumnType> types) {
    Map<String, String> names = new LinkedHashMap<>();
    types.forEach((column, type) -> names.put(column, type.toString()));
    return names;
  }
}
