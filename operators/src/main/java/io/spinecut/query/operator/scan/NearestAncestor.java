package io.spinecut.query.operator.scan;

import io.spinecut.query.kernel.Axis;
import io.spinecut.query.kernel.Forest;
import io.spinecut.query.kernel.Lanes;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.kernel.Selection;
import io.spinecut.query.kernel.Shape;
import io.spinecut.query.operator.scalar.Logic;
import io.spinecut.query.physical.Boundary;
import io.spinecut.query.physical.Crossing;
import io.spinecut.query.physical.FarSighted;
import io.spinecut.query.physical.Filter;
import io.spinecut.query.physical.FollowsPaths;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Homomorphism;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.PathFrame;
import io.spinecut.tree.bits.Bits;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The rows whose nearest ancestor among some candidates is marked. All that a tile needs from above
 * is one bit, so it takes no pass of its own. The column has only the rows that depend on that bit.
 */
public final class NearestAncestor extends Homomorphism<NearestAncestor.Above, long[]>
    implements Homomorphism.TwoValued<NearestAncestor.Above>, FollowsPaths {
  /** The nearest candidate above a forest's hole. */
  public enum Above {
    NO_HOLE,
    NO_CANDIDATE,
    UNMARKED,
    MARKED
  }

  private final Operator<long[]> candidates;
  private final Operator<long[]> marks;

  private NearestAncestor(Operator<long[]> candidates, Operator<long[]> marks) {
    super(Looks.OUTSIDE, "nearest ancestor", List.of(), List.of(candidates, marks));
    this.candidates = candidates;
    this.marks = marks;
  }

  public static Operator<long[]> isMarked(Operator<long[]> candidates, Operator<long[]> marks) {
    return Logic.or(new NearestAncestor(candidates, marks), new InTile(candidates, marks));
  }

  /** The rows whose nearest candidate is in their own tile, and marked. */
  private static final class InTile extends Filter implements FarSighted, FollowsPaths {
    private final Operator<long[]> candidates;
    private final Operator<long[]> marks;

    InTile(Operator<long[]> candidates, Operator<long[]> marks) {
      super(Scope.DOCUMENT, "within tile", List.of("nearest ancestor"), List.of(candidates, marks));
      this.candidates = candidates;
      this.marks = marks;
    }

    @Override
    public void retain(Frame frame, long[] rows) {
      if (frame.owner() instanceof Frame owner) {
        long[] own = owner.among(rows, candidates);
        Bits.andNot(rows, own, rows, owner.scratch().rows());
        owner.retain(this, rows);
        owner.retain(marks, own);
        Bits.or(rows, own, rows, owner.scratch().rows());
      } else if (frame instanceof PathFrame path) {
        long[] found =
            fromParent(
                path,
                parent -> {
                  Scratch scratch = parent.scratch();
                  long[] own = parent.among(parent.real(), candidates);
                  return scratch.or(
                      parent.among(own, marks),
                      parent.among(scratch.andNot(parent.real(), own), this));
                });
        Bits.and(found, rows, path.scratch().rows());
      } else {
        long[] own = frame.among(frame.real(), candidates);
        retainWithinTile(frame.shape(), own, frame.among(own, marks), rows);
      }
    }

    @Override
    public @Nullable List<PathFrame> sources(PathFrame path) {
      return PathScans.sources(path, Axis.ANCESTOR, candidates);
    }

    @Override
    public boolean isRuledOut(Frame frame) {
      if (frame instanceof PathFrame path) {
        return path.seen(Axis.ANCESTOR, candidates).stream().allMatch(it -> it.isRuledOut(marks));
      }
      Frame rows = frame.owner() instanceof Frame owner ? owner : frame;
      return rows.isRuledOut(candidates) || rows.isRuledOut(marks);
    }

    @Override
    public Sight sight() {
      return Sight.ROWS_ABOVE;
    }

    @Override
    public boolean evaluatesFolded(Frame frame) {
      return true;
    }
  }

  private static void retainWithinTile(Shape shape, long[] candidates, long[] marks, long[] rows) {
    Scratch scratch = shape.scratch();
    if (scratch.isEmpty(marks) || scratch.isSame(marks, candidates)) {
      Bits.and(shape.seeing(Axis.ANCESTOR, marks), rows, scratch.rows());
      return;
    }
    Selection needed = scratch.atLeast(shape.needed(Axis.ANCESTOR, scratch.or(candidates, rows)));
    Forest forest = shape.forest(needed);
    char[] depths = forest.depths();
    byte[] stops = Lanes.toBytes(needed.pack(candidates), scratch.bytes(), forest.rows());
    byte[] flags = Lanes.toBytes(needed.pack(marks), scratch.bytes(), forest.rows());
    byte[] stack = scratch.bytes();
    stack[0] = 0;
    for (int row = 0; row < forest.rows(); row++) {
      byte above = stack[depths[row]];
      stack[depths[row] + 1] = (byte) (above & ~stops[row] | flags[row]);
      flags[row] = above;
    }
    long[] found = needed.unpack(Lanes.havingBit(flags, 0, scratch.mask(), forest.rows()));
    Bits.and(rows, found, rows, scratch.rows());
  }

  @Override
  public long[] evaluate(Frame frame) {
    Scratch scratch = frame.scratch();
    if (frame.owner() instanceof Frame owner) {
      return scratch.andNot(owner.get(this), owner.among(owner.get(this), candidates));
    }
    if (frame instanceof PathFrame path && path.parent() != null && !isRuledOut(frame)) {
      return fromParent(
          path,
          parent ->
              parent.scratch().andNot(parent.get(this), parent.among(parent.real(), candidates)));
    }
    return isRuledOut(frame)
        ? scratch.none()
        : scratch.andNot(
            scratch.all(),
            frame.shape().seeing(Axis.ANCESTOR, frame.among(frame.real(), candidates)));
  }

  @Override
  public boolean isRuledOut(Frame frame) {
    return !outsideBit(frame.boundary(this).outside());
  }

  @Override
  public boolean evaluatesFolded(Frame frame) {
    return true;
  }

  /** The children of some of the parent's rows. */
  private static long[] fromParent(PathFrame path, Function<PathFrame, long[]> rows) {
    return path.parent() instanceof PathFrame parent
        ? PathScans.carry(AnyMonoid.ANY, rows.apply(parent), parent, path, Axis.PARENT)
        : path.scratch().none();
  }

  @Override
  public @Nullable List<PathFrame> sources(PathFrame path) {
    return PathScans.sources(path, Axis.ANCESTOR, candidates);
  }

  @Override
  public boolean crosses(Crossing rim) {
    return rim.givenOnSpines();
  }

  @Override
  public Above summarize(Frame frame) {
    Shape shape = frame.shape();
    if (shape.hole() < 0) {
      return Above.NO_HOLE;
    }
    int nearest = Bits.last(frame.among(shape.spine(), candidates), shape.rows());
    if (nearest < 0) {
      return Above.NO_CANDIDATE;
    }
    return Bits.get(frame.among(frame.scratch().only(nearest), marks), nearest)
        ? Above.MARKED
        : Above.UNMARKED;
  }

  @Override
  public Above empty() {
    return Above.NO_HOLE;
  }

  @Override
  public Above hole() {
    return Above.NO_CANDIDATE;
  }

  @Override
  public Above beside(Above left, Above right) {
    return left == Above.NO_HOLE ? right : left;
  }

  @Override
  public Above nest(Above outer, Above inner) {
    return outer == Above.NO_HOLE || inner == Above.NO_CANDIDATE ? outer : inner;
  }

  @Override
  public boolean outsideBit(Above outside) {
    return outside == Above.MARKED;
  }

  @Override
  public boolean insideBit(Above inside) {
    return false;
  }

  @Override
  public Boundary<Above> boundary(boolean outside, boolean inside) {
    return new Boundary<>(outside ? Above.MARKED : Above.UNMARKED, Above.NO_HOLE);
  }

  @Override
  public void write(Above above, DataOutput out) throws IOException {
    out.writeByte(above.ordinal());
  }

  @Override
  public Above read(DataInput in) throws IOException {
    return Above.values()[in.readByte()];
  }
}
