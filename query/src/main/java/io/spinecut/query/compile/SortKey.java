package io.spinecut.query.compile;

import io.spinecut.query.compile.Atom.Numeric;
import io.spinecut.query.operator.item.Ordering;
import java.util.List;
import java.util.stream.Stream;

/** One key of a table's order. */
record SortKey(Atom value, boolean descending, boolean emptyGreatest) {
  static final SortKey DOCUMENT_ORDER = ascending(Numeric.of(Amounts.RANK));

  SortKey {
    value = Dates.comparable(value);
  }

  static SortKey ascending(Atom value) {
    return new SortKey(value, false, false);
  }

  static List<SortKey> reversed(List<SortKey> keys) {
    return keys.stream()
        .map(key -> new SortKey(key.value, !key.descending, key.emptyGreatest))
        .toList();
  }

  /** The order of one list of keys, with its ties broken by another. */
  static List<SortKey> then(List<SortKey> first, List<SortKey> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }

  /** Keys of a focus around a context, for that context's rows. */
  static List<SortKey> adopted(Context context, List<SortKey> keys, Focus owner) {
    return keys.stream()
        .map(key ->
            new SortKey((Atom) context.adopt(key.value, owner), key.descending, key.emptyGreatest))
        .toList();
  }

  static Ordering ordering(List<SortKey> keys) {
    return new Ordering(keys.stream().map(SortKey::direction).toList());
  }

  Ordering.Direction direction() {
    return new Ordering.Direction(descending, emptyGreatest);
  }
}
