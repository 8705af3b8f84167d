package io.spinecut.query.engine;

import io.spinecut.query.physical.Boundary;
import io.spinecut.query.physical.Homomorphism;
import io.spinecut.tree.Skeleton;
import java.util.BitSet;

/**
 * A scan that looks one way, handed from tile to tile. Visiting them from the bottom up, or from
 * the top down, gives each its boundary in time, with no visit of its own.
 */
abstract sealed class Relay {
  private final int id;
  final Homomorphism<Object, ?> scan;
  final Skeleton skeleton;
  final Object[] summaries;
  private final Summaries had;

  private Relay(int id, Homomorphism<Object, ?> scan, Skeleton skeleton, Summaries had) {
    this.id = id;
    this.scan = scan;
    this.skeleton = skeleton;
    this.had = had;
    this.summaries = new Object[skeleton.size()];
  }

  static Relay of(
      int id,
      Homomorphism<Object, ?> scan,
      Skeleton skeleton,
      Boundary<Object> outer,
      Summaries had) {
    return scan.looksInside()
        ? new Rising(id, scan, skeleton, outer.inside(), had)
        : new Falling(id, scan, skeleton, outer.outside(), had);
  }

  int id() {
    return id;
  }

  /** Whether parts have to come in reverse preorder, and not in preorder. */
  boolean rises() {
    return this instanceof Rising;
  }

  /** Those that were added, which are good for solving the skeleton but not for composing it. */
  Summaries summaries(BitSet made) {
    return had.with(made, summaries);
  }

  /** A part's summary from an earlier pass, or else a blank one. */
  Object had(int part) {
    return had.byPart()[part];
  }

  /** Whether the next part passes the same on whatever its rows are. */
  boolean isSaturated(int part) {
    if (!(scan instanceof Homomorphism.TwoValued<?> bits) || !bits.isSaturating()) {
      return false;
    }
    @SuppressWarnings("unchecked")
    var sides = (Homomorphism.TwoValued<Object>) bits;
    Boundary<Object> boundary = boundary(part);
    return rises() ? sides.insideBit(boundary.inside()) : sides.outsideBit(boundary.outside());
  }

  abstract void add(int part, Object summary);

  /** The boundary of the next part. */
  abstract Boundary<Object> boundary(int part);

  private static final class Rising extends Relay {
    private final Ascent ascent;

    Rising(int id, Homomorphism<Object, ?> scan, Skeleton skeleton, Object inHole, Summaries had) {
      super(id, scan, skeleton, had);
      ascent = new Ascent(skeleton, scan, inHole);
    }

    @Override
    void add(int part, Object summary) {
      summaries[part] = summary;
      var _ = ascent.add(part, summaries);
    }

    @Override
    Boundary<Object> boundary(int part) {
      return new Boundary<>(scan.hole(), ascent.inside(part));
    }
  }

  private static final class Falling extends Relay {
    /** What is around the parts in a part's hole: by part plus one, with the top level at 0. */
    private final Object[] around;

    Falling(
        int id, Homomorphism<Object, ?> scan, Skeleton skeleton, Object outside, Summaries had) {
      super(id, scan, skeleton, had);
      around = new Object[skeleton.size() + 1];
      around[0] = outside;
    }

    @Override
    void add(int part, Object summary) {
      summaries[part] = summary;
      if (skeleton.hasChildren(part)) {
        around[part + 1] = scan.nest(around[skeleton.parent(part) + 1], summary);
      }
    }

    @Override
    Boundary<Object> boundary(int part) {
      return new Boundary<>(around[skeleton.parent(part) + 1], scan.empty());
    }
  }
}
