package io.spinecut.query.lower.value;

import io.spinecut.query.column.Cells;
import io.spinecut.query.column.Texts;
import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.path.Matching;
import io.spinecut.query.operator.item.Combiner;
import io.spinecut.query.operator.item.NumberCombiner;
import io.spinecut.query.physical.Operator;

/**
 * From each numbered row to the one at another position in its class. Numbers come with the sort,
 * and anything else by looking that position up.
 */
record Neighbours(Ordinal ordinal, Ordinal.End position, Mask starts, KeyLookup byPosition)
    implements Crossing {
  @Override
  public Amounts total(NumberCombiner kind, Amounts values) {
    return ordinal
        .total(NumberCombiner.MAX, values.where(candidates()), position, position)
        .where(starts);
  }

  @Override
  public Context targets() {
    return byPosition.targets();
  }

  @Override
  public boolean isFunctional() {
    return true;
  }

  @Override
  public boolean leadsBack() {
    return false;
  }

  @Override
  public Matching reversed() {
    return byPosition.reversed();
  }

  @Override
  public Operator<Texts> text(Mask targets, Operator<Texts> text) {
    return byPosition.text(targets, text);
  }

  @Override
  public <V> Operator<Cells<V>> carry(Combiner<V> combiner, Operator<Cells<V>> values) {
    return byPosition.carry(combiner, values);
  }
}
