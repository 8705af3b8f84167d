package io.spinecut.query.lower.path;

import io.spinecut.query.logical.Effort;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Sink;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Questions about operators that are not yet part of a plan. */
public final class Operators {
  /** A third of a plan's limit. Only a long series of conditions, or the like, comes to this. */
  private static final int TALL = 100;

  /** About the most that a test of a field against a literal adds to a chain. */
  private static final int TEST = 30;

  private Operators() {}

  static boolean isTall(Operator<?> operator) {
    return operator.height() > TALL;
  }

  /**
   * The longest chain that ends in one of some operators, with all that sinks have been given
   * since.
   */
  public static int heightNow(List<? extends Operator<?>> operators) {
    return heightNow(operators, new IdentityHashMap<>());
  }

  private static int heightNow(
      List<? extends Operator<?>> operators, IdentityHashMap<Operator<?>, Integer> known) {
    int most = 0;
    for (Operator<?> operator : operators) {
      Integer height = known.get(operator);
      if (height == null) {
        height = 1 + heightNow(operator.inputs(), known);
        known.put(operator, height);
      }
      most = Math.max(most, height);
    }
    return most;
  }

  static boolean isTooTall(Operator<?> operator) {
    return operator.height() > 3 * TALL;
  }

  /** Whether a plain test that stands on it isn't tall yet. */
  static boolean hasRoomForATest(Operator<?> operator) {
    return operator.height() + TEST <= TALL;
  }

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
    return needsAny(operator, it -> it == input);
  }

  /** The same for any that passes a test. */
  public static boolean needsAny(Operator<?> operator, Predicate<Operator<?>> test) {
    Set<Operator<?>> below = identities();
    var _ = reach(operator, below, _ -> true);
    Effort.spend(below.size());
    return below.stream().anyMatch(test);
  }

  /**
   * The order in which to try some masks, each on the rows that the earlier ones leave open: as
   * given, but with those last that bring costly work of their own. Operators are total and errors
   * have masks of their own, so no order changes an answer or an error. Tall masks stay as given,
   * since looking through each of a long series takes quadratic time.
   */
  static List<Operator<long[]>> cheapestFirst(List<Operator<long[]>> masks) {
    if (masks.size() < 2 || masks.stream().anyMatch(Operators::isTall)) {
      return masks;
    }
    List<Operator<long[]>> cheap = new ArrayList<>();
    List<Operator<long[]>> costly = new ArrayList<>();
    Set<Operator<?>> seen = identities();
    for (Operator<long[]> mask : masks) {
      // A sink's result is a constant by then.
      boolean isCostly =
          reach(mask, seen, it -> !(it instanceof Sink)).stream()
              .anyMatch(it -> it.isCostly() && it.scope() != Operator.Scope.CONSTANT);
      (isCostly ? costly : cheap).add(mask);
    }
    cheap.addAll(costly);
    return cheap;
  }

  /** Those that an operator is computed from, itself too, which weren't yet seen. Now they are. */
  private static List<Operator<?>> reach(
      Operator<?> operator, Set<Operator<?>> seen, Predicate<Operator<?>> isEntered) {
    List<Operator<?>> found = new ArrayList<>(seen.add(operator) ? List.of(operator) : List.of());
    for (int at = 0; at < found.size(); at++) {
      for (Operator<?> input : found.get(at).inputs()) {
        if (isEntered.test(input) && seen.add(input)) {
          found.add(input);
        }
      }
    }
    return found;
  }

  private static Set<Operator<?>> identities() {
    return Collections.newSetFromMap(new IdentityHashMap<>());
  }
}
