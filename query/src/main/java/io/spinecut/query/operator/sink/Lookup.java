package io.spinecut.query.operator.sink;

import io.spinecut.query.column.Cells;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.operator.item.Combiner;
import io.spinecut.query.operator.item.Datum;
import io.spinecut.query.operator.item.FieldReader;
import io.spinecut.query.operator.scan.Carrying;
import io.spinecut.query.plan.Field;
import io.spinecut.query.plan.Frame;
import io.spinecut.query.plan.Operator;
import io.spinecut.query.plan.Sink;
import io.spinecut.query.plan.Support;
import io.spinecut.query.plan.Wire;
import io.spinecut.tree.memory.Heap;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Totals objects by key, for other rows to look up. It takes values between the rows of groups and
 * those of their members, in either direction.
 */
public final class Lookup<V> extends Sink<Map<List<Datum>, V>> {
  private final Combiner<V> combiner;
  private final List<Field> keys;
  private final Operator<Cells<V>> input;

  public Lookup(Combiner<V> combiner, List<Field> keys, Operator<Cells<V>> input) {
    super(
        combiner.title() + " by key",
        List.of(combiner, FieldReader.forms(keys)),
        with(keys, input));
    this.combiner = combiner;
    this.keys = keys;
    this.input = input;
  }

  private static List<Operator<?>> with(List<Field> fields, Operator<?>... more) {
    List<Operator<?>> inputs = new ArrayList<>(FieldReader.inputs(fields));
    inputs.addAll(List.of(more));
    return inputs;
  }

  /** On each row of a mask, the total for the keys that the fields give there. */
  public Operator<Cells<V>> at(Operator<long[]> mask, List<Field> fields) {
    return Operator.local(
        "look up",
        FieldReader.forms(fields),
        with(fields, mask, this),
        frame -> {
          Map<List<Datum>, V> totals = frame.get(this);
          long[] rows = Carrying.rows(frame, mask);
          List<FieldReader> readers = FieldReader.all(frame, fields, rows);
          return Cells.<V>compute(
              frame.scratch(), rows, row -> totals.get(FieldReader.readAll(readers, row)));
        });
  }

  @Override
  public Support support() {
    return Support.within(inputs().size() - 1);
  }

  @Override
  public Map<List<Datum>, V> start() {
    return new HashMap<>();
  }

  @Override
  public Map<List<Datum>, V> collect(Map<List<Datum>, V> totals, Frame frame) {
    Scratch scratch = frame.scratch();
    Cells<V> cells = frame.get(input);
    long[] rows = scratch.and(cells.valid(), frame.real());
    List<FieldReader> readers = FieldReader.all(frame, keys, rows);
    for (int row = scratch.next(rows, 0); row >= 0; row = scratch.next(rows, row + 1)) {
      add(totals, FieldReader.readAll(readers, row), cells.values().apply(row));
    }
    return totals;
  }

  private void add(Map<List<Datum>, V> totals, List<Datum> key, V value) {
    int before = totals.size();
    totals.merge(key, value, combiner::combine);
    if (totals.size() > before) {
      key.forEach(datum -> Heap.expect(datum.footprint()));
    }
  }

  @Override
  public Map<List<Datum>, V> merge(Map<List<Datum>, V> totals, Map<List<Datum>, V> other) {
    other.forEach((key, value) -> add(totals, key, value));
    return totals;
  }

  @Override
  public void write(Map<List<Datum>, V> totals, DataOutput out) throws IOException {
    Wire.writeLong(out, totals.size());
    for (var total : totals.entrySet()) {
      Datum.writeAll(total.getKey(), out);
      combiner.write(total.getValue(), out);
    }
  }

  @Override
  public Map<List<Datum>, V> read(DataInput in) throws IOException {
    Map<List<Datum>, V> totals = start();
    for (int left = Wire.readInt(in); left > 0; left--) {
      add(totals, Datum.readAll(keys.size(), in), combiner.read(in));
    }
    return totals;
  }
}
