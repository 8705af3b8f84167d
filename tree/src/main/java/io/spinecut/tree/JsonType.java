package io.spinecut.tree;

/** The type of the JSON value that an element stands for. */
public enum JsonType {
  /** The row doesn't come from a JSON value. */
  NONE,
  OBJECT,
  ARRAY,
  STRING,
  NUMBER,
  BOOLEAN,
  NULL
}
