package io.spinecut.query.group;

import io.spinecut.query.kernel.Lanes;

/**
 * Lists of groups whose numbers rise one by one, as those of a chain's levels do. Their totals are
 * copied as a block.
 */
final class Consecutive {
  private Consecutive() {}

  /** Whether the first so many groups are such a list, which isn't empty. */
  static boolean are(int[] groups, int count) {
    return count > 0
        && groups[count - 1] - groups[0] == count - 1
        && Lanes.riseByOne(groups, count);
  }

  static int[] from(int first, int count) {
    int[] groups = new int[count];
    for (int at = 0; at < count; at++) {
      groups[at] = first + at;
    }
    return groups;
  }
}
