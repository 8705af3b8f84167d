package io.spinecut.checker.model;

import java.util.OptionalLong;
import java.util.stream.IntStream;

/** A query that fails on a few scattered nodes. Its error must name the first, or it gives 0. */
public record Trap(int remainder) {
  public static final int MODULUS = 2_000;

  public String text(boolean json) {
    return Question.fill(
        "sum(//N[t mod " + MODULUS + " = K]/xs:decimal(concat(t, 'x')))", json, remainder);
  }

  /** The tail of the first node at fault. */
  public OptionalLong culprit(Tree tree) {
    return IntStream.range(0, tree.tail.length)
        .mapToLong(node -> tree.tail[node])
        .filter(tail -> tail % MODULUS == remainder)
        .findFirst();
  }
}
