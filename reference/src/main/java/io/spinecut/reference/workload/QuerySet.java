package io.spinecut.reference.workload;

import java.util.SequencedMap;

/** The benchmark queries of one document, with their answers. Any thread may use it. */
public interface QuerySet {
  /** The forms that a busy hour may ask, each with its share of the queries on this document. */
  SequencedMap<Form, Double> mix();

  boolean has(Form form);

  /** Whether a form has only a few texts, which are asked again and again. */
  default boolean repeats() {
    return false;
  }

  /** How many texts a form has: at least 500 distinct ones, unless it {@link #repeats}. */
  int variants(Form form);

  /**
   * One query of a form. The variants cost about the same.
   *
   * @throws IndexOutOfBoundsException past the last variant, so that no text repeats by accident
   */
  CheckedQuery query(Form form, int variant);
}
