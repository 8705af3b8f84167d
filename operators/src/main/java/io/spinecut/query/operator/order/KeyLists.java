package io.spinecut.query.operator.order;

import io.spinecut.query.column.Cells;
import io.spinecut.query.operator.item.Datum;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Support;
import io.spinecut.tree.memory.Heap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The keys of a row that has several values to be joined by. */
public final class KeyLists {
  private KeyLists() {}

  /**
   * On the rows that have every set, a string for each way to take one item of each, ascending.
   * Strings are equal just where the items are. A set that is too large counts as none.
   */
  public static Operator<Cells<List<String>>> of(List<Operator<Cells<ItemSet>>> sets) {
    return Operator.local(
        "keys",
        List.of(),
        sets,
        Support.within(0),
        frame -> {
          List<Cells<ItemSet>> all = sets.stream().map(frame::get).toList();
          return Cells.<List<String>>compute(
              frame.scratch(), all.getFirst().valid(), row -> keys(all, row));
        });
  }

  private static @Nullable List<String> keys(List<Cells<ItemSet>> sets, int row) {
    List<String> keys = List.of("");
    for (Cells<ItemSet> cells : sets) {
      if (!(cells.get(row) instanceof ItemSet set) || set.tooLarge()) {
        return null;
      }
      List<String> longer = new ArrayList<>();
      for (List<Datum> item : set.items()) {
        StringBuilder spelled = new StringBuilder();
        for (Datum value : item) {
          spelled.append(value.text().length()).append(':').append(value.text());
        }
        Heap.expect(keys.size() * (Datum.OVERHEAD_BYTES + spelled.length()));
        keys.forEach(start -> longer.add(start + spelled));
      }
      keys = longer;
    }
    return keys.stream().sorted().toList();
  }
}
