package io.spinecut.query.lower.value;

import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.operator.item.FieldReader;
import io.spinecut.query.operator.item.NumberCombiner;
import io.spinecut.query.operator.sink.ClassPositions;
import io.spinecut.query.operator.sink.JoinKey;
import io.spinecut.query.operator.sink.JoinTable;
import io.spinecut.query.physical.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Numbers rows within classes, such as the members of each group. */
public final class Ordinal {
  private Ordinal() {}

  /** Each wanted row's position among those with its keys. Rows that tie are in natural order. */
  public static Amounts of(Context rows, List<Atom> given, List<SortKey> order, boolean fromLast) {
    List<Atom> keys = orOneClass(given);
    if (rows.wanted().isNone()) {
      return Amounts.NONE;
    }
    List<SortKey> whole = new ArrayList<>(order);
    List<Integer> identity = new ArrayList<>();
    for (SortKey key : rows.naturalOrder()) {
      if (!whole.contains(key)) {
        whole.add(key);
      }
      identity.add(keys.size() + whole.indexOf(key));
    }
    List<Field> classes = GroupMembers.fields(rows, keys);
    List<Field> sorting = GroupMembers.fields(rows, whole.stream().map(SortKey::value).toList());
    List<Field> all = Stream.concat(classes.stream(), sorting.stream()).toList();
    int number = rows.compilation().sharedTable(List.of(keys.size(), FieldReader.forms(all)));
    var mask = rows.wanted().operator();
    var positions =
        new ClassPositions(
            new JoinTable(number, mask, new JoinKey.Single(classes), sorting),
            SortKey.ordering(fromLast ? SortKey.reversed(whole) : whole),
            List.copyOf(identity));
    return Amounts.of(positions.at(mask, identity.stream().map(all::get).toList()));
  }

  /** A table needs a key, so without any all rows get the same. */
  static List<Atom> orOneClass(List<Atom> keys) {
    return keys.isEmpty() ? List.of(Atom.Numeric.of(Amounts.ZERO)) : keys;
  }

  /** Of the wanted rows with the same keys, the first. */
  static Mask isFirst(Context rows, List<Atom> keys) {
    return rows.isInDocument()
        ? new Groups(rows, keys).onMembers(NumberCombiner.MIN, Amounts.RANK).equalTo(Amounts.RANK)
        : of(rows, keys, List.of(), false).equalTo(Amounts.ONE);
  }
}
