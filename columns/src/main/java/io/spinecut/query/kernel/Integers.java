package io.spinecut.query.kernel;

import static java.util.Objects.requireNonNull;

import io.spinecut.tree.bits.Bits;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An immutable column of integers. It holds ints where a bound on the magnitudes allows, since a
 * vector and the cache take twice as many of those, and otherwise longs. Masks are of its places,
 * and a bound need hold only on the places that are later read.
 */
public final class Integers {
  private final Scratch scratch;
  private final int count;
  private final int @Nullable [] ints;
  private long @Nullable [] longs;

  private Integers(Scratch scratch, int count, int @Nullable [] ints, long @Nullable [] longs) {
    this.scratch = scratch;
    this.count = count;
    this.ints = ints;
    this.longs = longs;
  }

  public static Integers of(Scratch scratch, long[] values, int count) {
    return new Integers(scratch, count, null, values);
  }

  public static Integers of(Scratch scratch, int[] values, int count) {
    return new Integers(scratch, count, values, null);
  }

  public static Integers constant(Scratch scratch, long value, int count) {
    if (isSmall(value)) {
      int[] values = scratch.ints(count);
      Arrays.fill(values, 0, count, (int) value);
      return of(scratch, values, count);
    }
    long[] values = scratch.longs(count);
    Arrays.fill(values, 0, count, value);
    return of(scratch, values, count);
  }

  /** {@code mask ? chosen : other}. */
  public static Integers either(Scratch scratch, long[] mask, long chosen, long other, int count) {
    return isSmall(chosen) && isSmall(other)
        ? constant(scratch, chosen, count).where(mask, other)
        : of(scratch, Lanes.choose(mask, chosen, other, scratch.longs(count), count), count);
  }

  /** Whether a value, or any within this bound, is held as an int. */
  public static boolean isSmall(long value) {
    return IntVectors.ARE_QUICK && -Integer.MAX_VALUE <= value && value <= Integer.MAX_VALUE;
  }

  public long get(int place) {
    return ints != null ? ints[place] : longs()[place];
  }

  /** The values, if they are held as ints. */
  public int @Nullable [] ints() {
    return ints;
  }

  /** The values, which are known to be ints. */
  public int[] toInts() {
    if (ints != null) {
      return ints;
    }
    long[] values = longs();
    int[] into = scratch.ints(count);
    for (int place = 0; place < count; place++) {
      into[place] = (int) values[place];
    }
    return into;
  }

  /** The values at so many places, in the arrays of a scratch that has room for them. */
  public Integers take(int[] places, int taken, Scratch other) {
    if (ints != null) {
      int[] into = other.ints();
      for (int at = 0; at < taken; at++) {
        into[at] = ints[places[at]];
      }
      return of(other, into, taken);
    }
    return of(other, LimbLanes.gather(longs(), places, other.longs(), taken), taken);
  }

  public long[] longs() {
    if (longs == null) {
      longs = IntLanes.widen(requireNonNull(ints), scratch.longs(count), count);
    }
    return longs;
  }

  /** {@code this + sign * other}, for a sign of 1 or -1, given a bound on that. */
  public Integers plus(int sign, Integers other, long bound) {
    return ints != null && other.ints != null && isSmall(bound)
        ? like(IntLanes.add(ints, sign, other.ints, scratch.ints(count), count))
        : like(Lanes.add(longs(), sign, other.longs(), scratch.longs(count), count));
  }

  public Integers times(Integers other) {
    return like(Lanes.multiply(longs(), other.longs(), scratch.longs(count), count));
  }

  /** {@code this * factor + other + offset}, modulo 2^64. */
  public Integers multiplyAdd(long factor, Integers other, long offset) {
    long[] into = scratch.longs(count);
    return ints != null && other.ints != null
        ? like(IntLanes.multiplyAdd(ints, factor, other.ints, offset, into, count))
        : like(LimbLanes.multiplyAdd(longs(), factor, other.longs(), offset, into, count));
  }

  /** {@code this * factor + offset}, given a bound on that. */
  public Integers affine(long factor, long offset, long bound) {
    return ints != null && isSmall(bound)
        ? like(IntLanes.affine(ints, (int) factor, (int) offset, scratch.ints(count), count))
        : like(Lanes.affine(longs(), factor, offset, scratch.longs(count), count));
  }

  /** {@code mask ? this : other}. */
  public Integers where(long[] mask, long other) {
    return ints != null && isSmall(other)
        ? like(IntLanes.choose(mask, ints, (int) other, scratch.ints(count), count))
        : like(Lanes.choose(mask, longs(), other, scratch.longs(count), count));
  }

  /** {@code mask ? this : others}. */
  public Integers where(long[] mask, Integers others) {
    return ints != null && others.ints != null
        ? like(IntLanes.choose(mask, ints, others.ints, scratch.ints(count), count))
        : like(Lanes.choose(mask, longs(), others.longs(), scratch.longs(count), count));
  }

  /** The same but for one place. */
  public Integers with(int place, long value) {
    if (ints != null && isSmall(value)) {
      int[] changed = scratch.ints(count);
      System.arraycopy(ints, 0, changed, 0, count);
      changed[place] = (int) value;
      return like(changed);
    }
    long[] changed = scratch.longs(count);
    System.arraycopy(longs(), 0, changed, 0, count);
    changed[place] = value;
    return like(changed);
  }

  public long[] less(Integers other) {
    return ints != null && other.ints != null
        ? IntLanes.less(ints, other.ints, scratch.mask(), count)
        : Lanes.less(longs(), other.longs(), scratch.mask(), count);
  }

  /** The places whose value lies in the closed range. */
  public long[] between(long low, long high) {
    return ints != null && low <= Integer.MAX_VALUE && high >= Integer.MIN_VALUE
        ? IntLanes.between(ints, saturate(low), saturate(high), scratch.mask(), count)
        : Lanes.between(longs(), low, high, scratch.mask(), count);
  }

  /** The sum on the places of a mask, given a bound on it. */
  public long sum(long[] mask, long bound) {
    return ints != null && isSmall(bound)
        ? IntLanes.sum(ints, mask, count)
        : Lanes.sum(longs(), mask, count);
  }

  /** The largest value on the places of a mask, which isn't empty. */
  public long maximum(long[] mask) {
    return maximum(0, mask);
  }

  public long minimum(long[] mask) {
    return ~maximum(-1, mask);
  }

  private long maximum(int flip, long[] mask) {
    return ints != null
        ? IntLanes.maximum(ints, flip, mask, count)
        : Lanes.maximum(longs(), flip, mask, count);
  }

  /** The same values, in the arrays of another scratch that has room for them. */
  public Integers copyTo(Scratch other) {
    if (ints != null) {
      int[] copy = other.ints(count);
      System.arraycopy(ints, 0, copy, 0, count);
      return of(other, copy, count);
    }
    long[] copy = other.longs(count);
    System.arraycopy(longs(), 0, copy, 0, count);
    return of(other, copy, count);
  }

  /**
   * So many places in another scratch, where each in a mask takes the next value, and any other the
   * last.
   */
  Integers repeat(long[] firsts, int places, Scratch other) {
    int[] taken = other.ints();
    for (int place = 0, at = -1; place < places; place++) {
      at += (int) (firsts[place >>> 6] >>> place) & 1;
      taken[place] = at;
    }
    return take(taken, places, other);
  }

  /** The maxima (sign 1) or minima (-1) of so many runs, given the mask of their first places. */
  Integers runExtremes(long[] firsts, int runs, int sign) {
    long[] values = longs();
    long[] into = scratch.longs();
    long best = 0;
    for (int place = 0, run = -1; place < count; place++) {
      int starts = (int) (firsts[place >>> 6] >>> place) & 1;
      run += starts;
      best = Math.max(starts == 0 ? best : Long.MIN_VALUE, sign * values[place]);
      into[run] = sign * best;
    }
    return of(scratch, into, runs);
  }

  /** Only the places of a mask, which has so many. */
  Integers gather(long[] mask, int places) {
    if (ints != null) {
      return of(scratch, IntLanes.gather(ints, mask, scratch.ints(places), count), places);
    }
    long[] into = scratch.longs(places);
    Bits.gather(longs(), mask, count, into);
    return of(scratch, into, places);
  }

  /** A column of so many places, with these values on those of the mask and 0 on the others. */
  Integers spread(long[] mask, int places) {
    if (ints != null) {
      return of(scratch, IntLanes.spread(ints, mask, scratch.ints(places), places), places);
    }
    long[] into = scratch.longs(places);
    Bits.spread(longs(), mask, places, into);
    return of(scratch, into, places);
  }

  /** Reorders a column that is in the forest's postorder. */
  Integers toPreorder(Forest forest) {
    return ints != null
        ? like(IntScans.toPreorder(scratch, forest, ints))
        : like(LongScans.toPreorder(scratch, forest, longs()));
  }

  /** {@link LongScans#scan} of sums, given a bound on them. */
  public Integers sums(Forest forest, Axis axis, long outside, long inside, long bound) {
    int[] sums =
        ints == null || !isSmall(bound)
            ? null
            : switch (axis) {
              case ANCESTOR -> IntScans.overAncestors(scratch, forest, ints, (int) outside);
              case DESCENDANT -> IntScans.overDescendants(scratch, forest, ints, (int) inside);
              case PARENT -> IntScans.ofParents(scratch, forest, ints, (int) outside);
              case CHILD -> IntScans.overChildren(scratch, forest, ints, (int) inside);
              default -> null;
            };
    return sums != null
        ? like(sums)
        : like(LongScans.scan(scratch, forest, axis, true, longs(), outside, inside));
  }

  /** The sums of so many runs, given the mask of their last places and a bound. */
  Integers runSums(long[] ends, int runs, long bound) {
    return ints != null && isSmall(bound)
        ? of(scratch, IntScans.overRuns(scratch, ints, count, ends, runs), runs)
        : of(scratch, LongScans.overRuns(longs(), count, ends, scratch.longs()), runs);
  }

  /** {@link LongScans#scan} of maxima. */
  public Integers maxima(Forest forest, Axis axis, long outside, long inside) {
    return like(LongScans.scan(scratch, forest, axis, false, longs(), outside, inside));
  }

  private Integers like(int[] values) {
    return of(scratch, values, count);
  }

  private Integers like(long[] values) {
    return of(scratch, values, count);
  }

  private static int saturate(long value) {
    return Math.clamp(value, Integer.MIN_VALUE, Integer.MAX_VALUE);
  }
}
