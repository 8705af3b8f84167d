package io.spinecut.query.compile;

import io.spinecut.query.column.Cells;
import io.spinecut.query.operator.Carrying;
import io.spinecut.query.operator.Combiner;
import io.spinecut.query.operator.Ordering;
import io.spinecut.query.operator.PartColumns;
import io.spinecut.query.plan.Field;
import io.spinecut.query.plan.Operator;
import io.spinecut.query.walk.WalkTotal;
import io.spinecut.query.walk.Walker;
import java.util.Arrays;
import java.util.List;

/** One part of a {@link Route}: a relation between rows. */
sealed interface Link {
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

  /** To the target of another route, without picks, that comes first by keys in which none tie. */
  record Best(Route among, Ordering order, List<Field> keys) implements Link, Carrier {
    /** Only nodes can be picked: a fragment has the position of another row. */
    Mask candidates() {
      return Mask.of(among.labelsFrom(Labels.ROWS).and(Labels.NODES));
    }

    @Override
    public <V> Operator<Cells<V>> carry(Combiner<V> combiner, Operator<Cells<V>> values) {
      var earliest = new Carried<>(new Combiner.Earliest<>(combiner, order, keys.size()));
      return Carrying.unplaced(
          among.backward(earliest, Carrying.placed(candidates().operator(), keys, values)));
    }
  }

  /** From a part to the row that it is a part of. */
  record Owner(PartRows rows) implements Link, Carrier {
    @Override
    public <V> Operator<Cells<V>> carry(Combiner<V> combiner, Operator<Cells<V>> values) {
      return PartColumns.fromOwner(rows.parts(), values);
    }
  }

  /** Along every branch. If they are disjoint, no two lead from one row to the same row. */
  record Fork(List<Route> branches, boolean disjoint) implements Link {}

  /** From a barrier to the rows whose nearest ancestor (or self) that is a barrier it is. */
  record Descend(Mask barriers, boolean orSelf) implements Link {}

  /** Whether this is a move with one of these reaches. */
  default boolean is(Reach... reaches) {
    return this instanceof Move move && Arrays.asList(reaches).contains(move.reach());
  }
}
