package io.spinecut.query.projection;

import io.spinecut.query.logical.Axis;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.projection.Projection.Part;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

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
    return Paths.both(
        part.side().counted() == null ? List.of() : toChildren(), toOwnRows(part, predicates));
  }

  /** From there to a node for each counted value that one of those rows has. */
  List<Expr> toValues(Part part, List<Expr> predicates) {
    List<Expr> tests = new ArrayList<>();
    if (!predicates.isEmpty()) {
      tests.add(Paths.call("exists", Paths.joined(toOwnRows(part, predicates))));
    }
    tests.add(Paths.call("not", Projection.NO_VALUE.step(at)));
    return Paths.filtered(toChildren(), tests);
  }

  private List<Expr> toChildren() {
    Expr rows = Paths.child(at, projection.rowsName(), List.of());
    return projection.isXml() ? List.of(rows) : List.of(rows, Paths.child(at, "_", List.of()));
  }

  /** From a scalar row's value to what has its other columns. */
  Expr toHolder() {
    return new Expr.Step(at, Axis.PARENT, ((Expr.Step) toChildren().getLast()).test(), List.of());
  }

  private List<Expr> toOwnRows(Part part, List<Expr> predicates) {
    List<Expr> steps = toChildren();
    // What a scalar row takes along is beside its value.
    List<Expr> above = predicates.stream().takeWhile(Ancestry::isRead).toList();
    return Paths.filtered(
        Paths.both(Paths.filtered(steps, above), toOwnValue(part)),
        predicates.subList(above.size(), predicates.size()));
  }

  /** From a part to its first key. The rows without one have a part without its columns. */
  Expr key(Part part) {
    return key(part, 0);
  }

  /** Beside another key, a null is stored like any value. */
  Expr key(Part part, int index) {
    List<Key> keys = part.side().keys();
    Expr key = Coverage.storedKey(part, keys.get(index), new ColumnUses()).fromPart();
    if (keys.size() == 1 || projection.isXml() || keys.get(index).kind() != Key.Kind.NODE) {
      return key;
    }
    Expr type = Paths.call("json-type", new Expr.ContextItem(at));
    Expr isPresent =
        new Expr.Comparison(
            at, Expr.Relation.NOT_EQUAL, true, type, new Expr.StringLiteral(at, "null"));
    return new Expr.Filter(at, key, isPresent);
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
    List<Expr> isKeyed =
        IntStream.range(0, to.side().keys().size())
            .mapToObj(index -> Paths.call("exists", key(to, index)))
            .toList();
    return Paths.both(Paths.filtered(steps, isKeyed), toRows(to, predicates));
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
