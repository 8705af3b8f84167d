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
    List<GatheredLimb> gathered = new ArrayList<>();
    for (Part part : parts) {
      List<? extends Limb> limbs = part.column().limbs();
      if (limbs.isEmpty() && part.column().mayHaveNumbers()) {
        return List.of();
      }
      for (Limb limb : limbs) {
        if (gathered.stream().noneMatch(other -> other.take(part, limb))) {
          gathered.add(new GatheredLimb(rows, part, limb, temporary));
        }
      }
    }
    return gathered.size() > MAX_LIMBS ? List.of() : List.copyOf(gathered);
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
      long[] numbers = unpack(source);
      long factor = factor(source.limb);
      int[] from = part.sources();
      int[] to = part.rows();
      for (int i = 0; i < part.count(); i++) {
        into[to[i]] = numbers[from[i]] * factor;
      }
      temporary.release(mark);
    }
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
