package io.spinecut.reference.differential;

import java.util.stream.LongStream;

/** Which seeds a randomized test runs. */
final class Seeds {
  private Seeds() {}

  /**
   * Seeds for {@code -Dspinecut.cases} cases, or else {@code usual}, from {@code -Dspinecut.seed}
   * on. Each seed gives one document and {@link Cases#QUERIES} cases.
   */
  static LongStream forCases(int usual) {
    long first = Long.getLong("spinecut.seed", 0);
    return LongStream.range(
            first, first + Math.ceilDiv(Long.getLong("spinecut.cases", usual), Cases.QUERIES))
        .parallel();
  }
}
