package io.spinecut.tree.spine;

import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.ByteWriter;
import java.util.Arrays;

/**
 * The weight of a draft's unmatched opens or closes, as a rising line through a few points: the
 * first {@code levels[i]} levels weigh {@code weights[i]}.
 */
public record RunCost(int[] levels, long[] weights) {

  int levelCount() {
    return levels[levels.length - 1];
  }

  /** Estimates the weight of a range of levels. */
  long weight(int first, int count) {
    return weightBefore(first + count) - weightBefore(first);
  }

  private long weightBefore(int level) {
    int found = Arrays.binarySearch(levels, level);
    if (found >= 0) {
      return weights[found];
    }
    int next = -found - 1;
    double share = (double) (level - levels[next - 1]) / (levels[next] - levels[next - 1]);
    return weights[next - 1] + (long) (share * (weights[next] - weights[next - 1]));
  }

  void write(ByteWriter out) {
    out.writeVarint(levels.length);
    for (int i = 1; i < levels.length; i++) {
      out.writeVarint(levels[i] - levels[i - 1]);
      out.writeVarint(weights[i] - weights[i - 1]);
    }
  }

  static RunCost read(ByteReader in) {
    int[] levels = new int[in.readCount()];
    long[] weights = new long[levels.length];
    for (int i = 1; i < levels.length; i++) {
      levels[i] = levels[i - 1] + in.readCount();
      weights[i] = weights[i - 1] + in.readVarint();
    }
    return new RunCost(levels, weights);
  }
}
