package io.spinecut.bench.engine;

import io.spinecut.query.model.Answer;
import io.spinecut.reference.evaluator.Outcome;
import io.spinecut.reference.workload.CheckedQuery;
import java.util.List;
import java.util.stream.Collectors;

/** Checks the answers of benchmarks that run in one process. A wrong one throws. */
public final class Answers {
  private Answers() {}

  public static void check(CheckedQuery query, Answer answer) {
    check(query, text(answer));
  }

  public static void check(CheckedQuery query, String answer) {
    if (!query.isAnsweredBy(answer)) {
      throw new IllegalStateException(
          query.text() + " gave " + answer + ", not " + query.expected());
    }
  }

  private static String text(Answer answer) {
    return switch (answer) {
      case Answer.Scalar scalar -> scalar.value().text();
      case Answer.Table table ->
          table.rows().stream().map(Answers::text).collect(Collectors.joining("\n"));
    };
  }

  private static String text(List<Answer.Cell> row) {
    return row.stream().map(Outcome.Rows::print).collect(Collectors.joining("\t"));
  }
}
