package io.spinecut.query.analyze;

import io.spinecut.query.logical.Labels;
import io.spinecut.results.rows.Column;
import java.util.EnumSet;
import java.util.Set;

/**
 * What an expression's items may be when they are shown.
 *
 * @param nodes the labels of those that are nodes
 * @param types of the others. {@code INTEGER} stands for any number
 * @param places the most that a value has after its point, if it is or spells a number
 */
record ItemKinds(Labels nodes, Set<Column.Type> types, int places) {
  static final ItemKinds NOTHING = of(Labels.NONE);

  /** Far more than any decimal column holds. */
  private static final int MOST_PLACES = 1000;

  static ItemKinds of(Labels nodes) {
    return new ItemKinds(nodes, Set.of(), 0);
  }

  static ItemKinds of(Column.Type type) {
    return new ItemKinds(Labels.NONE, Set.of(type), 0);
  }

  static ItemKinds number(int places) {
    return new ItemKinds(
        Labels.NONE, Set.of(Column.Type.INTEGER), Math.clamp(places, 0, MOST_PLACES));
  }

  ItemKinds or(ItemKinds other) {
    Set<Column.Type> both = EnumSet.noneOf(Column.Type.class);
    both.addAll(types);
    both.addAll(other.types);
    return new ItemKinds(nodes.or(other.nodes), both, Math.max(places, other.places));
  }
}
