package io.spinecut.tree.write;

import io.spinecut.tree.Label;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Tags;
import io.spinecut.tree.bits.ByteTable;
import java.util.HashMap;
import java.util.Map;

/** The labels of the rows that are waiting for a tile. Those without a name have fixed ids. */
final class LabelTable extends ByteTable {
  static final int TEXT = 0;
  static final int TEXT_FRAGMENT = 1;
  static final int NOTE_FRAGMENT = 2;
  static final int COMMENT = 3;
  static final int HOLE = 4;
  static final int DOCUMENT = 5;

  /** By a label's id in the high half and a path's hash in the low. */
  private final Map<Long, Integer> twins = new HashMap<>();

  private final Map<Integer, Integer> pathOfTwin = new HashMap<>();

  LabelTable() {
    NodeKind[] fixed = {
      NodeKind.TEXT,
      NodeKind.TEXT_FRAGMENT,
      NodeKind.NOTE_FRAGMENT,
      NodeKind.COMMENT,
      NodeKind.HOLE,
      NodeKind.DOCUMENT
    };
    for (NodeKind kind : fixed) {
      intern(Tags.of(kind), new byte[0], 0, 0);
    }
  }

  Label label(int id) {
    return Tags.label(tag(id), bytes(), start(id), end(id));
  }

  /** Another id for a label, which keeps the values of one path apart. Its hash isn't 0. */
  int twin(int id, int pathHash) {
    int twin =
        twins.computeIfAbsent(
            (long) id << 32 | Integer.toUnsignedLong(pathHash), _ -> duplicate(id));
    pathOfTwin.put(twin, pathHash);
    return twin;
  }

  /** The hash of the path that an id is a {@link #twin} for, or 0. */
  int pathOf(int id) {
    return pathOfTwin.getOrDefault(id, 0);
  }

  /** Replaces the first so many ids, which are another table's, by this one's. */
  void adopt(LabelTable other, int[] ids, int count) {
    for (int i = 0; i < count; i++) {
      ids[i] = intern(other.tag(ids[i]), other.bytes(), other.start(ids[i]), other.end(ids[i]));
    }
  }

  /** Whether a close that expects one label may close a node with another. */
  boolean fits(int open, int expected) {
    return open == expected || (tag(open) == tag(expected) && tag(open) != Tags.XML_ELEMENT);
  }
}
