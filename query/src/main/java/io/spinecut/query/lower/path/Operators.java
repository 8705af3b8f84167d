package io.spinecut.query.lower.path;

import io.spinecut.query.logical.Effort;
import io.spinecut.query.plan.Operator;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/** Questions about operators that are not yet part of a plan. */
public final class Operators {
  private Operators() {}

  /** Whether two can be seen to be the same, looking so far below them. */
  public static boolean alike(Operator<?> left, Operator<?> right, int depth) {
    Effort.spend(1);
    if (left.equals(right)) {
      return true;
    }
    if (depth == 0
        || left.getClass() != right.getClass()
        || !left.name().equals(right.name())
        || !left.parameters().equals(right.parameters())
        || left.inputs().size() != right.inputs().size()) {
      return false;
    }
    for (int i = 0; i < left.inputs().size(); i++) {
      if (!alike(left.inputs().get(i), right.inputs().get(i), depth - 1)) {
        return false;
      }
    }
    return true;
  }

  /** Whether one is computed from another, directly or not. */
  public static boolean needs(Operator<?> operator, Operator<?> input) {
    Set<Operator<?>> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    Deque<Operator<?>> pending = new ArrayDeque<>(List.of(operator));
    while (!pending.isEmpty()) {
      Effort.spend(1);
      pending.pop().inputs().stream().filter(seen::add).forEach(pending::add);
    }
    return seen.contains(input);
  }
}
