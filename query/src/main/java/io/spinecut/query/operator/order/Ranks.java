package io.spinecut.query.operator.order;

import io.spinecut.query.column.Cells;
import io.spinecut.query.operator.item.Combiner;
import io.spinecut.query.operator.item.Datum;
import io.spinecut.query.operator.item.FieldReader;
import io.spinecut.query.operator.item.Ordering;
import io.spinecut.query.operator.scan.Carrying;
import io.spinecut.query.plan.Field;
import io.spinecut.query.plan.Operator;
import io.spinecut.query.plan.Wire;
import io.spinecut.tree.memory.Heap;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Positions {@code low} to {@code high} among the targets of any path, in an order of keys in which
 * no two nodes tie. The first few targets of a path are a total like any other, whichever way the
 * path reaches them.
 *
 * @param high is {@link Integer#MAX_VALUE} for all the rest, and then {@code low} is more than 1
 */
public record Ranks(Ordering order, int width, int low, int high) {
  private static final int BYTES_PER_NODE = 8;

  /** A node's keys, and the value that it has, if any. */
  record Placed<V>(List<Datum> keys, @Nullable V value) {}

  /** The first few of some nodes, and if the range has no end, the total of the others. */
  public record Front<V>(List<Placed<V>> first, @Nullable V rest) {}

  boolean isBounded() {
    return high != Integer.MAX_VALUE;
  }

  /** On each row of the mask, the front of just that node, whether or not it has an object. */
  public <V> Operator<Cells<Front<V>>> singletons(
      Operator<long[]> mask, List<Field> keys, Operator<Cells<V>> input) {

    return Operator.local(
        "candidates",
        FieldReader.forms(keys),
        FieldReader.inputs(keys, mask, input),
        frame -> {
          Cells<V> cells = frame.get(input);
          long[] rows = Carrying.rows(frame, mask);
          List<FieldReader> readers = FieldReader.all(frame, keys, rows);
          return new Cells<>(
              rows,
              row ->
                  new Front<>(
                      List.of(new Placed<>(FieldReader.readAll(readers, row), cells.get(row))),
                      null));
        });
  }

  public <V> Combiner<Front<V>> fronts(Combiner<V> values) {
    return new Fronts<>(this, values);
  }

  /** Each row's total over the nodes at these positions. */
  public <V> Operator<Cells<V>> total(Combiner<V> values, Operator<Cells<Front<V>>> fronts) {
    return Operator.local(
        "result",
        List.of(this, values),
        List.of(fronts),
        frame -> {
          Cells<Front<V>> cells = frame.get(fronts);
          return Cells.<V>compute(
              frame.scratch(),
              cells.valid(),
              row -> {
                Front<V> front = cells.values().apply(row);
                V total = front.rest;
                for (int at = low - 1; at < front.first.size(); at++) {
                  total = values.merge(total, front.first.get(at).value);
                }
                return total;
              });
        });
  }

  private record Fronts<V>(Ranks ranks, Combiner<V> values) implements Combiner<Front<V>> {
    private int kept() {
      return ranks.isBounded() ? ranks.high : ranks.low - 1;
    }

    @Override
    public Front<V> combine(Front<V> left, Front<V> right) {
      if (precedes(left, right)) {
        return inTurn(left, right);
      }
      if (precedes(right, left)) {
        return inTurn(right, left);
      }
      List<Placed<V>> first =
          new ArrayList<>(Math.min(kept(), left.first.size() + right.first.size()));
      V rest = values.merge(left.rest, right.rest);
      for (int i = 0, j = 0; i < left.first.size() || j < right.first.size(); ) {
        int sign =
            i == left.first.size()
                ? 1
                : j == right.first.size()
                    ? -1
                    : ranks.order.compare(left.first.get(i).keys, right.first.get(j).keys);
        Placed<V> next = sign <= 0 ? left.first.get(i) : right.first.get(j);
        i += sign <= 0 ? 1 : 0;
        j += sign >= 0 ? 1 : 0;
        if (first.size() < kept()) {
          first.add(next);
        } else if (!ranks.isBounded()) {
          rest = values.merge(rest, next.value);
        }
      }
      Heap.expect((long) BYTES_PER_NODE * first.size());
      return new Front<>(first, rest);
    }

    @Override
    public boolean isIdempotent() {
      return ranks.isBounded();
    }

    private boolean precedes(Front<V> one, Front<V> other) {
      return ranks.order.compare(one.first.getLast().keys, other.first.getFirst().keys) < 0;
    }

    private Front<V> inTurn(Front<V> front, Front<V> back) {
      if (ranks.isBounded() && front.first.size() == kept()) {
        return front;
      }
      int size = Math.min(kept(), front.first.size() + back.first.size());
      V rest = values.merge(front.rest, back.rest);
      for (int at = size - front.first.size(); !ranks.isBounded() && at < back.first.size(); at++) {
        rest = values.merge(rest, back.first.get(at).value);
      }
      return new Front<>(
          size == front.first.size() ? front.first : Prepended.of(front.first, back.first, size),
          rest);
    }

    @Override
    public Front<V> detach(Front<V> front) {
      return new Front<>(
          front.first.stream().map(it -> new Placed<>(it.keys, detached(it.value))).toList(),
          detached(front.rest));
    }

    private @Nullable V detached(@Nullable V value) {
      return value == null ? null : values.detach(value);
    }

    @Override
    public String title() {
      return "first " + kept() + " by " + ranks.order;
    }

    @Override
    public void write(Front<V> front, DataOutput out) throws IOException {
      Wire.writeLong(out, front.first.size());
      for (Placed<V> placed : front.first) {
        Datum.writeAll(placed.keys, out);
        values.writeOptional(placed.value, out);
      }
      values.writeOptional(front.rest, out);
    }

    @Override
    public Front<V> read(DataInput in) throws IOException {
      List<Placed<V>> first = new ArrayList<>();
      for (int left = Wire.readInt(in); left > 0; left--) {
        first.add(new Placed<>(Datum.readAll(ranks.width, in), values.readOptional(in)));
      }
      return new Front<>(first, values.readOptional(in));
    }
  }
}
