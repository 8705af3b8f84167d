package io.spinecut.checker.verify;

import io.spinecut.checker.history.Promise;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** How often each promise was put to the test, and each time that it was broken. */
public final class Verdict {
  private static final int SHOWN = 5;

  private final Map<Promise, Integer> checks = new EnumMap<>(Promise.class);
  private final Map<Promise, List<String>> violations = new EnumMap<>(Promise.class);
  private final Map<String, Integer> counts = new TreeMap<>();

  void require(Promise promise, boolean kept, String otherwise, Object evidence) {
    checks.merge(promise, 1, Integer::sum);
    if (!kept) {
      violations.computeIfAbsent(promise, _ -> new ArrayList<>()).add(otherwise + ": " + evidence);
    }
  }

  void count(String what) {
    counts.merge(what, 1, Integer::sum);
  }

  int counted(String what) {
    return counts.getOrDefault(what, 0);
  }

  public Set<Promise> broken() {
    return Set.copyOf(violations.keySet());
  }

  @Override
  public String toString() {
    StringBuilder text = new StringBuilder();
    counts.forEach((what, count) -> text.append("%8d %s%n".formatted(count, what)));
    checks.forEach((promise, count) -> {
      List<String> found = violations.getOrDefault(promise, List.of());
      text.append(
          "%-26s %8d checks, %d violations%n".formatted(promise.title(), count, found.size()));
      for (String line : found.subList(0, Math.min(SHOWN, found.size()))) {
        text.append("    ").append(line, 0, Math.min(line.length(), 1_200)).append('\n');
      }
    });
    return text.append(violations.isEmpty() ? "PASSED" : "FAILED").toString();
  }
}
