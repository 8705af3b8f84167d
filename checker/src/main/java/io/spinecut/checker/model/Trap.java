package io.spinecut.checker.model;

import java.util.OptionalLong;
import java.util.stream.IntStream;

/** A query that fails on a few scattered nodes. Its error must name the first, or it gives 0. */
public record Trap(int remainder) {
  public static final int MODULUS = 2_000;

  public String text() {
    return "sum(//t[. mod " + MODULUS + " = " + remainder + "]/xs:decimal(concat(., 'x')))";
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
