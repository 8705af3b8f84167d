package io.spinecut.checker.model;

/**
 * All that is needed to make one document again.
 *
 * @param json whether it is written as JSON, and not as XML
 */
public record Recipe(Shape shape, boolean json, int nodes, long seed) {
  /** How the nodes hang together. */
  public enum Shape {
    CHAIN,
    /** A spine with a leaf before the child, after it, or both. */
    CATERPILLAR,
    /** Long descents and sudden returns. */
    SAWTOOTH,
    BUSHY
  }

  public String format() {
    return json ? "json" : "xml";
  }
}
