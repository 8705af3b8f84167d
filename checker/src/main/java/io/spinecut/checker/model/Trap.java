package io.spinecut.checker.model;

import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/**
 * A query that fails on a few scattered nodes. Its error must name the first, or it gives 0.
 *
 * @param onKeys it counts their distinct values instead, and fails if only some of them are quoted
 */
public record Trap(int remainder, boolean onKeys) {
  public static final int MODULUS = 2_000;

  private static final int KEYS_MODULUS = 200;

  public String text() {
    return onKeys
        ? "count(distinct-values(//*[t mod %d = %d]/q))"
            .formatted(KEYS_MODULUS, remainder % KEYS_MODULUS)
        : "sum(//t[. mod " + MODULUS + " = " + remainder + "]/xs:decimal(concat(., 'x')))";
  }

  /** Of the error that it may get. */
  public String code() {
    return onKeys ? "MISLEADING_STRING" : "NOT_A_NUMBER";
  }

  /** The answer of a trap on keys, unless it must fail. */
  public OptionalLong keyCount(Tree tree) {
    List<String> keys =
        tree.quantities(node -> tree.tail[node] % KEYS_MODULUS == remainder % KEYS_MODULUS)
            .distinct()
            .toList();
    return keys.stream().map(key -> key.startsWith("\"")).distinct().count() > 1
        ? OptionalLong.empty()
        : OptionalLong.of(keys.size());
  }

  /** The first tail at fault. */
  public OptionalLong culprit(Tree tree) {
    return IntStream.range(0, tree.tail.length)
        .filter(node -> tree.tail[node] % MODULUS == remainder)
        .boxed()
        .sorted(tree.orderOfTails())
        .mapToLong(node -> tree.tail[node])
        .findFirst();
  }
}
