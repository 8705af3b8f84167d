package io.spinecut.query.lower.value;

import io.spinecut.query.column.Cells;
import io.spinecut.query.lower.path.Carried;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.path.Route;
import io.spinecut.query.operator.item.Combiner;
import io.spinecut.query.operator.item.Datum;
import io.spinecut.query.operator.item.Ordering;
import io.spinecut.query.operator.order.ItemSet;
import io.spinecut.query.operator.scan.Carrying;
import io.spinecut.query.physical.Field;
import io.spinecut.query.physical.Operator;
import java.util.List;
import java.util.function.BiFunction;

/**
 * A set of items for each row, gathered along any path. It gives what needs more than one number of
 * a row's own sequence: the least string, or all items in order.
 */
public record ItemSets(ItemSet.Union union, Operator<Cells<ItemSet>> cells) {
  /** The code of the error when a set is past its limits. */
  public static final String OVERFLOW = "TOO_MANY_ITEMS";

  static final ItemSet.Union DISTINCT = new ItemSet.Union(Ordering.ASCENDING, 1, 0);

  static final ItemSet.Union ONE = new ItemSet.Union(Ordering.ASCENDING, 1, 1);

  /** The set of one item, made of some values, on the wanted rows. */
  public static ItemSets singletons(Context context, ItemSet.Union union, List<Atom> values) {
    List<Field> fields = values.stream().map(value -> Fields.key(context, value)).toList();
    return new ItemSets(union, union.singletons(context.wanted().operator(), fields));
  }

  /** The values of an atomized sequence. */
  static ItemSets of(Context context, ItemSet.Union union, Value atoms) {
    return new ItemSets(
        union,
        gather(context, atoms, union, (rows, field) -> union.singletons(rows, List.of(field))));
  }

  /** The same, each with a second value that is made of it. */
  static ItemSets ofPairs(
      Context context, ItemSet.Union union, Value atoms, BiFunction<Context, Atom, Atom> second) {
    return new ItemSets(
        union,
        Sequences.total(
            context,
            atoms,
            new Carried<>(union),
            (inner, item) -> {
              Atom atom = ((Atom) item).here();
              Context rows = inner.where(atom.present());
              return singletons(rows, union, List.of(atom, second.apply(rows, atom))).cells();
            }));
  }

  /** Totals the sets of one value each that are made of an atomized sequence. */
  static <V> Operator<Cells<V>> gather(
      Context context,
      Value atoms,
      Combiner<V> union,
      BiFunction<Operator<long[]>, Field, Operator<Cells<V>>> singletons) {
    // Unlike the wanted rows, those with the right labels take no pass to find.
    return gather(
        context, atoms, union, (inner, atom) -> inner.candidates(atom.isConstant()), singletons);
  }

  /** The same, given the rows of an item's context on which it is worth making its set. */
  static <V> Operator<Cells<V>> gather(
      Context context,
      Value atoms,
      Combiner<V> union,
      BiFunction<Context, Atom, Mask> worthwhile,
      BiFunction<Operator<long[]>, Field, Operator<Cells<V>>> singletons) {
    return Sequences.total(
        context,
        atoms,
        new Carried<>(union),
        (inner, item) -> {
          Atom atom = ((Atom) item).here();
          Mask rows = worthwhile.apply(inner, atom).and(atom.present());
          return singletons.apply(rows.operator(), Fields.key(inner, atom));
        });
  }

  /** The least or greatest of an atomized sequence. NaN is the least. */
  static Atom extreme(Context context, Value atoms, boolean greatest) {
    Ordering order = new Ordering(List.of(new Ordering.Direction(greatest, false)));
    Tagging tagging = Tagging.ofAll(context, atoms);
    if (tagging.keysAreFaithful()) {
      return of(context, new ItemSet.Union(order, 1, 1), atoms).first(tagging.model());
    }
    ItemSet.Union union = new ItemSet.Union(order, 2, 1);
    ItemSets best = ofPairs(context, union, atoms, tagging::tagged);
    return tagging.untagged(best.first(tagging.taggedModel()));
  }

  /** Each start's union of the sets on its targets. */
  public ItemSets along(Route route) {
    return new ItemSets(union, route.backward(new Carried<>(union), cells));
  }

  public Mask present() {
    return Mask.of(Carrying.valid(cells));
  }

  /** Fails the query on the live rows whose set is past the limits. */
  public ItemSets checked(Context context, String use, String advice) {
    refuse(context, Carrying.test("too many", cells, ItemSet::tooLarge), union.most(), use, advice);
    return this;
  }

  public static void refuse(
      Context context, Operator<long[]> tooLarge, int most, String use, String advice) {
    context.check(
        Mask.of(tooLarge),
        OVERFLOW,
        "%s takes at most %d values and %d characters for each node or group: %s"
            .formatted(use, most, ItemSet.MAX_CHARACTERS, advice));
  }

  Mask meets(ItemSets other) {
    return Mask.of(ItemSet.meet(cells, other.cells));
  }

  /** The last value of each set's first item, which is of the same type as the model. */
  Atom first(Atom model) {
    return Fields.atom(firstValues(), model);
  }

  Operator<Cells<Datum>> firstValues() {
    return Carrying.map("first", cells, set -> set.items().getFirst().getLast());
  }

  /** A part for the last value of each item. */
  PartRows parts(Context context) {
    var wanted = Carrying.where(context.wanted().operator(), cells);
    return PartRows.of(
        context,
        Carrying.map("items", wanted, set -> set.items().stream().map(List::getLast).toList()));
  }

  /** A part for the first value of each item, in the order of their last values. */
  PartRows partsByLastValues(Context context, boolean descending) {
    var direction = new Ordering.Direction(descending, false);
    return PartRows.of(
        context,
        Carrying.map(
            "items by last values " + direction,
            Carrying.where(context.wanted().operator(), cells),
            set ->
                set.items().stream()
                    .sorted((one, other) -> direction.compare(one.getLast(), other.getLast()))
                    .map(List::getFirst)
                    .toList()));
  }

  /** The last values of each set's items, one after another. */
  public Text concatenated() {
    return Text.of(Carrying.texts("concat", cells, ItemSet::text));
  }
}
