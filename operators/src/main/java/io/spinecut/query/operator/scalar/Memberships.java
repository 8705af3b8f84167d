package io.spinecut.query.operator.scalar;

import io.spinecut.query.column.NumberMath;
import io.spinecut.query.column.Numbers;
import io.spinecut.query.column.Texts;
import io.spinecut.query.kernel.Relation;
import io.spinecut.query.logical.LiteralSet;
import io.spinecut.query.physical.Filter;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Support;
import io.spinecut.tree.Slice;
import io.spinecut.tree.TextRange;
import io.spinecut.tree.bits.Bits;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Tests against a list of literals. A tile's index leaves few of them possible, and those are
 * compared with the column as it is stored. Only otherwise is each value read and looked up.
 */
public final class Memberships {
  /** Asking a tile's index about more members than this costs about as much as reading it. */
  private static final int MOST_PROBED = 500;

  /** The same for comparing the column with each. */
  private static final int MOST_COMPARED = 32;

  private Memberships() {}

  public static Operator<long[]> ofStrings(Operator<Texts> text, LiteralSet set) {
    return membership(
        set,
        text,
        Support.ANYWHERE,
        () ->
            among(
                text,
                set.members().stream()
                    .map(it -> TextRange.equalTo(Slice.of((String) it)))
                    .toList()),
        (frame, rows) -> frame.get(text).retain(set::hasString, rows));
  }

  public static Operator<long[]> ofNumbers(Operator<Numbers> numbers, LiteralSet set) {
    return membership(
        set,
        numbers,
        Support.within(0),
        () -> amongNumbers(numbers, set.members().stream().map(BigDecimal.class::cast).toList()),
        (frame, rows) -> {
          Numbers column = frame.get(numbers);
          frame
              .scratch()
              .retain(rows, row -> Bits.get(column.valid(), row) && set.hasNumber(column.get(row)));
        });
  }

  private static Filter membership(
      LiteralSet set,
      Operator<?> column,
      Support support,
      Supplier<Few<?>> members,
      Filter.Body lookUpEach) {
    Few<?> few = set.members().size() > MOST_PROBED ? null : members.get();
    return Filter.of(
        set.name(),
        List.of(),
        List.of(column),
        support,
        frame -> few != null && few.areRuledOut(frame),
        (frame, rows) -> {
          if (few == null || !few.retain(frame, rows)) {
            lookUpEach.retain(frame, rows);
          }
        });
  }

  public static Few<TextRange> among(Operator<Texts> text, List<TextRange> members) {
    return new Few<>(
        members,
        (frame, member) -> member.low().length == 0 || SummarizedTexts.mayPass(frame, text, member),
        member -> (frame, rows) -> frame.get(text).retain(member, rows));
  }

  public static Few<BigDecimal> amongNumbers(Operator<Numbers> numbers, List<BigDecimal> members) {
    return new Few<>(
        members,
        (frame, member) -> SummarizedNumbers.mayCompare(frame, numbers, Relation.EQUAL, member),
        member ->
            (frame, rows) ->
                NumberMath.retain(
                    frame.get(numbers),
                    Relation.EQUAL,
                    Numbers.constant(frame.scratch(), member),
                    rows));
  }

  /** Some values to find in a column, about each of which a tile's index is asked. */
  public record Few<M>(
      List<M> members, BiPredicate<Frame, M> mayHave, Function<M, Filter.Body> equalTo) {
    public boolean areRuledOut(Frame frame) {
      return possible(frame, 1).isEmpty();
    }

    /** Keeps the rows that have one. If too many are possible, it only returns false. */
    public boolean retain(Frame frame, long[] rows) {
      List<M> possible = possible(frame, MOST_COMPARED + 1);
      if (possible.size() > MOST_COMPARED) {
        return false;
      }
      int count = frame.scratch().rows();
      long[] unmatched = frame.scratch().copy(rows);
      for (M member : possible) {
        long[] equal = frame.scratch().copy(unmatched);
        equalTo.apply(member).retain(frame, equal);
        Bits.andNot(unmatched, equal, unmatched, count);
      }
      Bits.andNot(rows, unmatched, rows, count);
      return true;
    }

    private List<M> possible(Frame frame, int most) {
      List<M> possible = new ArrayList<>();
      for (int at = 0; at < members.size() && possible.size() < most; at++) {
        if (mayHave.test(frame, members.get(at))) {
          possible.add(members.get(at));
        }
      }
      return possible;
    }
  }
}
