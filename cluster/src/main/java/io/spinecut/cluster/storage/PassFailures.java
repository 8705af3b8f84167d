package io.spinecut.cluster.storage;

import io.spinecut.tree.error.SpinecutException;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Keeps a failure in one part of the healer's pass from stopping the others, and remembers which
 * parts go on failing. Any thread may call it.
 */
final class PassFailures {
  /** An election or a restart may fail a pass or two. */
  private static final int PASSES_BEFORE_A_WARNING = 3;

  enum Part {
    SURVEY("look at the workers' disks"),
    WORKER_LIST("update the workers' list of members"),
    PLACEMENTS("plan the copies of some versions"),
    UNPLACED_FILES("tell which files of ended uploads to delete"),
    OPEN_FILES("check the copies of stored results and open uploads"),
    DELETING("delete files"),
    COPYING("copy files");

    private final String task;

    Part(String task) {
      this.task = task;
    }
  }

  private record Streak(int passes, String code) {}

  private final Map<Part, RuntimeException> ofThisPass = new EnumMap<>(Part.class);
  private final Map<Part, Streak> streaks = new EnumMap<>(Part.class);

  /** Empty if the work failed. */
  <T> Optional<T> attempt(Part part, Supplier<T> work) {
    try {
      return Optional.of(work.get());
    } catch (RuntimeException e) {
      note(part, e);
      return Optional.empty();
    }
  }

  void run(Part part, Runnable work) {
    try {
      work.run();
    } catch (RuntimeException e) {
      note(part, e);
    }
  }

  synchronized void note(Part part, RuntimeException failure) {
    ofThisPass.putIfAbsent(part, failure);
  }

  /** Returns the failure of the earliest part that has had one since the last call. */
  synchronized Optional<RuntimeException> endPass() {
    streaks.keySet().retainAll(ofThisPass.keySet());
    ofThisPass.forEach((part, failure) -> {
      String code = failure instanceof SpinecutException known ? known.code() : "INTERNAL";
      streaks.merge(part, new Streak(1, code), (last, _) -> new Streak(last.passes + 1, code));
    });
    Optional<RuntimeException> first = ofThisPass.values().stream().findFirst();
    ofThisPass.clear();
    return first;
  }

  synchronized void forget() {
    ofThisPass.clear();
    streaks.clear();
  }

  /** They name no document, since any user may read them. */
  synchronized List<String> warnings(String node) {
    return streaks.entrySet().stream()
        .filter(it -> it.getValue().passes >= PASSES_BEFORE_A_WARNING)
        .map(it ->
            "the healer keeps failing to %s (%s); see the log of %s"
                .formatted(it.getKey().task, it.getValue().code, node))
        .toList();
  }
}
