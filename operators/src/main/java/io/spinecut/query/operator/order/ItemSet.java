package io.spinecut.query.operator.order;

import io.spinecut.query.column.Cells;
import io.spinecut.query.column.NumberMath;
import io.spinecut.query.column.Numbers;
import io.spinecut.query.column.Texts;
import io.spinecut.query.model.Answer;
import io.spinecut.query.operator.item.CodedCells;
import io.spinecut.query.operator.item.Combiner;
import io.spinecut.query.operator.item.Datum;
import io.spinecut.query.operator.item.FirstValues;
import io.spinecut.query.operator.item.Ordering;
import io.spinecut.query.operator.scan.Carrying;
import io.spinecut.query.physical.Field;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Support;
import io.spinecut.query.wire.Wire;
import io.spinecut.tree.memory.Heap;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SequencedCollection;
import java.util.StringJoiner;
import org.pcollections.TreePSet;

/**
 * An immutable sorted set of items, each a list of values. Sets that are made from one another
 * share their structure, so every row of a chain can have its own.
 *
 * @param items a plain list if there are fewer than two, and otherwise a tree
 * @param characters in all the items' values
 * @param tooLarge whether it went past the limits, and so has let go of its items
 */
public record ItemSet(
    Ordering order, SequencedCollection<List<Datum>> items, long characters, boolean tooLarge) {
  /** The most items in a set. */
  public static final int MAX_ITEMS = 4_096;

  /**
   * The same for a set that is joined, and gathered by key alone. It is the limit from the root.
   */
  public static final int MAX_ITEMS_BY_KEY = 100_000;

  /** The most characters in a set's items. */
  public static final int MAX_CHARACTERS = 256 << 10;

  /** About what a set has to copy to take one more item. */
  private static final int BYTES_PER_ADDITION = 400;

  /**
   * The union of sets whose items have so many values. An item that comes twice counts once, so it
   * doesn't matter in how many ways a path reaches a node.
   *
   * @param keep how many of the first items to keep, or 0 to keep all while they are within the
   *     limits
   * @param most the limit on items
   * @param spare how many of its characters don't count toward their limit
   */
  public record Union(Ordering order, int width, int keep, int most, int spare)
      implements Combiner<ItemSet> {
    public Union(Ordering order, int width, int keep) {
      this(order, width, keep, MAX_ITEMS, 0);
    }

    /** For each set, that of one item: its {@link #text}, with a constant between the values. */
    public Operator<Cells<ItemSet>> joined(Operator<Cells<ItemSet>> sets, Operator<Texts> gap) {
      return Operator.local(
          "join items",
          List.of("cells of cells"),
          List.of(sets, gap),
          Support.within(0),
          frame -> {
            Cells<ItemSet> cells = frame.get(sets);
            int first = frame.scratch().next(cells.valid(), 0);
            String between = first < 0 ? "" : frame.get(gap).get(first);
            long length = between.codePointCount(0, between.length());
            return new Cells<>(
                cells.valid(), row -> joined(cells.values().apply(row), between, length));
          });
    }

    private ItemSet joined(ItemSet set, String gap, long length) {
      if (set.items.size() < 2) {
        return set;
      }
      if (set.characters - spare + length * (set.items.size() - 1) > MAX_CHARACTERS) {
        return overflow();
      }
      List<Datum> item = new ArrayList<>(set.items.getFirst());
      item.set(width - 1, new Datum.Plain(Answer.Type.STRING, set.text(gap)));
      return add(empty(), item);
    }

    /** On each row of the mask, the set of the one item that the fields make. */
    public Operator<Cells<ItemSet>> singletons(Operator<long[]> mask, List<Field> fields) {
      ItemSet empty = empty();
      return Carrying.fromFields("item", this, mask, fields, item -> add(empty, item));
    }

    private ItemSet empty() {
      return new ItemSet(order, List.of(), 0, false);
    }

    private ItemSet overflow() {
      return new ItemSet(order, List.of(), 0, true);
    }

    @Override
    public ItemSet combine(ItemSet left, ItemSet right) {
      if (left.tooLarge || right.tooLarge || left == right) {
        return left.tooLarge ? left : right;
      }
      if (keep == 1) {
        return order.compare(left.items.getFirst(), right.items.getFirst()) <= 0 ? left : right;
      }
      boolean leftIsLarger = left.items.size() >= right.items.size();
      ItemSet union = leftIsLarger ? left : right;
      for (List<Datum> item : (leftIsLarger ? right : left).items) {
        if (union.tooLarge || isBeaten(union, item)) {
          break;
        }
        union = add(union, item);
      }
      return union;
    }

    @Override
    public CodedCells.Pairing<ItemSet, Boolean> mayChange(Cells<ItemSet> cells) {
      return keep > 0 && FirstValues.of(cells, cells.valid()) instanceof FirstValues values
          ? (row, total) -> total.items.size() < keep || !total.precedes(values, row)
          : Combiner.super.mayChange(cells);
    }

    private boolean isBeaten(ItemSet set, List<Datum> item) {
      return set.items.size() == keep && order.compare(item, set.items.getLast()) >= 0;
    }

    private ItemSet add(ItemSet set, List<Datum> item) {
      if (set.items.contains(item)) {
        return set;
      }
      SequencedCollection<List<Datum>> items =
          set.items.isEmpty() ? List.of(item) : set.tree().plus(item);
      long added = characters(item);
      long characters = set.characters + added;
      Heap.expect(BYTES_PER_ADDITION + 2 * added);
      if (keep == 0) {
        boolean fits = items.size() <= most && characters - spare <= MAX_CHARACTERS;
        return fits ? new ItemSet(order, items, characters, false) : overflow();
      }
      return items.size() > keep && items instanceof TreePSet<List<Datum>> tree
          ? new ItemSet(order, tree.minusLast(), characters - characters(tree.last()), false)
          : new ItemSet(order, items, characters, false);
    }

    /** Only the last value counts: any before it are there to order the items. */
    private static long characters(List<Datum> item) {
      return item.getLast().characters();
    }

    @Override
    public boolean grows() {
      return keep != 1;
    }

    @Override
    public long growth(ItemSet set) {
      return (long) BYTES_PER_ADDITION * Math.max(0, set.items.size() - 1) + set.characters;
    }

    @Override
    public boolean isIdempotent() {
      return true;
    }

    @Override
    public String title() {
      return keep == 0 ? "set" : "first " + keep + " by " + order;
    }

    @Override
    public void write(ItemSet set, DataOutput out) throws IOException {
      Wire.writeLong(out, set.tooLarge ? -1 : set.items.size());
      for (List<Datum> item : set.items) {
        Datum.writeAll(item, out);
      }
    }

    @Override
    public ItemSet read(DataInput in) throws IOException {
      int size = Wire.readInt(in);
      ItemSet set = size < 0 ? overflow() : empty();
      for (int left = size; left > 0; left--) {
        set = add(set, Datum.readAll(width, in));
      }
      return set;
    }
  }

  /** Without one of its several items. */
  public ItemSet without(List<Datum> item) {
    return new ItemSet(order, tree().minus(item), characters - Union.characters(item), false);
  }

  /** The last values of its items, one after another. */
  public String text() {
    return text("");
  }

  private String text(String gap) {
    StringJoiner text = new StringJoiner(gap);
    items.forEach(item -> text.add(item.getLast().text()));
    return text.toString();
  }

  /** The rows on which two sets have an item in common. */
  public static Operator<long[]> meet(
      Operator<Cells<ItemSet>> left, Operator<Cells<ItemSet>> right) {
    return Carrying.test(
        "meet",
        List.of(),
        left,
        right,
        ItemSet::meets,
        (scratch, own, sets, rows) -> {
          if (!(FirstValues.of(own, rows) instanceof FirstValues values)) {
            return null;
          }
          long[] meeting = scratch.copy(rows);
          scratch.retain(
              meeting,
              row -> {
                ItemSet set = sets.values().apply(row);
                return !set.precedes(values, row) && own.values().apply(row).meets(set);
              });
          return meeting;
        });
  }

  /** Whether all of its items are known to come before a row's one. */
  private boolean precedes(FirstValues values, int row) {
    int sign = items.isEmpty() ? 0 : values.compare(row, items.getLast().getFirst());
    List<Ordering.Direction> directions = order.directions();
    return !directions.isEmpty() && directions.getFirst().descending() ? sign < 0 : sign > 0;
  }

  /** The rows whose one item is the first of those in their set that start with the same values. */
  public static Operator<long[]> comesFirst(
      Operator<Cells<ItemSet>> own, Operator<Cells<ItemSet>> sets, int values) {
    return Carrying.test(
        "comes first",
        List.of(values),
        own,
        sets,
        (one, set) -> set.startsRun(one.items.getFirst(), values));
  }

  /** How many items of each row's set come before its own one. */
  public static Operator<Numbers> countBefore(
      Operator<Cells<ItemSet>> own, Operator<Cells<ItemSet>> sets) {
    return Operator.local(
        "items before",
        List.of(),
        List.of(own, sets),
        Support.within(0, 1),
        frame -> {
          Cells<ItemSet> one = frame.get(own);
          Cells<ItemSet> all = frame.get(sets);
          return NumberMath.counts(
              frame.scratch(),
              frame.scratch().and(one.valid(), all.valid()),
              row -> all.values().apply(row).countBefore(one.values().apply(row)));
        });
  }

  private TreePSet<List<Datum>> tree() {
    return items instanceof TreePSet<List<Datum>> tree ? tree : TreePSet.from(order, items);
  }

  private int countBefore(ItemSet one) {
    return one.tooLarge ? 0 : tree().headSet(one.items.getFirst()).size();
  }

  private boolean startsRun(List<Datum> item, int values) {
    List<Datum> before = tree().lower(item);
    return before == null || !before.subList(0, values).equals(item.subList(0, values));
  }

  private boolean meets(ItemSet other) {
    return items.size() > other.items.size()
        ? other.meets(this)
        : items.size() == 1
            ? other.items.contains(items.getFirst())
            : items.stream().anyMatch(other.items::contains);
  }
}
