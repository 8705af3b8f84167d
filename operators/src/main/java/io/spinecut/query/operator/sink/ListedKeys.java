package io.spinecut.query.operator.sink;

import io.spinecut.query.group.GroupTable;
import io.spinecut.query.group.KeyList;
import io.spinecut.query.operator.item.Datum;
import io.spinecut.query.physical.Field;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Sink;
import io.spinecut.tree.Slice;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.List;
import java.util.stream.IntStream;

/** The rows of a listing, as a table in which its fields are the keys. */
public final class ListedKeys extends Sink<GroupTable> {
  private final Listing listing;
  private final int keyCount;

  public ListedKeys(Listing listing, int keyCount) {
    super("keys of the first", List.of(), List.of(listing));
    this.listing = listing;
    this.keyCount = keyCount;
  }

  /** On the rows of any scope, whether these are the keys of a listed row. */
  public Operator<long[]> contains(List<Field> values) {
    return Grouping.contains(this, values);
  }

  @Override
  public GroupTable start() {
    return new GroupTable(keyCount, new int[0]);
  }

  @Override
  public GroupTable collect(GroupTable table, Frame frame) {
    var entries = frame.get(listing).whole();
    var _ =
        table.add(
            entries.size(),
            (key, into) -> {
              entries.forEach(entry -> add(entry.values().get(key), into));
              return IntStream.range(0, entries.size()).toArray();
            });
    return table;
  }

  private static void add(Datum key, KeyList into) {
    if (key instanceof Datum.Decimal(BigDecimal number)) {
      into.addNumber(number);
    } else if (key.equals(Datum.Plain.EMPTY)) {
      into.addEmpty();
    } else if (key.equals(Datum.Plain.NAN)) {
      into.addNan();
    } else if (key.equals(Datum.Plain.TRUE) || key.equals(Datum.Plain.FALSE)) {
      into.addBoolean(key.equals(Datum.Plain.TRUE));
    } else {
      into.addString(Slice.of(key.text()));
    }
  }

  @Override
  public void write(GroupTable table, DataOutput out) throws IOException {
    table.write(out);
  }

  @Override
  public GroupTable read(DataInput in) throws IOException {
    GroupTable table = start();
    table.addAll(in);
    return table;
  }
}
