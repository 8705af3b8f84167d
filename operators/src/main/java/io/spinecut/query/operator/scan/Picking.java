package io.spinecut.query.operator.scan;

import io.spinecut.query.column.ChosenTexts;
import io.spinecut.query.column.Numbers;
import io.spinecut.query.column.Picks;
import io.spinecut.query.column.Picks.Picked;
import io.spinecut.query.column.Texts;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.operator.scalar.Logic;
import io.spinecut.query.operator.scalar.Nodes;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Support;
import io.spinecut.tree.Slice;
import io.spinecut.tree.bits.Bits;
import java.util.List;

/**
 * Carries one node's string and number to other rows: start with {@link #candidates}, move them
 * with {@link Scans#first} and {@link Scans#last} or {@link Totals}, and read them off at the end.
 */
public final class Picking {
  private static final String CANDIDATES = "candidates";
  private static final String WHERE = "picks where";

  private Picking() {}

  /** Whether each row is known to pick itself or a node below it. */
  static boolean areBelow(Operator<?> picks) {
    Operator<?> source = picks;
    while (source.name().equals(WHERE)
        || (source instanceof AxisScan<?, ?> scan && !scan.axis.looksOutside())) {
      source = source.inputs().getLast();
    }
    return source.name().equals(CANDIDATES);
  }

  /**
   * Each row of the mask, carrying its own values. Pass {@link Strings#EMPTY} or {@link
   * Arithmetic#NONE} for one that isn't needed.
   */
  public static Operator<Picks> candidates(
      Operator<long[]> mask, Operator<Texts> text, Operator<Numbers> number) {
    return Operator.local(
        CANDIDATES,
        List.of(),
        List.of(mask, text, number, Nodes.POSITION),
        Support.within(0),
        frame ->
            new Picks(
                frame.get(mask),
                () -> frame.get(text),
                () -> frame.get(number),
                () -> frame.get(Nodes.POSITION),
                row -> picked(frame, row, text, number),
                frame.tile().isInDocumentOrder(),
                /* isBelow= */ true));
  }

  private static Picked picked(
      Frame frame, int row, Operator<Texts> text, Operator<Numbers> number) {
    Slice slice = new Slice();
    frame.get(text).read(row, slice);
    Numbers numbers = frame.get(number);
    return new Picked(
        Nodes.lonePosition(frame, row),
        slice,
        Bits.get(numbers.valid(), row) ? numbers.get(row) : null);
  }

  /** The picks of the rows within the mask. */
  public static Operator<Picks> where(Operator<long[]> mask, Operator<Picks> input) {
    if (mask == Logic.TRUE) {
      return input;
    }
    return Operator.local(
        WHERE,
        List.of(),
        List.of(mask, input),
        Support.within(0, 1),
        frame -> {
          Picks picks = frame.get(input);
          return picks.on(frame.among(picks.valid(), mask));
        });
  }

  public static Operator<long[]> valid(Operator<Picks> picks) {
    return Operator.local(
        "picked", List.of(), List.of(picks), Support.within(0), frame -> frame.get(picks).valid());
  }

  public static Operator<Numbers> position(Operator<Picks> input) {
    return Operator.local(
        "picked position",
        List.of(),
        List.of(input),
        Support.within(0),
        frame -> {
          Picks picks = frame.get(input);
          return picks.positionsOn(frame.scratch(), picks.valid());
        });
  }

  /** The string carried to each row, or "". */
  public static Operator<Texts> text(Operator<Picks> input) {
    return Operator.local(
        "picked text",
        List.of(),
        List.of(input),
        frame -> {
          Scratch scratch = frame.scratch();
          Picks picks = frame.get(input);
          Texts empty = Texts.constant(scratch, new byte[0]);
          if (scratch.isEmpty(picks.valid())) {
            return empty;
          }
          Texts texts = picks.texts().get();
          return input.scope() == Operator.Scope.CONSTANT
              ? texts
              : new ChosenTexts(scratch, picks.valid(), texts, empty);
        });
  }

  /** The number carried to each row of the guard. */
  public static Operator<Numbers> number(Operator<long[]> guard, Operator<Picks> input) {
    return Operator.local(
        "picked number",
        List.of(),
        List.of(guard, input),
        Support.within(0, 1),
        frame -> {
          Scratch scratch = frame.scratch();
          Picks picks = frame.get(input);
          long[] rows = frame.among(picks.valid(), guard);
          return scratch.isEmpty(rows) ? Numbers.none(scratch) : picks.numbers().get().where(rows);
        });
  }
}
