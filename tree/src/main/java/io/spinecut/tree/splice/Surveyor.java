package io.spinecut.tree.splice;

import java.util.List;
import java.util.function.Predicate;

/** Runs a {@link Survey} wherever the chunks are. */
public interface Surveyor {
  int MOST_AT_ONCE = 64;

  /** What each of some chunks has. */
  List<Survey.Findings> run(List<Integer> chunks, Survey survey);

  /** False while a worker runs a release that has no surveys. */
  default boolean isReady() {
    return true;
  }

  /** Goes through chunks, more and more at once, until it has found enough. */
  default Survey.Findings search(
      List<Integer> chunks, Survey survey, Predicate<Survey.Findings> isEnough) {
    Survey.Findings found = Survey.Findings.none();
    for (int from = 0, to; from < chunks.size() && !isEnough.test(found); from = to) {
      to = Math.min(chunks.size(), from + Math.min(from + 1, MOST_AT_ONCE));
      run(chunks.subList(from, to), survey).forEach(found::add);
    }
    return found;
  }
}
