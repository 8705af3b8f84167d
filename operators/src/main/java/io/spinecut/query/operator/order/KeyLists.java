package io.spinecut.query.operator.order;

import io.spinecut.query.column.Cells;
import io.spinecut.query.group.CarefulPairs;
import io.spinecut.query.model.Answer;
import io.spinecut.query.operator.item.Datum;
import io.spinecut.query.operator.scan.Carrying;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Support;
import io.spinecut.query.physical.Threshold;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.memory.Heap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The keys of a row that has several values to be joined by. Strings are equal just where the items
 * are, and a set that is too large counts as none.
 *
 * <p>A row is <i>wide</i> if it has many values for each of two equalities, and so too many ways to
 * take one of each. It then meets others by <i>partial</i> keys, each of which has a value for only
 * one of the equalities that take several. Two rows are a pair if they meet by every equality.
 */
public final class KeyLists {
  /**
   * A partial key starts with the side that has the wide row, and then a mark for each equality.
   */
  private static final char WIDE_LEFT = 'L';

  private static final char WIDE_RIGHT = 'R';
  private static final char TAKEN = '+';

  private KeyLists() {}

  /** On the rows that have every set, a string for each way to take one item of each, ascending. */
  public static Operator<Cells<List<String>>> of(List<Operator<Cells<ItemSet>>> sets) {
    return lists("keys", sets, List.of(), (own, _) -> combinations("", own));
  }

  /** The same, but a wide row has the query run again with careful pairs. */
  public static Operator<Cells<List<String>>> ofNarrowRows(List<Operator<Cells<ItemSet>>> sets) {
    return lists(
        "few keys",
        sets,
        List.of(),
        (own, _) -> {
          if (isWide(own)) {
            throw CarefulPairs.needed("a row has too many keys");
          }
          return combinations("", own);
        });
  }

  /** The wide rows. */
  public static Operator<long[]> wide(List<Operator<Cells<ItemSet>>> sets) {
    return Carrying.valid(
        lists("wide rows", sets, List.of(), (own, _) -> isWide(own) ? List.of("") : List.of()));
  }

  /**
   * With partial keys for the pairs that have a wide row.
   *
   * @param several for each equality, whether any row of either side has several values
   * @param wideOthers whether the other side has a wide row
   */
  public static Operator<Cells<List<String>>> withPartial(
      List<Operator<Cells<ItemSet>>> sets,
      List<Operator<long[]>> several,
      Operator<long[]> wideOthers,
      boolean isLeft) {
    List<Operator<long[]>> facts = Stream.concat(several.stream(), Stream.of(wideOthers)).toList();
    return lists(
        isLeft ? "left keys" : "right keys",
        sets,
        facts,
        (own, holds) -> {
          boolean isWide = isWide(own);
          List<String> keys =
              new ArrayList<>(
                  isWide
                      ? partial(isLeft ? WIDE_LEFT : WIDE_RIGHT, own, holds)
                      : combinations("", own));
          // Two wide rows meet as the left one asks.
          if (holds.test(own.size()) && !(isWide && isLeft)) {
            keys.addAll(partial(isLeft ? WIDE_RIGHT : WIDE_LEFT, own, holds));
          }
          return keys;
        });
  }

  public static boolean isPartial(String key) {
    return key.charAt(0) == WIDE_LEFT || key.charAt(0) == WIDE_RIGHT;
  }

  /** Whether a key has a value for the equality with an index. */
  public static boolean covers(String key, int equality) {
    return !isPartial(key) || key.charAt(1 + equality) == TAKEN;
  }

  private static Operator<Cells<List<String>>> lists(
      String name,
      List<Operator<Cells<ItemSet>>> sets,
      List<Operator<long[]>> facts,
      BiFunction<List<ItemSet>, IntPredicate, List<String>> keys) {
    return Operator.local(
        name,
        List.of(),
        Stream.<Operator<?>>concat(sets.stream(), facts.stream()).toList(),
        Support.within(0),
        frame -> {
          List<Cells<ItemSet>> all = sets.stream().map(frame::get).toList();
          List<long[]> masks = facts.stream().map(frame::get).toList();
          return Cells.<List<String>>compute(
              frame.scratch(),
              all.getFirst().valid(),
              row -> {
                List<ItemSet> own = new ArrayList<>();
                for (Cells<ItemSet> cells : all) {
                  if (!(cells.get(row) instanceof ItemSet set) || set.tooLarge()) {
                    return null;
                  }
                  own.add(set);
                }
                List<String> found = keys.apply(own, fact -> Bits.get(masks.get(fact), row));
                return found.isEmpty() ? null : found.stream().sorted().toList();
              });
        });
  }

  private static boolean isWide(List<ItemSet> sets) {
    double ways = 1;
    long most = 0;
    for (ItemSet set : sets) {
      ways *= set.items().size();
      most = Math.max(most, set.items().size());
    }
    return ways > most * Threshold.KEYS_FOR_A_VALUE.get();
  }

  private static List<String> partial(char side, List<ItemSet> sets, IntPredicate takesSeveral) {
    List<String> keys = new ArrayList<>();
    for (int chosen : IntStream.range(0, sets.size()).filter(takesSeveral).toArray()) {
      StringBuilder start = new StringBuilder().append(side);
      List<ItemSet> taken = new ArrayList<>();
      for (int at = 0; at < sets.size(); at++) {
        boolean isTaken = at == chosen || !takesSeveral.test(at);
        start.append(isTaken ? TAKEN : '-');
        if (isTaken) {
          taken.add(sets.get(at));
        }
      }
      keys.addAll(combinations(start.toString(), taken));
    }
    return keys;
  }

  private static List<String> combinations(String first, List<ItemSet> sets) {
    List<String> keys = List.of(first);
    for (ItemSet set : sets) {
      List<String> longer = new ArrayList<>();
      for (List<Datum> item : set.items()) {
        StringBuilder spelled = new StringBuilder();
        for (Datum value : item) {
          spelled
              .append(value.text().length())
              .append(value.type() == Answer.Type.STRING ? ':' : '=')
              .append(value.text());
        }
        Heap.expect(keys.size() * (Datum.OVERHEAD_BYTES + spelled.length()));
        keys.forEach(start -> longer.add(start + spelled));
      }
      keys = longer;
    }
    return keys;
  }
}
