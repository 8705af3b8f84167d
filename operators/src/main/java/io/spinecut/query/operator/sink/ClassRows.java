package io.spinecut.query.operator.sink;

import io.spinecut.query.column.Numbers;
import io.spinecut.query.exchange.Partitioned;
import io.spinecut.query.group.GroupTable;
import io.spinecut.query.operator.item.FieldReader;
import io.spinecut.query.physical.Field;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Support;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Rows with some keys and numbers each, partitioned by their class, which is the first keys. */
public final class ClassRows extends Partitioned {
  private final Operator<long[]> mask;
  private final int width;
  private final List<Field> keys;
  private final List<Operator<Numbers>> numbers = new ArrayList<>();

  /** There are more keys than the width, which is how many give the class. */
  public ClassRows(Operator<long[]> mask, int width, List<Field> keys) {
    super("rows by class", List.of(width, FieldReader.forms(keys)), FieldReader.inputs(keys, mask));
    this.mask = mask;
    this.width = width;
    this.keys = keys;
  }

  int width() {
    return width;
  }

  public List<Operator<Numbers>> numbers() {
    return List.copyOf(numbers);
  }

  /** Takes on a column that doesn't depend on this table, and returns its place. */
  public int add(Operator<Numbers> column) {
    alsoCollect(numbers.size(), column);
    numbers.add(column);
    return numbers.size() - 1;
  }

  /** On each of these rows, the group that has its keys in another table. */
  public Operator<GroupTable.Found> lookUp(Partitioned table) {
    return lookUp(table, IntStream.range(0, keys.size()).boxed().toList());
  }

  /** The same for a table that has only some of the keys. */
  Operator<GroupTable.Found> lookUp(Partitioned table, List<Integer> chosen) {
    List<Field> fields = chosen.stream().map(keys::get).toList();
    return Operator.local(
        "window of row",
        FieldReader.forms(fields),
        FieldReader.inputs(fields, mask, table),
        Support.within(0),
        frame ->
            new RowKeys(frame, fields, frame.among(frame.real(), mask)).foundIn(frame.get(table)));
  }

  /** One total of the group that each row has found. */
  public static Operator<Numbers> total(Operator<GroupTable.Found> found, int total) {
    return Operator.local(
        "total of window",
        List.of(total),
        List.of(found),
        Support.within(0),
        frame -> {
          GroupTable.Found own = frame.get(found);
          return own.table().totals(total).column(frame.scratch(), own.groups());
        });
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
