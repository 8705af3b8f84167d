package io.spinecut.bench.analysts;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The random choices of one record. */
final class Dice {
  private final SplittableRandom random;

  Dice(long seed, long index) {
    random = new SplittableRandom(hash(hash(seed) + index));
  }

  static long hash(long value) {
    return new SplittableRandom(value).nextLong() >>> 1;
  }

  /** A different number below 2^36 for each index below that, in no order. */
  static long id(long index) {
    long mask = (1L << 36) - 1;
    long mixed = (index + 1) * 0x9E3779B1L & mask;
    return (mixed ^ mixed >>> 17) * 0x85EBCA6BL & mask;
  }

  long below(long bound) {
    return random.nextLong(bound);
  }

  /** Both ends are included. */
  int between(int least, int most) {
    return random.nextInt(least, most + 1);
  }

  boolean percent(double chance) {
    return random.nextDouble(100) < chance;
  }

  /** A rank below the bound, with a chance of about 1 / (rank + 1). */
  int zipf(long bound) {
    return (int) Math.min(bound, (long) Math.exp(random.nextDouble() * Math.log1p((double) bound)))
        - 1;
  }

  /** A key below the bound. Half of the draws favour a few keys, which lie anywhere. */
  long key(long bound) {
    return percent(50) ? below(bound) : hash(zipf(Math.min(bound, Integer.MAX_VALUE))) % bound;
  }

  /** Zero or more with a long tail, as votes and lengths have. Half are below about the median. */
  int tail(double median) {
    return (int) (median * Math.exp(random.nextGaussian() * 1.2));
  }

  /** One of the choices, the first ones most often. */
  String pick(String... choices) {
    return choices[zipf(choices.length)];
  }

  <T> @Nullable T maybe(double percent, T value) {
    return percent(percent) ? value : null;
  }

  <T> List<T> list(int length, Supplier<T> item) {
    return Stream.generate(item).limit(length).toList();
  }

  Prose prose(int words) {
    return new Prose(below(Long.MAX_VALUE), words);
  }

  /** A UTC time from the start of one year to the end of another. */
  Time time(int firstYear, int lastYear) {
    return new Time(
        random.nextLong(Time.startOf(firstYear).second(), Time.startOf(lastYear + 1).second()), 0);
  }
}
