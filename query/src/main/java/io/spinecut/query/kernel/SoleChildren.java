package io.spinecut.query.kernel;

import io.spinecut.tree.Bits;
import org.jspecify.annotations.Nullable;

/**
 * Rows of which no two share a parent, such as the members of JSON objects with one key. Their
 * numbers reach their parents without a scan over both. If each member comes before the other
 * parents below its own, the numbers are in the parents' order already. If each comes after them,
 * they are in the parents' postorder.
 */
public final class SoleChildren {
  private final Shape shape;
  private final Scratch scratch;
  private final long[] members;
  private final long[] parents;
  private final long[] seeingHole;

  /** If the members come last, which of the holders, in postorder, have one. */
  private long @Nullable [] inPostorder;

  private SoleChildren(Shape shape, long[] members, long[] parents, long[] seeingHole) {
    this.shape = shape;
    this.scratch = shape.scratch();
    this.members = members;
    this.parents = parents;
    this.seeingHole = seeingHole;
  }

  /** Null if two of the rows share a parent. Those at the top, which have none, are left out. */
  public static @Nullable SoleChildren of(Shape shape, long[] rows, boolean holeGives) {
    Scratch scratch = shape.scratch();
    long[] parents = shape.seeing(Axis.CHILD, rows);
    int count = scratch.count(parents);
    long[] members = scratch.count(rows) == count ? rows : scratch.andNot(rows, shape.roots());
    return scratch.count(members) == count
        ? new SoleChildren(
            shape, members, parents, shape.seeingBeyond(Axis.CHILD, false, holeGives))
        : null;
  }

  public long[] parents() {
    return parents;
  }

  /** Whether {@link #toParents} can be used. */
  public boolean isOrdered() {
    if (!scratch.isEmpty(scratch.and(members, parents))) {
      return false;
    }
    long[] following = following(parents, members, shape.rows(), scratch.mask());
    if (scratch.isWithin(following, members)) {
      return true;
    }
    // A member that holds the hole is a holder itself, whose close would pass for its parent's.
    if (!scratch.isEmpty(scratch.and(members, seeingHole))) {
      return false;
    }
    int length = 2 * shape.rows();
    long[] tokens = shape.parentheses();
    long[] held = shape.scans().tokensOf(holders());
    long[] stops = Bits.and(held, held, scratch.parentheses(), length);
    if (shape.hole() >= 0) {
      Bits.clear(stops, shape.holeOpen());
      Bits.clear(stops, shape.holeOpen() + 1);
    }
    long[] reached = following(shape.scans().toTokens(members), stops, length, stops);
    if (!Bits.isEmpty(Bits.and(reached, tokens, scratch.parentheses(), length), length)) {
      return false;
    }
    inPostorder = scratch.mask();
    Bits.extract(
        reached, Bits.andNot(held, tokens, scratch.parentheses(), length), length, inPostorder);
    return true;
  }

  /**
   * The parents, the hole, and its parent if it gives anything: what the next scan is likely to
   * need too.
   */
  public Selection holders() {
    return scratch.exactly(shape.withHole(scratch.or(parents, seeingHole)));
  }

  /** The rows for which {@link #toParents} wants the numbers packed. */
  public Selection selection() {
    return scratch.exactly(members);
  }

  /** Gives each parent its member's number, and other rows 0. It may return the same array. */
  public long[] toParents(long[] values, Selection wanted) {
    if (inPostorder == null) {
      return wanted.repack(values, scratch.exactly(parents));
    }
    Selection holders = holders();
    long[] padded = values;
    if (holders.count() > scratch.count(parents)) {
      padded = scratch.longs();
      Bits.spread(values, inPostorder, holders.count(), padded);
    }
    return wanted.repack(LongScans.toPreorder(scratch, shape.forest(holders), padded), holders);
  }

  /** Marks, after each bit of the first mask, the next bit that is in either. */
  private static long[] following(long[] from, long[] others, int length, long[] into) {
    long carry = 0;
    for (int word = 0, words = Bits.words(length); word < words; word++) {
      long between = ~(from[word] | others[word]);
      long moved = (from[word] << 1 | carry) + between;
      carry = (from[word] | between & ~moved) >>> 63;
      into[word] = moved & ~between;
    }
    return into;
  }
}
