package io.spinecut.query.lower.value;

import io.spinecut.query.column.Cells;
import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.operator.order.ItemSet;
import io.spinecut.query.operator.order.ValueSet;
import io.spinecut.query.operator.scan.Carrying;
import io.spinecut.query.operator.sink.SetSizes;
import io.spinecut.query.physical.Operator;

/** The distinct values of each row's own sequence, where their order doesn't matter. */
record ValueSets(Operator<Cells<ValueSet>> cells) {
  static ValueSets of(Context context, Value atoms) {
    return new ValueSets(
        ItemSets.gather(context, atoms, ValueSet.Union.UNION, ValueSet::singletons));
  }

  /** The same, where gathering the values of rows that aren't wanted would cost much. */
  static ValueSets ofWanted(Context context, Value atoms) {
    return new ValueSets(
            ItemSets.gather(
                context,
                atoms,
                ValueSet.Union.UNION,
                (inner, _) -> inner.wanted(),
                ValueSet::singletons))
        .where(context.wanted());
  }

  ValueSets where(Mask rows) {
    return new ValueSets(Carrying.where(rows.operator(), cells));
  }

  /** The sizes of those sets that needn't be made for it. None of them is too large. */
  Amounts sizeWithinTile() {
    return Amounts.of(SetSizes.of(cells));
  }

  Mask present() {
    return Mask.of(Carrying.valid(cells));
  }

  /** Fails the query on the live rows whose set is past the limits. */
  ValueSets checked(Context context, String use, String advice) {
    ItemSets.refuse(context, tooLarge().operator(), ItemSet.MAX_ITEMS, use, advice);
    return this;
  }

  Mask tooLarge() {
    return Mask.of(ValueSet.areTooLarge(cells));
  }

  Amounts size() {
    return Amounts.of(ValueSet.sizes(cells)).orZero();
  }

  Mask meets(ValueSets other) {
    return Mask.of(ValueSet.meet(cells, other.cells));
  }
}
