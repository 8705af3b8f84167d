package io.spinecut.tree.format.v3;

import io.spinecut.tree.Limb;
import io.spinecut.tree.Numeral;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.Scratch;
import io.spinecut.tree.format.v3.GatheredColumn.InPlace;
import io.spinecut.tree.format.v3.GatheredColumn.Part;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;

/** A limb of a {@link GatheredColumn}: at most one of each of its parts, brought to one scale. */
final class GatheredLimb implements Limb {
  private record Source(Part part, Limb limb) {}

  private final int rows;
  private final Scratch.Pool temporary;
  private final List<Source> sources = new ArrayList<>();
  private int scale;
  private long minimum;
  private long maximum;

  GatheredLimb(int rows, Part part, Limb limb, Scratch.Pool temporary) {
    this.rows = rows;
    this.temporary = temporary;
    sources.add(new Source(part, limb));
    scale = limb.scale();
    minimum = limb.minimum();
    maximum = limb.maximum();
  }

  /** As few limbs as hold all the parts' numbers, or none if that takes too many. */
  static List<Limb> of(int rows, List<Part> parts, Scratch.Pool temporary) {
    List<GatheredLimb> outlying = new ArrayList<>();
    List<GatheredLimb> others = new ArrayList<>();
    for (Part part : parts) {
      List<? extends Limb> limbs = part.column().limbs();
      if (limbs.isEmpty() && part.column().mayHaveNumbers()) {
        return List.of();
      }
      for (int at = 0, firstOfAll = Limb.outlying(limbs); at < limbs.size(); at++) {
        Limb limb = limbs.get(at);
        List<GatheredLimb> gathered = at < firstOfAll ? outlying : others;
        if (gathered.stream().noneMatch(other -> other.take(part, limb))) {
          gathered.add(new GatheredLimb(rows, part, limb, temporary));
        }
      }
    }
    outlying.addAll(others);
    return outlying.size() > MAX_LIMBS ? List.of() : List.copyOf(outlying);
  }

  /** Adds a limb, if it fits and its part has none here yet. */
  boolean take(Part part, Limb limb) {
    if (sources.getLast().part == part || Math.abs(scale - limb.scale()) > Numeral.MAX_DIGITS) {
      return false;
    }
    int joint = Math.max(scale, limb.scale());
    long own = Numeral.powerOfTen(joint - scale);
    long other = Numeral.powerOfTen(joint - limb.scale());
    if (!Limb.fits(Math.max(-minimum, maximum), own)
        || !Limb.fits(Math.max(-limb.minimum(), limb.maximum()), other)
        || joint - sources.stream().mapToInt(it -> it.limb.scale()).min().orElse(joint)
            > Numeral.MAX_DIGITS) {
      return false;
    }
    sources.add(new Source(part, limb));
    scale = joint;
    minimum = Math.min(minimum * own, limb.minimum() * other);
    maximum = Math.max(maximum * own, limb.maximum() * other);
    return true;
  }

  @Override
  public int scale() {
    return scale;
  }

  @Override
  public long minimum() {
    return minimum;
  }

  @Override
  public long maximum() {
    return maximum;
  }

  @Override
  public int count() {
    return sources.stream().mapToInt(source -> source.limb.count()).sum();
  }

  @Override
  public void holders(long[] into) {
    gather(Limb::holders, into);
  }

  @Override
  public void between(long low, long high, long[] into) {
    gather(
        (limb, mask) ->
            limb.between(Math.ceilDiv(low, factor(limb)), Math.floorDiv(high, factor(limb)), mask),
        into);
  }

  @Override
  public long get(int row) {
    long value = 0;
    for (Source source : sources) {
      value += get(source.part, source.limb, row) * factor(source.limb);
    }
    return value;
  }

  private static long get(Part part, Limb limb, int row) {
    if (part instanceof InPlace) {
      return limb.get(row);
    }
    int[] moved = part.rows();
    for (int i = 0; i < part.count(); i++) {
      if (moved[i] == row) {
        return limb.get(part.sources()[i]);
      }
    }
    return 0;
  }

  @Override
  public void unscaled(long[] into) {
    Arrays.fill(into, 0, rows, 0);
    for (Source source : sources) {
      Part part = source.part;
      int mark = temporary.mark();
      long factor = factor(source.limb);
      if (part instanceof InPlace) {
        scatter(source.limb, factor, into);
      } else {
        long[] numbers = unpack(source);
        int[] from = part.sources();
        int[] to = part.rows();
        for (int i = 0; i < part.count(); i++) {
          into[to[i]] = numbers[from[i]] * factor;
        }
      }
      temporary.release(mark);
    }
  }

  /** Writes a limb's numbers on the rows of its holders. */
  private void scatter(Limb limb, long factor, long[] into) {
    long[] numbers = temporary.longs(rows);
    long[] holders = temporary.mask(rows);
    boolean isPacked = limb.unscaledPacked(numbers, holders);
    limb.holders(holders);
    int[] listed = temporary.ints(Bits.count(holders, rows));
    for (int at = 0, count = Bits.list(holders, rows, listed); at < count; at++) {
      into[listed[at]] = numbers[isPacked ? at : listed[at]] * factor;
    }
  }

  @Override
  public boolean unscaledOn(long[] chosen, long[] into) {
    if (!sources.stream().allMatch(source -> source.part instanceof InPlace)) {
      return false;
    }
    int mark = temporary.mark();
    int count = Bits.count(chosen, rows);
    long[] own = temporary.mask(rows);
    long[] places = temporary.mask(rows);
    long[] numbers = temporary.longs(count);
    int[] listed = temporary.ints(count);
    boolean isCheap = true;
    for (int next = 0; isCheap && next < sources.size(); next++) {
      Limb limb = sources.get(next).limb;
      limb.holders(own);
      Bits.and(chosen, own, rows);
      Bits.extract(own, chosen, rows, places);
      int held = Bits.list(places, count, listed);
      isCheap = held == 0 || limb.unscaledOn(own, numbers);
      long factor = factor(limb);
      for (int at = 0; isCheap && at < held; at++) {
        into[listed[at]] = numbers[at] * factor;
      }
    }
    temporary.release(mark);
    return isCheap;
  }

  @Override
  public long sum(long[] chosen) {
    long sum = 0;
    for (Source source : sources) {
      long own = source.part instanceof InPlace ? source.limb.sum(chosen) : sum(source, chosen);
      sum += own * factor(source.limb);
    }
    return sum;
  }

  private long sum(Source source, long[] chosen) {
    int mark = temporary.mark();
    long[] numbers = unpack(source);
    int[] from = source.part.sources();
    int[] to = source.part.rows();
    long sum = 0;
    for (int i = 0; i < source.part.count(); i++) {
      sum += numbers[from[i]] & -(chosen[to[i] >>> 6] >>> to[i] & 1);
    }
    temporary.release(mark);
    return sum;
  }

  private long[] unpack(Source source) {
    long[] numbers = temporary.longs(source.part.column().rows());
    source.limb.unscaled(numbers);
    return numbers;
  }

  private long factor(Limb limb) {
    return Numeral.powerOfTen(scale - limb.scale());
  }

  private void gather(BiConsumer<Limb, long[]> operation, long[] into) {
    Bits.clearAll(into, rows);
    for (Source source : sources) {
      int mark = temporary.mark();
      long[] found = temporary.mask(source.part.column().rows());
      operation.accept(source.limb, found);
      GatheredColumn.fromSource(source.part, found, into, rows);
      temporary.release(mark);
    }
  }
}
