package io.spinecut.query.lower.value;

import io.spinecut.query.logical.Expr.SetOperator;
import io.spinecut.query.logical.Labels;
import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.path.Route;
import io.spinecut.query.lower.value.Atom.Numeric;
import io.spinecut.query.lower.value.Tables.Flat;
import io.spinecut.query.lower.value.Value.Arranged;
import io.spinecut.query.lower.value.Value.Each;
import io.spinecut.query.lower.value.Value.Items;
import io.spinecut.query.lower.value.Value.Members;
import io.spinecut.query.lower.value.Value.Nodes;
import io.spinecut.query.lower.value.Value.Table;
import io.spinecut.query.physical.Field;
import io.spinecut.tree.UnquotedStrings;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Puts a list such as {@code (//a, //b)} on one set of rows, which sorting and grouping need. Where
 * a row stands for several of the items, each is a part of that row.
 */
public final class Lists {
  private Lists() {}

  /** A list of paths from the root as one sequence, and any other value as it is. */
  public static Value ofPaths(Context context, Value value) {
    List<Nodes> paths = new ArrayList<>();
    if (!context.focus().isSingle()
        || !(value instanceof Items)
        || !addPaths(value, paths)
        || paths.isEmpty()) {
      return value;
    }
    Nodes all = NodeSets.nodes(context, value);
    Context rows = context.enter(all);
    List<Atom> indexes = new ArrayList<>();
    Labels seen = Labels.NONE;
    boolean overlap = false;
    for (Nodes path : paths) {
      Mask members = path.route().forward(Mask.ALL);
      indexes.add(Numeric.of(Amounts.of(indexes.size()).where(members)));
      overlap |= seen.meets(members.labels());
      seen = seen.or(members.labels());
    }
    if (!overlap) {
      Atom index = indexes.stream().reduce(Atoms::orElse).orElseThrow();
      return new Table(rows, List.of(SortKey.ascending(index)), all.each());
    }
    PartRows parts =
        PartRows.ofValues(rows, indexes.stream().map(it -> Fields.key(rows, it)).toList());
    // The way to an owner forgets its name, by which unquoted strings are known.
    boolean needsName =
        !UnquotedStrings.among(context.compilation().profile(), seen.toTest()).isEmpty();
    return new Table(
        rows.enter(parts),
        List.of(SortKey.ascending(parts.value(indexes.getFirst()))),
        all.along(needsName ? parts.toOwner().keep(Mask.of(seen)) : parts.toOwner()));
  }

  /**
   * A node's or a group's own list as one sorted path, if it goes through paths that no node is on
   * two of, as {@code ($n/b, $n/a) ! name()} does. Any other value stays as it is.
   */
  static Value alongOnePath(Context context, Value list) {
    if (list instanceof Each) {
      return new Arranged(list, Arranged.Kind.SORTED, List.of(SortKey.DOCUMENT_ORDER));
    }
    if (!(list instanceof Items(List<Value> items, boolean exclusive))
        || exclusive
        || items.isEmpty()) {
      return list;
    }
    if (!(items.getFirst() instanceof Members first)) {
      return interleaved(context, items) instanceof Arranged sorted ? sorted : list;
    }
    List<Value> bodies = new ArrayList<>();
    for (Value item : items) {
      if (!(item instanceof Members members)
          || !members.isOfSameGroups(first)
          || members.overlapping()
          || !members.nodeOrder().equals(List.of(SortKey.DOCUMENT_ORDER))) {
        return list;
      }
      bodies.add(members.body());
    }
    return interleaved(first.enter(context), bodies) instanceof Arranged sorted
        ? new Members(
            first.grouping(),
            sorted.items(),
            first.groups(),
            first.order(),
            false,
            sorted.keys(),
            false)
        : list;
  }

  /** Null unless each run goes through children with labels of their own. */
  private static @Nullable Arranged interleaved(Context context, List<Value> runs) {
    Nodes all = new Nodes(Route.NOWHERE, null);
    List<Value> bodies = new ArrayList<>();
    Atom index = Atoms.ABSENT;
    Labels seen = Labels.NONE;
    for (Value run : runs) {
      if (!(run instanceof Each(Nodes over, Value body))
          || over.attribute() != null
          || !over.route().isDownByLevels()
          || seen.meets(context.labelsOf(over))) {
        return null;
      }
      Mask own = Mask.of(context.labelsOf(over));
      seen = seen.or(own.labels());
      all = NodeSets.combine(context, SetOperator.UNION, all, over);
      index = Atoms.orElse(Numeric.of(Amounts.of(bodies.size()).where(own)), index);
      bodies.add(body.where(own));
    }
    return new Arranged(
        new Each(all, new Items(List.copyOf(bodies), true)),
        Arranged.Kind.SORTED,
        List.of(SortKey.ascending(index), SortKey.DOCUMENT_ORDER));
  }

  private static boolean addPaths(Value value, List<Nodes> paths) {
    return value instanceof Items items
        ? items.items().stream().allMatch(item -> addPaths(item, paths))
        : value instanceof Nodes nodes && nodes.isConstant() && paths.add(nodes);
  }

  /** The values of several sets of rows, in any order, or null if some are on no node's row. */
  static @Nullable Flat ofValues(Context context, List<Flat> flats, Atom model) {
    Mask owners = Mask.NONE;
    List<Field> values = new ArrayList<>();
    for (Flat flat : flats) {
      Context rows = flat.rows();
      if (!rows.isInDocument() && !rows.focus().isSingle()) {
        return null;
      }
      Mask own =
          rows.wanted()
              .and(rows.isInDocument() ? Mask.ALL : context.compilation().root().forward(Mask.ALL));
      values.add(Fields.key(rows, ((Atom) flat.item()).here().where(own)));
      owners = owners.or(own);
    }
    Context rows = context.enter(new Nodes(Route.jump(owners, false), null));
    PartRows parts = PartRows.ofValues(rows, values);
    return new Flat(rows.enter(parts), List.of(), parts.value(model));
  }

  /** Some constant sequences one after another, sorted by constant keys that each has. */
  public static Value sorted(
      Context context, List<Mask> present, List<List<SortKey>> keys, List<Value> results) {
    Context root = context.enter(new Nodes(context.compilation().root(), null));
    List<Field> indexes = new ArrayList<>();
    for (Mask kept : present) {
      indexes.add(Fields.key(root, Numeric.of(Amounts.of(indexes.size()).where(kept))));
    }
    PartRows parts = PartRows.ofValues(root, indexes);
    Amounts index = ((Numeric) parts.value(Numeric.of(Amounts.ZERO))).amounts();
    List<Mask> own =
        IntStream.range(0, results.size()).mapToObj(at -> index.equalTo(Amounts.of(at))).toList();
    List<SortKey> order = new ArrayList<>();
    for (SortKey key : keys.getFirst()) {
      Atom value = Atoms.ABSENT;
      for (int at = 0; at < own.size(); at++) {
        value =
            Atoms.orElse(keys.get(at).get(order.size()).value().here().where(own.get(at)), value);
      }
      order.add(new SortKey(value, key.descending(), key.emptyGreatest()));
    }
    List<Value> items =
        IntStream.range(0, own.size()).mapToObj(at -> results.get(at).where(own.get(at))).toList();
    return new Table(root.enter(parts), order, new Items(items, true));
  }
}
