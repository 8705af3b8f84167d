package io.spinecut.synthetic;

import java.util.Arrays;
import java.util.Locale;

/** The kinds of synthetic document. */
public enum Shape {
  /** A complete tree of fan-out 4, or of whatever fan-out keeps it within a given depth. */
  BALANCED,
  /** A random walk on the depth, which is at most 64 unless another is given. */
  RANDOM,
  CHAIN,
  /** A spine with a leaf before and after each spine child. */
  CATERPILLAR,
  /** A spine that runs down the first children, with a leaf after each. */
  LEFT_COMB,
  /** A spine that runs down the last children, with a leaf before each. */
  RIGHT_COMB,
  /** Records nested three deep, whose extra fields have thousands of names. */
  RECORDS,
  /** A chain of versions, each holding the one before it between fields of its own. */
  VERSIONS,
  /** Threaded discussions, of sizes with a heavy tail. */
  THREADS;

  /** The shape that the command line calls {@code name}, such as {@code left-comb}. */
  public static Shape named(String name) {
    return Arrays.stream(values())
        .filter(shape -> shape.toString().equals(name))
        .findFirst()
        .orElseThrow(() ->
            new IllegalArgumentException(
                "no shape is called '" + name + "': use one of " + Arrays.toString(values())));
  }

  /** Whether the depth grows in proportion to the size, unless a depth is given. */
  public boolean isDeep() {
    return switch (this) {
      case CHAIN, CATERPILLAR, LEFT_COMB, RIGHT_COMB, VERSIONS -> true;
      case BALANCED, RANDOM, RECORDS, THREADS -> false;
    };
  }

  /** Whether items have text, decimals and authors, and not just a name and a weight. */
  public boolean isRealistic() {
    return this == RECORDS || this == VERSIONS || this == THREADS;
  }

  /** Whether the root only wraps a list of items, and has no fields of its own. */
  public boolean isList() {
    return this == RECORDS || this == THREADS;
  }

  /** Every shape comes as XML and JSON, and lists come as JSON Lines too. */
  public boolean supports(Notation notation) {
    return notation != Notation.JSONL || isList();
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
