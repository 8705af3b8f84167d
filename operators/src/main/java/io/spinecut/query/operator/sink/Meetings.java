package io.spinecut.query.operator.sink;

import io.spinecut.query.column.Cells;
import io.spinecut.query.group.CarefulPairs;
import io.spinecut.query.operator.order.KeyLists;
import io.spinecut.query.operator.scan.Carrying;
import io.spinecut.query.physical.Filter;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Threshold;
import io.spinecut.tree.bits.Bits;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;

/**
 * Rows with several keys meet once for each that they share, and only one meeting is their pair.
 */
public final class Meetings {
  private Meetings() {}

  /**
   * What a row's keys carry along: nothing for one key, all of a few, and an empty list for many.
   */
  public static Operator<Cells<List<String>>> carried(Operator<Cells<List<String>>> lists) {
    return Carrying.map(
        "if few",
        Carrying.where(Carrying.test("several", lists, it -> it.size() > 1), lists),
        it -> it.size() <= Threshold.CARRIED_KEYS.get() ? it : List.of());
  }

  /** The meetings of which what is carried doesn't tell whether they stand for a pair. */
  public static Operator<long[]> unclear(
      Pairs pairs, Operator<Cells<List<String>>> lefts, Operator<Cells<List<String>>> rights) {
    return test("unclear meeting", pairs, lefts, rights, false, Meetings::isUnclear);
  }

  /**
   * Of the others, those by the least key that their rows share. Unless the plan is careful, an
   * unclear one has the query run again.
   */
  public static Operator<long[]> first(
      Pairs pairs,
      Operator<Cells<List<String>>> lefts,
      Operator<Cells<List<String>>> rights,
      boolean isCareful) {
    return test(
        isCareful ? "first clear meeting" : "first meeting",
        pairs,
        lefts,
        rights,
        true,
        (key, own, others) -> {
          if (!isUnclear(key, own, others)) {
            return own.stream()
                .filter(it -> Collections.binarySearch(others, it) >= 0)
                .findFirst()
                .orElseThrow()
                .equals(key);
          }
          if (!isCareful) {
            throw CarefulPairs.needed("rows with many keys meet");
          }
          return false;
        });
  }

  private static boolean isUnclear(String key, List<String> own, List<String> others) {
    return own.isEmpty() || others.isEmpty() || KeyLists.isPartial(key);
  }

  private interface Test {
    boolean passes(String key, List<String> own, List<String> others);
  }

  private static Operator<long[]> test(
      String name,
      Pairs pairs,
      Operator<Cells<List<String>>> lefts,
      Operator<Cells<List<String>>> rights,
      boolean ifOneKey,
      Test ifSeveral) {
    Operator<Cells<String>> keys = pairs.keys();
    return Filter.of(
        name,
        List.of(),
        List.of(keys, lefts, rights),
        (frame, rows) -> {
          IntFunction<String> key = frame.get(keys).values();
          Cells<List<String>> own = frame.get(lefts);
          Cells<List<String>> others = frame.get(rights);
          frame
              .scratch()
              .retain(
                  rows,
                  row ->
                      Bits.get(own.valid(), row) && Bits.get(others.valid(), row)
                          ? ifSeveral.passes(
                              key.apply(row), own.values().apply(row), others.values().apply(row))
                          : ifOneKey);
        });
  }
}
