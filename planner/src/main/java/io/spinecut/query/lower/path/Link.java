package io.spinecut.query.lower.path;

import io.spinecut.query.column.Cells;
import io.spinecut.query.logical.Labels;
import io.spinecut.query.operator.item.Combiner;
import io.spinecut.query.operator.item.Datum;
import io.spinecut.query.operator.item.NumberCombiner;
import io.spinecut.query.operator.order.Ranks;
import io.spinecut.query.operator.order.Window;
import io.spinecut.query.operator.order.WindowScan;
import io.spinecut.query.operator.scan.Carrying;
import io.spinecut.query.operator.scan.PartColumns;
import io.spinecut.query.physical.Field;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Parts;
import io.spinecut.query.walk.WalkTotal;
import io.spinecut.query.walk.Walker;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One part of a {@link Route}: a relation between rows. */
public sealed interface Link {
  /** To every row within reach. It is single if the filter after it keeps at most one of them. */
  record Move(Reach reach, boolean single) implements Link {}

  /** Stays on the rows of the mask. */
  record Keep(Mask rows) implements Link {}

  /** To the first or the last row in document order that another route, without picks, reaches. */
  record Pick(Route among, boolean last) implements Link {}

  /**
   * From anywhere to the rows of the mask. It may be known that there is at most one, or that they
   * lie apart: none is above another.
   */
  record Jump(Mask rows, boolean single, boolean apart) implements Link {
    Jump(Mask rows, boolean single) {
      this(rows, single, single);
    }
  }

  /** Wherever an automaton can walk, each target once. There may be known to be at most one. */
  record Walk(Course course, Walker walker, List<Mask> guards, boolean single, boolean backward)
      implements Link, Carrier {
    @Override
    public <V> Operator<Cells<V>> carry(Combiner<V> combiner, Operator<Cells<V>> values) {
      return new WalkTotal<>(
          (backward ? "the reverse of " : "") + PathText.of(course),
          walker,
          guards.stream().map(Mask::operator).toList(),
          combiner,
          values);
    }

    Walk reversed() {
      return new Walk(course, walker.reversed(), guards, false, !backward);
    }
  }

  /**
   * To the targets of another route, without picks, at some positions in the order of some keys. If
   * the range has no end, that route has one way to each target.
   *
   * @param throughPairs finds the targets of rows that aren't the document's, which no scan can
   */
  record Ranked(
      Route among, Ranks ranks, List<Field> keys, @Nullable UnaryOperator<Mask> throughPairs)
      implements Link, Carrier {
    @Override
    public <V> Operator<Cells<V>> carry(Combiner<V> combiner, Operator<Cells<V>> values) {
      return ranks.total(
          combiner, among.backward(new Carried<>(ranks.fronts(combiner)), own(values)));
    }

    Mask targets(Mask starts) {
      if (throughPairs != null) {
        return throughPairs.apply(starts);
      }
      if (RouteCases.startsOutside(among)) {
        return RouteCases.of(List.of(among)).stream()
            .map(it ->
                new Ranked(it.routes().getFirst(), ranks, keys, null)
                    .targets(it.entry().forward(starts)))
            .reduce(Mask.NONE, Mask::or);
      }
      var own = own(Carrying.<BigDecimal>none());
      var fronts = among.backward(new Carried<>(ranks.fronts(NumberCombiner.MAX)), own);
      return candidates()
          .and(
              Mask.of(
                  ranks.targets(
                      NumberCombiner.MAX,
                      own,
                      Carrying.where(starts.operator(), fronts),
                      (combiner, values) -> among.spread(new Carried<>(combiner), values))));
    }

    private <V> Operator<Cells<Ranks.Front<V>>> own(Operator<Cells<V>> values) {
      return ranks.singletons(candidates().operator(), keys, values);
    }

    /** Only nodes have a rank: a fragment has the position of another row. */
    private Mask candidates() {
      return Mask.of(among.labelsFrom(Labels.ROWS).and(Labels.NODES));
    }
  }

  /** To the rows of a mask at some positions on one axis. */
  record Span(Window window, Mask counted, boolean backward) implements Link, Carrier {
    @Override
    public <V> Operator<Cells<V>> carry(Combiner<V> combiner, Operator<Cells<V>> values) {
      // A fragment of text has a row, but no position.
      Mask nodes = Mask.of(Labels.NODES).and(counted);
      return new WindowScan<>(window, backward, nodes.operator(), combiner, values);
    }

    Span reversed() {
      return new Span(window, counted, !backward);
    }
  }

  /** From a part to the row that it is a part of. */
  record Owner(Parts<Datum> parts, Carrier toParts) implements Link, Carrier {
    @Override
    public <V> Operator<Cells<V>> carry(Combiner<V> combiner, Operator<Cells<V>> values) {
      return PartColumns.fromOwner(parts, values);
    }
  }

  /** To other rows by value. Either end may be a join's pairs. */
  record Joined(Matching matching) implements Link {}

  /** Along every branch. If they are disjoint, no two lead from one row to the same row. */
  record Fork(List<Route> branches, boolean disjoint) implements Link {}

  /** From a barrier to the rows whose nearest ancestor (or self) that is a barrier it is. */
  record Descend(Mask barriers, boolean orSelf) implements Link {}

  /** Whether this is a move with one of these reaches. */
  default boolean is(Reach... reaches) {
    return this instanceof Move move && Arrays.asList(reaches).contains(move.reach());
  }
}
