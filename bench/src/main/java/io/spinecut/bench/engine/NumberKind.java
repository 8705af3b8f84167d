package io.spinecut.bench.engine;

import java.util.Locale;
import java.util.SplittableRandom;

/** What a column of numbers may hold, as JSON. */
enum NumberKind {
  /** Within ±1000. */
  SMALL,
  /** Any 63 bits. */
  IDS,
  /** From 0 to 1, printed in full. */
  DOUBLES,
  /** Doubles of either sign over 12 orders of magnitude, many of them with an exponent. */
  SCIENTIFIC,
  /** Small, but one in ten is false and one in ten null. */
  MIXED,
  /** Small, but one in 5,000 is huge. */
  HUGE,
  /** Small, but one in 5,000 is a word. */
  WORD;

  private static final int RARELY = 5_000;

  String draw(SplittableRandom random) {
    String small = Integer.toString(random.nextInt(-1000, 1001));
    return switch (this) {
      case SMALL -> small;
      case IDS -> Long.toString(random.nextLong(Long.MAX_VALUE));
      case DOUBLES -> Double.toString(random.nextDouble());
      case SCIENTIFIC ->
          Double.toString(random.nextGaussian() * Math.pow(10, random.nextInt(-9, 3)));
      case MIXED -> random.nextInt(5) > 0 ? small : random.nextBoolean() ? "false" : "null";
      case HUGE -> random.nextInt(RARELY) > 0 ? small : "1.7976931348623157e308";
      case WORD -> random.nextInt(RARELY) > 0 ? small : "\"n/a\"";
    };
  }

  /** A literal that some of the values exceed. */
  String threshold() {
    return switch (this) {
      case IDS -> "6917529027641081856";
      case DOUBLES, SCIENTIFIC -> "0.75";
      default -> "500";
    };
  }

  /** A node's number, leaving out the values that are none. */
  String path() {
    return this == MIXED || this == WORD ? "v[json-type(.) = 'number']" : "v";
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
