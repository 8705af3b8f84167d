package io.spinecut.query.lower;

import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.Refusal;
import io.spinecut.query.lower.value.AnswerForm;
import io.spinecut.query.lower.value.Context;
import io.spinecut.query.lower.value.Fields;
import io.spinecut.query.lower.value.Flattening;
import io.spinecut.query.lower.value.ItemTypes;
import io.spinecut.query.lower.value.Singles;
import io.spinecut.query.lower.value.Tables;
import io.spinecut.query.lower.value.Tables.Flat;
import io.spinecut.query.lower.value.Value;
import io.spinecut.query.lower.value.Value.Row;
import io.spinecut.query.physical.Field;
import io.spinecut.query.physical.Output;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Turns a query's value into the scalar or the table that the engine shows. */
final class Results {

  private Results() {}

  static Output.Result of(Context context, Value value, AnswerForm form) {
    if (form == AnswerForm.SCALAR
        || (form == AnswerForm.EITHER && Singles.isAtMostOne(value) && ItemTypes.isAtoms(value))) {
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
      return List.of(Fields.node(flat.rows(), self));
    }
    if (!(flat.item() instanceof Row row)) {
      return List.of(Fields.shown(flat.rows(), flat.item()));
    }
    return IntStream.range(0, row.members().size())
        .mapToObj(at ->
            row.paths().contains(at)
                ? Fields.ofPath(flat.rows(), row.members().get(at))
                : Fields.shown(flat.rows(), row.members().get(at)))
        .toList();
  }

  private static List<String> headings(Value item) {
    return item instanceof Row row
        ? row.headings()
        : List.of(ItemTypes.isNodes(item) ? "node" : "value");
  }

  /** Which of an array's members name a node, rather than ask for a value. */
  static Set<Integer> paths(List<Expr> members) {
    return IntStream.range(0, members.size())
        .filter(at -> Exprs.namesNodes(members.get(at)))
        .boxed()
        .collect(Collectors.toUnmodifiableSet());
  }
}
