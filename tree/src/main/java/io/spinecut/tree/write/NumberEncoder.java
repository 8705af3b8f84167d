package io.spinecut.tree.write;

import io.spinecut.tree.Limb;
import io.spinecut.tree.Numeral;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.Bloom;
import io.spinecut.tree.bits.ByteWriter;
import io.spinecut.tree.bits.PlaneWriter;
import io.spinecut.tree.format.v3.LimbHeader;
import io.spinecut.tree.format.v3.RowSets;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes the numbers of one column of a tile as limbs, and a filter if they look like ids. */
final class NumberEncoder {
  /** Numbers in a wider range are cut into limbs, so that a comparison reads fewer planes. */
  private static final int MAX_SINGLE_BITS = 32;

  /** Fewer numbers than this are worth neither several limbs nor a filter. */
  private static final int FEW = 64;

  private final PlaneWriter planes = new PlaneWriter();
  private final LimbCutter cutter = new LimbCutter();
  private final List<LimbHeader> limbs = new ArrayList<>();

  /** By number: the single limb, or the limb that is being written. */
  private long[] values = {};

  private long[] byRow = {};
  private long[] mask = {};
  private long[] rowMask = {};
  private long[] filter = {};
  private int count;
  private int blocks;
  private BigDecimal minimum = BigDecimal.ZERO;
  private BigDecimal maximum = BigDecimal.ZERO;

  /** Starts on so many numbers, and returns the array that {@link #loadSingle} takes them from. */
  long[] begin(int numbers) {
    count = numbers;
    limbs.clear();
    blocks = 0;
    minimum = BigDecimal.ZERO;
    maximum = BigDecimal.ZERO;
    // The planes of a limb may have a third more values than holders.
    if (values.length < count + count / 3 + 2 * PlaneWriter.SPARE) {
      values = new long[count + count / 2 + 2 * PlaneWriter.SPARE];
      byRow = new long[values.length];
      mask = new long[Bits.words(values.length)];
      rowMask = new long[mask.length];
    }
    return values;
  }

  void loadSingle(int scale) {
    LimbHeader limb = describe(count, scale);
    limbs.add(limb);
    minimum = BigDecimal.valueOf(limb.minimum(), scale);
    maximum = BigDecimal.valueOf(limb.maximum(), scale);
  }

  /** Leaves no limb if the numbers are too unlike each other. */
  void load(Pieces pieces) {
    var _ = begin(pieces.numbers);
    if (count == 0) {
      return;
    }
    if (align(pieces)) {
      loadSingle(pieces.highestScale);
      if (count < FEW || limbs.getFirst().bits() <= MAX_SINGLE_BITS) {
        return;
      }
      limbs.clear();
    }
    if (!cutter.cut(pieces)) {
      return;
    }
    boolean maySkipZeros = cutter.limbs().size() > 1;
    for (LimbCutter.Window window : cutter.limbs()) {
      limbs.add(describe(stage(window, maySkipZeros), -window.low));
    }
    minimum = cutter.extreme(-1);
    maximum = cutter.extreme(1);
    int bits = limbs.stream().filter(it -> it.holders() == count).mapToInt(LimbHeader::bits).sum();
    if (pieces.highestScale <= 0 && count >= FEW && bits > MAX_SINGLE_BITS) {
      buildFilter();
    }
  }

  int limbs() {
    return limbs.size();
  }

  boolean hasFilter() {
    return blocks > 0;
  }

  /** The smallest number, if there are limbs. */
  BigDecimal minimum() {
    return minimum;
  }

  BigDecimal maximum() {
    return maximum;
  }

  /** What the column's header says of some range, which is the numbers' unless there is no limb. */
  LimbHeader summarize(BigDecimal low, BigDecimal high) {
    if (limbs.size() == 1) {
      return limbs.getFirst();
    }
    BigDecimal largest = low.abs().max(high.abs());
    int scale =
        Math.min(
            Math.max(low.scale(), high.scale()),
            Numeral.MAX_DIGITS - largest.precision() + largest.scale());
    return new LimbHeader(
        count,
        scale,
        low.setScale(scale, RoundingMode.FLOOR).unscaledValue().longValueExact(),
        high.setScale(scale, RoundingMode.CEILING).unscaledValue().longValueExact());
  }

  void writeHeaders(ByteWriter out) {
    if (limbs.size() > 1) {
      limbs.forEach(limb -> limb.write(out));
    }
  }

  /** Writes each limb as a part, given the mask of the numbers' rows. */
  void writeLimbs(long[] numeric, int rows, ColumnOutput out) {
    for (int index = 0; index < limbs.size(); index++) {
      LimbHeader limb = limbs.get(index);
      int start = out.body().size();
      if (limbs.size() > 1) {
        var _ = stage(cutter.limbs().get(index), /* maySkipZeros= */ true);
        RowSets.write(mask, limb.holders(), count, out.body());
      }
      long[] written = values;
      if (limb.places(rows) > limb.holders()) {
        written = pad(limb, numeric, rows);
      }
      planes.write(written, limb.places(rows), limb.minimum(), limb.bits(), out.body());
      if (out.body().size() > start) {
        out.endPart(start);
      }
    }
  }

  /** The first limb's values, with 0 for the numbers that lack it, if any sum of them fits. */
  long @Nullable [] summableLimb() {
    if (limbs.isEmpty()) {
      return null;
    }
    LimbHeader limb = limbs.getFirst();
    if (!Limb.fits(limb.minimum(), count) || !Limb.fits(limb.maximum(), count)) {
      return null;
    }
    if (limbs.size() > 1) {
      var _ = stage(cutter.limbs().getFirst(), /* maySkipZeros= */ false);
    }
    return values;
  }

  void writeFilter(ColumnOutput out) {
    for (int block = 0; block < blocks; block++) {
      int start = out.body().size();
      for (int word = 0; word < Bloom.BLOCK_WORDS; word++) {
        out.body().writeLong(filter[block * Bloom.BLOCK_WORDS + word]);
      }
      out.endPart(start);
    }
  }

  /** Brings the numbers to one scale, if they then fit in a limb. */
  private boolean align(Pieces pieces) {
    int scale = pieces.highestScale;
    if (pieces.count > count || pieces.lowestScale < 0 || scale > Numeral.MAX_DIGITS) {
      return false;
    }
    for (int number = 0; number < count; number++) {
      long factor = Numeral.powerOfTen(scale - pieces.scales[number]);
      if (!Limb.fits(pieces.unscaled[number], factor)) {
        return false;
      }
      values[number] = pieces.unscaled[number] * factor;
    }
    return true;
  }

  /**
   * Puts the digits of a limb's holders into {@link #values}, and returns how many they are. If
   * most are 0, the holders are only the others, and {@link #mask} has them.
   */
  private int stage(LimbCutter.Window window, boolean maySkipZeros) {
    int[] digits = window.digits;
    int nonZero = 0;
    for (int number = 0; number < count; number++) {
      values[number] = digits[number];
      nonZero += (digits[number] | -digits[number]) >>> 31;
    }
    if (2 * nonZero >= count || !maySkipZeros) {
      return count;
    }
    Bits.clearAll(mask, count);
    for (int number = 0, held = 0; held < nonZero; number++) {
      int holds = (digits[number] | -digits[number]) >>> 31;
      values[held] = digits[number];
      mask[number >>> 6] |= (long) holds << number;
      held += holds;
    }
    return nonZero;
  }

  private LimbHeader describe(int holders, int scale) {
    long low = Long.MAX_VALUE;
    long high = Long.MIN_VALUE;
    for (int holder = 0; holder < holders; holder++) {
      low = Math.min(low, values[holder]);
      high = Math.max(high, values[holder]);
    }
    return new LimbHeader(holders, scale, low, high);
  }

  /** Moves the values to their rows. What the other rows get is never read. */
  private long[] pad(LimbHeader limb, long[] numeric, int rows) {
    long[] holders = numeric;
    if (limb.holders() < count) {
      Bits.deposit(mask, numeric, rows, rowMask);
      holders = rowMask;
    }
    Bits.spread(values, holders, rows, byRow);
    return byRow;
  }

  /** Integers in ascending order get none, since a tile's range says as much. */
  private void buildFilter() {
    Arrays.fill(values, 0, count, 0);
    for (LimbCutter.Window window : cutter.limbs()) {
      long weight = BigInteger.TEN.pow(window.low).longValue();
      int[] digits = window.digits;
      for (int number = 0; number < count; number++) {
        values[number] += digits[number] * weight;
      }
    }
    int descents = 0;
    for (int number = 1; number < count; number++) {
      descents += (int) (values[number] - values[number - 1] >>> 63);
    }
    if (descents == 0) {
      return;
    }
    blocks = Bloom.blocksFor(count);
    if (filter.length < blocks * Bloom.BLOCK_WORDS) {
      filter = new long[2 * blocks * Bloom.BLOCK_WORDS];
    }
    Arrays.fill(filter, 0, blocks * Bloom.BLOCK_WORDS, 0);
    for (int number = 0; number < count; number++) {
      Bloom.add(Bloom.hash(values[number]), filter, blocks);
    }
  }
}
