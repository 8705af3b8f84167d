package io.spinecut.query.projection;

import io.spinecut.query.logical.Axis;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.projection.Projection.Part;
import java.util.ArrayList;
import java.util.List;

/** The paths between the nodes of a {@link Projection}. */
record Routes(Projection projection, int at) {
  /** From the document to the groups that pass some predicates. */
  Expr groups(List<Expr> predicates) {
    boolean isXml = projection.isXml();
    return Paths.joined(
        List.of(
            new Expr.Root(at, null),
            Paths.child(at, isXml ? null : "json", List.of()),
            Paths.child(at, isXml ? Projection.XML_GROUP : "_", predicates)));
  }

  /** From a group to what it has of one side. With one side, that is the group itself. */
  List<Expr> toPart(Part part) {
    return projection.parts().size() == 1
        ? List.of()
        : List.of(
            Paths.child(at, Projection.partName(projection.parts().indexOf(part)), List.of()));
  }

  /** From there to its rows that pass some predicates. */
  List<Expr> toRows(Part part, List<Expr> predicates) {
    List<Expr> steps = new ArrayList<>(List.of(Paths.child(at, projection.rowsName(), List.of())));
    if (!projection.isXml()) {
      steps.add(Paths.child(at, "_", List.of()));
    }
    // What a scalar row takes along is beside its value.
    List<Expr> above = predicates.stream().takeWhile(Ancestry::isRead).toList();
    return Paths.filtered(
        Paths.both(Paths.filtered(steps, above), toOwnValue(part)),
        predicates.subList(above.size(), predicates.size()));
  }

  /** From there to its key. The rows without one have a part without its columns. */
  Expr key(Part part) {
    List<Expr> steps = new ArrayList<>(toOwnValue(part));
    if (!(part.side().key() instanceof Expr.ContextItem)) {
      steps.addAll(Paths.steps(part.side().key()));
    }
    return Paths.joined(steps);
  }

  /** From a row to the rows of a side that have its key, and pass some predicates. */
  List<Expr> toMatches(Part from, Part to, List<Expr> predicates) {
    List<Expr> down = new ArrayList<>(List.of(Paths.steps(groups(List.of())).getLast()));
    down.addAll(Paths.both(toPart(from), toRows(from, List.of())));
    down.removeLast();
    // Parents that have names are known to lie in the row's own piece, which saves a pass.
    List<Expr> steps = new ArrayList<>();
    for (Expr step : down.reversed()) {
      steps.add(new Expr.Step(at, Axis.PARENT, ((Expr.Step) step).test(), List.of()));
    }
    steps.addAll(toPart(to));
    return Paths.both(
        Paths.filtered(steps, List.of(Paths.call("exists", key(to)))), toRows(to, predicates));
  }

  /** The same from what a group has of one side. */
  List<Expr> fromPart(Part from, Part to, List<Expr> predicates) {
    int below = toRows(from, List.of()).size();
    List<Expr> steps = toMatches(from, to, predicates);
    var reached = (Expr.Step) steps.get(below - 1);
    Expr self = new Expr.Step(at, Axis.SELF, reached.test(), reached.predicates());
    return Paths.both(List.of(self), steps.subList(below, steps.size()));
  }

  private List<Expr> toOwnValue(Part part) {
    return part.side().isScalar() ? List.of(part.side().ownColumn().step(at)) : List.of();
  }
}
