package io.spinecut.query.group;

import io.spinecut.tree.bits.ByteTable;
import io.spinecut.tree.memory.Heap;
import java.util.Arrays;

/**
 * Numbers distinct values in the order first seen. It takes them by the block, and first looks at
 * each one's own slot in a loop without a branch, so that their cache misses overlap.
 */
final class KeyIndex {
  static final int BLOCK = 512;

  private static final int FIRST_SLOTS = 64;

  /** A table that fits the cache is kept emptier, since each collision is a mispredicted branch. */
  private static final int CACHED_VALUES = 1 << 15;

  private static final int LEAST_STREAMED = 1 << 14;
  private static final int LEAST_UNCACHED = 1 << 18;
  private static final int STREAM_BITS = 13;

  /** To find a repeat costs about as much as to send and merge one row in so many. */
  private static final int WORTH_FINDING = 8;

  private static final int UNCHECKED_FILLS = 7;

  private final KeyList values = new KeyList();

  /** Each slot holds a number plus one, or 0. */
  private int[] slots = new int[FIRST_SLOTS];

  private int shift = Long.numberOfLeadingZeros(FIRST_SLOTS - 1);

  /** How many values it has been given to add since it was cleared. */
  private long offered;

  /** Until it has been cleared so many more times, it takes each value for a new one. */
  private int uncheckedFills;

  /** The bytes of its arrays. */
  long room() {
    return (long) Integer.BYTES * slots.length + values.room();
  }

  KeyList values() {
    return values;
  }

  int size() {
    return values.size();
  }

  /**
   * The number of each value of a list. Unless it {@code adds} those that are new, they are {@link
   * GroupTable#ABSENT}, and threads may share the index.
   */
  int[] number(KeyList list, boolean adds) {
    Heap.expect((long) Integer.BYTES * list.size());
    int[] ids = new int[list.size()];
    int[] missed = new int[Math.min(BLOCK, ids.length)];
    for (int from = 0; from < ids.length; from += BLOCK) {
      number(list, from, Math.min(ids.length, from + BLOCK), adds, ids, missed);
    }
    return ids;
  }

  /** The same for one block of the values, with room to list that many. */
  void number(KeyList list, int from, int to, boolean adds, int[] ids, int[] missed) {
    if (adds) {
      offered += to - from;
      if (uncheckedFills > 0) {
        append(list, from, to, ids, missed);
        return;
      }
    }
    if (adds && size() < CACHED_VALUES) {
      expect(size() + to - from);
      insert(list, from, to, ids, missed);
      return;
    }
    int misses = guess(list.words(), from, to, adds, ids, missed);
    if (adds) {
      expect(size() + misses);
    }
    for (int miss = 0; miss < misses; miss++) {
      int at = missed[miss];
      if (ids[at] < 0 || !holds(ids[at], list, at)) {
        ids[at] = probe(list, at, adds);
      }
    }
  }

  private void append(KeyList list, int from, int to, int[] ids, int[] places) {
    int before = size();
    values.expect(before + to - from);
    System.arraycopy(list.words(), from, values.words(), before, to - from);
    values.extendTo(before + to - from);
    long signs = 0;
    for (int at = from; at < to; at++) {
      signs |= list.words()[at];
      ids[at] = before + at - from;
      places[at - from] = at;
    }
    if (signs < 0) {
      values.keepLast(before, list, places);
    }
  }

  /**
   * Forgets the values, and keeps the room that they took. If hardly any came twice, it stops
   * looking for repeats for a while, and can't be searched.
   */
  void clear() {
    if (uncheckedFills > 0) {
      uncheckedFills--;
    } else {
      Arrays.fill(slots, 0);
      boolean seldom = size() >= BLOCK && WORTH_FINDING * (offered - size()) < offered;
      uncheckedFills = seldom ? UNCHECKED_FILLS : 0;
    }
    values.clear();
    offered = 0;
  }

  /**
   * Adds a long list in the order of the slots, so that the table is read as a stream and not at
   * random. The numbers of new values then differ from process to process.
   */
  int[] merge(KeyList list) {
    if (size() == 0) {
      expect(list.size());
    }
    if (list.size() < LEAST_STREAMED || size() + list.size() < LEAST_UNCACHED) {
      return number(list, true);
    }
    // Values in this order would crowd one end of a table that grew on the way.
    makeRoom(size() + list.size());
    int[] places = placesBySlot(list);
    int[] ids = number(list.rearranged(places), true);
    for (int at = 0; at < places.length; at++) {
      places[at] = ids[places[at]];
    }
    return places;
  }

  /** Where each value goes if they are sorted by the first bits of their slots. */
  private static int[] placesBySlot(KeyList list) {
    Heap.expect((long) Integer.BYTES * list.size());
    long[] words = list.words();
    int[] places = new int[list.size()];
    int[] starts = new int[(1 << STREAM_BITS) + 1];
    for (int at = 0; at < places.length; at++) {
      places[at] = (int) (ByteTable.hash(words[at]) >>> Long.SIZE - STREAM_BITS);
      starts[places[at] + 1]++;
    }
    for (int region = 1; region < starts.length; region++) {
      starts[region] += starts[region - 1];
    }
    for (int at = 0; at < places.length; at++) {
      places[at] = starts[places[at]]++;
    }
    return places;
  }

  /**
   * For a table in the cache that has room. Whether a value is new is a toss-up, so nothing
   * branches on it: long values are first numbered by their words alone, and their bytes are kept
   * and compared afterwards.
   */
  private void insert(KeyList list, int from, int to, int[] ids, int[] added) {
    int before = size();
    if (insertWords(list.words(), from, to, ids, added) >= 0) {
      return;
    }
    values.keepLast(before, list, added);
    long[] words = list.words();
    int repeats = 0;
    for (int at = from, next = before; at < to; at++) {
      int isRepeat = ids[at] - next >>> 31;
      added[repeats] = at;
      repeats += isRepeat & (int) (words[at] >>> 63);
      next += 1 - isRepeat;
    }
    for (int repeat = 0; repeat < repeats; repeat++) {
      int at = added[repeat];
      if (!values.sameBytes(ids[at], list, at)) {
        ids[at] = probe(list, at, true);
      }
    }
  }

  /** Lists the places of the words that it adds. The result is negative if any word is. */
  private long insertWords(long[] words, int from, int to, int[] ids, int[] added) {
    long[] known = values.words();
    int[] slots = this.slots;
    int before = size();
    int size = before;
    long signs = 0;
    for (int at = from; at < to; at++) {
      long word = words[at];
      signs |= word;
      known[size] = word;
      int slot = firstSlot(word);
      int found = slots[slot] - 1;
      while (known[found + (found >> 31 & size + 1)] != word) {
        slot = (slot + 1) & (slots.length - 1);
        found = slots[slot] - 1;
      }
      int id = found + (found >> 31 & size + 1);
      slots[slot] = id + 1;
      ids[at] = id;
      added[size - before] = at;
      size += found >>> 31;
    }
    values.extendTo(size);
    return signs;
  }

  /** Writes the number in each word's own slot, and lists those that may not be its value's. */
  private int guess(long[] words, int from, int to, boolean adds, int[] ids, int[] missed) {
    for (int at = from; at < to; at++) {
      ids[at] = slots[firstSlot(words[at])] - 1;
    }
    long[] known = values.words();
    int misses = 0;
    int seeksEmpty = adds ? 1 : 0;
    for (int at = from; at < to; at++) {
      long differs = known[ids[at] & ~(ids[at] >> 31)] ^ words[at];
      missed[misses] = at;
      int isEmpty = ids[at] >>> 31;
      int isInDoubt = (int) ((differs | -differs | words[at]) >>> 63);
      misses += (isEmpty & seeksEmpty) | (isInDoubt & ~isEmpty);
    }
    return misses;
  }

  private boolean holds(int id, KeyList list, int at) {
    long word = list.words()[at];
    return values.words()[id] == word && (word >= 0 || values.sameBytes(id, list, at));
  }

  private int probe(KeyList list, int at, boolean adds) {
    int slot = firstSlot(list.words()[at]);
    for (; slots[slot] != 0; slot = (slot + 1) & (slots.length - 1)) {
      if (holds(slots[slot] - 1, list, at)) {
        return slots[slot] - 1;
      }
    }
    if (!adds) {
      return GroupTable.ABSENT;
    }
    values.add(list, at);
    slots[slot] = size();
    return size() - 1;
  }

  private int firstSlot(long word) {
    return (int) (ByteTable.hash(word) >>> shift);
  }

  /** Makes room for so many values in all. */
  void expect(int count) {
    makeRoom(count);
    values.expect(count);
  }

  private void makeRoom(int count) {
    boolean cached = count <= CACHED_VALUES;
    if ((cached ? 3L * count : 3L * count / 2) <= slots.length) {
      return;
    }
    int length = Integer.highestOneBit(count) << (cached ? 3 : 2);
    length =
        cached && size() >= BLOCK
            ? Math.max(length, Math.min(4 * slots.length, 4 * CACHED_VALUES))
            : length;
    Heap.expect((long) Integer.BYTES * length);
    slots = new int[length];
    shift = Long.numberOfLeadingZeros(length - 1L);
    long[] words = values.words();
    for (int id = 0; id < size(); id++) {
      int slot = firstSlot(words[id]);
      while (slots[slot] != 0) {
        slot = (slot + 1) & (length - 1);
      }
      slots[slot] = id + 1;
    }
  }
}
