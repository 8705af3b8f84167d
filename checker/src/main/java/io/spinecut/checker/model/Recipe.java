package io.spinecut.checker.model;

import java.util.Objects;

/**
 * All that is needed to make one document again.
 *
 * @param json whether it is written as JSON, and not as XML
 */
public record Recipe(Shape shape, boolean json, int nodes, long seed, Spelling spelling) {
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
    this(shape, json, nodes, seed, Spelling.PLAIN);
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
