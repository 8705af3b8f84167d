package io.spinecut.query.lower.value;

import io.spinecut.query.column.Texts;
import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Gathers;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.value.Value.Arranged;
import io.spinecut.query.lower.value.Value.Each;
import io.spinecut.query.operator.order.ItemSet;
import io.spinecut.query.physical.Field;
import io.spinecut.query.physical.Operator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A node's own sequence, {@linkplain SetPlan#BY_KEY gathered by key}. Each item is on a row that
 * only one node leads to, and so can be grouped with that node's rank.
 *
 * @param owners the context of the nodes
 * @param rows the context of their items
 */
public record OwnGroups(Context owners, Each each, Context rows) {
  private static final Atom RANK = Atom.Numeric.of(Amounts.RANK);

  /** Null unless the plan gathers by key, and this sequence's nodes have one owner each. */
  public static @Nullable OwnGroups of(Context owners, Value atoms) {
    return owners.isInDocument()
            && atoms instanceof Each each
            && !each.leadsNowhere()
            && owners.focus().leadsBack(each.over().route())
            && owners.compilation().choosesToGatherByKey()
        ? new OwnGroups(owners, each, owners.enter(each.over()))
        : null;
  }

  /** The same, for a sequence whose nodes give at most one value each. */
  static @Nullable OwnGroups ofSingles(Context owners, Value atoms) {
    return atoms instanceof Each each
            && Singles.isAtMostOne(each.body())
            && !Dates.isDate(ItemTypes.sample(atoms))
        ? of(owners, atoms)
        : null;
  }

  private Atom owner() {
    return (Atom) rows.adopt(RANK, owners.focus());
  }

  private Atom item() {
    return Singles.anyOne(rows, each.body()).here();
  }

  /** The distinct values, ascending: each on the first of its owner's rows that has it. */
  Value distinct() {
    Atom item = item();
    Mask first = InstantKeys.isFirst(rows.where(item.present()), List.of(owner(), item));
    return new Arranged(
        new Each(each.over().along(each.over().route().keep(first)), item),
        Arranged.Kind.SORTED,
        SortKey.then(List.of(SortKey.ascending(item)), rows.naturalOrder()));
  }

  /** The owners that have a value in both of their sequences. */
  Mask meets(OwnGroups other) {
    Atom item = item();
    Groups pairs = new Groups(rows.where(item.present()), List.of(owner(), item));
    Atom sought = other.item();
    Mask found = pairs.contain(other.rows.where(sought.present()), List.of(other.owner(), sought));
    return other.each.over().route().backward(Gathers.ANY, found);
  }

  /**
   * Each owner's union of the sets on its rows, good only to be {@linkplain ItemSets#concatenated
   * concatenated}. That is done where the group is, so a task gets a string for each of its owners.
   */
  public ItemSets joined(ItemSets sets, Operator<Texts> gap) {
    ItemSet.Union union = sets.union();
    Groups groups = new Groups(rows.where(sets.present()), List.of(owner()));
    var joined = union.joined(groups.carry(union, sets.cells()), gap);
    List<Field> key = GroupMembers.fields(owners, List.of(RANK));
    return new ItemSets(
        union,
        GroupMembers.byKey(rows.enter(groups), groups.keys(), union, joined)
            .at(owners.wanted().operator(), key, null));
  }
}
