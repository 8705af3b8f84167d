package io.spinecut.query.lower.value;

import io.spinecut.query.column.Cells;
import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Carried;
import io.spinecut.query.lower.path.Gather;
import io.spinecut.query.lower.path.Gathers;
import io.spinecut.query.lower.path.Matching;
import io.spinecut.query.lower.path.Route;
import io.spinecut.query.operator.item.Combiner;
import io.spinecut.query.operator.item.NumberCombiner;
import io.spinecut.query.physical.Operator;

/**
 * From each row to its pairs, and from each of those to a row that no other of them leads to.
 *
 * @param backward whether it is the way back
 */
record ThroughPairs(Context starts, Route toPairs, Route toRows, Context ends, boolean backward)
    implements Crossing {
  /** From each left row to its matches. */
  static ThroughPairs of(KeyedRows left, KeyedRows right) {
    PairRows pairs = new PairRows(left, right);
    return new ThroughPairs(
        left.rows(), pairs.left.reversed().route(), pairs.right.route(), right.rows(), false);
  }

  /** The same relation, by other ways. */
  ThroughPairs along(Route otherPairs, Route otherRows) {
    return new ThroughPairs(starts, otherPairs, otherRows, ends, false);
  }

  /** To where another leads from these pairs. */
  ThroughPairs then(ThroughPairs next) {
    return new ThroughPairs(starts, toPairs.then(next.toPairs), next.toRows, next.ends, false);
  }

  /** To the rows of a context that a functional route leads to from the targets. */
  ThroughPairs onTo(Route route, Context rows) {
    return new ThroughPairs(starts, toPairs, toRows.then(route), rows, false);
  }

  @Override
  public Context targets() {
    return backward ? starts : ends;
  }

  @Override
  public boolean isFunctional() {
    return false;
  }

  @Override
  public boolean leadsBack() {
    return false;
  }

  @Override
  public Matching reversed() {
    return new ThroughPairs(starts, toPairs, toRows, ends, !backward);
  }

  @Override
  public Amounts total(NumberCombiner kind, Amounts values) {
    return gather(gatherOf(kind), values);
  }

  static Gather<Amounts> gatherOf(NumberCombiner kind) {
    return switch (kind) {
      case SUM -> Gathers.SUM;
      case MIN -> Gathers.MINIMUM;
      case MAX -> Gathers.MAXIMUM;
    };
  }

  @Override
  public <V> Operator<Cells<V>> carry(Combiner<V> combiner, Operator<Cells<V>> values) {
    return gather(new Carried<>(combiner), values);
  }

  private <T> T gather(Gather<T> gather, T values) {
    Route route = toPairs.then(toRows);
    return backward ? route.spread(gather, values) : route.backward(gather, values);
  }
}
