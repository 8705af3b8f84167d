package io.spinecut.query.lower.value;

import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Route;
import io.spinecut.query.lower.value.Atom.Numeric;
import io.spinecut.query.operator.item.Ordering;
import java.util.List;
import java.util.stream.Stream;

/** One key of a table's order. */
public record SortKey(Atom value, boolean descending, boolean emptyGreatest) {
  public static final SortKey DOCUMENT_ORDER = ascending(Numeric.of(Amounts.RANK));

  public SortKey {
    value = Dates.comparable(value);
  }

  public static SortKey ascending(Atom value) {
    return new SortKey(value, false, false);
  }

  public static List<SortKey> reversed(List<SortKey> keys) {
    return keys.stream()
        .map(key -> new SortKey(key.value, !key.descending, key.emptyGreatest))
        .toList();
  }

  /** The order of one list of keys, with its ties broken by another. */
  public static List<SortKey> then(List<SortKey> first, List<SortKey> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }

  /** Keys of a focus around a context, for that context's rows. */
  public static List<SortKey> adopted(Context context, List<SortKey> keys, Focus owner) {
    return keys.stream()
        .map(key ->
            new SortKey((Atom) context.adopt(key.value, owner), key.descending, key.emptyGreatest))
        .toList();
  }

  public static Ordering ordering(List<SortKey> keys) {
    return new Ordering(keys.stream().map(SortKey::direction).toList());
  }

  Ordering.Direction direction() {
    return new Ordering.Direction(descending, emptyGreatest);
  }

  /** The key of a functional route's target, for the row where the route starts. */
  SortKey via(Route route) {
    return new SortKey(value.via(route), descending, emptyGreatest);
  }
}
