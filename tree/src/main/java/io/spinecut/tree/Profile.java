package io.spinecut.tree;

import java.util.BitSet;

/**
 * Facts about a whole version that let a plan leave work out. Each answer errs on the side of true,
 * as it must when a document has too many names to list.
 */
public interface Profile {
  /** Whether a node may pass the test. */
  boolean mayOccur(LabelTest test);

  /**
   * Whether a stored row that passes may have child rows, so that its string value isn't its own.
   */
  boolean mayHaveChildRows(LabelTest test);

  /** Whether a node that passes may have a string value that is neither blank nor a number. */
  boolean mayBeNonNumeric(LabelTest test);

  /** Whether a node that passes may have this JSON type. */
  boolean mayHaveType(LabelTest test, JsonType type);

  /** Whether an element may lie deeper than this. The root element is at depth 1. */
  default boolean mayBeDeeperThan(int depth) {
    return true;
  }

  /** The most places that a passing node's number is known to have. It is only a hint. */
  default int places(LabelTest test) {
    return 0;
  }

  /** The forms that the JSON strings which pass may have. */
  default StringForms stringForms(LabelTest test) {
    return StringForms.ANY;
  }

  /** Those that have a stored label which passes. This answer is exact. */
  default UnquotedStrings unquoted(LabelTest test) {
    return UnquotedStrings.NONE;
  }

  /** For a {@link DocumentSet}, its versions. */
  default DocumentList documents() {
    return DocumentList.UNNAMED;
  }

  /** The bits in the number of nodes of those, or 0 if that is unknown. */
  default int magnitude() {
    return 0;
  }

  /** The facts about only some of those. */
  default Profile within(BitSet documents) {
    return this;
  }
}
