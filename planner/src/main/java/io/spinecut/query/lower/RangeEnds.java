package io.spinecut.query.lower;

import io.spinecut.query.kernel.Relation;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.RangeLoop;
import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.value.Atom;
import io.spinecut.query.lower.value.Atoms;
import io.spinecut.query.lower.value.Context;
import io.spinecut.query.lower.value.ItemTypes;
import io.spinecut.query.lower.value.Ordinal;
import io.spinecut.query.lower.value.Ordinal.End;
import io.spinecut.query.lower.value.Singles;
import io.spinecut.query.lower.value.Value;
import io.spinecut.query.operator.scalar.Arithmetic;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Translates the ends of a range. One that adds something to the position of the item in hand is
 * kept as that distance, and so needn't wait for the position.
 *
 * @param own the items' positions
 */
record RangeEnds(Translator translator, Context context, Amounts own) {
  private static final End START = new End(false, Amounts.ONE);

  /** Past any position. */
  private static final End ENDLESS = new End(false, Amounts.of(Integer.MAX_VALUE));

  /** The first position that bounds let in, or the last. Null unless their limits are numbers. */
  @Nullable End of(List<RangeLoop.Bound> bounds, boolean isLast) {
    End end = null;
    for (RangeLoop.Bound bound : bounds) {
      if (bound.isUpper() != isLast) {
        continue;
      }
      if (!(nearest(bound) instanceof End next)) {
        return null;
      }
      end = end == null ? next : tighter(end, isLast ? Relation.LESS : Relation.GREATER, next);
    }
    return end != null ? end : isLast ? ENDLESS : START;
  }

  /** Null unless an expression is the position of the item in hand, plus a whole literal. */
  @Nullable End neighbour(Expr position) {
    return withoutOwn(position) instanceof Expr rest
            && number(rest) instanceof Amounts distance
            && distance.literal() instanceof BigDecimal literal
            && literal.stripTrailingZeros().scale() <= 0
        ? new End(true, distance)
        : null;
  }

  private @Nullable End nearest(RangeLoop.Bound bound) {
    Expr distance = withoutOwn(bound.limit());
    if (!(number(distance == null ? bound.limit() : distance) instanceof Amounts limit)) {
      return null;
    }
    return new End(
        distance != null,
        switch (bound.relation()) {
          case GREATER -> rounded(limit, RoundingMode.FLOOR).plus(Amounts.ONE);
          case GREATER_OR_EQUAL -> rounded(limit, RoundingMode.CEILING);
          case LESS -> rounded(limit, RoundingMode.CEILING).minus(Amounts.ONE);
          default -> rounded(limit, RoundingMode.FLOOR);
        });
  }

  private @Nullable Amounts number(Expr expr) {
    Value value = translator.translate(context, expr);
    return Singles.isAtMostOne(value)
            && ItemTypes.isAtoms(value)
            && !ItemTypes.hasUntyped(value)
            && Atoms.operand(context, Singles.single(context, value)) instanceof Atom.Numeric number
            && number.unit() == Atom.Unit.NUMBER
        ? number.amounts()
        : null;
  }

  /**
   * What an expression adds to the position of the item in hand, or null if it isn't such a sum.
   */
  private @Nullable Expr withoutOwn(Expr expr) {
    return switch (expr) {
      case Expr.Variable(int at, String name)
          when Ordinal.isInHand(context, own) && Ordinal.are(context.variable(name), own) ->
          new Expr.NumberLiteral(at, BigDecimal.ZERO);
      case Expr.Arithmetic(int at, var operator, Expr left, Expr right)
          when operator == Expr.Operator.ADD || operator == Expr.Operator.SUBTRACT ->
          withoutOwn(left) instanceof Expr rest
              ? new Expr.Arithmetic(at, operator, rest, right)
              : operator == Expr.Operator.ADD && withoutOwn(right) instanceof Expr rest
                  ? new Expr.Arithmetic(at, operator, left, rest)
                  : null;
      case Expr.Call(int at, String name, List<Expr> one)
          when name.equals("round")
              && one.size() == 1
              && withoutOwn(one.getFirst()) instanceof Expr rest ->
          new Expr.Call(at, name, List.of(rest));
      default -> null;
    };
  }

  private static Amounts rounded(Amounts amounts, RoundingMode mode) {
    return amounts.literal() instanceof BigDecimal literal
        ? Amounts.of(literal.setScale(0, mode)).where(amounts.valid())
        : new Amounts(Arithmetic.round(amounts.operator(), 0, mode), amounts.valid(), null);
  }

  private End tighter(End first, Relation relation, End second) {
    Amounts one = first.position(own);
    Amounts other = second.position(own);
    return new End(false, one.where(one.compare(relation, other)).orElse(other.where(one.valid())));
  }
}
