package io.spinecut.synthetic.dump;

import io.spinecut.synthetic.SplitMix;

/** The random draws of one block. They are the same on every platform. */
final class Dice {
  private final long seed;
  private long draws;

  Dice(long seed) {
    this.seed = seed;
  }

  /** Dice that fall alike for everything in this block that names the same group. */
  Dice sharedBy(long group) {
    return new Dice(SplitMix.at(~seed, group));
  }

  long bits() {
    return SplitMix.at(seed, ++draws);
  }

  /** 63 bits, so that a given one is as good as unique. */
  long id() {
    return bits() >>> 1;
  }

  int below(int bound) {
    return (int) ((bits() >>> 32) * bound >>> 32);
  }

  /** At least 0 and under 1, with all 53 bits in use. */
  double fraction() {
    return (bits() >>> 11) * 0x1p-53;
  }

  boolean chance(double probability) {
    return fraction() < probability;
  }

  /** Below the bound, and mostly small: a uniform fraction is raised to the power. */
  int skewed(int bound, int power) {
    double fraction = fraction();
    double value = bound;
    for (int i = 0; i < power; i++) {
      value *= fraction;
    }
    return (int) value;
  }

  /** Pareto's law with an exponent of 8/7, which square roots give exactly and quickly. */
  int heavyTail(int least, int most) {
    double fraction = 1 - fraction();
    return (int) Math.min(most, least * Math.sqrt(Math.sqrt(Math.sqrt(fraction))) / fraction);
  }

  Prose prose(int fewestWords, int mostWords) {
    return new Prose(bits(), fewestWords + below(mostWords - fewestWords + 1));
  }

  /** The same, but one text in 50,000 has hundreds of kilobytes. */
  Prose proseOrEssay(int fewestWords, int mostWords) {
    return below(50_000) == 0 ? prose(10_000, 60_000) : prose(fewestWords, mostWords);
  }
}
