package io.spinecut.query.lower.value;

import io.spinecut.query.column.Cells;
import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Carried;
import io.spinecut.query.lower.path.Gather;
import io.spinecut.query.lower.path.Matching;
import io.spinecut.query.operator.item.Combiner;
import io.spinecut.query.operator.item.NumberCombiner;
import io.spinecut.query.physical.Operator;
import java.util.List;

/**
 * From each row to its matches by a key of one value, whose types meet in several ways: {@code "1"}
 * equals {@code 1.0} as a number, and {@code "1"} as a string. A pair meets in only one case, so a
 * total is that of each case's look-up, and lists no pair.
 *
 * @param listed the same relation, for uses that need the pairs
 */
record CaseLookups(List<? extends Matching> cases, ThroughPairs listed) implements Crossing {
  @Override
  public Context targets() {
    return listed.targets();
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
    return new CaseLookups(
        cases.stream().map(Matching::reversed).toList(), (ThroughPairs) listed.reversed());
  }

  @Override
  public Amounts total(NumberCombiner kind, Amounts values) {
    return gather(ThroughPairs.gatherOf(kind), values);
  }

  @Override
  public <V> Operator<Cells<V>> carry(Combiner<V> combiner, Operator<Cells<V>> values) {
    return gather(new Carried<>(combiner), values);
  }

  private <T> T gather(Gather<T> gather, T values) {
    return cases.stream()
        .map(it -> it.route().backward(gather, values))
        .reduce(gather::join)
        .orElseThrow();
  }
}
