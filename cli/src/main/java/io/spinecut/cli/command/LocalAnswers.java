package io.spinecut.cli.command;

import io.spinecut.client.Answer;
import io.spinecut.query.model.Answer.Atom;
import io.spinecut.query.model.Answer.Cell;
import io.spinecut.query.model.Answer.Node;
import io.spinecut.query.model.Answer.Scalar;
import io.spinecut.query.model.Answer.Table;
import java.util.List;

/** Gives the engine's answers the form that a client gets, so that both are printed alike. */
final class LocalAnswers {
  private LocalAnswers() {}

  static Answer convert(io.spinecut.query.model.Answer answer) {
    return switch (answer) {
      case Scalar scalar -> atom(scalar.value());
      case Table table ->
          new Answer.Table(
              table.columns(),
              table.rows().stream().map(LocalAnswers::row).toList(),
              table.offset(),
              table.total());
    };
  }

  private static List<Answer.Cell> row(List<Cell> row) {
    return row.stream().map(LocalAnswers::cell).toList();
  }

  private static Answer.Cell cell(Cell cell) {
    return switch (cell) {
      case Atom atom -> atom(atom);
      case Node n ->
          new Answer.Node(
              n.position(),
              n.depth(),
              n.kind(),
              n.name(),
              n.attributes(),
              n.text(),
              n.jsonType(),
              n.cut(),
              n.wholeLeaf());
    };
  }

  private static Answer.Scalar atom(Atom atom) {
    return new Answer.Scalar(Answer.Type.valueOf(atom.type().name()), atom.text());
  }
}
