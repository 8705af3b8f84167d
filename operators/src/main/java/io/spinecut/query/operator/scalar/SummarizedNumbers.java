package io.spinecut.query.operator.scalar;

import io.spinecut.query.column.Numbers;
import io.spinecut.query.kernel.Relation;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Operator;
import java.math.BigDecimal;
import java.util.List;

/** Numbers of which a tile's synopsis can tell that none compares in some way with a constant. */
public abstract class SummarizedNumbers extends Operator<Numbers> {
  SummarizedNumbers(String name, List<?> parameters, List<? extends Operator<?>> inputs) {
    super(Scope.CONSTANT, name, parameters, inputs);
  }

  /** False only if no valid number stands in the relation to the mark. */
  abstract boolean mayCompare(Frame frame, Relation relation, BigDecimal mark);

  /** The same for any numbers. */
  public static boolean mayCompare(
      Frame frame, Operator<Numbers> numbers, Relation relation, BigDecimal mark) {
    if (numbers instanceof SummarizedNumbers summarized) {
      return summarized.mayCompare(frame, relation, mark);
    }
    int most = numbers instanceof Arithmetic.Count count ? count.most(frame) : -1;
    return most < 0 || mayCompare(BigDecimal.ZERO, BigDecimal.valueOf(most), relation, mark);
  }

  /**
   * The same for numbers that rise with others.
   *
   * @param least bounds the source where a number is at least the mark
   * @param greatest bounds it where a number is at most the mark
   */
  static boolean mayFollow(
      Frame frame,
      Operator<Numbers> source,
      Relation relation,
      BigDecimal least,
      BigDecimal greatest) {
    return (relation.holds(1) || mayCompare(frame, source, Relation.LESS_OR_EQUAL, greatest))
        && (relation.holds(-1) || mayCompare(frame, source, Relation.GREATER_OR_EQUAL, least));
  }

  /** Whether some number of a closed range stands in the relation to the mark. */
  public static boolean mayCompare(
      BigDecimal low, BigDecimal high, Relation relation, BigDecimal mark) {
    int lowSign = low.compareTo(mark);
    int highSign = high.compareTo(mark);
    return relation.holds(lowSign)
        || relation.holds(highSign)
        || (lowSign < 0 && highSign > 0 && relation.holds(0));
  }
}
