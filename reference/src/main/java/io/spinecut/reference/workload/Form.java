package io.spinecut.reference.workload;

/** Queries that differ only in their constants. */
public interface Form {
  String name();

  /** Whether it searches text, and so is reported apart from the busy hour's p99. */
  boolean searchesText();
}
