package io.spinecut.query.projection;

import io.spinecut.query.logical.Axis;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.NodeTest;
import io.spinecut.query.projection.Relation.Scan;
import io.spinecut.tree.NodeKind;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Counts the rows of a semi-join that have several keys each, as in {@code count(//a[refs/ref/@id =
 * SET])}. The nodes that have one key become the rows, and their distinct owners are counted.
 */
final class SeveralKeys {
  private SeveralKeys() {}

  /** Wherever such a count stands. */
  static Expr byOwners(Expr expr) {
    return Relations.onlyArgument(expr, "count") instanceof Expr counted
            && asPath(counted) instanceof Expr rows
            && Relations.scan(rows) instanceof Scan scan
            && Relations.lookup(scan) == null
            && owners(Relations.steps(rows)) instanceof Expr owners
        ? Paths.call("count", Paths.call("distinct-values", owners))
        : Exprs.map(expr, SeveralKeys::byOwners);
  }

  /** A loop has the items of its path, each once, if it returns its row or steps to children. */
  private static Expr asPath(Expr counted) {
    if (!(counted instanceof Expr.Flwor flwor)) {
      return counted;
    }
    List<Expr> steps = Paths.steps(flwor.result());
    return steps.getFirst() instanceof Expr.Variable
            && Paths.bare(steps).stream().skip(1).allMatch(Forms::isPlainPath)
        ? JoinLoops.asSet(flwor)
        : counted;
  }

  private static @Nullable Expr owners(List<Expr> rows) {
    List<Expr> tests =
        ((Expr.Step) rows.getLast())
            .predicates().stream().flatMap(it -> Relations.conjuncts(it).stream()).toList();
    if (tests.isEmpty() || !(tests.getLast() instanceof Expr.Comparison test && test.general())) {
      return null;
    }
    for (List<Expr> sides : Relations.equated(test)) {
      List<Expr> toKey = Paths.steps(Paths.normalized(sides.getFirst()));
      if (Relations.startsAtRoot(sides.getLast())
          && toKey.size() > 1
          && toKey.stream().allMatch(it -> it instanceof Expr.Step && Forms.isPlainPath(it))) {
        int at = test.position();
        Expr matches =
            new Expr.Comparison(at, test.relation(), true, toKey.getLast(), sides.getLast());
        List<Expr> down = Paths.filtered(toKey.subList(0, toKey.size() - 1), List.of(matches));
        List<Expr> passing =
            Paths.filtered(Paths.unfiltered(rows), tests.subList(0, tests.size() - 1));
        Expr up = new Expr.Step(at, Axis.PARENT, new NodeTest(NodeKind.ELEMENT, null), List.of());
        Expr owner = Paths.joined(Collections.nCopies(down.size(), up));
        return new Expr.Path(at, Paths.joined(Paths.both(passing, down)), RowOrder.rank(owner));
      }
    }
    return null;
  }
}
