package io.spinecut.query.operator.scalar;

import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.plan.Filter;
import io.spinecut.query.plan.Frame;
import io.spinecut.query.plan.Operator;
import io.spinecut.query.plan.Support;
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

  private Logic() {}

  public static Operator<long[]> constant(boolean value) {
    return value ? TRUE : FALSE;
  }

  public static Operator<long[]> and(Operator<long[]> left, Operator<long[]> right) {
    if (left == FALSE || right == TRUE || left == right) {
      return left;
    }
    return right == FALSE || left == TRUE ? right : new And(left, right);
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
    return right == TRUE || left == FALSE ? right : new Or(left, right);
  }

  public static Operator<long[]> not(Operator<long[]> mask) {
    return mask == TRUE || mask == FALSE ? constant(mask == FALSE) : new Not(mask);
  }

  public static Operator<long[]> choose(
      Operator<long[]> condition, Operator<long[]> chosen, Operator<long[]> others) {
    return or(and(condition, chosen), and(not(condition), others));
  }

  private abstract static class Connective extends Filter {
    Connective(String name, List<Operator<long[]>> operands) {
      super(Scope.CONSTANT, name, List.of(), operands);
    }

    @Override
    public final boolean goesByLineage() {
      return true;
    }
  }

  private static final class And extends Connective {
    private static final Support BOTH = Support.within(0, 1);

    private final Operator<long[]> left;
    private final Operator<long[]> right;

    And(Operator<long[]> left, Operator<long[]> right) {
      super("and", List.of(left, right));
      this.left = left;
      this.right = right;
    }

    @Override
    public Support support() {
      return BOTH;
    }

    @Override
    public void retain(Frame frame, long[] rows) {
      frame.retain(left, rows);
      frame.retain(right, rows);
    }
  }

  private static final class Or extends Connective {
    private final Operator<long[]> left;
    private final Operator<long[]> right;

    Or(Operator<long[]> left, Operator<long[]> right) {
      super("or", List.of(left, right));
      this.left = left;
      this.right = right;
    }

    @Override
    public Support support() {
      return Support.WHERE_ANY_INPUT_IS;
    }

    @Override
    public void retain(Frame frame, long[] rows) {
      if (frame.isRuledOut(left) || frame.isRuledOut(right)) {
        frame.retain(frame.isRuledOut(left) ? right : left, rows);
        return;
      }
      Scratch scratch = frame.scratch();
      long[] first = frame.among(rows, left);
      Bits.andNot(rows, first, rows, scratch.rows());
      frame.retain(right, rows);
      Bits.or(rows, first, rows, scratch.rows());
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
