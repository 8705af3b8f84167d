package io.spinecut.query.engine;

import io.spinecut.query.physical.Operator;
import java.util.Arrays;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds an operator's number by its identity. Frames do so dozens of times a tile. */
final class OperatorIds {
  private final @Nullable Operator<?>[] operators;
  private final int[] ids;

  OperatorIds(Map<Operator<?>, Integer> known) {
    operators = new Operator<?>[8 * Integer.highestOneBit(known.size() + 1)];
    ids = new int[operators.length];
    Arrays.fill(ids, -1);
    known.forEach((operator, id) -> {
      int slot = slot(operator);
      operators[slot] = operator;
      ids[slot] = id;
    });
  }

  /** -1 for one that isn't known. */
  int of(Operator<?> operator) {
    return ids[slot(operator)];
  }

  private int slot(Operator<?> operator) {
    int slot = System.identityHashCode(operator) & operators.length - 1;
    while (operators[slot] != operator && operators[slot] != null) {
      slot = slot + 1 & operators.length - 1;
    }
    return slot;
  }
}
