package io.spinecut.query.operator.scalar;

import io.spinecut.query.column.Limbs;
import io.spinecut.query.column.Narrow;
import io.spinecut.query.column.NumberMath;
import io.spinecut.query.column.Numbers;
import io.spinecut.query.column.Rounding;
import io.spinecut.query.kernel.Relation;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.physical.Constant;
import io.spinecut.query.physical.Filter;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Shifts;
import io.spinecut.query.physical.Support;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Exact arithmetic. A result is valid where its operands are, and a comparison is false elsewhere.
 */
public final class Arithmetic {
  public static final Operator<Numbers> ZERO = constant(BigDecimal.ZERO);
  public static final Operator<Numbers> ONE = constant(BigDecimal.ONE);

  /** Valid on no row. */
  public static final Operator<Numbers> NONE =
      Operator.local(
          "none",
          List.of(),
          List.of(),
          Support.WHERE_ANY_INPUT_IS,
          frame -> Numbers.none(frame.scratch()));

  private static final Support BOTH = Support.within(0, 1);

  private Arithmetic() {}

  /** Implemented by counts that a tile's synopsis can bound. */
  public interface Count {
    /** No row's count is greater, or -1 if that isn't known. */
    int most(Frame frame);
  }

  /** Implemented by numbers that may cost less on some rows than on all. */
  public interface Selective {
    /** The numbers, valid on no other rows. */
    Numbers among(Frame frame, long[] rows);
  }

  /** Whether each valid number is known to be 1. */
  public static boolean areOnes(Operator<Numbers> numbers) {
    return Constant.of(BigDecimal.ONE).equals(literal(numbers));
  }

  /** Whether each valid number is known to be 0 or 1, as what a node adds to a count is. */
  public static boolean isZeroOrOne(Operator<?> numbers) {
    return switch (numbers) {
      case Where where -> isZeroOrOne(where.numbers);
      case Literal literal -> literal == ZERO || areOnes(literal);
      default ->
          numbers.support() == Support.CHOICE
              && numbers.inputs().stream().skip(1).allMatch(Arithmetic::isZeroOrOne);
    };
  }

  public static Operator<Numbers> constant(BigDecimal value) {
    return constant(Constant.of(value));
  }

  public static Operator<Numbers> constant(Constant<BigDecimal> value) {
    return new Literal(value);
  }

  private static final class Literal extends Operator<Numbers> {
    private final Constant<BigDecimal> value;
    private final Constant<Function<Scratch, Numbers>> column;

    Literal(Constant<BigDecimal> value) {
      super(Scope.CONSTANT, "number", List.of(value), List.of());
      this.value = value;
      column = value.map("column", Numbers::constant);
    }

    @Override
    public Numbers evaluate(Frame frame) {
      return column.in(frame).apply(frame.scratch());
    }
  }

  /** The number on every valid row, if it stands in the query. */
  static @Nullable Constant<BigDecimal> literal(Operator<Numbers> numbers) {
    return numbers instanceof Where where
        ? literal(where.numbers)
        : numbers instanceof Literal literal ? literal.value : null;
  }

  /** The numbers, valid only within the mask. {@code where(mask, ONE)} is what a count adds up. */
  public static Operator<Numbers> where(Operator<long[]> mask, Operator<Numbers> numbers) {
    if (mask == Logic.TRUE || mask == Logic.FALSE || numbers == NONE) {
      return mask == Logic.TRUE ? numbers : NONE;
    }
    return new Where(mask, numbers);
  }

  /** An operator's numbers on some rows, which aren't computed if a mask leaves none of those. */
  public static Numbers among(Frame frame, long[] rows, Operator<Numbers> numbers) {
    long[] kept = rowsLeft(frame, rows, numbers);
    if (numbers instanceof Where && frame.scratch().isEmpty(kept)) {
      return Numbers.none(frame.scratch());
    }
    Operator<Numbers> bare = unmasked(numbers);
    return bare instanceof Selective selective
        ? selective.among(frame, kept)
        : frame.get(bare).where(kept);
  }

  /** Those of some rows that are in all the masks that {@link #where} has put on numbers. */
  public static long[] rowsLeft(Frame frame, long[] rows, Operator<Numbers> numbers) {
    return numbers instanceof Where where
        ? rowsLeft(frame, frame.among(rows, where.mask), where.numbers)
        : rows;
  }

  /** The same numbers without the masks that {@link #where} has put on them. */
  public static Operator<Numbers> unmasked(Operator<Numbers> numbers) {
    return numbers instanceof Where where ? unmasked(where.numbers) : numbers;
  }

  private static final class Where extends SummarizedNumbers implements Shifts {
    private final Operator<long[]> mask;
    private final Operator<Numbers> numbers;

    Where(Operator<long[]> mask, Operator<Numbers> numbers) {
      super("where", List.of(), List.of(mask, numbers));
      this.mask = mask;
      this.numbers = numbers;
    }

    @Override
    public Numbers evaluate(Frame frame) {
      return among(frame, frame.scratch().all(), this);
    }

    @Override
    public Support support() {
      return BOTH;
    }

    @Override
    public int shiftsWith(int input) {
      return input == 1 ? 1 : 0;
    }

    @Override
    boolean mayCompare(Frame frame, Relation relation, BigDecimal mark) {
      return mayCompare(frame, numbers, relation, mark);
    }
  }

  /** The rows that have a number. */
  public static Operator<long[]> valid(Operator<Numbers> numbers) {
    if (numbers == NONE) {
      return Logic.FALSE;
    }
    return Operator.local(
        "valid",
        List.of(),
        List.of(numbers),
        Support.within(0),
        frame -> frame.get(numbers).valid());
  }

  public static Operator<Numbers> choose(
      Operator<long[]> condition, Operator<Numbers> chosen, Operator<Numbers> others) {
    if (condition == Logic.TRUE || condition == Logic.FALSE) {
      return condition == Logic.TRUE ? chosen : others;
    }
    return Operator.local(
        "choose number",
        List.of(),
        List.of(condition, chosen, others),
        Support.CHOICE,
        frame ->
            frame.isRuledOut(condition)
                ? frame.get(others)
                : NumberMath.choose(frame.get(condition), frame.get(chosen), frame.get(others)));
  }

  /** The first where it is valid, and the second elsewhere. */
  public static Operator<Numbers> orElse(Operator<Numbers> first, Operator<Numbers> second) {
    return choose(valid(first), first, second);
  }

  /** The larger of the two, or the one that is valid. */
  public static Operator<Numbers> larger(Operator<Numbers> left, Operator<Numbers> right) {
    return choose(compareRest(left, Relation.LESS, right), right, orElse(left, right));
  }

  /** The smaller of the two, or the one that is valid. */
  public static Operator<Numbers> smaller(Operator<Numbers> left, Operator<Numbers> right) {
    return choose(compareRest(left, Relation.GREATER, right), right, orElse(left, right));
  }

  /**
   * A comparison that leaves out a first addend that both sides have, as a fold's results often do.
   * It may be true where that addend isn't valid, and so neither side is.
   */
  private static Operator<long[]> compareRest(
      Operator<Numbers> left, Relation relation, Operator<Numbers> right) {
    return right instanceof SignedSum sum && sum.sign > 0 && sum.left.equals(left)
        ? compare(ZERO, relation, sum.right)
        : compare(left, relation, right);
  }

  public static Operator<Numbers> add(Operator<Numbers> left, Operator<Numbers> right) {
    return left == ZERO ? right : signedSum("+", left, 1, right);
  }

  public static Operator<Numbers> subtract(Operator<Numbers> left, Operator<Numbers> right) {
    return signedSum("-", left, -1, right);
  }

  private static Operator<Numbers> signedSum(
      String name, Operator<Numbers> left, int sign, Operator<Numbers> right) {
    return right == ZERO ? left : new SignedSum(name, left, sign, right);
  }

  private static final class SignedSum extends Operator<Numbers> implements Shifts {
    private final Operator<Numbers> left;
    private final int sign;
    private final Operator<Numbers> right;

    SignedSum(String name, Operator<Numbers> left, int sign, Operator<Numbers> right) {
      super(Scope.CONSTANT, name, List.of(), List.of(left, right));
      this.left = left;
      this.sign = sign;
      this.right = right;
    }

    @Override
    public Numbers evaluate(Frame frame) {
      return NumberMath.add(frame.get(left), sign, frame.get(right));
    }

    @Override
    public Support support() {
      return BOTH;
    }

    @Override
    public int shiftsWith(int input) {
      return input == 0 ? 1 : sign;
    }
  }

  public static Operator<Numbers> multiply(Operator<Numbers> left, Operator<Numbers> right) {
    return binary("*", left, right, NumberMath::multiply);
  }

  /** The rounded quotient. Like the next two, it isn't valid where the divisor is 0. */
  public static Operator<Numbers> divide(Operator<Numbers> left, Operator<Numbers> right) {
    return new Division("div", left, right, NumberMath::divide);
  }

  public static Operator<Numbers> quotient(Operator<Numbers> left, Operator<Numbers> right) {
    return new Division("idiv", left, right, (a, b) -> NumberMath.divideWhole(a, b, true));
  }

  public static Operator<Numbers> remainder(Operator<Numbers> left, Operator<Numbers> right) {
    return binary("mod", left, right, (a, b) -> NumberMath.divideWhole(a, b, false));
  }

  /** With HALF_UP a half goes toward positive infinity, as in XPath. */
  public static Operator<Numbers> round(Operator<Numbers> numbers, int places, RoundingMode mode) {
    return Operator.local(
        "round",
        List.of(places, mode),
        List.of(numbers),
        Support.within(0),
        frame -> Rounding.round(frame.get(numbers), places, mode));
  }

  /**
   * A pure function of whole numbers below 2^62, which the name tells from all others. Its results
   * have magnitudes of at most the bound.
   */
  public static Operator<Numbers> ofWhole(
      String name, Operator<Numbers> numbers, long bound, LongUnaryOperator body) {
    return Operator.local(
        name,
        List.of("of whole numbers"),
        List.of(numbers),
        Support.within(0),
        frame -> {
          Numbers whole = frame.get(numbers);
          if (whole instanceof Limbs limbs
              && !limbs.isConstant()
              && limbs.wrapped() instanceof Narrow narrow) {
            whole = narrow;
          }
          return NumberMath.mapWhole(whole, bound, body);
        });
  }

  private static Operator<Numbers> binary(
      String name, Operator<Numbers> left, Operator<Numbers> right, BinaryOperator<Numbers> body) {
    return Operator.local(
        name,
        List.of(),
        List.of(left, right),
        BOTH,
        frame -> body.apply(frame.get(left), frame.get(right)));
  }

  public static Operator<long[]> compare(
      Operator<Numbers> left, Relation relation, Operator<Numbers> right) {
    if (left == NONE || right == NONE) {
      return Logic.FALSE;
    }
    return Filter.of(
        "compare numbers",
        List.of(relation),
        List.of(left, right),
        BOTH,
        ruledOut(left, relation, right),
        (frame, rows) ->
            NumberMath.retain(Measure.on(frame, rows, left), relation, frame.get(right), rows));
  }

  private static Predicate<Frame> ruledOut(
      Operator<Numbers> left, Relation relation, Operator<Numbers> right) {
    if (literal(right) instanceof Constant<BigDecimal> mark) {
      return frame -> !SummarizedNumbers.mayCompare(frame, left, relation, mark.in(frame));
    }
    if (left instanceof SummarizedNumbers && isConstantBeside(right, left)) {
      return frame -> {
        Numbers mark = frame.get(unmasked(right));
        int row = frame.scratch().next(mark.valid(), 0);
        return row >= 0 && !SummarizedNumbers.mayCompare(frame, left, relation, mark.getOne(row));
      };
    }
    return literal(left) != null || isConstantBeside(left, right)
        ? ruledOut(right, relation.swapped(), left)
        : _ -> false;
  }

  /** Such as a result of an earlier pass, beside the numbers of nodes. */
  private static boolean isConstantBeside(Operator<Numbers> one, Operator<Numbers> other) {
    return unmasked(one).scope() == Operator.Scope.CONSTANT
        && unmasked(other).scope() == Operator.Scope.DOCUMENT;
  }
}
