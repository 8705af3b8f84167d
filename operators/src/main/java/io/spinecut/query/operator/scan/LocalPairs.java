package io.spinecut.query.operator.scan;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.spinecut.query.column.Cells;
import io.spinecut.query.column.Narrow;
import io.spinecut.query.column.NumberMath;
import io.spinecut.query.column.Numbers;
import io.spinecut.query.column.Texts;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.operator.item.Datum;
import io.spinecut.query.operator.item.NumberCombiner;
import io.spinecut.query.operator.scalar.Nodes;
import io.spinecut.query.operator.scan.ByPosition.Entry;
import io.spinecut.query.operator.scan.ByPosition.Union;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Parts;
import io.spinecut.query.physical.Support;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * A row for each pair of a row and one of its partners, which lie near it. The pairs are parts of
 * the row, so none leaves its tile.
 */
public final class LocalPairs {
  /** For a number of each partner, and to list the partners. */
  public static final Union<BigDecimal> NUMBERS = new Union<>(NumberCombiner.MAX);

  public static final Union<byte[]> STRINGS = new Union<>(AsBytes.BYTES);

  private static final byte[] EMPTY = {};

  private final Parts<Datum> parts;

  public LocalPairs(Operator<Cells<ByPosition<BigDecimal>>> partners) {
    parts =
        new Parts<>(
            "pairs", List.of(partners), frame -> new Families(frame, frame.get(partners)).split());
  }

  public Parts<Datum> parts() {
    return parts;
  }

  /** Each node's own value, to be totalled by a {@link Union}. */
  public static <V> Operator<Cells<ByPosition<V>>> positioned(Operator<Cells<V>> values) {
    return Operator.local(
        "with position",
        List.of(),
        List.of(values, Nodes.POSITION),
        Support.within(0),
        frame -> {
          Cells<V> cells = frame.get(values);
          Narrow positions = (Narrow) frame.get(Nodes.POSITION);
          return new Cells<>(
              cells.valid(),
              row -> new Entry<>(positions.unscaled(row), cells.values().apply(row)));
        });
  }

  /** The inverse: each node's own among the values that it has been handed. */
  public static <V> Operator<Cells<V>> own(Union<V> union, Operator<Cells<ByPosition<V>>> handed) {
    return Operator.local(
        "at position",
        List.of(union),
        List.of(handed, Nodes.POSITION),
        Support.within(0),
        frame -> {
          Cells<ByPosition<V>> cells = frame.get(handed);
          return Cells.compute(
              frame.scratch(),
              frame.scratch().and(cells.valid(), frame.real()),
              row -> find(union.entries(cells.values().apply(row)), Nodes.positionOf(frame, row)));
        });
  }

  private static <V> @Nullable V find(List<Entry<V>> entries, long position) {
    for (int low = 0, high = entries.size() - 1; low <= high; ) {
      int middle = (low + high) >>> 1;
      Entry<V> entry = entries.get(middle);
      if (entry.position() == position) {
        return entry.value();
      }
      low = entry.position() < position ? middle + 1 : low;
      high = entry.position() < position ? high : middle - 1;
    }
    return null;
  }

  /** Gives each pair its partner's value, from those that its row has of all its partners. */
  public <V> Operator<Cells<V>> ofPartner(Union<V> union, Operator<Cells<ByPosition<V>>> input) {
    return onPairs(
        "partner's",
        input,
        (frame, families) -> {
          List<@Nullable V> values = families.bySlot(union, input);
          int[] slots = families.slots();
          return new Cells<>(
              families.having(frame, values), pair -> requireNonNull(values.get(slots[pair])));
        });
  }

  /** The same, with no object for each pair. */
  public Operator<Numbers> numbersOfPartner(Operator<Cells<ByPosition<BigDecimal>>> input) {
    return onPairs(
        "partner's number",
        input,
        (frame, families) -> {
          List<@Nullable BigDecimal> values = families.bySlot(NUMBERS, input);
          int[] slots = families.slots();
          Scratch scratch = frame.scratch();
          long[] valid = families.having(frame, values);
          Numbers gathered =
              NumberMath.gather(Numbers.none(scratch), values, valid, pair -> ~slots[pair]);
          return gathered != null
              ? gathered
              : NumberMath.compute(scratch, valid, pair -> values.get(slots[pair]));
        });
  }

  /** The same for strings, with "" where there is none. */
  public Operator<Texts> textsOfPartner(Operator<Cells<ByPosition<byte[]>>> input) {
    return onPairs(
        "partner's string",
        input,
        (frame, families) -> {
          List<byte @Nullable []> values = families.bySlot(STRINGS, input);
          int[] slots = families.slots();
          return Texts.computed(
              frame.scratch(), pair -> requireNonNullElse(values.get(slots[pair]), EMPTY));
        });
  }

  /** Gives each pair the string of the row that it is a part of, which is read only once. */
  public Operator<Texts> textsOfStart(Operator<Cells<byte[]>> input) {
    return onPairs(
        "owner's string",
        input,
        (frame, families) -> {
          Parts.Split<Datum> split = frame.get(parts);
          byte[][] known = families.once(input, () -> new byte[split.size()][]);
          return Texts.computed(
              frame.scratch(),
              pair -> {
                int row = split.owner(pair);
                int first = split.start(row);
                if (known[first] == null) {
                  known[first] = requireNonNullElse(split.owners().get(input).get(row), EMPTY);
                }
                return known[first];
              });
        });
  }

  private <C> Operator<C> onPairs(
      String name, Operator<?> input, BiFunction<Frame, Families, C> body) {
    return Operator.local(
        name,
        List.of(),
        List.of(parts, input),
        frame -> body.apply(frame, (Families) frame.get(parts).values()));
  }

  /** The inverse: gives each row the values of its pairs, by their partners' positions. */
  public <V> Operator<Cells<ByPosition<V>>> byPartner(Operator<Cells<V>> input) {
    return Operator.of(
        Operator.Scope.DOCUMENT,
        "pairs by partner",
        List.of(),
        List.of(parts, input),
        frame -> {
          Parts.Split<Datum> split = frame.get(parts);
          var families = (Families) split.values();
          Cells<V> cells = frame.rowsOf(parts).get(input);
          return Cells.compute(
              frame.scratch(),
              frame.real(),
              row -> {
                List<Entry<V>> entries = new ArrayList<>();
                for (int pair = split.start(row); pair < split.start(row + 1); pair++) {
                  if (cells.get(pair) instanceof V value) {
                    entries.add(new Entry<>(families.positionOf(pair), value));
                  }
                }
                return entries.isEmpty() ? null : new ByPosition.Sorted<>(entries);
              });
        });
  }
}
