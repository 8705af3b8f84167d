package io.spinecut.tree.splice;

import io.spinecut.tree.Extent;
import io.spinecut.tree.Lineage;
import io.spinecut.tree.Skeleton;
import io.spinecut.tree.spine.Manifest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** A document as the stretches of its pieces, in document order. It is cut in place. */
final class Tour {
  final List<Stretch> stretches = new ArrayList<>();
  private final Manifest manifest;
  private final Skeleton skeleton;
  private final int firstChunk;

  /** Each piece's number in the skeleton. */
  private final Map<Long, Integer> numbers = new HashMap<>();

  /** A node, by how many of its piece open before it. */
  record Place(Stretch piece, long node) {}

  Tour(Manifest manifest, int firstChunk) {
    this.manifest = manifest;
    this.skeleton = manifest.skeleton();
    this.firstChunk = firstChunk;
    int open = -1;
    for (int number = 0; number <= skeleton.size(); number++) {
      int parent = number < skeleton.size() ? skeleton.parent(number) : -1;
      for (; open != parent; open = skeleton.parent(open)) {
        if (skeleton.extent(open).levels() > 0) {
          stretches.add(afterHole(open));
        }
      }
      if (number < skeleton.size()) {
        stretches.add(upToHole(number));
        numbers.put(stretches.getLast().piece(), number);
        open = number;
      }
    }
  }

  /** All of a piece that has no hole. */
  Stretch upToHole(int number) {
    Extent extent = skeleton.extent(number);
    return new Stretch(
        firstChunk + manifest.chunkOf(number),
        manifest.slotOf(number),
        0,
        2 * extent.before() - extent.levels());
  }

  private Stretch afterHole(int number) {
    Extent extent = skeleton.extent(number);
    Stretch before = upToHole(number);
    return before.between(before.to() + 1, 2 * (extent.before() + extent.after()) + 1);
  }

  /** One, or two if the piece has a hole. */
  List<Stretch> stretchesOf(int number) {
    return skeleton.extent(number).levels() > 0
        ? List.of(upToHole(number), afterHole(number))
        : List.of(upToHole(number));
  }

  /** Only before the first cut. */
  Place place(long position) {
    long left = position;
    for (Stretch stretch : stretches) {
      Extent extent = extent(stretch);
      long nodes = stretch.from() == 0 ? extent.before() : extent.after();
      if (left < nodes) {
        return new Place(stretch, stretch.from() == 0 ? left : extent.before() + left);
      }
      left -= nodes;
    }
    throw new IllegalArgumentException("no node has position " + position);
  }

  /**
   * Cuts at a step of a piece that is inside no text, and returns how many stretches come before.
   */
  int cut(Stretch piece, long step) {
    for (int index = 0; ; index++) {
      Stretch stretch = stretches.get(index);
      if (stretch.piece() != piece.piece() || step < stretch.from() || step > stretch.to()) {
        continue;
      }
      if (step > stretch.from() && step < stretch.to()) {
        stretches.set(index, stretch.between(stretch.from(), step));
        stretches.add(index + 1, stretch.between(step, stretch.to()));
      }
      return step == stretch.from() ? index : index + 1;
    }
  }

  /** Whether the stretch is as long as it was stored. */
  boolean isWhole(Stretch stretch) {
    return stretch.equals(upToHole(number(stretch))) || stretch.equals(afterHole(number(stretch)));
  }

  Extent extent(Stretch stretch) {
    return skeleton.extent(number(stretch));
  }

  /** The nodes above the hole of the stretch's piece. */
  Lineage spine(Stretch stretch) {
    int number = number(stretch);
    return skeleton.hasChildren(number)
        ? manifest.crown().between(number, number + 1)
        : Lineage.UNKNOWN;
  }

  /** Its piece's number in the skeleton. */
  int number(Stretch stretch) {
    return Objects.requireNonNull(numbers.get(stretch.piece()));
  }
}
