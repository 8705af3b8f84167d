package io.spinecut.tree.bits;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Some of the values of {@link Planes}, numbered one after another. The work is done on all of
 * them, and only its result is packed: packing each plane first would cost several times that work.
 */
public final class ChosenPlanes {
  private final Planes all;
  private final int count;
  private final Scratch scratch;

  /** Null if all are chosen. */
  private final long @Nullable [] chosen;

  private int @Nullable [] listed;

  /** The mask must last as long as the tile. Null stands for all the values. */
  public ChosenPlanes(Planes all, long @Nullable [] chosen, Scratch scratch) {
    this.all = all;
    this.chosen = chosen;
    this.count = chosen == null ? all.count() : Bits.count(chosen, all.count());
    this.scratch = scratch;
  }

  public long get(int index) {
    if (chosen == null) {
      return all.get(index);
    }
    if (listed == null) {
      listed = scratch.kept.ints(count);
      var _ = Bits.list(chosen, all.count(), listed);
    }
    return all.get(listed[index]);
  }

  /** As {@link Planes#between}. */
  public void between(long low, long high, long[] into) {
    int mark = scratch.temporary.mark();
    long[] ofAll = roomForAll(into);
    all.between(low, high, ofAll);
    pack(ofAll, into);
    scratch.temporary.release(mark);
  }

  /** As {@link Planes#withBit}. */
  public void withBit(int bit, long[] into) {
    int mark = scratch.temporary.mark();
    long[] ofAll = roomForAll(into);
    all.withBit(bit, ofAll);
    pack(ofAll, into);
    scratch.temporary.release(mark);
  }

  /** The sum of the values of a mask, modulo 2^64. */
  public long sum(long[] mask) {
    int mark = scratch.temporary.mark();
    long sum = PlaneKernels.BEST.sum(all, spread(mask));
    scratch.temporary.release(mark);
    return sum;
  }

  /** As {@link Planes#extreme}. */
  public long extreme(long[] mask, int sign) {
    int mark = scratch.temporary.mark();
    long extreme = all.extreme(spread(mask), sign, scratch.temporary);
    scratch.temporary.release(mark);
    return extreme;
  }

  /** Writes each value plus the base, and the base up to the next multiple of 64. */
  public void unpack(long base, long[] into) {
    if (chosen == null) {
      all.unpack(base, into);
      return;
    }
    int mark = scratch.temporary.mark();
    long[] values = scratch.temporary.longs(all.count());
    all.unpack(base, values);
    PlaneKernels.BEST.pack(values, chosen, all.words(), values);
    System.arraycopy(values, 0, into, 0, count);
    Arrays.fill(into, count, Long.SIZE * Bits.words(count), base);
    scratch.temporary.release(mark);
  }

  /** The same for the values of a mask, in time that follows their number. */
  public void unpack(long[] mask, long base, long[] into) {
    int mark = scratch.temporary.mark();
    new PlaneSieve(spread(mask), all.count(), scratch.temporary).sift(all).unpack(base, into);
    scratch.temporary.release(mark);
  }

  /** As {@link #unpack(long, long[])}, for values that fit in ints. */
  public void unpack(int base, int[] into) {
    if (chosen == null) {
      all.unpack(base, into, scratch.temporary);
      return;
    }
    int mark = scratch.temporary.mark();
    int[] values = scratch.temporary.ints(all.count());
    all.unpack(base, values, scratch.temporary);
    PlaneKernels.BEST.pack(values, chosen, all.words(), values);
    System.arraycopy(values, 0, into, 0, count);
    Arrays.fill(into, count, Long.SIZE * Bits.words(count), base);
    scratch.temporary.release(mark);
  }

  private long[] roomForAll(long[] into) {
    return chosen == null ? into : scratch.temporary.mask(all.count());
  }

  private void pack(long[] ofAll, long[] into) {
    if (chosen != null) {
      Bits.extract(ofAll, chosen, all.count(), ofAll);
      Bits.copy(ofAll, into, count);
    }
  }

  private long[] spread(long[] mask) {
    long[] ofAll = roomForAll(mask);
    if (chosen != null) {
      Bits.deposit(mask, count, chosen, all.count(), ofAll);
    }
    return ofAll;
  }
}
