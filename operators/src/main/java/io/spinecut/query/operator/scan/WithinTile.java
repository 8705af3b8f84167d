package io.spinecut.query.operator.scan;

import io.spinecut.query.kernel.Axis;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.physical.FarSighted;
import io.spinecut.query.physical.Filter;
import io.spinecut.query.physical.FollowsPaths;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Located;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.PathFrame;
import io.spinecut.query.physical.Support;
import io.spinecut.tree.bits.Bits;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows that see a mark in their own tile, which is the same whatever the boundary. */
class WithinTile extends Filter implements FarSighted, FollowsPaths, Located {
  private final Axis axis;
  final Operator<long[]> marks;

  WithinTile(Axis axis, Operator<long[]> marks) {
    this(axis, axis, marks);
  }

  /** For another way of seeing some of the rows on an axis, which {@code way} tells apart. */
  WithinTile(Object way, Axis axis, Operator<long[]> marks) {
    super(Scope.DOCUMENT, "within tile", List.of(way), List.of(marks));
    this.axis = axis;
    this.marks = marks;
  }

  /** Clears from the rows those that see no marked row. */
  void retainSeeing(Frame frame, long[] rows) {
    frame.shape().retainSeeing(axis, seen -> frame.among(seen, marks), rows);
  }

  @Override
  public void retain(Frame frame, long[] rows) {
    Scratch scratch = frame.scratch();
    if (frame.owner() instanceof Frame owner) {
      retainOnField(owner, rows);
    } else if (frame instanceof PathFrame path && !PathScans.goesByShape(path, axis)) {
      PathScans.retainSeeing(path, axis, marks, rows);
    } else if (axis == Axis.CHILD) {
      retainParents(frame, rows);
    } else if (axis == Axis.DESCENDANT && !frame.fieldsWith(marks).isEmpty()) {
      long[] holders = scratch.copy(scratch.all());
      long[] unmarked = withoutMarkedField(frame, holders);
      Bits.andNot(holders, unmarked, holders, scratch.rows());
      long[] marked = scratch.or(holders, frame.among(frame.real(), marks));
      Bits.and(rows, scratch.or(holders, frame.shape().seeing(axis, marked)), rows, scratch.rows());
    } else {
      retainSeeing(frame, rows);
    }
  }

  /** A field's parent is on the field's own row. */
  private void retainOnField(Frame owner, long[] rows) {
    Scratch scratch = owner.scratch();
    if (axis != Axis.ANCESTOR) {
      owner.retain(marks, rows);
      return;
    }
    long[] higher = owner.among(rows, this);
    Bits.andNot(rows, higher, rows, scratch.rows());
    owner.retain(marks, rows);
    Bits.or(rows, higher, rows, scratch.rows());
  }

  private void retainParents(Frame frame, long[] rows) {
    Scratch scratch = frame.scratch();
    List<Frame> fields = frame.fieldsWith(marks);
    if (fields.size() == 1 && frame.isRuledOut(marks)) {
      Bits.and(fields.getFirst().real(), rows, scratch.rows());
      fields.getFirst().retain(marks, rows);
      return;
    }
    if (fields.isEmpty() && !frame.isRuledOut(marks)) {
      retainSeeing(frame, rows);
      return;
    }
    long[] rest = withoutMarkedField(frame, rows);
    Bits.andNot(rows, rest, rows, scratch.rows());
    if (!frame.isRuledOut(marks) && !scratch.isEmpty(rest)) {
      retainSeeing(frame, rest);
      Bits.or(rows, rest, rows, scratch.rows());
    }
    scratch.release(rest);
  }

  /** Those of some rows that have no marked field, as a new array. Only theirs are tested. */
  private long[] withoutMarkedField(Frame frame, long[] rows) {
    Scratch scratch = frame.scratch();
    long[] rest = scratch.copy(rows);
    for (Frame field : frame.fieldsWith(marks)) {
      long[] marked = Bits.and(rest, field.real(), scratch.mask(), scratch.rows());
      field.retain(marks, marked);
      Bits.andNot(rest, marked, rest, scratch.rows());
      scratch.release(marked);
    }
    return rest;
  }

  /** A shape takes every row for a node. */
  @Override
  public @Nullable List<PathFrame> sources(PathFrame path) {
    return PathScans.goesByShape(path, axis) && path.parent() != null && !path.repeats()
        ? null
        : PathScans.sources(path, axis, marks);
  }

  @Override
  public boolean isRuledOut(Frame frame) {
    if (frame instanceof PathFrame path) {
      return PathScans.seesNothing(path, axis, marks);
    }
    if (seeksRepeatsOfAField(frame.owner() instanceof Frame owner ? owner : frame)) {
      return true;
    }
    if (frame.owner() instanceof Frame owner) {
      return !axis.looksOutside()
          || (axis.looksInside() ? owner.isAbsent(marks) : owner.isRuledOut(marks))
          || fieldsLackSiblings(owner);
    }
    return axis.looksInside() ? frame.isAbsent(marks) : frame.isRuledOut(marks);
  }

  @Override
  public boolean isNever(Frame frame) {
    return frame.isNever(marks);
  }

  @Override
  public Axis axis() {
    return axis;
  }

  @Override
  public boolean needsInputInTile() {
    return true;
  }

  @Override
  public int deepest(int ofMarks) {
    return Scans.deepestSeeing(axis, ofMarks);
  }

  @Override
  public Support support() {
    return axis.looksOutside() ? Support.ANYWHERE : Support.STORED_ROWS;
  }

  @Override
  public Sight sight() {
    return axis.looksInside() ? Sight.ANY_ROWS : Sight.ROWS_ABOVE;
  }

  @Override
  public @Nullable Operator<?> inputOnFields() {
    return axis.looksInside() ? marks : null;
  }

  @Override
  public boolean evaluatesFolded(Frame frame) {
    return axis.isVertical()
        ? !axis.looksInside() || !frame.mayBeOnFoldedText(marks)
        : seeksRepeatsOfAField(frame)
            || frame.keepsToRows(this, marks)
            || fieldsLackSiblings(frame);
  }

  @Override
  public boolean evaluatesOnRoots(Frame frame) {
    return !axis.looksInside() || frame.isOnlyOnRoots(marks);
  }

  @Override
  public boolean goesByLineage() {
    return !axis.looksInside();
  }

  private boolean fieldsLackSiblings(Frame frame) {
    return axis.isOfSiblings() && frame.fieldsLackSiblings(this, marks, /* holeCounts= */ false);
  }

  /** A repeated field would be a row. */
  private boolean seeksRepeatsOfAField(Frame frame) {
    return axis.isOfSiblings() && frame.keepsToOneField(this, marks);
  }
}
