package io.spinecut.reference.workload.dump;

import io.spinecut.synthetic.dump.Dump;
import io.spinecut.synthetic.dump.Model;
import java.util.Arrays;
import java.util.function.ToLongFunction;

/** The sum of a field over a chain's levels above each block, from a pass of its own. */
final class PrefixSums {
  private final long[] sums;

  <R> PrefixSums(Dump dump, Model<R> model, ToLongFunction<R> field) {
    sums = new long[Math.toIntExact(dump.blocks() + 1)];
    Arrays.parallelSetAll(
        sums, end -> end == 0 ? 0 : model.records(dump, end - 1L).stream().mapToLong(field).sum());
    Arrays.parallelPrefix(sums, Long::sum);
  }

  long before(long block) {
    return sums[(int) block];
  }

  long total() {
    return sums[sums.length - 1];
  }
}
