package io.spinecut.query.operator.scan;

import io.spinecut.query.kernel.Axis;
import io.spinecut.query.kernel.Runs;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.physical.Codec;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Operator;
import java.util.List;

/**
 * A commutative way to total values {@code V} taken from columns {@code C}. One implementation
 * serves every axis and the whole document.
 */
interface Monoid<C, V> extends Codec<V> {
  String name();

  V identity();

  V combine(V left, V right);

  /** The total over some rows, none of which is the hole. */
  V reduce(Frame frame, Operator<C> input, long[] rows);

  /** Whether none of a field's rows can change a total, if that is known at little cost. */
  default boolean ignores(Frame field, Operator<C> input, V total) {
    return false;
  }

  /**
   * Each row's total over the axis, given the totals that rows may see around the tile and in it.
   */
  C scan(Frame frame, Axis axis, C column, V outside, V inside);

  /** A column with nothing on any row. */
  C none(Scratch scratch);

  /** The column of a field, or of the rows that own one, for the same rows of the other frame. */
  C moved(Frame from, Operator<C> input);

  /** The total of each run of a column, on its parent's row. */
  C toParents(Runs runs, C column);

  /** The value of each parent, on the rows of its items. */
  C toItems(Runs runs, C column);

  /** Totals two columns of one {@link io.spinecut.query.physical.PathFrame}, row by row. */
  C join(Scratch scratch, C left, C right);

  /** The same for one or more. */
  default C joinAll(Scratch scratch, List<C> columns) {
    return columns.stream().reduce((left, right) -> join(scratch, left, right)).orElseThrow();
  }

  /** Whether {@link #alongRuns} takes the columns of an operator. */
  default boolean scansRuns(Operator<C> input) {
    return false;
  }

  /** Each item's total over those of its run that it sees on an axis of siblings. */
  default C alongRuns(Runs runs, Axis axis, C column) {
    throw new UnsupportedOperationException(name() + " has no scan along runs");
  }

  /** Whether a row that sees nothing has a total all the same. */
  default boolean isEverywhere() {
    return false;
  }

  /** A column as totals, where an absent value may have to be the identity. */
  default C asTotals(Scratch scratch, C column) {
    return column;
  }

  /** Implemented by a monoid whose {@link #join} is also cheap on the rows and fields of a tile. */
  interface Joining<C, V> extends Monoid<C, V> {}
}
