package io.spinecut.checker.model;

import java.util.Objects;
import java.util.Random;

/**
 * All that is needed to make one document again.
 *
 * @param json whether it is written as JSON, and not as XML
 * @param fields whether each node also has {@link Fields}
 */
public record Recipe(
    Shape shape, boolean json, int nodes, long seed, Spelling spelling, boolean fields) {
  /** How the nodes hang together. */
  public enum Shape {
    CHAIN,
    /** A spine with a leaf before the child, after it, or both. */
    CATERPILLAR,
    /** Long descents and sudden returns. */
    SAWTOOTH,
    BUSHY
  }

  /** How the nodes are written. No answer depends on it. */
  public enum Spelling {
    PLAIN,
    /** With long comments or strings that look like nodes, where a guessed cut is wrong. */
    DECOYS,
    /** XML with an entity from its own DTD, or JSON Lines with strings on the other lines. */
    DIALECT,
    GZIP,
    UTF_16,
    /** Two nodes are closed wrongly, so it must be refused for the first. */
    MALFORMED
  }

  /** A history may leave the spelling out. */
  public Recipe {
    spelling = Objects.requireNonNullElse(spelling, Spelling.PLAIN);
  }

  public Recipe(Shape shape, boolean json, int nodes, long seed) {
    this(shape, json, nodes, seed, Spelling.PLAIN, false);
  }

  /** About as long as one to four times {@code nodes} without fields. Half of them have fields. */
  public static Recipe draw(Random random, boolean json, int nodes, Spelling spelling) {
    boolean fields = random.nextBoolean();
    return new Recipe(
        Shape.values()[random.nextInt(Shape.values().length)],
        json,
        random.nextInt(nodes, 4 * nodes) / (fields ? 3 : 1),
        random.nextLong(),
        spelling,
        fields);
  }

  public boolean mustBeRefused() {
    return spelling == Spelling.MALFORMED;
  }

  public String format() {
    if (!json) {
      return "xml";
    }
    return spelling == Spelling.DIALECT ? "jsonl" : "json";
  }
}
