package io.spinecut.query.physical;

import io.spinecut.query.model.Answer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;

/**
 * What the compiler hands to the engine.
 *
 * @param checks if any fails the query fails, with the one about the earliest node, or among equals
 *     the first listed
 * @param expanded whether tiles need a row for every attribute and text node
 * @param speculative whether a check may fail only because the plan speculated wrongly, so that the
 *     query has to run again with one that doesn't
 */
public record Output(Result result, List<Check> checks, boolean expanded, boolean speculative) {
  /** The operators that the engine reads. */
  public List<Operator<?>> roots() {
    List<Operator<?>> roots = new ArrayList<>();
    for (Check check : checks) {
      roots.add(check.failing);
      roots.addAll(check.subject.operators());
    }
    roots.addAll(resultRoots());
    return roots;
  }

  /** Those of them that it reads if no check fails. */
  public List<Operator<?>> resultRoots() {
    List<Operator<?>> roots = new ArrayList<>();
    switch (result) {
      case Scalar scalar -> roots.addAll(scalar.value.operators());
      case Table table ->
          table.runs.stream()
              .flatMap(List::stream)
              .forEach(part -> {
                roots.add(part.rows);
                part.fields.forEach(field -> roots.addAll(field.operators()));
                part.order.forEach(order -> roots.addAll(order.key.operators()));
              });
    }
    return roots;
  }

  /** A table with other names for its columns. */
  public Output withColumns(List<String> columns) {
    return result instanceof Table table
        ? new Output(new Table(columns, table.runs), checks, expanded, speculative)
        : this;
  }

  /** The form of the answer. */
  public sealed interface Result {}

  /** At most one atomic value, made of constants. */
  public record Scalar(Field value) implements Result {}

  /**
   * The rows of each run in turn. The parts of a run are interleaved by their keys, and every part
   * has one field for each column.
   */
  public record Table(List<String> columns, List<List<Part>> runs) implements Result {}

  /**
   * A result row for each row of a mask: of the document, of the groups, or the single row if all
   * is constant. Rows that the order leaves equal stay in document order or the order of their
   * keys.
   */
  public record Part(Operator<long[]> rows, List<Field> fields, List<Order> order) {}

  /**
   * A sort key. Ascending, the empty sequence comes first unless it is greatest, and NaN next to
   * it.
   */
  public record Order(Field key, boolean descending, boolean emptyGreatest) {}

  /**
   * A dynamic error, raised for the first row of a mask of any scope.
   *
   * @param subject a value to quote, or the node
   * @param message makes the message from the subject on that row
   */
  public record Check(
      Operator<long[]> failing,
      Field subject,
      String code,
      BiFunction<Answer.Cell, Arguments, String> message,
      Doubt doubt) {
    public Check with(Doubt other) {
      return new Check(failing, subject, code, message, other);
    }
  }

  /**
   * Why a check may fail only for lack of room in the plan. Each number is 0 where that isn't so.
   *
   * @param join that of a join which checks its unpaired items too
   * @param test that of a test which reads whole values that earlier ones would spare it
   */
  public record Doubt(int join, int test) {
    public static final Doubt NONE = new Doubt(0, 0);
  }
}
