package io.spinecut.tree.write;

/**
 * A range of a buffer that makes one tile.
 *
 * @param hole a row of the buffer, or -1
 */
record Forest(Rows rows, int from, int to, int hole, LabelTable table) {
  int size() {
    return to - from;
  }

  /** The hole counted from the first row, or -1. */
  int ownHole() {
    return hole < 0 ? -1 : hole - from;
  }
}
