package io.spinecut.query.operator.scan;

import io.spinecut.query.kernel.Axis;
import io.spinecut.query.plan.Codec;
import io.spinecut.query.plan.Frame;
import io.spinecut.query.plan.Operator;

/**
 * A commutative way to total values {@code V} taken from columns {@code C}. One implementation
 * serves every axis and the whole document.
 */
interface Monoid<C, V> extends Codec<V> {
  String name();

  V identity();

  V combine(V left, V right);

  /** Whether it is known at little cost that no row of the tile has anything to add. */
  default boolean isAbsent(Frame frame, Operator<C> input) {
    return false;
  }

  /** The total over some rows, none of which is the hole. */
  V reduce(Frame frame, Operator<C> input, long[] rows);

  /**
   * Each row's total over the axis, given the totals that rows may see around the tile and in it.
   */
  C scan(Frame frame, Axis axis, Operator<C> input, V outside, V inside);
}
