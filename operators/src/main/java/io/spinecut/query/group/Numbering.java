package io.spinecut.query.group;

import io.spinecut.tree.memory.Heap;
import java.util.Arrays;

/**
 * Numbers values in an index while they are being listed, a block at a time. So a value is copied,
 * hashed and compared in the first cache, and only a new one is kept.
 */
final class Numbering {
  private final KeyIndex index;
  private final boolean adds;
  private final KeyList list = new KeyList(this::number);
  private int[] ids = {};
  private int[] ofBlock = {};

  private int expected;

  /** Unless it {@code adds} the values that are new, they are {@link GroupTable#ABSENT}. */
  Numbering(KeyIndex index, boolean adds) {
    this.index = index;
    this.adds = adds;
  }

  /** An empty list, for about so many values or fewer. */
  KeyList start(int count) {
    expected = count;
    list.clear();
    list.hashBy(index.values().hasher());
    return list;
  }

  /** The number of each value that was listed, in an array that lasts until the next start. */
  int[] finish() {
    list.drain();
    return ids;
  }

  private void number(KeyList block) {
    int count = block.held();
    if (count > ofBlock.length) {
      ofBlock = new int[count];
    }
    if (block.size() > ids.length) {
      int room = count < KeyIndex.BLOCK ? block.size() : Math.max(expected, 2 * block.size());
      Heap.expect((long) Integer.BYTES * room);
      ids = Arrays.copyOf(ids, room);
    }
    index.number(block, 0, count, adds, ofBlock);
    System.arraycopy(ofBlock, 0, ids, block.size() - count, count);
  }
}
