package io.spinecut.reference.differential;

import java.util.Comparator;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Supplier;

/** What became of the cases of a run. Any thread may add to it. */
final class Tally {
  private static final int MAX_SHRUNK = 40;

  private final Map<String, Long> counts = new ConcurrentSkipListMap<>();
  private final Set<String> failures =
      new ConcurrentSkipListSet<>(
          Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder()));

  void count(String verdict) {
    counts.merge(verdict, 1L, Long::sum);
  }

  /** Describing a failure shrinks it, which takes long, so only the first few are described. */
  void fail(String kind, Supplier<String> description) {
    if (counts.merge("failed: " + kind, 1L, Long::sum) <= MAX_SHRUNK) {
      failures.add(kind + ": " + description.get());
    }
  }

  /** The share of all cases whose verdict starts with this. */
  double share(String prefix) {
    return (double) total(prefix) / total("");
  }

  long total(String prefix) {
    return counts.entrySet().stream()
        .filter(entry -> entry.getKey().startsWith(prefix))
        .mapToLong(Map.Entry::getValue)
        .sum();
  }

  /** Prints the counts, and throws if a case failed. */
  void conclude(String title) {
    System.out.printf("%s, %,d cases:%n", title, total(""));
    counts.forEach((verdict, count) -> System.out.printf("%,9d  %s%n", count, verdict));
    if (!failures.isEmpty()) {
      throw new AssertionError("smallest first:\n" + String.join("\n", failures));
    }
  }
}
