package io.spinecut.query.lower.value;

import io.spinecut.query.kernel.Relation;
import io.spinecut.query.logical.Refusal;
import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.path.Route;
import io.spinecut.query.lower.value.Value.Arranged;
import io.spinecut.query.lower.value.Value.Each;
import io.spinecut.query.lower.value.Value.Items;
import io.spinecut.query.lower.value.Value.Members;
import io.spinecut.query.lower.value.Value.Nodes;
import io.spinecut.query.lower.value.Value.Parted;
import io.spinecut.query.lower.value.Value.Row;
import io.spinecut.query.lower.value.Value.Table;
import io.spinecut.query.operator.item.Ordering;
import io.spinecut.query.operator.order.ItemSet;
import io.spinecut.query.operator.sink.Grouping;
import io.spinecut.query.physical.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** {@code distinct-values}: groups for a document-wide sequence, and a set for each row's own. */
public final class DistinctValues {
  private static final String ADVICE =
      "count them below nodes of which none is inside another, such as /a/b or outermost(//b), or"
          + " go through the nodes and use 'group by'";

  private DistinctValues() {}

  /** Rows that between them have every atom of a constant sequence, in any order, at least once. */
  static List<Tables.Flat> distinctRows(Context context, Value atoms) {
    return switch (atoms) {
      case Atom atom -> List.of(new Tables.Flat(context.where(atom.present()), List.of(), atom));
      case Each(Nodes over, Value body) -> distinctRows(context.reach(over), body);
      case Table(Context rows, _, Value body) -> distinctRows(context.reach(rows), body);
      case Items items ->
          items.items().stream().flatMap(item -> distinctRows(context, item).stream()).toList();
      case Arranged arranged -> distinctRows(context, arranged.items());
      case Words words -> distinctRows(context, words.onRows(context));
      case Parted parted -> distinctRows(parted.enter(context), parted.body());
      case Members _ -> throw Refusal.unsupported("aggregate a group's items first");
      case Nodes _, Row _ -> throw new IllegalArgumentException("not atomized");
    };
  }

  /** The distinct values, in ascending order. */
  public static Value distinct(Context context, Value value) {
    Value all = Sequences.atomize(context, value);
    StringChecks.ofKey(context, all, true);
    Value atoms = Keys.toTellApart(context, all, !all.isConstant());
    if (!all.isConstant()) {
      if (Singles.isAtMostOne(atoms)) {
        return atoms;
      }
      return OwnGroups.ofSingles(context, atoms) instanceof OwnGroups groups
          ? groups.distinct()
          : new Arranged(atoms, Arranged.Kind.DISTINCT);
    }
    if (atoms.leadsNowhere() && !context.focus().isSingle()) {
      return atoms;
    }
    Context detached = context.detach();
    List<Tables.Flat> parts = distinctRows(detached, atoms);
    Tables.Flat merged =
        parts.size() > 1 ? Lists.ofValues(detached, parts, Keys.model(context, atoms)) : null;
    Tables.Flat part = merged != null ? merged : Tables.only(context, parts, "distinct-values");
    Groups groups =
        new Groups(part.rows(), InstantKeys.spelledAlike(part.rows(), List.of((Atom) part.item())));
    Context rows = detached.enter(groups);
    Atom key = groups.key(0);
    if (merged != null
        && Origins.areMixed(atoms)
        && key instanceof Atom.Textual text
        && !text.untyped()) {
      // The merged values no longer tell where each came from.
      key =
          Origins.ofKey(
              text,
              Comparisons.general(
                  rows, Relation.EQUAL, text, Origins.only(detached, atoms, false)));
    }
    return new Table(rows, List.of(), key);
  }

  /** The distinct values of each row's own sequence, on rows of their own. */
  static Value eachDistinct(Context context, Value atoms) {
    if (atoms instanceof Members members) {
      Dates.requireOneZoneEach(context, atoms);
      return GroupMembers.distinct(context, members);
    }
    if (!(atoms instanceof Words
        || (atoms instanceof Each each && context.focus().leadsBack(each.over().route())))) {
      throw Refusal.unsupported(
          "the distinct values of a path that several nodes share can be counted,"
              + " compared and joined. To go through them, add them to the keys of a 'group by'");
    }
    Dates.requireOneZoneEach(context, atoms);
    return asParts(context, atoms);
  }

  /** The same along any path, for as many as a set holds. */
  static Value asParts(Context context, Value atoms) {
    ItemSets sets = ItemSets.of(context, ItemSets.DISTINCT, atoms);
    return valuesOn(checked(context, sets, atoms).parts(context), context, atoms);
  }

  /** Each row's own distinct values, sorted. Only timestamps may not come in order. */
  public static Value sorted(Context context, Arranged distinct, boolean descending) {
    if (Keys.sortAsSpelled(distinct)) {
      StringChecks.ofSortKey(context, distinct);
      return descending ? Tables.reverse(distinct) : distinct;
    }
    Value atoms = distinct.items();
    Value shown =
        atoms instanceof Members members
            ? GroupMembers.distinct(context, members)
            : InstantKeys.shownAmong(context, atoms);
    StringChecks.ofSortKey(context, shown);
    if (!(atoms instanceof Members)) {
      return inOrderOf(context, atoms, (_, value) -> sortKey(value, atoms), descending);
    }
    return OwnOrder.sort(
        context,
        shown,
        (_, item, _, keys) -> {
          keys.add(new SortKey(sortKey((Atom) item, atoms), descending, false));
          return item;
        });
  }

  private static Value inOrderOf(
      Context context, Value atoms, BiFunction<Context, Atom, Atom> key, boolean descending) {
    ItemSets sets =
        ItemSets.ofPairs(context, new ItemSet.Union(Ordering.ASCENDING, 2, 0), atoms, key);
    return valuesOn(
        checked(context, sets, atoms).partsByLastValues(context, descending), context, atoms);
  }

  private static Atom sortKey(Atom one, Value all) {
    Atom value = one.here();
    return InstantKeys.areNeeded(all) && value instanceof Atom.Textual text
        ? ClockOrder.shortened(text)
        : value;
  }

  private static ItemSets checked(Context context, ItemSets all, Value atoms) {
    ItemSets sets = all.checked(context, "distinct-values", ADVICE);
    return InstantKeys.areNeeded(atoms) ? InstantKeys.onceEach(sets, false) : sets;
  }

  private static Value valuesOn(PartRows rows, Context context, Value atoms) {
    Parted values = new Parted(rows, Mask.ALL, rows.value(Keys.model(context, atoms)));
    if (!(Origins.areMixed(atoms)
        && values.body() instanceof Atom.Textual text
        && !text.untyped())) {
      return values;
    }
    // A set no longer tells where each value came from.
    ItemSets others = ItemSets.of(context, ItemSets.DISTINCT, Origins.only(context, atoms, false));
    ItemSets own = ItemSets.singletons(values.enter(context), ItemSets.DISTINCT, List.of(text));
    return values.with(Origins.ofKey(text, own.meets(others.along(rows.toOwner()))));
  }

  /**
   * On the rows where some fields give a group's keys, how many distinct values that group has. Its
   * rows are grouped with the value as one more key, and those groups again without it.
   */
  static Amounts countByKeys(GroupMembers.Flat flat, List<Field> fields, @Nullable Grouping owner) {
    List<Atom> keys = new ArrayList<>(flat.keys());
    keys.add(Singles.anyOne(flat.rows(), flat.item()).here());
    Groups pairs = new Groups(flat.rows().where(keys.getLast().present()), keys);
    return Amounts.of(pairs.countByFirstKeys(fields, owner));
  }

  /** How many distinct values each row's own sequence has. */
  static Amounts countDistinct(Context context, Value spelled) {
    var _ = ItemTypes.oneType(context, spelled);
    Value atoms = InstantKeys.toCount(context, spelled);
    Amounts ofGroups =
        atoms instanceof Members members
            ? GroupMembers.countDistinct(context, assumedSingle(context, members))
            : null;
    if (ofGroups != null) {
      return ofGroups;
    }
    if (!context.isInDocument()
        || !(atoms instanceof Each each && context.focus().leadsBack(each.over().route()))) {
      return countBySets(context, atoms);
    }
    // A set is small and stays where it is. The values of the few nodes with more are grouped.
    Mask large = Sequences.count(context, atoms).atLeast(ItemSet.MAX_ITEMS + 1);
    Context owners = context.where(large);
    List<Atom> key = List.of(Atom.Numeric.of(Amounts.RANK));
    if (!(GroupMembers.flatten(owners, key, atoms) instanceof GroupMembers.Flat flat)) {
      return countBySets(context, atoms);
    }
    Amounts grouped =
        countByKeys(flat, List.of(Fields.key(owners, key.getFirst().where(large))), null);
    Context small = context.where(large.not());
    if (KeyedValues.of(small, atoms) instanceof KeyedValues values) {
      return grouped.orElse(values.countDistinct());
    }
    return sizesBeside(small, grouped, ValueSets.ofWanted(small, Dates.comparable(small, atoms)));
  }

  /**
   * A named field that members share, such as {@code ../title}, as one value, in a plan that
   * {@linkplain Compilation#speculates speculates}. That takes no set.
   */
  private static Members assumedSingle(Context context, Members members) {
    Context rows = members.enter(context);
    if (members.body() instanceof Each each
        && rows.isInDocument()
        && Singles.isAtMostOne(each.body())
        && isSharedField(each.over().route())
        && context.compilation().choosesToSpeculate()) {
      Equijoin.requireOne(rows, each);
      return members.with(Singles.anyOne(rows, each));
    }
    return members;
  }

  private static boolean isSharedField(Route route) {
    return !route.isFunctional()
        && !route.staysInside()
        && !route.hasJoin()
        && route.from(route.functionalPrefix()).isDownByLevels()
        && Equijoin.areNamed(route);
  }

  private static Amounts countBySets(Context context, Value atoms) {
    if (KeyedValues.of(context, atoms) instanceof KeyedValues values) {
      return values.countDistinct();
    }
    ValueSets sets = ValueSets.of(context, Dates.comparable(context, atoms));
    return context.isInDocument() && areWithinNode(atoms)
        ? sizesBeside(context, Amounts.NONE, sets.where(context.wanted()))
        : sets.checked(context, "distinct-values", ADVICE).size();
  }

  /** Whether the items are a node's words, or come from below it, and so are mostly in its tile. */
  public static boolean areWithinNode(Value atoms) {
    return atoms instanceof Words
        || atoms instanceof Parted
        || (atoms instanceof Each each && each.over().route().staysInside());
  }

  /** The check on the sets that are left waits for the pass that counts, so none is made twice. */
  private static Amounts sizesBeside(Context context, Amounts others, ValueSets sets) {
    Amounts known = others.orElse(sets.sizeWithinTile());
    return known.orElse(
        sets.where(known.valid().not()).checked(context, "distinct-values", ADVICE).size());
  }
}
