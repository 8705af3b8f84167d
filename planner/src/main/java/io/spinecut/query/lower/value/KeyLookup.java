package io.spinecut.query.lower.value;

import io.spinecut.query.column.Cells;
import io.spinecut.query.group.GroupTable;
import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.path.Matching;
import io.spinecut.query.operator.item.Combiner;
import io.spinecut.query.operator.item.NumberCombiner;
import io.spinecut.query.operator.scan.Carrying;
import io.spinecut.query.operator.sink.JoinTable;
import io.spinecut.query.physical.Operator;
import org.jspecify.annotations.Nullable;

/**
 * From each of some rows to the others that have its key, which has one value. Those are totalled
 * by key and looked up, so no pair is listed.
 */
final class KeyLookup implements Crossing {
  private final KeyedRows from;
  private final KeyedRows to;
  private final JoinTable table;
  private final Operator<GroupTable.Found> found;
  private @Nullable KeyLookup later;
  private @Nullable KeyLookup reversed;

  KeyLookup(KeyedRows from, KeyedRows to) {
    this.from = from;
    this.to = to;
    this.table = to.totalled();
    this.found = table.lookUp(from.rows().wanted().operator(), from.fields());
  }

  KeyedRows from() {
    return from;
  }

  KeyedRows to() {
    return to;
  }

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
    if (reversed == null) {
      reversed = new KeyLookup(to, from);
    }
    return reversed;
  }

  @Override
  public Mask any(Mask targets) {
    return candidates().implies(targets) && !isEmpty()
        ? Mask.of(JoinTable.present(found))
        : Crossing.super.any(targets);
  }

  private boolean isEmpty() {
    return candidates().isNone() || from.rows().wanted().isNone();
  }

  @Override
  public Amounts total(NumberCombiner kind, Amounts values) {
    if (isEmpty() || values.valid().isNone()) {
      return Amounts.NONE;
    }
    if (KeyedRows.total(table, found, kind, values) instanceof Amounts total) {
      return total;
    }
    if (later == null) {
      later = new KeyLookup(from, to);
    }
    return later.total(kind, values);
  }

  @Override
  public <V> Operator<Cells<V>> carry(Combiner<V> combiner, Operator<Cells<V>> values) {
    return GroupMembers.byKey(
            to.rows(), to.atoms(), combiner, Carrying.map("copy", values, combiner::detach))
        .at(from.rows().wanted().operator(), from.fields(), null);
  }
}
