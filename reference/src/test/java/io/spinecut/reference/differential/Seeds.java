package io.spinecut.reference.differential;

import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/** Which seeds a randomized test runs, and on how many threads. */
final class Seeds {
  private Seeds() {}

  static void forCases(int usual, LongConsumer check) {
    forCases(usual, Runtime.getRuntime().availableProcessors(), check);
  }

  /**
   * Checks seeds for {@code -Dspinecut.cases} cases on {@code -Dspinecut.threads} threads, or else
   * the usual numbers, from {@code -Dspinecut.seed} on. Each seed gives one document and {@link
   * Cases#QUERIES} cases.
   */
  static void forCases(int usualCases, int usualThreads, LongConsumer check) {
    AtomicLong next = new AtomicLong(Long.getLong("spinecut.seed", 0));
    long end = next.get() + Math.ceilDiv(Long.getLong("spinecut.cases", usualCases), Cases.QUERIES);
    int threads = Integer.getInteger("spinecut.threads", usualThreads);
    Runnable worker =
        () -> {
          for (long seed = next.getAndIncrement(); seed < end; seed = next.getAndIncrement()) {
            check.accept(seed);
          }
        };
    try (ForkJoinPool pool = new ForkJoinPool(threads)) {
      IntStream.range(0, threads)
          .mapToObj(_ -> pool.submit(worker))
          .toList()
          .forEach(ForkJoinTask::join);
    }
  }
}
