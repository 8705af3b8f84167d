package io.spinecut.tree;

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
