package io.spinecut.query.operator.scan;

import io.spinecut.query.kernel.Axis;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.kernel.Shape;
import io.spinecut.query.physical.Boundary;
import io.spinecut.query.physical.Crossing;
import io.spinecut.query.physical.FollowsPaths;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Homomorphism;
import io.spinecut.query.physical.Located;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.PathFrame;
import io.spinecut.query.physical.Support;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Each row's total over an axis. A forest matters to other nodes in two ways only, so a summary is
 * two totals: what nodes around it see of it, and what nodes at the top of its hole see of it.
 */
class AxisScan<C, V> extends Homomorphism<AxisScan.Summary<V>, C> implements FollowsPaths, Located {
  /** Where a forest's hole is. Only the axes that stop at one level tell the last two apart. */
  enum Hole {
    NONE,
    AT_TOP,
    BELOW
  }

  record Summary<V>(Hole hole, V outward, V inward) {}

  private static final Hole[] HOLES = Hole.values();

  final Axis axis;
  private final Operator<C> input;
  private final Monoid<C, V> monoid;
  private final Summary<V> empty;
  private final Summary<V> hole;
  private final Summary<V> holeBelow;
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
    this.holeBelow = new Summary<>(Hole.BELOW, monoid.identity(), monoid.identity());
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
    Scratch scratch = frame.scratch();
    if (frame.isRuledOut(this)) {
      return monoid.none(scratch);
    }
    if (frame.owner() instanceof Frame owner) {
      return onField(owner);
    }
    if (frame instanceof PathFrame path) {
      return onPath(path);
    }
    Boundary<Summary<V>> boundary = frame.boundary(this);
    V inside = boundary.inside().outward;
    C ofFields = axis.looksOutside() ? null : totalOfFields(frame);
    if (ofFields != null && axis == Axis.CHILD && seesOnlyFields(frame)) {
      return monoid.asTotals(scratch, ofFields);
    }
    C column = frame.isRuledOut(input) ? monoid.none(scratch) : frame.get(input);
    if (ofFields == null) {
      return monoid.scan(frame, axis, column, boundary.outside().inward, inside);
    }
    // The ancestors of a row see its fields just as they see the row.
    C seen = axis == Axis.CHILD ? column : monoid.join(scratch, column, ofFields);
    return monoid.join(
        scratch, monoid.scan(frame, axis, seen, monoid.identity(), inside), ofFields);
  }

  private C onPath(PathFrame path) {
    Scratch scratch = path.scratch();
    V outside = outside(path);
    if (PathScans.goesByShape(path, axis)) {
      C own = path.isRuledOut(input) ? monoid.none(scratch) : monoid.moved(path, input);
      return monoid.scan(path, axis, own, outside, monoid.identity());
    }
    List<C> columns = new ArrayList<>();
    if (!monoid.identity().equals(outside)) {
      columns.add(monoid.scan(path, axis, monoid.none(scratch), outside, monoid.identity()));
    }
    if (sources(path) instanceof List<PathFrame> sources) {
      for (PathFrame source : sources) {
        C column = monoid.moved(source, input);
        columns.add(
            axis.isVertical()
                ? PathScans.carry(monoid, column, source, path, axis)
                : monoid.alongRuns(path.runs(), axis, column));
      }
    }
    return monoid.asTotals(
        scratch,
        Objects.requireNonNullElseGet(joinAll(scratch, columns), () -> monoid.none(scratch)));
  }

  /** What the nodes of a path see around their tile. */
  final V outside(PathFrame path) {
    return PathScans.seesOutside(path, axis)
        ? path.boundary(this).outside().inward
        : monoid.identity();
  }

  @Override
  public @Nullable List<PathFrame> sources(PathFrame path) {
    List<PathFrame> sources = PathScans.sources(path, axis, input);
    if (sources == null || sources.isEmpty() || PathScans.goesByShape(path, axis)) {
      return sources;
    }
    return axis.isVertical() || monoid.scansRuns(input) ? sources : null;
  }

  @Override
  public boolean summarizesByPaths() {
    return axis.looksInside();
  }

  /** A field sees the row that owns it, and what that row sees above itself. */
  private C onField(Frame owner) {
    Scratch scratch = owner.scratch();
    if (axis == Axis.PARENT && !owner.isRuledOut(input)) {
      return monoid.asTotals(scratch, monoid.moved(owner, input));
    }
    return axis == Axis.ANCESTOR && monoid instanceof Monoid.Joining
        ? monoid.join(scratch, owner.get(this), monoid.moved(owner, input))
        : monoid.asTotals(scratch, monoid.none(scratch));
  }

  /** On each row the total of its fields, or null if none has anything. */
  private @Nullable C totalOfFields(Frame frame) {
    List<C> columns = new ArrayList<>();
    for (Frame field : frame.fieldsWith(input)) {
      columns.add(monoid.moved(field, input));
    }
    return joinAll(frame.scratch(), columns);
  }

  private @Nullable C joinAll(Scratch scratch, List<C> columns) {
    return columns.size() < 2
        ? columns.isEmpty() ? null : columns.getFirst()
        : monoid.joinAll(scratch, columns);
  }

  private boolean seesOnlyFields(Frame frame) {
    V inside = frame.boundary(this).inside().outward;
    return frame.isRuledOut(input) && monoid.identity().equals(inside);
  }

  @Override
  public boolean isRuledOut(Frame frame) {
    if (frame instanceof PathFrame path) {
      return !monoid.isEverywhere()
          && monoid.identity().equals(outside(path))
          && PathScans.seesNothing(path, axis, input);
    }
    Frame rows = frame.owner() instanceof Frame owner ? owner : frame;
    Boundary<Summary<V>> boundary = frame.boundary(this);
    return !monoid.isEverywhere()
        && (axis.looksInside() ? rows.isAbsent(input) : rows.isRuledOut(input))
        && monoid.identity().equals(boundary.outside().inward)
        && monoid.identity().equals(boundary.inside().outward);
  }

  /** A field has nothing below it. */
  @Override
  public Support support() {
    return axis.looksOutside() || monoid.isEverywhere() ? Support.ANYWHERE : Support.STORED_ROWS;
  }

  @Override
  public Axis axis() {
    return axis;
  }

  @Override
  public boolean needsInputInTile() {
    return !monoid.isEverywhere();
  }

  @Override
  public @Nullable Operator<?> inputOnFields() {
    return axis.looksInside() ? input : null;
  }

  @Override
  public boolean evaluatesFolded(Frame frame) {
    boolean joins = monoid instanceof Monoid.Joining;
    return frame.isRuledOut(this)
        || switch (axis) {
          case PARENT -> true;
          case ANCESTOR -> joins || !frame.isWantedOnFields(this);
          case CHILD, DESCENDANT ->
              !frame.mayBeOnFoldedText(input) && (joins || needsNoJoin(frame));
          case PRECEDING_SIBLING, FOLLOWING_SIBLING ->
              frame.keepsToRows(this, input)
                  || frame.fieldsLackSiblings(this, input, /* holeCounts= */ true);
          case BEFORE, AFTER -> frame.keepsToRows(this, input);
        };
  }

  @Override
  public boolean evaluatesOnRoots(Frame frame) {
    return !looksInside() || frame.isOnlyOnRoots(input);
  }

  private boolean needsNoJoin(Frame frame) {
    int fields = frame.fieldsWith(input).size();
    return fields == 0 || fields == 1 && axis == Axis.CHILD && seesOnlyFields(frame);
  }

  /** No field is a root, or above the hole. One may be beside the hole, or on either side of it. */
  @Override
  public boolean summarizesFolded(Frame frame) {
    boolean seenFromHole = !axis.isVertical() && frame.tile().hole() >= 0;
    boolean seenAtAll = seenFromHole || axis.looksInside() && !oneLevel;
    return !seenAtAll || !frame.mayBeOnFoldedText(input);
  }

  @Override
  public boolean isBlank(Frame frame) {
    return axis.looksInside()
        ? frame.isAbsent(input)
        : frame.tile().hole() < 0 || frame.isRuledOut(input);
  }

  @Override
  public Summary<V> blank(long levels) {
    return oneLevel && levels > 0 ? holeBelow : hole;
  }

  @Override
  public boolean crosses(Crossing rim) {
    return switch (axis) {
      case PARENT -> rim.givenOnSpines() && rim.wantedAtRoots();
      case CHILD -> rim.givenAtRoots() && rim.wantedOnSpines();
      case ANCESTOR -> rim.givenOnSpines();
      case DESCENDANT -> rim.wantedOnSpines();
      case PRECEDING_SIBLING, FOLLOWING_SIBLING ->
          rim.wantedOnEdges() && (rim.givenAtRoots() || rim.wantedAtRoots());
      case BEFORE, AFTER -> true;
    };
  }

  @Override
  public Summary<V> summarize(Frame frame) {
    if (frame instanceof PathFrame path) {
      return PathScans.seesOutside(path, axis.inverse())
          ? new Summary<>(Hole.NONE, total(path, path.real()), monoid.identity())
          : empty;
    }
    Summary<V> blank = frame.tile().hole() < 0 ? empty : blank(frame.extent().levels());
    if (isBlank(frame)) {
      return blank;
    }
    V outward = monoid.identity();
    V inward = outward;
    if (!frame.isRuledOut(input)) {
      outward = total(frame, frame.shape().seenFromOutside(axis));
      inward = totalSeenFromHole(frame);
    }
    if (axis.looksInside() && !oneLevel) {
      for (Frame field : frame.fieldsWith(input)) {
        if (!monoid.ignores(field, input, outward)) {
          outward = monoid.combine(outward, total(field, field.real()));
        }
      }
    }
    if (!axis.isVertical() && frame.tile().hole() >= 0) {
      for (Frame field : frame.fieldsWith(input)) {
        inward = monoid.combine(inward, total(field, FieldSides.seenFromHole(frame, field, axis)));
      }
    }
    return new Summary<>(blank.hole, outward, inward);
  }

  V totalSeenFromHole(Frame frame) {
    return total(frame, seenFromHole(frame.shape()));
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
  public boolean looksOneLevel() {
    return oneLevel;
  }

  @Override
  public boolean isBlankWithoutInput() {
    return true;
  }

  @Override
  public int deepest(int ofInput) {
    return monoid.isEverywhere() ? ANY_DEPTH : Scans.deepestSeeing(axis, ofInput);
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
