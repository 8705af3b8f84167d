package io.spinecut.query.operator.order;

import io.spinecut.query.column.Cells;
import io.spinecut.query.kernel.Axis;
import io.spinecut.query.operator.item.Combiner;
import io.spinecut.query.operator.order.Window.Line;
import io.spinecut.query.operator.scan.Carrying;
import io.spinecut.query.physical.Crossing;
import io.spinecut.query.physical.FollowsPaths;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Homomorphism;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.PathFrame;
import io.spinecut.query.physical.Support;
import io.spinecut.tree.LabelTest;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Each row's total over the targets of a {@link Window} or, reversed, each target's total over the
 * rows that have it in their window. Either way a value is seen just if the right number of counted
 * rows lie between, so a summary lists the nearest values by that number.
 */
public final class WindowScan<V> extends Homomorphism<WindowScan.Summary<V>, Cells<V>>
    implements FollowsPaths {
  /** Where a forest's hole is. Only among siblings does it matter whether it is at the top. */
  enum Hole {
    NONE,
    AT_TOP,
    BELOW
  }

  /**
   * A forest, from the side of the rows that see it.
   *
   * @param near what a row beside the forest sees of it, as far as a hole at the top
   * @param far what a row in the hole sees of it
   */
  record Summary<V>(Hole hole, Stretch<V> near, Stretch<V> far) {}

  private static final Hole[] HOLES = Hole.values();

  private final Window window;
  private final boolean reversed;
  private final Combiner<V> combiner;
  private final Operator<long[]> counted;
  private final Operator<Cells<V>> values;

  /** Where the rows that a row sees lie. */
  private final Axis axis;

  private final Stretch<V> none = Stretch.ofCount(0);
  private final Summary<V> empty = new Summary<>(Hole.NONE, none, none);
  private final Summary<V> hole = new Summary<>(Hole.AT_TOP, none, none);

  public WindowScan(
      Window window,
      boolean reversed,
      Operator<long[]> counted,
      Combiner<V> combiner,
      Operator<Cells<V>> values) {
    super(
        looks(window.line(), reversed),
        combiner.title() + (reversed ? " back from " : " over ") + describe(window),
        List.of(combiner),
        List.of(counted, values));
    this.window = window;
    this.reversed = reversed;
    this.combiner = combiner;
    this.counted = counted;
    this.values = values;
    this.axis = reversed ? window.line().onward.inverse() : window.line().onward;
  }

  private static Looks looks(Line line, boolean reversed) {
    if (line == Line.ANCESTORS) {
      return reversed ? Looks.INSIDE : Looks.OUTSIDE;
    }
    return line.isInside() && !reversed ? Looks.INSIDE : Looks.BOTH_WAYS;
  }

  private static String describe(Window window) {
    return window.line().name().toLowerCase(Locale.ROOT).replace('_', ' ')
        + (window.orSelf() ? " or self " : " ")
        + window.low()
        + (window.width() > 1 ? " to " + window.high() : "");
  }

  @Override
  public Cells<V> evaluate(Frame frame) {
    Summary<V> outside = frame.boundary(this).outside();
    Summary<V> inside = frame.boundary(this).inside();
    if (frame.owner() instanceof Frame owner) {
      // A field's ancestors are its row's, and that row.
      return axis == Axis.ANCESTOR
          ? tile(owner, window.withSelf()).totals(owner.real(), outside.far, none)
          : new Cells.Builder<V>(frame.scratch()).build();
    }
    if (frame instanceof PathFrame path && !isAmongRecords(path)) {
      return Carrying.fromAbove(
          combiner, path, Objects.requireNonNullElse(sources(path), List.of()), values);
    }
    // The values that a comparison keeps for repeated members are mostly none.
    if (outside.far.totals().isEmpty()
        && inside.near.totals().isEmpty()
        && frame.scratch().isEmpty(frame.get(values).valid())) {
      return new Cells.Builder<V>(frame.scratch()).build();
    }
    WindowTile<V> tile = tile(frame, window);
    return reversed
        ? tile.totalsBack(outside.far, inside.near)
        : tile.totals(frame.wanting(this), outside.far, inside.near);
  }

  /** The shape of a path at the top is that of its nodes. */
  private boolean isAmongRecords(PathFrame path) {
    return window.line().isSideways() && path.parent() == null;
  }

  @Override
  public @Nullable List<PathFrame> sources(PathFrame path) {
    if (reversed || window.orSelf()) {
      return null;
    }
    if (isAmongRecords(path)) {
      List<PathFrame> seen = path.seen(axis, counted);
      return seen.equals(List.of(path)) && !path.mayBeOffPaths(counted) ? seen : null;
    }
    return window.line() == Line.ANCESTORS ? pathsInWindow(path) : null;
  }

  /** Null unless each path above is counted whole or not at all, and nothing comes from outside. */
  private @Nullable List<PathFrame> pathsInWindow(PathFrame path) {
    if (!(counted.support() instanceof Support.Labelled(LabelTest test)
        && test.passesEveryType()
        && test.refinement() == null)) {
      return null;
    }
    List<PathFrame> above = new ArrayList<>();
    for (PathFrame next = path.parent();
        next != null && above.size() < window.high();
        next = next.parent()) {
      if (!next.isRuledOut(counted)) {
        above.add(next);
      }
    }
    return above.size() == window.high() || path.boundary(this).outside().far.totals().isEmpty()
        ? above.subList(Math.min(window.low() - 1, above.size()), above.size())
        : null;
  }

  private WindowTile<V> tile(Frame frame, Window seen) {
    return new WindowTile<>(seen, combiner, frame, counted, values);
  }

  @Override
  public boolean isRuledOut(Frame frame) {
    Frame rows = frame.owner() instanceof Frame owner ? owner : frame;
    if (frame instanceof PathFrame || !evaluatesFolded(rows)) {
      return false;
    }
    boolean visited =
        !frame.boundary(this).outside().far.totals().isEmpty()
            || !frame.boundary(this).inside().near.totals().isEmpty();
    return (rows.isRuledOut(counted) && (reversed || !visited))
        || (rows.isRuledOut(values) && !visited);
  }

  @Override
  public boolean isNever(Frame frame) {
    return frame.isNever(counted) || frame.isNever(values);
  }

  @Override
  public boolean evaluatesFolded(Frame frame) {
    boolean servesFields =
        window.line() == Line.ANCESTORS || (window.line().isInside() && !reversed);
    return keepsToRows(frame)
        && ((servesFields && !window.orSelf()) || !frame.isWantedOnFields(this));
  }

  @Override
  public boolean summarizesFolded(Frame frame) {
    return keepsToRows(frame);
  }

  /** Whether no folded node that another row can see is counted, or has a value to give. */
  private boolean keepsToRows(Frame frame) {
    boolean countsRows = window.line() == Line.ANCESTORS || frame.isOnlyOnRows(counted);
    return countsRows && (!reversed || frame.isOnlyOnRows(values));
  }

  @Override
  public boolean crosses(Crossing rim) {
    return switch (window.line()) {
      case ANCESTORS ->
          rim.givenOnSpines() && (reversed ? rim.wantedOnSpines() : rim.lastOnAnySpine());
      case DESCENDANTS, LAST_DESCENDANTS -> reversed || rim.wantedOnSpines();
      case PRECEDING_SIBLINGS, FOLLOWING_SIBLINGS ->
          rim.wantedOnEdges() && (reversed || rim.givenAtRoots() || rim.wantedAtRoots());
      case FOLLOWING, AFTER -> true;
    };
  }

  @Override
  public boolean isBlank(Frame frame) {
    return axis == Axis.ANCESTOR
        ? frame.tile().hole() < 0 || frame.isRuledOut(counted)
        : frame.isAbsent(counted) && (!reversed || frame.isAbsent(values));
  }

  @Override
  public Summary<V> blank(long levels) {
    return levels > 0 && window.line().isSideways() ? new Summary<>(Hole.BELOW, none, none) : hole;
  }

  @Override
  public Summary<V> summarize(Frame frame) {
    Summary<V> blank = frame.tile().hole() < 0 ? empty : blank(frame.extent().levels());
    if (isBlank(frame)) {
      return blank;
    }
    long[] far = frame.shape().seenFromHole(axis);
    long[] near = frame.scratch().andNot(frame.shape().seenFromOutside(axis), far);
    WindowTile<V> tile = tile(frame, window);
    return reversed
        ? new Summary<>(blank.hole, tile.nearStarts(near), tile.farStarts(far))
        : new Summary<>(blank.hole, tile.targets(near), tile.targets(far));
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
    return switch (axis) {
      case AFTER, FOLLOWING_SIBLING -> inFront(left, right);
      case DESCENDANT ->
          new Summary<>(
              left.hole == Hole.NONE ? right.hole : left.hole,
              left.near.and(right.near, combiner, window.high()),
              none);
      default -> inFront(right, left);
    };
  }

  private Summary<V> inFront(Summary<V> front, Summary<V> back) {
    return switch (front.hole) {
      case NONE -> new Summary<>(back.hole, then(front.near, back.near), back.far);
      case AT_TOP -> new Summary<>(Hole.AT_TOP, front.near, then(front.far, back.near));
      case BELOW -> new Summary<>(Hole.BELOW, then(front.near, back.near), front.far);
    };
  }

  @Override
  public Summary<V> nest(Summary<V> outer, Summary<V> inner) {
    if (outer.hole == Hole.NONE) {
      return outer;
    }
    boolean closes = inner.hole == Hole.NONE;
    if (axis == Axis.DESCENDANT) {
      // The count is of the hole's ancestors.
      Stretch<V> starts = then(outer.near, inner.near);
      return new Summary<>(inner.hole, closes ? new Stretch<>(0, starts.totals()) : starts, none);
    }
    Summary<V> filled = inFront(inner, new Summary<>(Hole.NONE, closed(outer.far, inner), none));
    return outer.hole == Hole.AT_TOP
        ? new Summary<>(filled.hole, then(outer.near, filled.near), filled.far)
        : new Summary<>(closes ? Hole.NONE : Hole.BELOW, outer.near, filled.far);
  }

  /** What only a node's descendants see is dropped once there is no hole among them. */
  private Stretch<V> closed(Stretch<V> far, Summary<V> inner) {
    if (inner.hole != Hole.NONE) {
      return far;
    }
    return axis == Axis.ANCESTOR
        ? none
        : reversed && window.line().isInside() ? Stretch.ofCount(far.count()) : far;
  }

  private Stretch<V> then(Stretch<V> front, Stretch<V> back) {
    return front.then(back, combiner, window.high());
  }

  @Override
  public void write(Summary<V> summary, DataOutput out) throws IOException {
    out.writeByte(summary.hole.ordinal());
    summary.near.write(combiner, out);
    summary.far.write(combiner, out);
  }

  @Override
  public Summary<V> read(DataInput in) throws IOException {
    return new Summary<>(
        HOLES[in.readByte()], Stretch.read(combiner, in), Stretch.read(combiner, in));
  }
}
