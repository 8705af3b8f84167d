package io.spinecut.tree.write;

import java.util.Arrays;

/** Renumbers from 0 the few labels of a {@link LabelTable} that one tile or block uses. */
final class LabelCodes {
  private int[] codesPlusOne = new int[16];
  private int[] ids = new int[16];
  private int size;

  /** The label's code, which is the next one if the label is new. */
  int codeOf(int id) {
    int code = id < codesPlusOne.length ? codesPlusOne[id] - 1 : -1;
    return code >= 0 ? code : add(id);
  }

  /** Writes the codes of some ids. */
  void encode(int[] source, int from, int count, int[] into, int at) {
    for (int i = 0; i < count; i++) {
      i += encodeKnown(codesPlusOne, source, from + i, count - i, into, at + i);
      if (i < count) {
        into[at + i] = add(source[from + i]);
      }
    }
  }

  /** Stops at the first new id. With no call in it, this loop keeps everything in registers. */
  private static int encodeKnown(
      int[] known, int[] source, int from, int count, int[] into, int at) {
    for (int i = 0; i < count; i++) {
      int id = source[from + i];
      if (id >= known.length || known[id] == 0) {
        return i;
      }
      into[at + i] = known[id] - 1;
    }
    return count;
  }

  /** Gives the last codes out again, to the labels that have had these. */
  void reorderLast(int[] formerCodes) {
    int[] moved = Arrays.stream(formerCodes).map(this::idOf).toArray();
    size -= moved.length;
    for (int id : moved) {
      var _ = add(id);
    }
  }

  int idOf(int code) {
    return ids[code];
  }

  int size() {
    return size;
  }

  void clear() {
    for (int code = 0; code < size; code++) {
      codesPlusOne[ids[code]] = 0;
    }
    size = 0;
  }

  private int add(int id) {
    if (id >= codesPlusOne.length) {
      codesPlusOne = Arrays.copyOf(codesPlusOne, 2 * id);
    }
    if (size == ids.length) {
      ids = Arrays.copyOf(ids, 2 * size);
    }
    ids[size] = id;
    codesPlusOne[id] = ++size;
    return size - 1;
  }
}
