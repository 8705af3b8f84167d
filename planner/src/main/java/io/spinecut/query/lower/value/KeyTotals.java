package io.spinecut.query.lower.value;

import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Gathers;
import io.spinecut.query.lower.path.Link;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.path.Matching;
import io.spinecut.query.lower.path.Route;
import io.spinecut.query.operator.item.NumberCombiner;
import io.spinecut.query.operator.sink.JoinTable;
import io.spinecut.query.operator.sink.Pairs;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Sums over a join's pairs that list none. Each side is totalled by key, and the two totals of a
 * key are multiplied where they meet.
 */
public final class KeyTotals {
  /** The pairs that meet in one of the {@linkplain CaseLookups cases}. */
  private record Case(JoinTable left, JoinTable right, Pairs keys) {
    Amounts total(boolean isLeft, Amounts values) {
      return Objects.requireNonNull(
          KeyedRows.total(isLeft ? left : right, keys.side(isLeft), NumberCombiner.SUM, values));
    }
  }

  private final List<Case> cases = new ArrayList<>();

  private KeyTotals() {}

  /** For the pairs of some rows and some of their matches. Null if a key has several values. */
  public static @Nullable KeyTotals of(Value.Nodes matches, Mask starts, Mask targets) {
    Route route = matches.route();
    int at = route.functionalPrefix();
    if (!(route.links().get(at) instanceof Link.Joined(Matching matching))) {
      return null;
    }
    KeyTotals totals = new KeyTotals();
    for (Matching each : matching instanceof CaseLookups all ? all.cases() : List.of(matching)) {
      if (!(each instanceof KeyLookup join)) {
        return null;
      }
      JoinTable left = join.from().where(route.upTo(at).exists().and(starts)).totalled();
      JoinTable right = join.to().where(route.from(at + 1).exists().and(targets)).totalled();
      totals.cases.add(new Case(left, right, new Pairs(left, right)));
    }
    return totals;
  }

  /** The sum of a number of the left row times one of the right. */
  public Amounts sum(Amounts own, Amounts other) {
    return cases.stream()
        .map(it -> Gathers.SUM.whole(it.total(true, own).times(it.total(false, other))).orZero())
        .reduce(Amounts::plus)
        .orElseThrow();
  }
}
