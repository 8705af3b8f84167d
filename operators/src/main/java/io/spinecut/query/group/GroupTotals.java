package io.spinecut.query.group;

import static java.util.Objects.requireNonNull;

import io.spinecut.query.column.Narrow;
import io.spinecut.query.column.NumberMath;
import io.spinecut.query.column.NumberTotals;
import io.spinecut.query.column.Numbers;
import io.spinecut.query.kernel.Lanes;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.kernel.Selection;
import io.spinecut.query.rows.PackedLongs;
import io.spinecut.query.wire.Wire;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.memory.Heap;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One exact sum, maximum or minimum for each group. Totals are longs at one scale, and whatever
 * doesn't fit is set aside as a {@link BigDecimal} for its group alone.
 */
public final class GroupTotals {
  /** The total of no numbers, which is below every other. */
  private static final long NONE = Long.MIN_VALUE;

  private static final int MAX_SCALE = 18;

  /** A sum of larger numbers is set aside every few rows. */
  private static final long LARGEST_ADDED = 1L << 52;

  /** 0 for sums, 1 for maxima and -1 for minima, which are held negated. */
  private final int sign;

  private long[] unscaled = {};
  private int scale;
  private long wideBytes;

  private @Nullable BigDecimal @Nullable [] wide;

  GroupTotals(int sign) {
    this.sign = sign;
  }

  void makeRoom(int groups) {
    int known = unscaled.length;
    if (groups > known) {
      int capacity = Math.max(groups, known + known / 2);
      Heap.expect((long) Long.BYTES * capacity);
      unscaled = Arrays.copyOf(unscaled, capacity);
      Arrays.fill(unscaled, known, capacity, NONE);
      wide = wide == null ? null : Arrays.copyOf(wide, capacity);
    }
  }

  long room() {
    return (long) Long.BYTES * unscaled.length;
  }

  void clear() {
    Arrays.fill(unscaled, NONE);
    scale = 0;
    wide = null;
    wideBytes = 0;
  }

  /** Adds the n-th count to the sum of the n-th of the groups. */
  public void addCounts(int[] counts, int[] groups) {
    long[] totals = unscaled;
    long limit = scale == 0 ? Narrow.LIMIT : Long.MIN_VALUE;
    for (int at = 0; at < groups.length; at++) {
      long sum = orZero(totals[groups[at]]) + counts[at];
      if (sum < limit) {
        totals[groups[at]] = sum;
      } else {
        add(groups[at], counts[at], 0);
      }
    }
  }

  /** As the next, for numbers on just these rows, if they are small. It says whether they are. */
  public boolean addPacked(Numbers numbers, Selection rows, int[] groups) {
    if (!(numbers.narrow() instanceof Narrow own) || own.scale() > MAX_SCALE) {
      return false;
    }
    raiseScale(own.scale());
    if (!(own.atScale(scale) instanceof Narrow narrow) || narrow.bound() > LARGEST_ADDED) {
      return false;
    }
    addAll(groups, narrow.values(rows).longs(), rows.count());
    return true;
  }

  /** Adds the n-th of so many numbers at this scale to the n-th of the groups. */
  private void addAll(int[] groups, long[] values, int count) {
    long[] totals = unscaled;
    if (sign >= 0 && Consecutive.are(groups, count) && areNone(groups[0], groups[0] + count)) {
      System.arraycopy(values, 0, totals, groups[0], count);
      return;
    }
    if (sign != 0) {
      long negated = sign >> 1;
      for (int at = 0; at < count; at++) {
        totals[groups[at]] = greater(totals[groups[at]], (values[at] ^ negated) - negated);
      }
      return;
    }
    for (int at = 0; at < count; at++) {
      long sum = orZero(totals[groups[at]]) + values[at];
      if (Math.abs(sum) < Narrow.LIMIT) {
        totals[groups[at]] = sum;
      } else {
        add(groups[at], values[at]);
      }
    }
  }

  private boolean areNone(int from, int to) {
    long[] totals = unscaled;
    long differences = 0;
    for (int group = from; group < to; group++) {
      differences |= totals[group] ^ NONE;
    }
    return differences == 0;
  }

  /** Without the branch that the compiler may choose, which small groups mispredict. */
  private static long greater(long total, long value) {
    long difference = total - value;
    long isLess = (difference ^ (total ^ value) & (difference ^ total)) >> 63;
    return total - (difference & isLess);
  }

  /** Dropping the top bit turns NONE into 0, and leaves any total as it is. */
  private static long orZero(long total) {
    return total << 1 >> 1;
  }

  /** Adds the valid numbers, all on the listed rows, the n-th row's to the n-th of the groups. */
  public void add(Numbers numbers, int[] rows, int[] groups, int count) {
    long[] valid = numbers.valid();
    Narrow narrow = null;
    if (numbers.narrow() instanceof Narrow own && own.scale() <= MAX_SCALE) {
      raiseScale(own.scale());
      narrow = own.atScale(scale);
    }
    boolean overflows = narrow == null || (sign == 0 && narrow.bound() > LARGEST_ADDED);
    if (overflows && unscaled.length < count / 2) {
      addByGroup(numbers, rows, groups, count);
      return;
    }
    if (narrow == null) {
      for (int at = 0; at < count; at++) {
        if (Bits.get(valid, rows[at])) {
          addWide(groups[at], numbers.get(rows[at]));
        }
      }
      return;
    }
    long[] values = narrow.isConstant() ? null : narrow.values();
    long constant = narrow.constantValue();
    for (int at = 0; at < count; at++) {
      int row = rows[at];
      if (Bits.get(valid, row)) {
        add(groups[at], values == null ? constant : values[row]);
      }
    }
  }

  /** Long numbers take an object for each group, which is better than one for each row. */
  private void addByGroup(Numbers numbers, int[] rows, int[] groups, int count) {
    int[] groupOf = new int[rows[count - 1] + 1];
    for (int at = 0; at < count; at++) {
      groupOf[rows[at]] = groups[at];
    }
    @Nullable BigDecimal[] totals = NumberTotals.byGroup(numbers, sign, groupOf, unscaled.length);
    for (int group = 0; group < totals.length; group++) {
      if (totals[group] instanceof BigDecimal total) {
        addWide(group, total);
      }
    }
  }

  void add(int group, long value) {
    long total = unscaled[group];
    if (sign != 0) {
      unscaled[group] = Math.max(total, sign * value);
      return;
    }
    long sum = orZero(total) + value;
    if (Math.abs(sum) >= Narrow.LIMIT) {
      addWide(group, BigDecimal.valueOf(sum, scale));
      sum = 0;
    }
    unscaled[group] = sum;
  }

  void add(int group, BigDecimal value) {
    if (value.scale() < 0 || value.scale() > MAX_SCALE || value.precision() > MAX_SCALE) {
      addWide(group, value);
    } else {
      raiseScale(value.scale());
      add(group, value.scaleByPowerOfTen(value.scale()).longValue(), value.scale());
    }
  }

  /** Adds one of another's totals. */
  void add(int group, GroupTotals other, int otherGroup) {
    if (other.wide != null && other.wide[otherGroup] != null) {
      addWide(group, requireNonNull(other.get(otherGroup)));
    } else if (other.unscaled[otherGroup] != NONE) {
      raiseScale(other.scale);
      add(group, other.narrow(otherGroup), other.scale);
    }
  }

  /** Adds a number that has a scale of its own. */
  void addScaled(int group, long value, int ownScale) {
    raiseScale(ownScale);
    add(group, value, ownScale);
  }

  /** Whether a group has been given a number. */
  boolean has(int group) {
    return unscaled[group] != NONE || (wide != null && wide[group] != null);
  }

  private void add(int group, long value, int ownScale) {
    long factor = ownScale == scale ? 1 : Math.powExact(10L, scale - ownScale);
    if (factor == 1 || Math.abs(value) < Narrow.LIMIT / factor) {
      add(group, value * factor);
    } else {
      addWide(group, BigDecimal.valueOf(value, ownScale));
    }
  }

  private void addWide(int group, BigDecimal value) {
    if (wide == null) {
      Heap.expect((long) Integer.BYTES * unscaled.length);
      wide = new BigDecimal[unscaled.length];
    }
    if (wide[group] == null) {
      Heap.expect(NumberMath.footprint(value));
      wideBytes += NumberMath.footprint(value);
    }
    wide[group] = NumberTotals.combine(sign, wide[group], value);
  }

  private void raiseScale(int wanted) {
    if (wanted > scale) {
      int old = scale;
      scale = wanted;
      for (int group = 0; group < unscaled.length; group++) {
        if (unscaled[group] != NONE) {
          long total = narrow(group);
          unscaled[group] = NONE;
          add(group, total, old);
        }
      }
    }
  }

  /** A total that isn't wide, unscaled. */
  public long narrow(int group) {
    return unscaled[group] * (sign | 1);
  }

  /** The totals of the groups given, one a row, and valid where there is one with a number. */
  public Numbers column(Scratch scratch, int[] groups) {
    if (wide != null) {
      return NumberMath.compute(
          scratch,
          scratch.all(),
          row -> groups[row] == GroupTable.ABSENT ? null : get(groups[row]));
    }
    if (unscaled.length == 0) {
      return Numbers.none(scratch);
    }
    long[] valid = scratch.emptyMask();
    long[] values = scratch.longs();
    long[] totals = unscaled;
    long negated = sign >> 1;
    int rows = scratch.rows();
    for (int first = 0; first < rows; first += Long.SIZE) {
      long bits = 0;
      for (int row = first, end = Math.min(rows, first + Long.SIZE); row < end; row++) {
        int isPresent = ~groups[row] >> 31;
        long total = totals[groups[row] & isPresent];
        // Only NONE is negative, and stays so when it is negated.
        long isValid = ~(total & -total) >> 63 & isPresent;
        values[row] = (total ^ negated) - negated & isValid;
        bits |= -isValid << row;
      }
      valid[first >>> 6] = bits;
    }
    long bound = 0;
    for (int row = 0; row < rows; row++) {
      bound = Math.max(bound, Math.abs(values[row]));
    }
    return Narrow.of(scratch, valid, values, scale, bound);
  }

  /** The same for consecutive groups. */
  Numbers column(Scratch scratch, int first) {
    int rows = scratch.rows();
    if (wide != null) {
      return column(scratch, Consecutive.from(first, rows));
    }
    long[] values = scratch.longs();
    System.arraycopy(unscaled, first, values, 0, rows);
    long[] valid = Lanes.between(values, NONE + 1, Long.MAX_VALUE, scratch.mask(), rows);
    long negated = sign >> 1;
    for (int row = 0; row < rows; row++) {
      values[row] = (orZero(values[row]) ^ negated) - negated;
    }
    long bound = 0;
    for (int row = 0; row < rows; row++) {
      bound = Math.max(bound, Math.abs(values[row]));
    }
    return Narrow.of(scratch, valid, values, scale, bound);
  }

  public @Nullable BigDecimal get(int group) {
    return NumberTotals.combine(
        sign,
        unscaled[group] == NONE ? null : BigDecimal.valueOf(narrow(group), scale),
        wide == null ? null : wide[group]);
  }

  int scale() {
    return scale;
  }

  /** About what the totals that were set aside take. */
  long wideBytes() {
    return wideBytes;
  }

  boolean hasWide() {
    return wide != null;
  }

  /**
   * The totals, without their wide parts. Small ones of either sign, and none, start with zeros.
   */
  long[] written(int groups) {
    Heap.expect((long) Long.BYTES * groups);
    long[] written = new long[groups];
    for (int group = 0; group < groups; group++) {
      long total = narrow(group);
      written[group] = unscaled[group] == NONE ? 1 : (total << 1 ^ total >> 63) << 1;
    }
    return written;
  }

  void writeWide(int group, DataOutput out) throws IOException {
    Wire.writeOptionalNumber(out, wide == null ? null : wide[group]);
  }

  void write(int groups, DataOutput out) throws IOException {
    Wire.writeLong(out, scale);
    out.writeBoolean(wide != null);
    PackedLongs.write(written(groups), groups, out);
    for (int group = 0; wide != null && group < groups; group++) {
      writeWide(group, out);
    }
  }

  /** Adds totals that were written, the n-th of them to the n-th of the groups. */
  void addAll(DataInput in, int[] groups) throws IOException {
    int writtenScale = Wire.readInt(in);
    boolean hasWide = in.readBoolean();
    long[] written = PackedLongs.read(in);
    addWritten(groups, written, writtenScale);
    for (int at = 0; hasWide && at < groups.length; at++) {
      addWide(groups[at], in);
    }
  }

  /** Adds the n-th of some totals that {@link #written} gave to the n-th group, and spoils them. */
  void addWritten(int[] groups, long[] written, int writtenScale) {
    if (groups.length == 0) {
      return;
    }
    raiseScale(writtenScale);
    long all = 0;
    for (int at = 0; at < groups.length; at++) {
      all |= written[at];
    }
    if ((all & 1) == 0 && writtenScale == scale) {
      for (int at = 0; at < groups.length; at++) {
        written[at] = numberOf(written[at]);
      }
      addAll(groups, written, groups.length);
    } else {
      for (int at = 0; at < groups.length; at++) {
        addWritten(groups[at], written[at], writtenScale);
      }
    }
  }

  private static long numberOf(long written) {
    return written >>> 2 ^ -(written >>> 1 & 1);
  }

  /** The same for one. */
  void addWritten(int group, long written, int writtenScale) {
    raiseScale(writtenScale);
    if (written != 1) {
      add(group, numberOf(written), writtenScale);
    }
  }

  void addWide(int group, DataInput in) throws IOException {
    if (Wire.readOptionalNumber(in) instanceof BigDecimal aside) {
      addWide(group, aside);
    }
  }
}
