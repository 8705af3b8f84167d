package io.spinecut.query.group;

import io.spinecut.tree.error.SpinecutException;

/**
 * How a task has its query run again with careful pairs: for a hot key that the sample missed, or a
 * row with many keys.
 */
public final class CarefulPairs {
  public static final String NEEDED = "MISSED_HOT_KEY";

  private CarefulPairs() {}

  public static SpinecutException needed(String reason) {
    return SpinecutException.invalid(NEEDED, reason);
  }
}
