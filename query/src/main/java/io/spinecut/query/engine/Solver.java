package io.spinecut.query.engine;

import io.spinecut.query.physical.Boundary;
import io.spinecut.query.physical.Homomorphism;
import io.spinecut.query.physical.Origin;
import io.spinecut.tree.Extent;
import io.spinecut.tree.Skeleton;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Folds summaries over a skeleton: of tiles on a worker, and of pieces in the driver. Arrays about
 * what fills a hole are indexed by the part plus one, with the top level at 0.
 */
final class Solver {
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
    int size = skeleton.size();
    Ascent ascent = new Ascent(skeleton, scan, outer.inside());
    Object[] wholes = empties(skeleton, scan);
    Object[] rights = empties(skeleton, scan);
    if (scan.looksInside()) {
      for (int part = size - 1; part >= 0; part--) {
        rights[part] = ascent.inside(skeleton.parent(part));
        wholes[part] = ascent.add(part, summaries);
      }
    }
    Object[] lefts = empties(skeleton, scan);
    Object[] contexts = new Object[size + 1];
    contexts[0] = outer.outside();
    List<Boundary<Object>> boundaries = new ArrayList<>(size);
    for (int part = 0; part < size; part++) {
      Object outside = scan.hole();
      if (scan.looksOutside()) {
        int level = skeleton.parent(part) + 1;
        Object siblings = scan.beside(lefts[level], scan.beside(scan.hole(), rights[part]));
        outside = scan.nest(contexts[level], siblings);
        lefts[level] = scan.beside(lefts[level], wholes[part]);
        if (skeleton.hasChildren(part)) {
          contexts[part + 1] = scan.nest(outside, summaries[part]);
        }
      }
      boundaries.add(new Boundary<>(outside, ascent.inside(part)));
    }
    return boundaries;
  }

  /** The summary of a part in which no node matters. */
  static Object blank(Skeleton skeleton, Homomorphism<Object, ?> scan, int part) {
    return skeleton.hasChildren(part) ? scan.blank(skeleton.extent(part).levels()) : scan.empty();
  }

  private static Object[] empties(Skeleton skeleton, Homomorphism<Object, ?> scan) {
    Object[] summaries = new Object[skeleton.size() + 1];
    Arrays.fill(summaries, scan.empty());
    return summaries;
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
