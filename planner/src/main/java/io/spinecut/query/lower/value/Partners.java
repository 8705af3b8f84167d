package io.spinecut.query.lower.value;

import io.spinecut.query.column.Cells;
import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.path.Matching;
import io.spinecut.query.operator.item.Combiner;
import io.spinecut.query.operator.item.NumberCombiner;
import io.spinecut.query.physical.Operator;

/**
 * From each of some rows to the others that share any of its keys. To tell whether any of those has
 * something it may meet one twice, and so it lists no pairs for that.
 */
record Partners(KeyedRows from, KeyedRows to) implements Crossing {
  @Override
  public Context targets() {
    return to.rows();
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
    return new Partners(to, from);
  }

  @Override
  public Mask any(Mask targets) {
    return from.meeting(to.where(targets));
  }

  @Override
  public Amounts total(NumberCombiner kind, Amounts values) {
    return ThroughPairs.of(from, to).total(kind, values);
  }

  @Override
  public <V> Operator<Cells<V>> carry(Combiner<V> combiner, Operator<Cells<V>> values) {
    return ThroughPairs.of(from, to).carry(combiner, values);
  }
}
