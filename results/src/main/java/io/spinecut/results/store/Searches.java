package io.spinecut.results.store;

import java.util.function.IntPredicate;

/** Binary search. */
final class Searches {
  private Searches() {}

  /** The least index that passes a test which all later ones pass too, or {@code count}. */
  static int first(int count, IntPredicate passes) {
    int low = 0;
    int high = count;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (passes.test(middle)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
