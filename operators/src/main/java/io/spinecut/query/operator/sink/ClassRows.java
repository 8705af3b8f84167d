package io.spinecut.query.operator.sink;

import io.spinecut.query.column.Numbers;
import io.spinecut.query.exchange.Partitioned;
import io.spinecut.query.group.GroupTable;
import io.spinecut.query.operator.item.FieldReader;
import io.spinecut.query.physical.Field;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Support;
import java.util.List;

/** Rows with some keys and numbers each, partitioned by their class, which is the first keys. */
public final class ClassRows extends Partitioned {
  private final Operator<long[]> mask;
  private final int width;
  private final List<Field> keys;
  private final List<Operator<Numbers>> numbers;

  /** There are more keys than the width, which is how many give the class. */
  public ClassRows(
      Operator<long[]> mask, int width, List<Field> keys, List<Operator<Numbers>> numbers) {
    super("rows by class", List.of(width, FieldReader.forms(keys)), inputs(mask, keys, numbers));
    this.mask = mask;
    this.width = width;
    this.keys = keys;
    this.numbers = numbers;
  }

  private static List<Operator<?>> inputs(
      Operator<long[]> mask, List<Field> keys, List<Operator<Numbers>> numbers) {
    List<Operator<?>> inputs = FieldReader.inputs(keys, mask);
    inputs.addAll(numbers);
    return inputs;
  }

  int width() {
    return width;
  }

  /** On each of these rows, a total of the group that has its keys in another table. */
  public Operator<Numbers> totalIn(Partitioned table, int total) {
    return Operator.local(
        "total of window",
        List.of(total, FieldReader.forms(keys)),
        FieldReader.inputs(keys, mask, table),
        Support.within(0),
        frame ->
            new RowKeys(frame, keys, frame.among(frame.real(), mask))
                .totalsIn(frame.get(table), total));
  }

  @Override
  public boolean hasRows() {
    return true;
  }

  @Override
  public boolean takesAnyOrder() {
    return true;
  }

  @Override
  public int bucketKeys(GroupTable table) {
    return width;
  }

  @Override
  public Support support() {
    return Support.within(0);
  }

  @Override
  public GroupTable start() {
    return GroupTable.ofRows(keys.size(), this::seldomRepeats, new int[numbers.size()]);
  }

  private boolean seldomRepeats(int key) {
    return key >= width
        && keys.get(key).cases().stream().allMatch(Field.NumberCase.class::isInstance);
  }

  @Override
  public GroupTable collect(GroupTable table, Frame frame) {
    long[] rows = frame.among(frame.real(), mask);
    if (frame.scratch().isEmpty(rows)) {
      return table;
    }
    RowKeys own = new RowKeys(frame, keys, rows);
    int[] groups = table.add(own.count(), own);
    for (int at = 0; at < numbers.size(); at++) {
      if (!frame.isRuledOut(numbers.get(at))) {
        table
            .totals(at)
            .add(frame.get(numbers.get(at)).where(rows), own.rows(), groups, own.count());
      }
    }
    return table;
  }
}
