package io.spinecut.query.operator.scan;

import io.spinecut.query.kernel.Axis;
import io.spinecut.query.kernel.Shape;
import io.spinecut.query.plan.Boundary;
import io.spinecut.query.plan.Frame;
import io.spinecut.query.plan.Homomorphism;
import io.spinecut.query.plan.Operator;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;

/**
 * Each row's total over an axis. A forest matters to other nodes in two ways only, so a summary is
 * two totals: what nodes around it see of it, and what nodes at the top of its hole see of it.
 */
class AxisScan<C, V> extends Homomorphism<AxisScan.Summary<V>, C> {
  /** Where a forest's hole is. Only the axes that stop at one level tell the last two apart. */
  enum Hole {
    NONE,
    AT_TOP,
    BELOW
  }

  record Summary<V>(Hole hole, V outward, V inward) {}

  private static final Hole[] HOLES = Hole.values();

  private final Axis axis;
  private final Operator<C> input;
  private final Monoid<C, V> monoid;
  private final Summary<V> empty;
  private final Summary<V> hole;
  private final boolean oneLevel;

  AxisScan(Axis axis, Monoid<C, V> monoid, Operator<C> input) {
    this(monoid.name(), axis, monoid, input);
  }

  AxisScan(String name, Axis axis, Monoid<C, V> monoid, Operator<C> input) {
    super(looks(axis), name, List.of(axis), List.of(input));
    this.axis = axis;
    this.monoid = monoid;
    this.input = input;
    this.empty = new Summary<>(Hole.NONE, monoid.identity(), monoid.identity());
    this.hole = new Summary<>(Hole.AT_TOP, monoid.identity(), monoid.identity());
    this.oneLevel =
        switch (axis) {
          case PARENT, CHILD, PRECEDING_SIBLING, FOLLOWING_SIBLING -> true;
          case ANCESTOR, DESCENDANT, BEFORE, AFTER -> false;
        };
  }

  private static Looks looks(Axis axis) {
    return !axis.looksOutside()
        ? Looks.INSIDE
        : axis.looksInside() ? Looks.BOTH_WAYS : Looks.OUTSIDE;
  }

  @Override
  public C evaluate(Frame frame) {
    Boundary<Summary<V>> boundary = frame.boundary(this);
    return monoid.scan(frame, axis, input, boundary.outside().inward, boundary.inside().outward);
  }

  @Override
  public Summary<V> summarize(Frame frame) {
    Shape shape = frame.shape();
    Hole where =
        shape.hole() < 0
            ? Hole.NONE
            : !oneLevel || frame.extent().levels() == 0 ? Hole.AT_TOP : Hole.BELOW;
    if (monoid.isAbsent(frame, input)) {
      return new Summary<>(where, monoid.identity(), monoid.identity());
    }
    return new Summary<>(
        where, total(frame, shape.seenFromOutside(axis)), total(frame, seenFromHole(shape)));
  }

  long[] seenFromHole(Shape shape) {
    return shape.seenFromHole(axis);
  }

  private V total(Frame frame, long[] rows) {
    return frame.scratch().isEmpty(rows) ? monoid.identity() : monoid.reduce(frame, input, rows);
  }

  @Override
  public Summary<V> empty() {
    return empty;
  }

  @Override
  public Summary<V> hole() {
    return hole;
  }

  @Override
  public Summary<V> beside(Summary<V> left, Summary<V> right) {
    if (left == empty || right == empty) {
      return left == empty ? right : left;
    }
    boolean holeOnLeft = left.hole != Hole.NONE;
    Summary<V> holder = holeOnLeft ? left : right;
    boolean seesNeighbour =
        holder.hole == Hole.AT_TOP
            && (holeOnLeft
                ? axis == Axis.FOLLOWING_SIBLING || axis == Axis.AFTER
                : axis == Axis.PRECEDING_SIBLING || axis == Axis.BEFORE);
    return new Summary<>(
        holder.hole,
        monoid.combine(left.outward, right.outward),
        seesNeighbour
            ? monoid.combine(holder.inward, (holeOnLeft ? right : left).outward)
            : holder.inward);
  }

  @Override
  public Summary<V> nest(Summary<V> outer, Summary<V> inner) {
    if (outer.hole == Hole.NONE || inner == hole) {
      return outer;
    }
    V outward =
        outer.hole == Hole.AT_TOP ? monoid.combine(outer.outward, inner.outward) : outer.outward;
    return inner.hole == Hole.AT_TOP
        ? new Summary<>(outer.hole, outward, monoid.combine(outer.inward, inner.inward))
        : new Summary<>(inner.hole, outward, inner.inward);
  }

  @Override
  public boolean looksOnlyAtRoots() {
    return axis == Axis.CHILD;
  }

  @Override
  public void write(Summary<V> summary, DataOutput out) throws IOException {
    out.writeByte(summary.hole.ordinal());
    if (axis.looksInside()) {
      monoid.write(summary.outward, out);
    }
    if (axis.looksOutside() && summary.hole != Hole.NONE) {
      monoid.write(summary.inward, out);
    }
  }

  @Override
  public Summary<V> read(DataInput in) throws IOException {
    Hole where = HOLES[in.readByte()];
    V outward = axis.looksInside() ? monoid.read(in) : monoid.identity();
    V inward = axis.looksOutside() && where != Hole.NONE ? monoid.read(in) : monoid.identity();
    return new Summary<>(where, outward, inward);
  }
}
