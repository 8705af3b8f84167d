package io.spinecut.query.lower.value;

import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Gathers;
import io.spinecut.query.lower.path.Link;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.path.Route;
import io.spinecut.query.operator.item.NumberCombiner;
import io.spinecut.query.operator.sink.JoinTable;
import io.spinecut.query.operator.sink.Pairs;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Sums over a join's pairs that list none. Each side is totalled by key, and the two totals of a
 * key are multiplied where they meet.
 */
public final class KeyTotals {
  private final JoinTable left;
  private final JoinTable right;
  private final Pairs keys;

  private KeyTotals(KeyedRows lefts, KeyedRows rights) {
    left = lefts.totalled();
    right = rights.totalled();
    keys = new Pairs(left, right);
  }

  /** For the pairs of some rows and some of their matches. Null if a key has several values. */
  public static @Nullable KeyTotals of(Value.Nodes matches, Mask starts, Mask targets) {
    Route route = matches.route();
    int at = route.functionalPrefix();
    return route.links().get(at) instanceof Link.Joined(KeyLookup join)
        ? new KeyTotals(
            join.from().where(route.upTo(at).exists().and(starts)),
            join.to().where(route.from(at + 1).exists().and(targets)))
        : null;
  }

  /** The sum of a number of the left row times one of the right. */
  public Amounts sum(Amounts own, Amounts other) {
    return whole(total(left, true, own).times(total(right, false, other)));
  }

  /** How many left rows have a match. */
  public Amounts matched() {
    return whole(total(left, true, Amounts.ONE));
  }

  private Amounts total(JoinTable side, boolean isLeft, Amounts values) {
    return Objects.requireNonNull(
        KeyedRows.total(side, keys.side(isLeft), NumberCombiner.SUM, values));
  }

  private static Amounts whole(Amounts byKey) {
    return Gathers.SUM.whole(byKey).orZero();
  }
}
