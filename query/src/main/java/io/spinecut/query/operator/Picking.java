package io.spinecut.query.operator;

import io.spinecut.query.column.NumberMath;
import io.spinecut.query.column.Numbers;
import io.spinecut.query.column.Picks;
import io.spinecut.query.column.Picks.Picked;
import io.spinecut.query.column.Texts;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.plan.Frame;
import io.spinecut.query.plan.Operator;
import io.spinecut.tree.Bits;
import io.spinecut.tree.Slice;
import java.util.List;

/**
 * Carries one node's string and number to other rows: start with {@link #candidates}, move them
 * with {@link Scans#first} and {@link Scans#last} or {@link Totals}, and read them off at the end.
 */
public final class Picking {
  private Picking() {}

  /**
   * Each row of the mask, carrying its own values. Pass {@link Strings#EMPTY} or {@link
   * Arithmetic#NONE} for one that isn't needed.
   */
  public static Operator<Picks> candidates(
      Operator<long[]> mask, Operator<Texts> text, Operator<Numbers> number) {
    return Operator.local(
        "candidates",
        List.of(),
        List.of(mask, text, number, Nodes.POSITION),
        frame ->
            new Picks(
                frame.get(mask),
                () -> frame.get(Nodes.POSITION),
                position -> picked(frame, Nodes.rowAt(frame, position), position, text, number),
                new Picks.Provenance(
                    () -> frame.get(text),
                    row -> picked(frame, row, Nodes.lonePosition(frame, row), text, number))));
  }

  private static Picked picked(
      Frame frame, int row, long position, Operator<Texts> text, Operator<Numbers> number) {
    Slice slice = new Slice();
    frame.get(text).read(row, slice);
    Numbers numbers = frame.get(number);
    return new Picked(position, slice, Bits.get(numbers.valid(), row) ? numbers.get(row) : null);
  }

  /** The picks of the rows within the mask. */
  public static Operator<Picks> where(Operator<long[]> mask, Operator<Picks> input) {
    if (mask == Logic.TRUE) {
      return input;
    }
    return Operator.local(
        "picks where",
        List.of(),
        List.of(mask, input),
        frame -> {
          Picks picks = frame.get(input);
          return new Picks(
              frame.among(picks.valid(), mask),
              picks.positions(),
              picks.lookup(),
              picks.provenance());
        });
  }

  public static Operator<long[]> valid(Operator<Picks> picks) {
    return Operator.local("picked", List.of(), List.of(picks), frame -> frame.get(picks).valid());
  }

  public static Operator<Numbers> position(Operator<Picks> input) {
    return Operator.local(
        "picked position",
        List.of(),
        List.of(input),
        frame -> {
          Picks picks = frame.get(input);
          return frame.scratch().isEmpty(picks.valid())
              ? Numbers.none(frame.scratch())
              : picks.positions().get().where(picks.valid());
        });
  }

  /** The string carried to each row, or "". */
  public static Operator<Texts> text(Operator<Picks> input) {
    return Operator.local(
        "picked text",
        List.of(),
        List.of(input),
        frame ->
            new PickedTexts(frame, frame.get(input), input.scope() == Operator.Scope.CONSTANT));
  }

  /** The number carried to each row of the guard. */
  public static Operator<Numbers> number(Operator<long[]> guard, Operator<Picks> input) {
    return Operator.local(
        "picked number",
        List.of(),
        List.of(guard, input),
        frame -> {
          Scratch scratch = frame.scratch();
          Picks picks = frame.get(input);
          long[] rows = frame.among(picks.valid(), guard);
          if (input.scope() == Operator.Scope.CONSTANT && !scratch.isEmpty(rows)) {
            var number = picks.get(0).number();
            return number == null
                ? Numbers.none(scratch)
                : Numbers.constant(scratch, number).where(rows);
          }
          return NumberMath.compute(scratch, rows, row -> picks.get(row).number());
        });
  }
}
