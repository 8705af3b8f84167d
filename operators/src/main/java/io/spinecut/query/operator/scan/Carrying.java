package io.spinecut.query.operator.scan;

import io.spinecut.query.column.Cells;
import io.spinecut.query.column.NumberMath;
import io.spinecut.query.column.Numbers;
import io.spinecut.query.column.Representatives;
import io.spinecut.query.column.Texts;
import io.spinecut.query.kernel.Axis;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.operator.item.CodedCells;
import io.spinecut.query.operator.item.Combiner;
import io.spinecut.query.operator.item.Datum;
import io.spinecut.query.operator.item.FieldMembers;
import io.spinecut.query.operator.item.FieldReader;
import io.spinecut.query.operator.item.NumberCells;
import io.spinecut.query.operator.scalar.Logic;
import io.spinecut.query.physical.Field;
import io.spinecut.query.physical.Filter;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.PathFrame;
import io.spinecut.query.physical.Support;
import io.spinecut.tree.bits.Bits;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Carries objects from some rows to others, totalling them with a {@link Combiner}. It costs an
 * object for each row, so masks and numbers have kernels of their own for all that is common.
 */
public final class Carrying {
  private Carrying() {}

  /** The rows of a mask on which to read values: the hole is one only if all rows are alike. */
  public static long[] rows(Frame frame, Operator<long[]> mask) {
    return mask.scope() == Operator.Scope.CONSTANT
        ? frame.get(mask)
        : frame.among(frame.real(), mask);
  }

  public static <V> Operator<Cells<V>> none() {
    return Operator.local(
        "none",
        List.of("cells"),
        List.of(),
        Support.WHERE_ANY_INPUT_IS,
        frame -> new Cells.Builder<V>(frame.scratch()).build());
  }

  public static <V> Operator<Cells<V>> where(Operator<long[]> mask, Operator<Cells<V>> input) {
    return mask == Logic.TRUE
        ? input
        : Operator.local(
            "where",
            List.of("cells"),
            List.of(mask, input),
            Support.within(0, 1),
            frame -> {
              if (input instanceof OfFields<V> items
                  && frame.scratch().isEmpty(frame.among(rows(frame, items.mask), mask))) {
                return new Cells.Builder<V>(frame.scratch()).build();
              }
              Cells<V> cells = frame.get(input);
              return cells.on(frame.among(cells.valid(), mask));
            });
  }

  public static <V> Operator<Cells<V>> join(
      Combiner<V> combiner, Operator<Cells<V>> left, Operator<Cells<V>> right) {
    return Operator.local(
        combiner.title(),
        List.of(combiner),
        List.of(left, right),
        Support.WHERE_ANY_INPUT_IS,
        frame ->
            new CellMonoid<>(combiner).join(frame.scratch(), frame.get(left), frame.get(right)));
  }

  /** Each row's total over the rows that it sees on an axis. */
  public static <V> Operator<Cells<V>> scan(
      Combiner<V> combiner, Axis axis, Operator<Cells<V>> input) {
    return new AxisScan<>(axis, new CellMonoid<>(combiner), input);
  }

  /** On each node of a path, the total over its ancestors on some paths above it. */
  public static <V> Cells<V> fromAbove(
      Combiner<V> combiner, PathFrame path, List<PathFrame> above, Operator<Cells<V>> input) {
    CellMonoid<V> monoid = new CellMonoid<>(combiner);
    Cells<V> total = monoid.none(path.scratch());
    for (PathFrame source : above) {
      Cells<V> carried =
          PathScans.carry(monoid, monoid.moved(source, input), source, path, Axis.ANCESTOR);
      total = monoid.join(path.scratch(), total, carried);
    }
    return total;
  }

  /** The total over all rows, as a constant. */
  public static <V> Operator<Cells<V>> whole(Combiner<V> combiner, Operator<Cells<V>> input) {
    return Totals.of(
        new CellMonoid<>(combiner),
        input,
        (scratch, total) ->
            new Cells<>(
                total.isPresent() ? scratch.all() : scratch.none(), _ -> total.orElseThrow()));
  }

  /** Another object for each of some, by a pure function that the name tells apart. */
  public static <V, W> Operator<Cells<W>> map(
      String name, Operator<Cells<V>> input, Function<V, W> body) {
    return Operator.local(
        name,
        List.of("cells of cells"),
        List.of(input),
        Support.within(0),
        frame -> {
          Cells<V> cells = frame.get(input);
          return new Cells<>(cells.valid(), row -> body.apply(cells.values().apply(row)));
        });
  }

  public static Operator<long[]> valid(Operator<? extends Cells<?>> input) {
    return Operator.local(
        "present",
        List.of("cells"),
        List.of(input),
        Support.within(0),
        frame -> frame.get(input).valid());
  }

  /** Gives those of some valid rows that pass a test, or null if each has to be tested. */
  @FunctionalInterface
  public interface Shortcut<V> {
    long @Nullable [] passing(Scratch scratch, Cells<V> cells, long[] rows);
  }

  /** The same for a test of two objects. */
  @FunctionalInterface
  public interface PairShortcut<V, W> {
    long @Nullable [] passing(Scratch scratch, Cells<V> left, Cells<W> right, long[] rows);
  }

  /** The valid rows whose object passes a pure test, which the name has to tell from all others. */
  public static <V> Operator<long[]> test(
      String name, Operator<Cells<V>> input, Predicate<V> test) {
    return test(name, input, test, (_, _, _) -> null);
  }

  public static <V> Operator<long[]> test(
      String name, Operator<Cells<V>> input, Predicate<V> test, Shortcut<V> shortcut) {
    return Filter.of(
        name,
        List.of("cells"),
        List.of(input),
        Support.within(0),
        _ -> false,
        (frame, rows) -> {
          Scratch scratch = frame.scratch();
          Cells<V> cells = frame.get(input);
          Bits.and(rows, cells.valid(), rows, scratch.rows());
          IntPredicate passes = row -> test.test(cells.values().apply(row));
          if (shortcut.passing(scratch, cells, rows) instanceof long[] passing) {
            Bits.and(rows, passing, rows, scratch.rows());
          } else if (CodedCells.representatives(scratch, cells, rows)
              instanceof Representatives few) {
            few.retain(passes);
          } else {
            scratch.retain(rows, passes);
          }
        });
  }

  /** The same for the rows that have two objects. */
  public static <V, W> Operator<long[]> test(
      String name,
      List<?> parameters,
      Operator<Cells<V>> left,
      Operator<Cells<W>> right,
      BiPredicate<V, W> test) {
    return test(name, parameters, left, right, test, (_, _, _, _) -> null);
  }

  public static <V, W> Operator<long[]> test(
      String name,
      List<?> parameters,
      Operator<Cells<V>> left,
      Operator<Cells<W>> right,
      BiPredicate<V, W> test,
      PairShortcut<V, W> shortcut) {
    return Filter.of(
        name,
        parameters,
        List.of(left, right),
        Support.within(0, 1),
        _ -> false,
        (frame, rows) -> {
          Scratch scratch = frame.scratch();
          Cells<V> first = frame.get(left);
          if (!scratch.isEmpty(Bits.and(rows, first.valid(), rows, scratch.rows()))) {
            Cells<W> second = frame.get(right);
            var _ = Bits.and(rows, second.valid(), rows, scratch.rows());
            if (shortcut.passing(scratch, first, second, rows) instanceof long[] passing) {
              Bits.and(rows, passing, rows, scratch.rows());
              return;
            }
            scratch.retain(
                rows,
                second.values() instanceof CodedCells<W>
                    ? paired(second, first, (own, other) -> test.test(other, own))
                    : paired(first, second, test::test));
          }
        });
  }

  private static <V, W> IntPredicate paired(
      Cells<V> own, Cells<W> others, BiFunction<V, W, Boolean> test) {
    var passes = CodedCells.pairing(own, test);
    return row -> passes.apply(row, others.values().apply(row));
  }

  public static Operator<Cells<BigDecimal>> ofNumbers(Operator<Numbers> input) {
    return Operator.local(
        "result",
        List.of("cells of numbers"),
        List.of(input),
        Support.within(0),
        frame -> NumberCells.of(frame.get(input)));
  }

  /** The inverse of {@link #ofNumbers}. */
  public static Operator<Numbers> toNumbers(Operator<Cells<BigDecimal>> input) {
    return Operator.local(
        "result",
        List.of("numbers of cells"),
        List.of(input),
        Support.within(0),
        frame -> NumberCells.numbersOf(frame.scratch(), frame.get(input)));
  }

  /**
   * On each row of the mask, a pure function of some fields, which the name and kind tell apart.
   */
  public static <V> Operator<Cells<V>> fromFields(
      String name,
      Object kind,
      Operator<long[]> mask,
      List<Field> fields,
      Function<List<Datum>, V> body) {
    return new OfFields<>(name, kind, mask, fields, body);
  }

  /** It unpacks its fields' codes at once, which is in vain if none of its rows is wanted. */
  private static final class OfFields<V> extends Operator<Cells<V>> {
    final Operator<long[]> mask;
    private final List<Field> fields;
    private final Function<List<Datum>, V> body;

    OfFields(
        String name,
        Object kind,
        Operator<long[]> mask,
        List<Field> fields,
        Function<List<Datum>, V> body) {
      super(
          Scope.CONSTANT,
          name,
          List.of(kind, FieldReader.forms(fields)),
          FieldReader.inputs(fields, mask));
      this.mask = mask;
      this.fields = fields;
      this.body = body;
    }

    @Override
    public Support support() {
      return Support.within(0);
    }

    @Override
    public Cells<V> evaluate(Frame frame) {
      long[] rows = rows(frame, mask);
      List<FieldReader> readers = FieldReader.all(frame, fields, rows);
      IntFunction<V> ofRow = row -> body.apply(FieldReader.readAll(readers, row));
      return new Cells<>(
          rows,
          readers.size() == 1 ? readers.getFirst().onceEach(rows, ofRow) : ofRow,
          new FieldMembers(frame, fields));
    }
  }

  /** A count from each valid row's object, by a pure function that the name tells apart. */
  public static <V> Operator<Numbers> counts(
      String name, Operator<Cells<V>> input, ToIntFunction<V> body) {
    return counts(name, input, body, (_, _) -> null);
  }

  /** The same. The shortcut gives them all, or null. */
  public static <V> Operator<Numbers> counts(
      String name,
      Operator<Cells<V>> input,
      ToIntFunction<V> body,
      BiFunction<Scratch, Cells<V>, @Nullable Numbers> shortcut) {
    return Operator.local(
        name,
        List.of("counts of cells"),
        List.of(input),
        Support.within(0),
        frame -> {
          Cells<V> cells = frame.get(input);
          if (shortcut.apply(frame.scratch(), cells) instanceof Numbers all) {
            return all;
          }
          return NumberMath.counts(
              frame.scratch(), cells.valid(), row -> body.applyAsInt(cells.values().apply(row)));
        });
  }

  /** A number from each valid row's object, by a pure function that the name tells apart. */
  public static <V> Operator<Numbers> numbers(
      String name, Operator<Cells<V>> input, Function<V, @Nullable BigDecimal> body) {
    return Operator.local(
        name,
        List.of("numbers of cells"),
        List.of(input),
        frame -> {
          Cells<V> cells = frame.get(input);
          return NumberMath.compute(
              frame.scratch(), cells.valid(), row -> body.apply(cells.values().apply(row)));
        });
  }

  /** A string from each valid row's object, and "" elsewhere. */
  public static <V> Operator<Texts> texts(
      String name, Operator<Cells<V>> input, Function<V, String> body) {
    return Operator.local(
        name,
        List.of("texts of cells"),
        List.of(input),
        frame -> {
          Cells<V> cells = frame.get(input);
          IntFunction<byte[]> text =
              row -> {
                V value = cells.get(row);
                return (value == null ? "" : body.apply(value)).getBytes(StandardCharsets.UTF_8);
              };
          return input.scope() == Operator.Scope.CONSTANT
              ? Texts.constant(frame.scratch(), text.apply(0))
              : Texts.computed(frame.scratch(), text);
        });
  }
}
