package io.spinecut.query.kernel;

import io.spinecut.tree.bits.Bits;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Boolean scans within one tile. Results are remembered by their marks, since the worlds of a pass
 * and the kernels on numbers often ask for the same scan.
 */
final class MaskScans {
  /** With fewer rows than this to a candidate, the marks are tested on all of them. */
  private static final int ROWS_PER_CANDIDATE = 48;

  /** A scan that has been made. One on the child axis may have a pairing. */
  private record Known(Axis axis, long[] marks, long[] result, Lazy<Optional<Pairing>> pairing) {}

  private final Shape shape;
  private final Scratch scratch;
  private final List<Known> known = new ArrayList<>();
  private final Map<Selection, long[]> selectedTokens = new HashMap<>();
  private @Nullable LinkScans linkScans;
  private @Nullable Partners partners;

  /** By axis, whether a sparse scan has given up on this tile, as the next is then likely to. */
  private int gaveUp;

  MaskScans(Shape shape) {
    this.shape = shape;
    this.scratch = shape.scratch();
  }

  /** The rows that see a marked row. */
  long[] scan(Axis axis, long[] marks) {
    return scratch.isEmpty(marks) ? scratch.none() : known(axis, marks).result;
  }

  /** As {@link Shape#seeingUpTo}. */
  long[] scanSiblings(Axis axis, long[] marks, long[] stops) {
    long[] unmarked = scratch.andNot(stops, marks);
    if (scratch.isEmpty(unmarked) || scratch.isEmpty(marks)) {
      return scan(axis, marks);
    }
    return axis == Axis.PRECEDING_SIBLING
        ? laterSiblingsOf(marks, unmarked)
        : earlierSiblingsOf(marks, unmarked);
  }

  /** Some rows' parents and those rows, if they pair off in order. Roots are left out. */
  @Nullable Pairing pairing(long[] children) {
    return scratch.isEmpty(children)
        ? null
        : known(Axis.CHILD, children).pairing.get().orElse(null);
  }

  private Known known(Axis axis, long[] marks) {
    for (Known before : known) {
      if (before.axis == axis && scratch.isSame(before.marks, marks)) {
        return before;
      }
    }
    long[] own = scratch.copy(marks);
    Pairing wider = axis == Axis.CHILD ? pairingOfAll(own) : null;
    long[] result =
        wider != null
            ? wider.startsOf(own)
            : sparse(axis, own) instanceof long[] sparse ? sparse : scanAll(axis, own);
    Supplier<@Nullable Pairing> pairing =
        () ->
            wider != null
                ? new Pairing(scratch, result, scratch.and(own, wider.targets()))
                : Pairing.ofChildren(shape, result, own);
    known.add(new Known(axis, own, result, new Lazy<>(() -> Optional.ofNullable(pairing.get()))));
    return known.getLast();
  }

  /** A path's value, its type and its presence all go up from the same few members. */
  private @Nullable Pairing pairingOfAll(long[] children) {
    int first = scratch.next(children, 0);
    for (Known before : known) {
      if (before.axis == Axis.CHILD
          && Bits.get(before.marks, first)
          && scratch.isWithin(children, before.marks)
          && before.pairing.get().orElse(null) instanceof Pairing pairing) {
        return pairing;
      }
    }
    return null;
  }

  private boolean isWorthTrying(Axis axis, long[] marks) {
    if (!axis.isVertical() || (gaveUp >>> axis.ordinal() & 1) != 0) {
      return false;
    }
    int count = scratch.count(marks);
    return SparseScans.areFew(count, shape.rows())
        && (axis != Axis.DESCENDANT
            || count == 1
            || SparseScans.areTreesSmall(scratch.count(shape.roots()), shape.rows()));
  }

  private long @Nullable [] sparse(Axis axis, long[] marks) {
    return isWorthTrying(axis, marks)
        ? noting(axis, SparseScans.scan(axis, shape.parentheses(), marks, scratch))
        : null;
  }

  private long @Nullable [] noting(Axis axis, long @Nullable [] found) {
    gaveUp |= found == null ? 1 << axis.ordinal() : 0;
    return found;
  }

  /** As {@link Shape#retainSeeing}. */
  void retainSeeing(Axis axis, UnaryOperator<long[]> marksAmong, long[] rows) {
    if (!axis.looksOutside()
        && scratch.isEmpty(Bits.and(rows, shape.parents(), rows, shape.rows()))) {
      return;
    }
    if (axis == Axis.PARENT
        && !scratch.isEmpty(rows)
        && pairingOfAll(rows) instanceof Pairing pairs) {
      Bits.and(pairs.targetsOf(marksAmong.apply(pairs.startsOf(rows))), rows, shape.rows());
      return;
    }
    if (axis == Axis.PARENT && isWorthTrying(Axis.CHILD, rows)) {
      int[] parentOf = scratch.ints();
      if (noting(Axis.CHILD, SparseScans.parents(shape.parentheses(), rows, parentOf, scratch))
          instanceof long[] parents) {
        long[] marks = marksAmong.apply(parents);
        scratch.retain(rows, row -> parentOf[row] >= 0 && Bits.get(marks, parentOf[row]));
        return;
      }
    }
    // One more scan may spare a dear test of most rows.
    long[] tested =
        axis.isVertical() && scratch.count(rows) <= shape.rows() / ROWS_PER_CANDIDATE
            ? scratch.and(scan(axis.inverse(), rows), shape.real())
            : shape.real();
    Bits.and(rows, scan(axis, marksAmong.apply(tested)), rows, shape.rows());
  }

  private long[] scanAll(Axis axis, long[] marks) {
    return switch (axis) {
      case CHILD -> coversEveryChild(marks) ? parentsOfAll(marks) : parentsOf(marks);
      case PARENT -> childrenOf(marks);
      case ANCESTOR -> hops().descendantsOf(marks);
      case DESCENDANT -> hops().ancestorsOf(marks);
      case PRECEDING_SIBLING -> laterSiblingsOf(marks, scratch.none());
      case FOLLOWING_SIBLING -> earlierSiblingsOf(marks, scratch.none());
      case BEFORE -> scratch.range(scratch.next(marks, 0) + 1, shape.rows());
      case AFTER -> scratch.range(0, Bits.last(marks, shape.rows()));
    };
  }

  private long[] parentsOf(long[] marks) {
    long[] leading = scratch.or(marks, scan(Axis.FOLLOWING_SIBLING, marks));
    return LinkScans.parentsOfFirst(leading, shape.parents(), scratch);
  }

  private long[] childrenOf(long[] marks) {
    if (scratch.isWithin(shape.parents(), marks)) {
      return scratch.andNot(scratch.all(), shape.roots());
    }
    long[] firsts = LinkScans.firstChildren(marks, shape.parents(), scratch);
    return scratch.overlap(firsts, shape.followed()) ? hops().childrenOf(marks) : firsts;
  }

  /** Only children and last children, such as all of a chain, need no brackets paired. */
  private long[] laterSiblingsOf(long[] marks, long[] stops) {
    return scratch.overlap(marks, shape.followed())
        ? linkScans().laterSiblingsOf(marks, stops)
        : scratch.none();
  }

  private long[] earlierSiblingsOf(long[] marks, long[] stops) {
    return scratch.isWithin(marks, LinkScans.firstChildren(scratch.all(), shape.parents(), scratch))
        ? scratch.none()
        : linkScans().earlierSiblingsOf(marks, stops);
  }

  /** The opens and closes of some rows. */
  long[] tokensOf(Selection rows) {
    return selectedTokens.computeIfAbsent(rows, _ -> partners().withCloses(toTokens(rows.mask())));
  }

  /** The parentheses of some rows alone. */
  long[] parenthesesOf(Selection rows) {
    long[] kept = scratch.parentheses();
    if (shape.isAboveHole(rows)) {
      Bits.clearAll(kept, 2 * rows.count());
      Bits.setRange(kept, 0, rows.count());
      return kept;
    }
    Bits.extract(shape.parentheses(), tokensOf(rows), 2 * shape.rows(), kept);
    return kept;
  }

  private Hops hops() {
    return new Hops(shape.parents(), shape.followed(), scratch);
  }

  private LinkScans linkScans() {
    if (linkScans == null) {
      linkScans = new LinkScans(shape.parents(), shape.followed(), scratch);
    }
    return linkScans;
  }

  /** The rows with a next sibling, as the parentheses give them. */
  long[] findFollowed() {
    return toRows(partners().followedOpens());
  }

  private Partners partners() {
    if (partners == null) {
      partners = new Partners(shape.parentheses(), 2 * shape.rows(), scratch);
    }
    return partners;
  }

  long[] toTokens(long[] rows) {
    long[] tokens = scratch.parentheses();
    Bits.deposit(rows, shape.parentheses(), 2 * shape.rows(), tokens);
    return tokens;
  }

  private long[] toRows(long[] tokens) {
    long[] rows = scratch.mask();
    Bits.extract(tokens, shape.parentheses(), 2 * shape.rows(), rows);
    return rows;
  }

  /** Whether every row is marked, but perhaps for the hole and row 0, which is nobody's child. */
  private boolean coversEveryChild(long[] marks) {
    int hole = shape.hole();
    int exempt = (hole > 0 && !Bits.get(marks, hole) ? 1 : 0) + (Bits.get(marks, 0) ? 0 : 1);
    return scratch.count(marks) + exempt == shape.rows();
  }

  private long[] parentsOfAll(long[] marks) {
    int hole = shape.hole();
    if (hole <= 0 || Bits.get(marks, hole) || !shape.holeIsOnlyChild()) {
      return shape.parents();
    }
    long[] into = scratch.copy(shape.parents());
    Bits.clear(into, hole - 1);
    return into;
  }
}
