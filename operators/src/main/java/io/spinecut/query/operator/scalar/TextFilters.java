package io.spinecut.query.operator.scalar;

import io.spinecut.query.column.Texts;
import io.spinecut.query.kernel.Relation;
import io.spinecut.query.physical.Constant;
import io.spinecut.query.physical.Filter;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Support;
import io.spinecut.tree.Slice;
import io.spinecut.tree.TextRange;
import io.spinecut.tree.bits.Bits;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Filters on strings, which hand a column each test in a form that it can read. */
public final class TextFilters {
  static final String CONTAINS = "contains";

  private static final Map<String, Relation> RELATIONS =
      Arrays.stream(Relation.values()).collect(Collectors.toMap(Relation::name, it -> it));

  private TextFilters() {}

  /** A string that stands in the query, so that its test is made once. */
  static final class Literal extends Operator<Texts> {
    private final Constant<byte[]> utf8;

    Literal(Constant<String> text) {
      super(Scope.CONSTANT, "string", List.of(text), List.of());
      utf8 = text.map("UTF-8", it -> Slice.of(it).bytes());
    }

    @Override
    public Texts evaluate(Frame frame) {
      return Texts.constant(frame.scratch(), utf8.in(frame));
    }
  }

  /** The strings that stand in a relation to one, or for "not equal" those that don't. */
  public static TextRange range(Relation relation, Slice bound) {
    return switch (relation) {
      case EQUAL, NOT_EQUAL -> TextRange.equalTo(bound);
      case LESS, LESS_OR_EQUAL -> TextRange.below(bound, relation.holds(0));
      case GREATER, GREATER_OR_EQUAL -> TextRange.above(bound, relation.holds(0));
    };
  }

  static Operator<long[]> unary(String name, Operator<Texts> text, Predicate<Slice> test) {
    return Filter.of(
            name,
            List.of("test"),
            List.of(text),
            Support.ANYWHERE,
            ruledOut(text, Constant.of(test)),
            (frame, rows) -> frame.get(text).retain(test, rows))
        .costly();
  }

  /**
   * A test of two strings.
   *
   * @param against makes the same test for a second string that doesn't vary
   * @param opposite whether the rows are wanted that fail what {@code against} makes
   */
  static Operator<long[]> binary(
      String name,
      Operator<Texts> left,
      Operator<Texts> right,
      BiPredicate<Slice, Slice> test,
      Function<Slice, Predicate<Slice>> against,
      boolean opposite) {
    if (right instanceof Literal literal) {
      Constant<Predicate<Slice>> fixed =
          literal.utf8.map(name, utf8 -> against.apply(new Slice().set(utf8, 0, utf8.length)));
      return Filter.of(
          name,
          List.of(),
          List.of(left, right),
          Support.ANYWHERE,
          opposite ? _ -> false : ruledOut(left, fixed),
          (frame, rows) -> retain(frame, frame.get(left), fixed.in(frame), opposite, rows));
    }
    return Filter.of(
            name,
            List.of(),
            List.of(left, right),
            (frame, rows) -> {
              Texts first = frame.get(left);
              Texts second = frame.get(right);
              if (second.isConstant()) {
                Slice b = new Slice();
                second.read(0, b);
                retain(frame, first, against.apply(b), opposite, rows);
              } else if (name.equals(CONTAINS)) {
                long[] found = SharedSearches.takeFrom(rows, frame.scratch(), first, second);
                TextPairs.retain(frame.scratch(), first, second, test, rows);
                Bits.or(rows, found, rows, frame.scratch().rows());
              } else if (RELATIONS.get(name) instanceof Relation relation) {
                TextPairs.retain(frame.scratch(), first, relation, second, rows);
              } else {
                TextPairs.retain(frame.scratch(), first, second, test, rows);
              }
            })
        .costly();
  }

  private static Predicate<Frame> ruledOut(Operator<Texts> text, Constant<Predicate<Slice>> test) {
    if (!(text instanceof SummarizedTexts)) {
      return _ -> false;
    }
    Constant<Boolean> passesEmpty = test.map("passes the empty string", it -> it.test(new Slice()));
    return frame -> !passesEmpty.in(frame) && !SummarizedTexts.mayPass(frame, text, test.in(frame));
  }

  private static void retain(
      Frame frame, Texts texts, Predicate<Slice> test, boolean opposite, long[] rows) {
    long[] passing = opposite ? frame.scratch().copy(rows) : rows;
    texts.retain(test, passing);
    if (opposite) {
      Bits.andNot(rows, passing, rows, frame.scratch().rows());
    }
  }
}
