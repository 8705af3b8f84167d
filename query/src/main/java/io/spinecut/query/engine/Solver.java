package io.spinecut.query.engine;

import io.spinecut.query.physical.Boundary;
import io.spinecut.query.physical.Homomorphism;
import io.spinecut.query.physical.Origin;
import io.spinecut.tree.Extent;
import io.spinecut.tree.Skeleton;
import io.spinecut.tree.memory.Heap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Folds summaries over a skeleton: of tiles on a worker, and of pieces in the driver. Arrays about
 * what fills a hole are indexed by the part plus one, with the top level at 0.
 */
final class Solver {
  /** About what the summaries take that solving makes for one part. */
  private static final int STEP_BYTES = 512;

  private Solver() {}

  /** The summary of the whole, which has a hole if the skeleton has. */
  static Object compose(Skeleton skeleton, Homomorphism<Object, ?> scan, Object[] summaries) {
    Ascent ascent = new Ascent(skeleton, scan, scan.hole());
    for (int part = skeleton.size() - 1; part >= 0; part--) {
      var _ = ascent.add(part, summaries);
    }
    return ascent.inside(-1);
  }

  /** Each part's boundary, given the boundary of the whole. */
  static List<Boundary<Object>> solve(
      Skeleton skeleton, Homomorphism<Object, ?> scan, Object[] summaries, Boundary<Object> outer) {
    List<Boundary<Object>> boundaries = new ArrayList<>(skeleton.size());
    solve(
        skeleton,
        scan,
        summaries,
        outer,
        (_, outside, inside) -> boundaries.add(new Boundary<>(outside, inside)));
    return boundaries;
  }

  /** Takes the two sides of each part's boundary, in the order of the parts. */
  @FunctionalInterface
  interface Sides {
    void accept(int part, Object outside, Object inside);
  }

  /** The same for a caller that keeps no boundary. */
  static void solve(
      Skeleton skeleton,
      Homomorphism<Object, ?> scan,
      Object[] summaries,
      Boundary<Object> outer,
      Sides sides) {
    if (!scan.looksInside()) {
      descend(skeleton, scan, summaries, outer.outside(), sides);
    } else if (!scan.looksOutside()) {
      ascend(skeleton, scan, summaries, outer.inside(), sides);
    } else {
      ascendAndDescend(skeleton, scan, summaries, outer, sides);
    }
  }

  private static void descend(
      Skeleton skeleton,
      Homomorphism<Object, ?> scan,
      Object[] summaries,
      Object top,
      Sides sides) {
    Object[] contexts = new Object[skeleton.size() + 1];
    contexts[0] = top;
    for (int part = 0; part < skeleton.size(); part++) {
      Heap.expect(STEP_BYTES);
      Object outside = contexts[skeleton.parent(part) + 1];
      if (skeleton.hasChildren(part)) {
        contexts[part + 1] = scan.nest(outside, summaries[part]);
      }
      sides.accept(part, outside, scan.empty());
    }
  }

  private static void ascend(
      Skeleton skeleton,
      Homomorphism<Object, ?> scan,
      Object[] summaries,
      Object inHole,
      Sides sides) {
    Ascent ascent = new Ascent(skeleton, scan, inHole);
    for (int part = skeleton.size() - 1; part >= 0; part--) {
      Heap.expect(STEP_BYTES);
      var _ = ascent.add(part, summaries);
    }
    for (int part = 0; part < skeleton.size(); part++) {
      sides.accept(part, scan.hole(), ascent.inside(part));
    }
  }

  private static void ascendAndDescend(
      Skeleton skeleton,
      Homomorphism<Object, ?> scan,
      Object[] summaries,
      Boundary<Object> outer,
      Sides sides) {
    int size = skeleton.size();
    Ascent ascent = new Ascent(skeleton, scan, outer.inside());
    Object[] wholes = new Object[size];
    Object[] rights = new Object[size];
    for (int part = size - 1; part >= 0; part--) {
      rights[part] = ascent.inside(skeleton.parent(part));
      wholes[part] = ascent.add(part, summaries);
    }
    Object[] lefts = new Object[size + 1];
    Arrays.fill(lefts, scan.empty());
    Object[] contexts = new Object[size + 1];
    contexts[0] = outer.outside();
    for (int part = 0; part < size; part++) {
      Heap.expect(STEP_BYTES);
      int level = skeleton.parent(part) + 1;
      Object siblings = scan.beside(lefts[level], scan.beside(scan.hole(), rights[part]));
      Object outside = scan.nest(contexts[level], siblings);
      lefts[level] = scan.beside(lefts[level], wholes[part]);
      if (skeleton.hasChildren(part)) {
        contexts[part + 1] = scan.nest(outside, summaries[part]);
      }
      sides.accept(part, outside, ascent.inside(part));
    }
  }

  /** The summary of a part in which no node matters. */
  static Object blank(Skeleton skeleton, Homomorphism<Object, ?> scan, int part) {
    return skeleton.hasChildren(part) ? scan.blank(skeleton.extent(part).levels()) : scan.empty();
  }

  /** Where each part lies, given where the whole does. */
  static Origin[] origins(Skeleton skeleton, Origin outer) {
    int size = skeleton.size();
    long[] filled = new long[size + 1];
    if (skeleton.hole() >= 0) {
      filled[skeleton.hole() + 1] = outer.skipped();
    }
    for (int part = size - 1; part >= 0; part--) {
      Extent extent = skeleton.extent(part);
      filled[skeleton.parent(part) + 1] += extent.before() + filled[part + 1] + extent.after();
    }
    long[] next = new long[size + 1];
    long[] depths = new long[size + 1];
    next[0] = outer.start();
    depths[0] = outer.depth();
    Origin[] origins = new Origin[size];
    for (int part = 0; part < size; part++) {
      Extent extent = skeleton.extent(part);
      int level = skeleton.parent(part) + 1;
      origins[part] = new Origin(next[level], filled[part + 1], depths[level]);
      next[part + 1] = next[level] + extent.before();
      depths[part + 1] = depths[level] + extent.levels();
      next[level] += extent.before() + filled[part + 1] + extent.after();
    }
    return origins;
  }
}
