package io.spinecut.reference.workload;

import io.spinecut.synthetic.Fields;

/**
 * A stack of (depth, weight) whose weights only rise or only fall. It has at most one entry for
 * each weight, however deep the document is.
 */
final class Staircase {
  private final long[] depths = new long[2 * Fields.MAX_WEIGHT + 2];
  private final int[] weights = new int[depths.length];
  private int top;

  /** The stack starts with an entry at depth -1, which is never popped. */
  Staircase(int bottomWeight) {
    depths[0] = -1;
    weights[0] = bottomWeight;
  }

  long depth() {
    return depths[top];
  }

  int weight() {
    return weights[top];
  }

  void push(long depth, int weight) {
    depths[++top] = depth;
    weights[top] = weight;
  }

  void pop() {
    top--;
  }
}
