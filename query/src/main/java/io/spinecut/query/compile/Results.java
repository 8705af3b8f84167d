package io.spinecut.query.compile;

import io.spinecut.query.compile.Tables.Flat;
import io.spinecut.query.compile.Value.Row;
import io.spinecut.query.plan.Field;
import io.spinecut.query.plan.Output;
import io.spinecut.query.syntax.Expr;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Turns a query's value into the scalar or the table that the engine shows. */
final class Results {
  /** The form that an answer has to take. */
  enum Form {
    SCALAR,
    TABLE,
    /** A table whose nodes have the whole values of attributes and leaves. */
    WHOLE_TABLE,
    /** A scalar if the query can give at most one atomic value. */
    EITHER;

    static Form of(boolean scalar, boolean whole) {
      return scalar ? SCALAR : whole ? WHOLE_TABLE : TABLE;
    }
  }

  private Results() {}

  static Output.Result of(Context context, Value value, Form form) {
    if (form == Form.SCALAR
        || (form == Form.EITHER && Singles.isAtMostOne(value) && ItemTypes.isAtoms(value))) {
      return new Output.Scalar(Fields.shown(context, value));
    }
    List<List<Flat>> runs = Flattening.runs(context, value);
    List<Flat> flats = runs.stream().flatMap(List::stream).toList();
    List<String> columns = flats.isEmpty() ? List.of("value") : headings(flats.getFirst().item());
    for (Flat flat : flats) {
      if (headings(flat.item()).size() != columns.size() || columns.isEmpty()) {
        throw Refusal.unsupported("a table's rows need the same number of cells, and at least one");
      }
    }
    return new Output.Table(
        columns, runs.stream().map(run -> Tables.parts(run, Results::cells)).toList());
  }

  private static List<Field> cells(Flat flat) {
    if (flat.reference() != null) {
      return List.of(flat.reference());
    }
    if (flat.item() instanceof Value.Nodes self && self.attribute() != null) {
      flat.rows().compilation().requireExpandedView();
    }
    if (!(flat.item() instanceof Row row)) {
      return List.of(Fields.shown(flat.rows(), flat.item()));
    }
    return IntStream.range(0, row.members().size())
        .mapToObj(at ->
            row.variables().contains(at)
                ? Fields.ofVariable(flat.rows(), row.members().get(at))
                : Fields.shown(flat.rows(), row.members().get(at)))
        .toList();
  }

  /** Which of an array's members name a node, rather than ask for a value. */
  static Set<Integer> variables(List<Expr> members) {
    return IntStream.range(0, members.size())
        .filter(at ->
            members.get(at) instanceof Expr.Variable || members.get(at) instanceof Expr.ContextItem)
        .boxed()
        .collect(Collectors.toUnmodifiableSet());
  }

  private static List<String> headings(Value item) {
    return item instanceof Row row
        ? row.headings()
        : List.of(ItemTypes.isNodes(item) ? "node" : "value");
  }

  /** A table has the same columns for every document. */
  static Output.Result withColumnsOf(Output.Result model, Output.Result result) {
    return model instanceof Output.Table first && result instanceof Output.Table table
        ? new Output.Table(first.columns(), table.runs())
        : result;
  }
}
