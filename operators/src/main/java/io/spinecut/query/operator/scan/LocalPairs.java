package io.spinecut.query.operator.scan;

import static java.util.Objects.requireNonNull;

import io.spinecut.query.column.Cells;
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
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.memory.Heap;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A row for each pair of a row and one of its partners, which lie near it. The pairs are parts of
 * the row, so none leaves its tile.
 */
public final class LocalPairs {
  /** Lists partners. Their values mean nothing. */
  public static final Union<BigDecimal> PARTNERS = new Union<>(NumberCombiner.MAX);

  private static final int MOST_IN_TILE = 1 << 20;
  private static final int BYTES_PER_PAIR = 32;

  private final Operator<Cells<ByPosition<BigDecimal>>> partners;
  private final Parts<Datum> parts;

  public LocalPairs(Operator<Cells<ByPosition<BigDecimal>>> partners) {
    this.partners = partners;
    parts = new Parts<>("pairs", List.of(partners), frame -> split(frame, frame.get(partners)));
  }

  public Parts<Datum> parts() {
    return parts;
  }

  private static Parts.Split<Datum> split(Frame frame, Cells<ByPosition<BigDecimal>> partners) {
    int[] starts = new int[frame.scratch().rows() + 1];
    for (int row = 0; row < starts.length - 1; row++) {
      starts[row + 1] = starts[row];
      if (Bits.get(frame.real(), row) && partners.get(row) instanceof ByPosition<BigDecimal> own) {
        starts[row + 1] += PARTNERS.entries(own).size();
        if (starts[row + 1] > MOST_IN_TILE) {
          throw SpinecutException.invalid("TOO_MANY_PAIRS", "one key has too many pairs");
        }
      }
    }
    Heap.expect((long) BYTES_PER_PAIR * starts[starts.length - 1]);
    return new Parts.Split<>(frame, starts, (_, _) -> Datum.Plain.EMPTY);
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
          return new Cells<>(
              cells.valid(),
              row ->
                  new ByPosition<>(
                      List.of(
                          new Entry<>(Nodes.positionOf(frame, row), cells.values().apply(row)))));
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
    return Operator.local(
        "partner's",
        List.of(union),
        List.of(parts, partners, input),
        frame -> {
          Parts.Split<Datum> split = frame.get(parts);
          var pairs = new Cells.Builder<V>(frame.scratch());
          if (split.size() == 0) {
            return pairs.build();
          }
          Cells<ByPosition<V>> cells = split.owners().get(input);
          Cells<ByPosition<BigDecimal>> all = split.owners().get(partners);
          Scratch rows = split.owners().scratch();
          long[] valid = cells.valid();
          for (int row = rows.next(valid, 0); row >= 0; row = rows.next(valid, row + 1)) {
            if (split.start(row) < split.start(row + 1)) {
              align(
                  PARTNERS.entries(all.values().apply(row)),
                  union.entries(cells.values().apply(row)),
                  split.start(row),
                  pairs);
            }
          }
          return pairs.build();
        });
  }

  private static <V> void align(
      List<Entry<BigDecimal>> partners, List<Entry<V>> values, int start, Cells.Builder<V> pairs) {
    for (int at = 0, next = 0; at < partners.size() && next < values.size(); ) {
      Entry<V> value = values.get(next);
      long position = partners.get(at).position();
      if (value.position() == position) {
        pairs.set(start + at, value.value());
      }
      at += value.position() >= position ? 1 : 0;
      next += value.position() <= position ? 1 : 0;
    }
  }

  /** The inverse: gives each row the values of its pairs, by their partners' positions. */
  public <V> Operator<Cells<ByPosition<V>>> byPartner(Operator<Cells<V>> input) {
    return Operator.of(
        Operator.Scope.DOCUMENT,
        "pairs by partner",
        List.of(),
        List.of(parts, partners, input),
        frame -> {
          Parts.Split<Datum> split = frame.get(parts);
          Cells<ByPosition<BigDecimal>> all = frame.get(partners);
          Cells<V> cells = frame.rowsOf(parts).get(input);
          return Cells.compute(
              frame.scratch(),
              all.valid(),
              row -> {
                List<Entry<V>> entries = new ArrayList<>();
                for (int pair = split.start(row); pair < split.start(row + 1); pair++) {
                  if (cells.get(pair) instanceof V value) {
                    var own = PARTNERS.entries(requireNonNull(all.get(row)));
                    entries.add(new Entry<>(own.get(pair - split.start(row)).position(), value));
                  }
                }
                return entries.isEmpty() ? null : new ByPosition<>(entries);
              });
        });
  }
}
