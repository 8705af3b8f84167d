package io.spinecut.query.lower.value;

import io.spinecut.query.column.Cells;
import io.spinecut.query.group.GroupTable;
import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Carried;
import io.spinecut.query.lower.path.Gathers;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.path.Operators;
import io.spinecut.query.lower.path.Route;
import io.spinecut.query.operator.item.NumberCombiner;
import io.spinecut.query.operator.order.KeyLists;
import io.spinecut.query.operator.scan.AsBytes;
import io.spinecut.query.operator.sink.Grouping;
import io.spinecut.query.operator.sink.JoinKey;
import io.spinecut.query.operator.sink.JoinTable;
import io.spinecut.query.operator.sink.KeySlices;
import io.spinecut.query.physical.Field;
import io.spinecut.query.physical.Operator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One side of a join: the wanted rows of a context, each of which has a key.
 *
 * @param order what comes before the rows' natural order
 * @param atoms the key's parts, unless it has several values. One that is absent equals another
 * @param lists those values, if so
 * @param sampled null unless hot keys were sought before the rows were narrowed
 */
record KeyedRows(
    Context rows,
    List<SortKey> order,
    List<Atom> atoms,
    @Nullable Several lists,
    @Nullable Sampled sampled) {
  /**
   * A join's hot keys, and those of the side's rows that they were sought in and that may match.
   */
  record Sampled(KeySlices slices, Mask rows) {}

  /**
   * Each row's {@link KeyLists keys}.
   *
   * @param parts how many equalities they are made of if some may be partial, and otherwise 0
   */
  record Several(Operator<Cells<List<String>>> keys, int parts) {}

  KeyedRows(Context rows, List<SortKey> order, List<Atom> atoms, @Nullable Several lists) {
    this(rows, order, atoms, lists, null);
  }

  /** The rows on which a value may equal another, which NaN doesn't. */
  static Mask comparable(Atom atom) {
    return atom instanceof Atom.Numeric number ? number.amounts().valid() : atom.present();
  }

  /** Each row with a key that no other has. */
  static KeyedRows byIdentity(Context rows) {
    return new KeyedRows(rows, List.of(), values(rows.naturalOrder()), null);
  }

  private static List<Atom> values(List<SortKey> keys) {
    return keys.stream().map(key -> key.value().here()).toList();
  }

  KeyedRows where(Mask kept) {
    return new KeyedRows(rows.where(kept), order, atoms, lists, sampled);
  }

  KeyedRows with(KeySlices slices) {
    return new KeyedRows(rows, order, atoms, lists, new Sampled(slices, rows.wanted()));
  }

  /** Other rows, each with the key of the one of these that a functional route leads to. */
  KeyedRows from(Context others, Route route) {
    return new KeyedRows(
        others.where(route.backward(Gathers.ANY, rows.wanted())),
        List.of(),
        atoms.stream().map(atom -> atom.via(route)).toList(),
        lists == null
            ? null
            : new Several(route.backward(new Carried<>(AsBytes.STRINGS), lists.keys), lists.parts),
        route.moves().isEmpty() ? sampled : null);
  }

  /** The targets of a route that leads back, each with its start's key. */
  KeyedRows below(Route route) {
    if (route.moves().isEmpty() || route.isEmpty()) {
      return where(route.exists());
    }
    return from(rows.reach(new Value.Nodes(route, null)), rows.focus().back(rows.wanted(), route));
  }

  /** The order of the rows, in which no two tie. */
  List<SortKey> wholeOrder() {
    return SortKey.then(order, rows.naturalOrder());
  }

  List<Field> fields() {
    return GroupMembers.fields(rows, atoms);
  }

  /** A table with a group for each key. The key has one value. */
  JoinTable totalled() {
    return table(new JoinKey.Single(fields()), List.of());
  }

  /** Those of these rows that share a key with any of some others. */
  Mask meeting(KeyedRows others) {
    return rows.wanted().isNone() || others.rows.wanted().isNone()
        ? Mask.NONE
        : Mask.of(others.table(others.key(), List.of()).hasKeyOf(rows.wanted().operator(), key()));
  }

  private JoinKey key() {
    return lists == null ? new JoinKey.Single(fields()) : new JoinKey.Several(lists.keys);
  }

  /** For listing the pairs of these rows and some on the right. */
  KeySlices slices(KeyedRows right) {
    boolean areSampled =
        sampled != null
            && right.sampled != null
            && sampled.rows.implies(rows.wanted())
            && right.sampled.rows.implies(right.rows.wanted());
    return areSampled
        ? Objects.requireNonNull(sampled).slices
        : new KeySlices(
            rows.wanted().operator(),
            key(),
            right.rows.wanted().operator(),
            right.key(),
            rows.compilation().hasCarefulPairs());
  }

  /** A table with a group for each row, to be paired with another side's. */
  JoinTable listed(boolean isLeft, KeySlices slices) {
    List<Field> identity = GroupMembers.fields(rows, values(wholeOrder()));
    return table(new JoinKey.Sliced(key(), slices, isLeft, identity.size()), identity);
  }

  private JoinTable table(JoinKey key, List<Field> identity) {
    return rows.compilation()
        .side(number -> new JoinTable(number, rows.wanted().operator(), key, identity));
  }

  /** A total of one of their tables, or null if the numbers come only after that. */
  static @Nullable Amounts total(
      JoinTable table, Operator<GroupTable.Found> found, NumberCombiner kind, Amounts values) {
    if (Operators.needs(values.operator(), table)) {
      return null;
    }
    Grouping.Aggregate total =
        table.totals().stream()
            .filter(it ->
                it.kind() == kind
                    && Operators.alike(it.numbers(), values.operator(), Groups.LIKENESS_DEPTH))
            .findFirst()
            .orElse(new Grouping.Aggregate(kind, values.operator()));
    return Amounts.of(table.total(total, found));
  }
}
