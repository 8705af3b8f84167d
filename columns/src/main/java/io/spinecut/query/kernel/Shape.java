package io.spinecut.query.kernel;

import io.spinecut.tree.Tile;
import io.spinecut.tree.bits.Bits;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The structure of one tile in the forms that kernels need, each derived on first use. */
public final class Shape {
  private static final int SMALL_SUBTREE = 32;

  private final Tile tile;
  private final Scratch scratch;
  private final int rows;
  private final int hole;
  private final MaskScans scans;
  private final Lazy<Optional<long[]>> storedParents = new Lazy<>(this::readParents);
  private @Nullable Forest whole;
  private @Nullable Map<Selection, Forest> forests;
  private long @Nullable [] real;
  private long @Nullable [] roots;
  private long @Nullable [] followed;
  private long @Nullable [] spine;
  private int @Nullable [] ends;
  private int holeOpen = -1;

  public Shape(Tile tile, Scratch scratch) {
    this.tile = tile;
    this.scratch = scratch;
    this.rows = tile.rows();
    this.hole = tile.hole();
    this.scans = new MaskScans(this);
  }

  public Scratch scratch() {
    return scratch;
  }

  public int rows() {
    return rows;
  }

  /** The hole's row, or -1. */
  public int hole() {
    return hole;
  }

  long[] parentheses() {
    return whole().parentheses();
  }

  /** Each row's depth, 0 for a root, and then 0 on 128 more rows. */
  public char[] depths() {
    return whole().depths();
  }

  /** More than any row's depth, and at most the number of rows. */
  public int height() {
    return whole().height();
  }

  private Forest whole() {
    if (whole == null) {
      whole = new Forest(this::readParentheses, this, rows, hole, scratch);
    }
    return whole;
  }

  private long[] readParentheses() {
    long[] parentheses = scratch.parentheses();
    tile.parentheses(parentheses);
    return parentheses;
  }

  /** The forest of a selection, which must include the hole. */
  public Forest forest(Selection selection) {
    if (selection.isEveryRow()) {
      return whole();
    }
    if (forests == null) {
      forests = new HashMap<>();
    }
    return forests.computeIfAbsent(
        selection,
        _ ->
            new Forest(
                () -> scans.parenthesesOf(selection),
                null,
                selection.count(),
                hole < 0 ? -1 : selection.rank(hole),
                scratch));
  }

  /**
   * The rows that a forest needs for its rows to see on an axis the same of the given ones, and of
   * the hole, as they do in the tile.
   */
  public long[] needed(Axis axis, long[] given) {
    long[] seen = withHole(given);
    return switch (axis) {
      case ANCESTOR, DESCENDANT, BEFORE, AFTER -> seen;
      case CHILD -> scratch.or(seen, scratch.or(seeing(axis, given), seenFromHole(Axis.PARENT)));
      case PARENT, PRECEDING_SIBLING, FOLLOWING_SIBLING -> scratch.or(seen, parents());
    };
  }

  /** The rows that see a marked row of this tile on an axis. The mask has a scratch one's room. */
  public long[] seeing(Axis axis, long[] marks) {
    return scans.scan(axis, marks);
  }

  /** The same on an axis of siblings, with none of the stops between the row and the mark. */
  public long[] seeingUpTo(Axis axis, long[] marks, long[] stops) {
    return scans.scanSiblings(axis, marks, stops);
  }

  /** Whether the n-th of some rows, less the roots, is the child of the n-th of their parents. */
  public boolean pairsOff(long[] children) {
    return scans.pairing(children) != null;
  }

  /** Those of some rows whose parents are marked. They must not be changed. */
  public long[] childrenAmong(long[] rows, long[] marks) {
    return scans.pairing(rows) instanceof Pairing pairing
        ? pairing.targetsOf(marks)
        : scratch.and(rows, seeing(Axis.PARENT, marks));
  }

  /** From a column that is packed for the parents of some rows, the same for those rows. */
  public Integers handDown(Integers values, Selection parents, Selection children) {
    Selection both = scratch.atLeast(withHole(scratch.or(parents.mask(), children.mask())));
    // A sum over the parent is one of the values, so no bound is needed for it to fit.
    return children.repack(
        both.repack(values, parents).sums(forest(both), Axis.PARENT, 0, 0, 0), both);
  }

  /**
   * Clears from the rows those that aren't {@link #seeing} a marked row. The function gives the
   * marks among some rows, which are few if these are.
   */
  public void retainSeeing(Axis axis, UnaryOperator<long[]> marksAmong, long[] rows) {
    scans.retainSeeing(axis, marksAmong, rows);
  }

  /** The rows that see on an axis what is around the tile, or in its hole, whichever is marked. */
  public long[] seeingBeyond(Axis axis, boolean outside, boolean inside) {
    return scratch.or(
        outside ? seenFromOutside(axis.inverse()) : scratch.none(),
        inside ? seenFromHole(axis.inverse()) : scratch.none());
  }

  /** Every row but the hole. */
  public long[] real() {
    if (real == null) {
      real = hole < 0 ? scratch.all() : scratch.copy(scratch.all());
      if (hole >= 0) {
        Bits.clear(real, hole);
      }
    }
    return real;
  }

  /** The rows that have a child row, if only the hole. */
  public long[] parents() {
    return storedParents.get().orElseGet(() -> whole().parents());
  }

  boolean hasStoredLinks() {
    return storedParents.get().isPresent();
  }

  private Optional<long[]> readParents() {
    long[] parents = scratch.mask();
    return tile.parents(parents) ? Optional.of(parents) : Optional.empty();
  }

  /** The rows that have a next sibling. Each root but the last has one. */
  long[] followed() {
    if (followed == null) {
      long[] stored = scratch.mask();
      followed = tile.followed(stored) ? stored : scans.findFollowed();
    }
    return followed;
  }

  /** The rows at the top, the hole included if it is there. */
  public long[] roots() {
    if (roots == null) {
      roots = scratch.mask();
      tile.roots(roots);
    }
    return roots;
  }

  /** Whether {@link #roots} costs nothing more. */
  public boolean hasFoundRoots() {
    return roots != null;
  }

  /** The hole's ancestors. */
  public long[] spine() {
    if (spine == null) {
      spine =
          hole >= 0 && scratch.next(parents(), hole) < 0 && isDescentUpTo(hole)
              ? parents()
              : seeing(Axis.DESCENDANT, holeMask());
    }
    return spine;
  }

  /** Whether some rows that include the hole make one path. */
  boolean isAboveHole(Selection rows) {
    return hole >= 0
        && scratch.next(rows.mask(), hole + 1) < 0
        && scratch.isWithin(rows.mask(), withHole(spine()));
  }

  /** Whether no list of children ends before a row. */
  boolean isDescentUpTo(int row) {
    return scratch.isWithin(scratch.range(0, row), scratch.or(parents(), followed()));
  }

  /** The row after a row's last descendant. Small subtrees cost no pass over the tile. */
  public int end(int row) {
    if (ends == null) {
      char[] depth = depths();
      for (int next = row + 1; next <= row + SMALL_SUBTREE; next++) {
        if (depth[next] <= depth[row]) {
          return next;
        }
      }
    }
    return ends()[row];
  }

  /** For each row, the row after its last descendant. */
  public int[] ends() {
    if (ends == null) {
      ends = whole().ends();
    }
    return ends;
  }

  /** The rows that the nodes filling the hole's top level see on an axis. */
  public long[] seenFromHole(Axis axis) {
    if (hole < 0) {
      return scratch.none();
    }
    return switch (axis) {
      case CHILD, DESCENDANT -> scratch.none();
      case ANCESTOR -> spine();
      case PARENT -> holeIsRoot() ? scratch.none() : scratch.only(holeParent());
      case PRECEDING_SIBLING -> scratch.and(holeAndSiblings(), scratch.range(0, hole));
      case FOLLOWING_SIBLING -> scratch.and(holeAndSiblings(), scratch.range(hole + 1, rows));
      case BEFORE -> scratch.range(0, hole);
      case AFTER -> scratch.range(hole + 1, rows);
    };
  }

  /** The rows that a node around the tile can see on an axis. */
  public long[] seenFromOutside(Axis axis) {
    return switch (axis) {
      case PARENT, ANCESTOR -> scratch.none();
      case CHILD, PRECEDING_SIBLING, FOLLOWING_SIBLING -> scratch.and(roots(), real());
      case DESCENDANT, BEFORE, AFTER -> real();
    };
  }

  /** Whether the hole has no parent in this tile. */
  public boolean holeIsRoot() {
    return hole >= 0 && Bits.get(roots(), hole);
  }

  boolean holeIsOnlyChild() {
    return hole > 0 && Bits.get(parents(), hole - 1) && !Bits.get(followed(), hole);
  }

  public long[] withHole(long[] rows) {
    return scratch.or(rows, holeMask());
  }

  MaskScans scans() {
    return scans;
  }

  private long[] holeMask() {
    return hole < 0 ? scratch.none() : scratch.only(hole);
  }

  /** The place of the hole's open among the parentheses. */
  int holeOpen() {
    if (holeOpen < 0) {
      long[] tokens = parentheses();
      int word = 0;
      int before = hole;
      for (; before >= Long.bitCount(tokens[word]); word++) {
        before -= Long.bitCount(tokens[word]);
      }
      holeOpen = word << 6 | Long.numberOfTrailingZeros(Long.expand(1L << before, tokens[word]));
    }
    return holeOpen;
  }

  /** It nearly always has only leaves between itself and the hole. */
  private int holeParent() {
    for (int row = hole - 1; row >= Math.max(0, hole - SMALL_SUBTREE); row--) {
      if (Bits.get(parents(), row)) {
        return row;
      }
      if (!Bits.get(followed(), row)) {
        break;
      }
    }
    return Bits.last(spine(), rows);
  }

  private long[] holeAndSiblings() {
    return holeIsRoot() ? roots() : seeing(Axis.PARENT, seenFromHole(Axis.PARENT));
  }
}
