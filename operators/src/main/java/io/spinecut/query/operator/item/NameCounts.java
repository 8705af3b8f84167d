package io.spinecut.query.operator.item;

import io.spinecut.query.column.Cells;
import io.spinecut.query.column.NumberMath;
import io.spinecut.query.column.Numbers;
import io.spinecut.query.column.Texts;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Support;
import io.spinecut.query.wire.Wire;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.List;
import org.pcollections.PMap;
import org.pcollections.TreePMap;

/** Counts how often each name occurs. The totals of neighbouring rows share their structure. */
public enum NameCounts implements Combiner<PMap<String, Long>> {
  SUM;

  public static PMap<String, Long> once(String name) {
    return TreePMap.singleton(name, 1L);
  }

  /** How often each row's own name occurs in its total. Not valid without a total. */
  public static Operator<Numbers> ofOwn(
      Operator<Texts> names, Operator<Cells<PMap<String, Long>>> totals) {
    return Operator.local(
        "count of own name",
        List.of(),
        List.of(totals, names),
        Support.within(0),
        frame -> {
          Cells<PMap<String, Long>> cells = frame.get(totals);
          return NumberMath.compute(
              frame.scratch(),
              cells.valid(),
              row ->
                  BigDecimal.valueOf(
                      cells.values().apply(row).getOrDefault(frame.get(names).get(row), 0L)));
        });
  }

  @Override
  public PMap<String, Long> combine(PMap<String, Long> left, PMap<String, Long> right) {
    if (left.size() < right.size()) {
      return combine(/* left= */ right, /* right= */ left);
    }
    PMap<String, Long> sum = left;
    for (var count : right.entrySet()) {
      sum = sum.plus(count.getKey(), sum.getOrDefault(count.getKey(), 0L) + count.getValue());
    }
    return sum;
  }

  @Override
  public String title() {
    return "counts of names";
  }

  @Override
  public void write(PMap<String, Long> counts, DataOutput out) throws IOException {
    Wire.writeLong(out, counts.size());
    for (var count : counts.entrySet()) {
      Wire.writeString(out, count.getKey());
      Wire.writeLong(out, count.getValue());
    }
  }

  @Override
  public PMap<String, Long> read(DataInput in) throws IOException {
    PMap<String, Long> counts = TreePMap.<String, Long>empty();
    for (int left = Wire.readInt(in); left > 0; left--) {
      counts = counts.plus(Wire.readString(in), Wire.readLong(in));
    }
    return counts;
  }
}
