package io.spinecut.query.lower;

import static java.util.stream.Collectors.joining;

import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalSet;
import io.spinecut.query.LocalExecutor;
import io.spinecut.query.Query;
import io.spinecut.query.model.Answer;
import io.spinecut.query.model.Page;
import io.spinecut.query.syntax.Parameters;
import io.spinecut.tree.error.SpinecutException;
import java.util.Map;

/** Runs queries and writes what comes of them on one line. */
final class Answers {
  private Answers() {}

  /**
   * A scalar as it prints; a table with "; " between rows, ", " between cells and a node as its
   * name, '#' and position; an error as "error" and its code.
   */
  static String of(String query, LocalDocument document) {
    return of(query, Map.of(), document);
  }

  static String of(String query, Map<String, ?> parameters, LocalDocument document) {
    return of(query, parameters, LocalSet.of(document));
  }

  static String of(String query, Map<String, ?> parameters, LocalSet documents) {
    try {
      return switch (run(Query.parse(query, Parameters.of(parameters)), documents).answer()) {
        case Answer.Scalar scalar -> scalar.value().text();
        case Answer.Table table ->
            table.rows().stream()
                .map(row -> row.stream().map(Answers::print).collect(joining(", ")))
                .collect(joining("; "));
      };
    } catch (SpinecutException e) {
      return "error " + e.code();
    }
  }

  static Query.Result run(String query, LocalDocument document) {
    return run(Query.parse(query), LocalSet.of(document));
  }

  private static Query.Result run(Query query, LocalSet read) {
    return query.run(read.layout(), Page.FIRST, new LocalExecutor(read.chunks()));
  }

  private static String print(Answer.Cell cell) {
    return switch (cell) {
      case Answer.Atom atom -> atom.text();
      case Answer.Node node ->
          (node.name().isEmpty() ? node.kind() : node.name()) + "#" + node.position();
    };
  }
}
