package io.spinecut.query.group;

import io.spinecut.query.physical.Threshold;
import io.spinecut.tree.memory.Heap;
import java.util.Arrays;

/**
 * Numbers distinct values in the order first seen. It takes them by the block, with one loop for
 * each step: hashing, finding the words, and then keeping or comparing the bytes of the long ones.
 */
final class KeyIndex {
  static final int BLOCK = 512;

  private static final int FIRST_SLOTS = 64;

  /** With more values, other work is likely to have pushed some slots out of the cache. */
  private static final int CACHED_VALUES = 1 << 12;

  /** Up to so many, slots are added in large steps, which saves moving the values. */
  private static final int CHEAP_SLOTS = 1 << 16;

  private static final int STREAM_BITS = 13;

  /** To find a repeat costs about as much as to send and merge one row in so many. */
  private static final int WORTH_FINDING = 8;

  private static final int UNCHECKED_FILLS = 7;

  /** Room for one block: its hashes, and the places of its values that are new and that aren't. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Room(long[] hashes, int[] added, int[] found) {}

  private static final ThreadLocal<Room> ROOM =
      ThreadLocal.withInitial(() -> new Room(new long[BLOCK], new int[BLOCK], new int[BLOCK]));

  private final KeyList values = new KeyList();

  /** Each slot holds a number plus one, or 0. */
  private int[] slots = new int[FIRST_SLOTS];

  private int shift = Long.numberOfLeadingZeros(FIRST_SLOTS - 1);

  /** How many values it has been given to add since it was cleared. */
  private long offered;

  /** Until it has been cleared so many more times, it takes each value for a new one. */
  private int uncheckedFills;

  private boolean isNeverChecked;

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
  int[] number(KeyList given, boolean adds) {
    KeyList list = given.hashedBy(values.hasher());
    Heap.expect((long) Integer.BYTES * list.size());
    int[] ids = new int[list.size()];

    for (int from = 0; from < ids.length; from += BLOCK) {
      number(list, from, Math.min(ids.length, from + BLOCK), adds, ids);
    }
    return ids;
  }

  /** The same for one block of a list that has its hasher. */
  void number(KeyList list, int from, int to, boolean adds, int[] ids) {
    Room room = ROOM.get();
    long[] words = list.words();
    boolean hasLong = hasLong(words, from, to);
    int before = size();
    int found = 0;
    if (adds && (isNeverChecked || uncheckedFills > 0)) {
      append(words, from, to, ids, room.added);
    } else {
      if (adds) {
        expect(before + to - from);
      }
      System.arraycopy(words, from, room.hashes, 0, to - from);
      KeyList.HASHER.ofWords(room.hashes, to - from);
      if (before >= CACHED_VALUES) {
        touch(room.hashes, to - from, room.found);
      }
      if (adds) {
        values.extendTo(insert(words, from, to, ids, room.hashes));
        found = hasLong ? tellApart(ids, from, to, before, room) : 0;
      } else {
        found = find(words, from, to, ids, room);
      }
    }
    if (adds) {
      offered += to - from;
    }
    if (hasLong) {
      if (adds) {
        values.keepLast(before, list, room.added);
      }
      for (int next = values.firstUnlike(list, room.found, 0, found, ids);
          next < found;
          next = values.firstUnlike(list, room.found, next + 1, found, ids)) {
        ids[room.found[next]] = probe(list, room.found[next], adds);
      }
    }
  }

  private static boolean hasLong(long[] words, int from, int to) {
    long signs = 0;
    for (int at = from; at < to; at++) {
      signs |= words[at];
    }
    return signs < 0;
  }

  private void append(long[] words, int from, int to, int[] ids, int[] added) {
    int before = size();
    values.expect(before + to - from);
    System.arraycopy(words, from, values.words(), before, to - from);
    values.extendTo(before + to - from);
    for (int at = from; at < to; at++) {
      ids[at] = before + at - from;
      added[at - from] = at;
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

  /** Has an empty index take every value for a new one. It can then never be searched. */
  void neverCheck() {
    isNeverChecked = true;
  }

  /** Has an index that is empty look for repeats again. */
  void findRepeats() {
    uncheckedFills = 0;
  }

  /**
   * Adds a long list in the order of the slots, so that the table is read as a stream and not at
   * random. The numbers of new values then differ from process to process.
   */
  int[] merge(KeyList list) {
    if (size() == 0) {
      expect(list.size());
    }
    if (isNeverChecked
        || list.size() < Threshold.STREAMED_VALUES.get()
        || size() + list.size() < Threshold.UNCACHED_VALUES.get()) {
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
      places[at] = (int) (KeyList.HASHER.ofWord(words[at]) >>> Long.SIZE - STREAM_BITS);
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

  /** Brings what some hashes lead to into the cache. With no branch, the misses overlap. */
  private void touch(long[] hashes, int count, int[] spoiled) {
    long[] known = values.words();
    for (int at = 0; at < count; at++) {
      spoiled[at] = slots[(int) (hashes[at] >>> shift)];
    }
    for (int at = 0; at < count; at++) {
      spoiled[at] = (int) known[Math.max(0, spoiled[at] - 1)];
    }
  }

  /** Lists the places of new numbers, which start with one, and of the rest, which it counts. */
  private static int tellApart(int[] ids, int from, int to, int before, Room room) {
    int found = 0;
    int[] added = room.added;
    int[] repeats = room.found;
    for (int at = from, next = before; at < to; at++) {
      int isRepeat = ids[at] - next >>> 31;
      added[next - before] = at;
      repeats[found] = at;
      found += isRepeat;
      next += 1 - isRepeat;
    }
    return found;
  }

  /**
   * Numbers values by their words alone, and returns the new size. Whether one is new is a toss-up,
   * so nothing branches on it.
   */
  private int insert(long[] words, int from, int to, int[] ids, long[] hashes) {
    long[] known = values.words();
    int[] slots = this.slots;
    int shift = this.shift;
    int size = size();
    for (int at = from; at < to; at++) {
      long word = words[at];
      int slot = (int) (hashes[at - from] >>> shift);
      int found = slots[slot] - 1;
      while (isAnother(known, found, word)) {
        slot = slot + 1 & slots.length - 1;
        found = slots[slot] - 1;
      }
      int id = found + (found >> 31 & size + 1);
      known[size] = word;
      slots[slot] = id + 1;
      ids[at] = id;
      size += found >>> 31;
    }
    return size;
  }

  private static boolean isAnother(long[] known, int found, long word) {
    int isTaken = ~found >> 31;
    return ((known[found & isTaken] ^ word) & isTaken) != 0;
  }

  private int find(long[] words, int from, int to, int[] ids, Room room) {
    long[] known = values.words();
    int[] slots = this.slots;
    long[] hashes = room.hashes;
    int[] places = room.found;
    int count = 0;
    for (int at = from; at < to; at++) {
      int slot = (int) (hashes[at - from] >>> shift);
      int found = slots[slot] - 1;
      while (isAnother(known, found, words[at])) {
        slot = slot + 1 & slots.length - 1;
        found = slots[slot] - 1;
      }
      ids[at] = found;
      places[count] = at;
      count += ~found >>> 31;
    }
    return count;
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
    return (int) (KeyList.HASHER.ofWord(word) >>> shift);
  }

  /** Makes room for so many values in all. */
  void expect(int count) {
    makeRoom(count);
    values.expect(count);
  }

  private void makeRoom(int count) {
    long needed =
        count <= CHEAP_SLOTS / 3
            ? 3L * count
            : count <= Threshold.UNCACHED_VALUES.get() ? 2L * count : 3L * count / 2;
    if (needed <= slots.length || isNeverChecked) {
      return;
    }
    int length = (int) Long.highestOneBit(needed - 1) << 1;
    length = Math.max(length, (int) Math.min(CHEAP_SLOTS, (size() >= BLOCK ? 4L : 2L) * length));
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
