package io.spinecut.query.lower.value;

/** How a plan brings a node's or a group's own values together. Answers are the same either way. */
public enum SetPlan {
  /** In a set on the node's row, which is the cheaper way, and holds few. */
  IN_PLACE,
  /** The same, once a smaller document has had a key twice, so that a join with it takes pairs. */
  IN_PLACE_WITH_PAIRS,

  /**
   * As groups, keyed by the node, wherever each value has only one such node. It takes more passes
   * and an exchange, so a query comes to it only once a set has overflowed.
   */
  BY_KEY,
  /**
   * The same, and a string value may be long. Each is first measured, so a query comes to this only
   * once one has been too long.
   */
  BY_KEY_WITH_LONG_STRINGS,

  IN_PLACE_WITH_CAREFUL_PAIRS,
  BY_KEY_WITH_CAREFUL_PAIRS;

  /** The code of the check that fails then. */
  public static final String REPEATED_KEY = "REPEATED_KEY";

  /**
   * The code of the check that fails where a key's types meet in several ways, which takes care.
   */
  public static final String MIXED_KEY = "MIXED_KEY";

  public boolean isInPlace() {
    return this == IN_PLACE || this == IN_PLACE_WITH_PAIRS || this == IN_PLACE_WITH_CAREFUL_PAIRS;
  }

  /**
   * The same, but a join counts every key before it lists pairs, and always has them in order. It
   * takes rows with many keys, and totals keys of mixed types by cases. A query comes to it if it
   * meets either, if a sample has missed a hot key, or if it speculates, fails and has no other
   * plan.
   */
  public SetPlan withCarefulPairs() {
    return isInPlace()
        ? IN_PLACE_WITH_CAREFUL_PAIRS
        : this == BY_KEY ? BY_KEY_WITH_CAREFUL_PAIRS : this;
  }
}
