package io.spinecut.cluster.queries;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.spinecut.query.engine.Analysis;
import io.spinecut.query.engine.RowCount;

/** The API's {@code analysis} of a query. */
final class AnalysisJson {
  /** Stands for one that doesn't fit in the catalog's entry. */
  static final String CROWDED_OUT =
      """
      {"text": "the answer left no room for its analysis: ask for fewer rows", "projection": "", "steps": []}\
      """;

  private AnalysisJson() {}

  /** {@code projection} says which one the query read, or why none. */
  static String encode(Analysis analysis, String projection) {
    ObjectNode json =
        JsonNodeFactory.instance
            .objectNode()
            .put("text", projection + "\n" + analysis.text())
            .put("projection", projection);
    ArrayNode steps = json.putArray("steps");
    for (Analysis.Step step : analysis.steps()) {
      ObjectNode item =
          steps
              .addObject()
              .put("superstep", step.superstep())
              .put("work", step.work())
              .put("millis", millis(step.nanos()))
              .put("tasks", step.cost().tasks())
              .put("taskMillis", millis(step.cost().taskNanos()))
              .put("summaryBytes", step.cost().summaryBytes())
              .put("bytesRead", step.reading().bytes())
              .put("diskBytes", step.reading().disk().bytes())
              .put("tiles", step.reading().tiles())
              .put("skippedTiles", step.reading().skippedTiles());
      step.notes().forEach(item.putArray("notes")::add);
      ArrayNode clauses = item.putArray("clauses");
      step.clauses().forEach(clause -> write(clause, clauses.addObject()));
    }
    return json.toString();
  }

  private static void write(Analysis.Clause clause, ObjectNode json) {
    json.put("line", clause.line())
        .put("column", clause.column())
        .put("text", clause.text())
        .put("work", clause.work());
    if (clause.rows() instanceof RowCount(long count, boolean isExact)) {
      json.put("rows", count).put("exact", isExact);
    }
  }

  private static double millis(long nanos) {
    return Math.round(nanos / 1e4) / 100.0;
  }
}
