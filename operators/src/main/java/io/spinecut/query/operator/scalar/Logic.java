package io.spinecut.query.operator.scalar;

import io.spinecut.query.physical.Filter;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Located;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Support;
import io.spinecut.tree.bits.Bits;
import java.util.List;

/**
 * Boolean operators. Operands are tried in order, each only on the rows that are still undecided.
 */
public final class Logic {
  public static final Operator<long[]> TRUE =
      Operator.local("true", List.of(), List.of(), frame -> frame.scratch().all());

  public static final Operator<long[]> FALSE =
      Operator.local(
          "false",
          List.of(),
          List.of(),
          Support.WHERE_ANY_INPUT_IS,
          frame -> frame.scratch().none());

  private static final Support BOTH = Support.within(0, 1);

  private Logic() {}

  public static Operator<long[]> constant(boolean value) {
    return value ? TRUE : FALSE;
  }

  public static Operator<long[]> and(Operator<long[]> left, Operator<long[]> right) {
    if (left == FALSE || right == TRUE || left == right) {
      return left;
    }
    return right == FALSE || left == TRUE ? right : new Junction("and", BOTH, left, right);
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
    return right == TRUE || left == FALSE
        ? right
        : new Junction("or", Support.WHERE_ANY_INPUT_IS, left, right);
  }

  public static Operator<long[]> not(Operator<long[]> mask) {
    return mask == TRUE || mask == FALSE ? constant(mask == FALSE) : new Not(mask);
  }

  private abstract static class Connective extends Filter implements Located {
    Connective(String name, List<Operator<long[]>> operands) {
      super(Scope.CONSTANT, name, List.of(), operands);
    }

    @Override
    public final boolean goesByLineage() {
      return true;
    }
  }

  /** An "and" or an "or". */
  private static final class Junction extends Connective {
    private final Support support;

    Junction(String name, Support support, Operator<long[]> left, Operator<long[]> right) {
      super(name, List.of(left, right));
      this.support = support;
    }

    @Override
    public Support support() {
      return support;
    }

    @Override
    public boolean isItsSupport() {
      return true;
    }

    @Override
    public void retain(Frame frame, long[] rows) {
      frame.retain(this, rows);
    }
  }

  private static final class Not extends Connective {
    private final Operator<long[]> mask;

    Not(Operator<long[]> mask) {
      super("not", List.of(mask));
      this.mask = mask;
    }

    @Override
    public void retain(Frame frame, long[] rows) {
      if (!frame.isRuledOut(mask)) {
        Bits.andNot(rows, frame.among(rows, mask), rows, frame.scratch().rows());
      }
    }
  }
}
