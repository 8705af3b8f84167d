package io.spinecut.query.operator.scalar;

import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.plan.Filter;
import io.spinecut.query.plan.Operator;
import io.spinecut.tree.bits.Bits;
import java.util.List;

/**
 * Boolean operators. Operands are tried in order, each only on the rows that are still undecided.
 */
public final class Logic {
  public static final Operator<long[]> TRUE =
      Operator.local("true", List.of(), List.of(), frame -> frame.scratch().all());
  public static final Operator<long[]> FALSE =
      Operator.local("false", List.of(), List.of(), frame -> frame.scratch().none());

  private Logic() {}

  public static Operator<long[]> constant(boolean value) {
    return value ? TRUE : FALSE;
  }

  public static Operator<long[]> and(Operator<long[]> left, Operator<long[]> right) {
    if (left == FALSE || right == TRUE || left == right) {
      return left;
    }
    if (right == FALSE || left == TRUE) {
      return right;
    }
    return Filter.barred(
        Operator.Scope.CONSTANT,
        "and",
        List.of(),
        List.of(left, right),
        isEmpty -> isEmpty.test(right) || isEmpty.test(left),
        (frame, rows) -> {
          frame.retain(left, rows);
          frame.retain(right, rows);
        });
  }

  @SafeVarargs
  public static Operator<long[]> and(Operator<long[]> first, Operator<long[]>... rest) {
    Operator<long[]> all = first;
    for (Operator<long[]> next : rest) {
      all = and(all, next);
    }
    return all;
  }

  public static Operator<long[]> or(Operator<long[]> left, Operator<long[]> right) {
    if (left == TRUE || right == FALSE || left == right) {
      return left;
    }
    if (right == TRUE || left == FALSE) {
      return right;
    }
    return Filter.barred(
        Operator.Scope.CONSTANT,
        "or",
        List.of(),
        List.of(left, right),
        isEmpty -> isEmpty.test(left) && isEmpty.test(right),
        (frame, rows) -> {
          if (frame.isRuledOut(left) || frame.isRuledOut(right)) {
            frame.retain(frame.isRuledOut(left) ? right : left, rows);
            return;
          }
          Scratch scratch = frame.scratch();
          long[] first = frame.among(rows, left);
          Bits.andNot(rows, first, rows, scratch.rows());
          frame.retain(right, rows);
          Bits.or(rows, first, rows, scratch.rows());
        });
  }

  public static Operator<long[]> not(Operator<long[]> mask) {
    if (mask == TRUE || mask == FALSE) {
      return constant(mask == FALSE);
    }
    return new Filter(
        "not",
        List.of(),
        List.of(mask),
        (frame, rows) -> Bits.andNot(rows, frame.among(rows, mask), rows, frame.scratch().rows()));
  }

  public static Operator<long[]> choose(
      Operator<long[]> condition, Operator<long[]> chosen, Operator<long[]> others) {
    return or(and(condition, chosen), and(not(condition), others));
  }
}
