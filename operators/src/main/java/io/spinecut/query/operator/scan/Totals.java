package io.spinecut.query.operator.scan;

import io.spinecut.query.column.Numbers;
import io.spinecut.query.column.Picks;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.operator.scalar.Arithmetic;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Sink;
import java.util.List;
import java.util.function.BiFunction;

/**
 * Totals over all the rows in an input's scope: those of the document, the groups of a {@link
 * Grouping}, or a single row for a constant. Each comes back as a constant.
 */
public final class Totals {
  private Totals() {}

  public static Operator<long[]> any(Operator<long[]> marks) {
    Sink<Boolean> any = new Total<>(AnyMonoid.ANY, marks);
    return Operator.cheap(
        Operator.Scope.CONSTANT,
        "result",
        List.of(),
        List.of(any),
        frame -> frame.get(any) ? frame.scratch().all() : frame.scratch().none());
  }

  public static Operator<Numbers> count(Operator<long[]> marks) {
    return sum(Arithmetic.where(marks, Arithmetic.ONE));
  }

  public static Operator<Numbers> sum(Operator<Numbers> numbers) {
    return result(new Total<>(SumMonoid.SUM, numbers), Numbers::constant);
  }

  /** Not valid if no number is. */
  public static Operator<Numbers> max(Operator<Numbers> numbers) {
    return extreme(ExtremeMonoid.MAX, numbers);
  }

  public static Operator<Numbers> min(Operator<Numbers> numbers) {
    return extreme(ExtremeMonoid.MIN, numbers);
  }

  public static Operator<Picks> first(Operator<Picks> picks) {
    return pick(PickMonoid.FIRST, picks);
  }

  public static Operator<Picks> last(Operator<Picks> picks) {
    return pick(PickMonoid.LAST, picks);
  }

  private static Operator<Numbers> extreme(ExtremeMonoid monoid, Operator<Numbers> numbers) {
    return result(
        new ExtremeTotal(monoid, numbers),
        (scratch, best) ->
            best.isEmpty() ? Numbers.none(scratch) : Numbers.constant(scratch, best.get()));
  }

  private static Operator<Picks> pick(PickMonoid monoid, Operator<Picks> picks) {
    return result(
        new Total<>(monoid, picks),
        (scratch, picked) ->
            picked.isEmpty() ? Picks.none(scratch) : Picks.constant(scratch, picked.get()));
  }

  static <C, V> Operator<C> of(
      Monoid<C, V> monoid, Operator<C> input, BiFunction<Scratch, V, C> column) {
    return result(new Total<>(monoid, input), column);
  }

  private static <R, C> Operator<C> result(Sink<R> sink, BiFunction<Scratch, R, C> column) {
    return Operator.local(
        "result",
        List.of(),
        List.of(sink),
        frame -> column.apply(frame.scratch(), frame.get(sink)));
  }
}
