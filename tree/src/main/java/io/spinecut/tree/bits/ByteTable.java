package io.spinecut.tree.bits;

import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Numbers byte strings, each with a six-bit tag, in the order first seen. A string of up to seven
 * bytes is its own key, so finding it takes one multiplication and one comparison. A longer one's
 * key is a hash with the sign bit set. Hashing is seeded at random so that no document can choose
 * its collisions; the numbers, and so the output, don't depend on it.
 */
public class ByteTable {
  private static final long SEED = ThreadLocalRandom.current().nextLong() | 1;
  private static final long SECOND_SEED = ThreadLocalRandom.current().nextLong();
  public static final long MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final int TAG_SHIFT = 57;
  private static final int FIRST_SLOTS = 512;

  private final ByteWriter content = new ByteWriter();
  private final byte[] spelled = new byte[Bytes.SLACK];

  /** Each slot holds a number plus one, or 0. */
  private int[] slots = new int[FIRST_SLOTS];

  private long[] keys = new long[16];
  private int[] starts = new int[17];
  private int slotCount = FIRST_SLOTS;
  private int slotShift = Long.numberOfLeadingZeros(FIRST_SLOTS - 1);
  private int size;
  private long tagsSeen;

  public final int intern(int tag, byte[] bytes, int start, int end) {
    return end - start < 8
        ? internShort(tag, Bytes.key(bytes, start, end - start))
        : internLong(tag, bytes, start, end);
  }

  /** As {@link #intern}, for a string given as its {@link Bytes#key}. */
  public final int internShort(int tag, long string) {
    long key = shortKey(tag, string);
    int id = slots[firstSlot(key)] - 1;
    return id >= 0 && keys[id] == key ? id : probeShort(key, string);
  }

  /** Gives a string one more number, which no search finds. */
  protected final int duplicate(int id) {
    int slot = firstSlot(keys[id]);
    while (slots[slot] != 0) {
      slot = (slot + 1) & (slotCount - 1);
    }
    return add(slot, keys[id], bytes(), start(id), end(id));
  }

  /** The number of a string, or -1. Threads may share a table that they only search. */
  public final int find(int tag, byte[] bytes, int start, int end) {
    long key =
        end - start < 8
            ? shortKey(tag, Bytes.key(bytes, start, end - start))
            : longKey(tag, bytes, start, end);
    return slots[slotOf(key, bytes, start, end)] - 1;
  }

  /** As {@link #find}, for a {@link #shortKey}. */
  public final int findShort(long key) {
    return slots[slotOf(key, spelled, 0, 0)] - 1;
  }

  public final boolean matches(int id, int tag, byte[] bytes, int start, int end) {
    return end - start < 8
        ? keys[id] == shortKey(tag, Bytes.key(bytes, start, end - start))
        : tag(id) == tag && sameBytes(id, bytes, start, end);
  }

  /** The length of a string if some bytes start with it, and otherwise -1. */
  public final int lengthIfAt(int id, byte[] bytes, int start) {
    long key = keys[id];
    if (key >= 0) {
      long string = key & (1L << TAG_SHIFT) - 1;
      int length = Bytes.keyLength(string);
      return Bytes.key(bytes, start, length) == string ? length : -1;
    }
    int length = length(id);
    return length <= bytes.length - start && sameBytes(id, bytes, start, start + length)
        ? length
        : -1;
  }

  public final int size() {
    return size;
  }

  public final boolean hasSeenTag(int tag) {
    return (tagsSeen >>> tag & 1) != 0;
  }

  public final int tag(int id) {
    return (int) (keys[id] >>> TAG_SHIFT) & 63;
  }

  /** The strings, one after another. */
  public final byte[] bytes() {
    return content.array();
  }

  public final int totalBytes() {
    return content.size();
  }

  public final int start(int id) {
    return starts[id];
  }

  public final int end(int id) {
    return starts[id + 1];
  }

  public final int length(int id) {
    return end(id) - start(id);
  }

  /** Empties the table, with room for about so many strings. */
  public final void clear(int strings) {
    makeSlots(Math.max(FIRST_SLOTS, Integer.highestOneBit(4 * strings)));
    size = 0;
    content.clear();
  }

  public static long shortKey(int tag, long string) {
    return (long) tag << TAG_SHIFT | string;
  }

  /** The key of eight bytes or more. */
  private static long longKey(int tag, byte[] bytes, int start, int end) {
    long hash = hash(bytes, start, end);
    return Long.MIN_VALUE | (long) tag << TAG_SHIFT | hash >>> (Long.SIZE - TAG_SHIFT);
  }

  /** A hash of eight bytes or more, which differs from process to process. */
  public static long hash(byte[] bytes, int start, int end) {
    return hash(bytes, start, end, SEED, SECOND_SEED);
  }

  /** The same in every process that is given these seeds. */
  public static long hash(byte[] bytes, int start, int end, long seed, long secondSeed) {
    long hash = secondSeed + (end - start);
    for (int at = start + 8; at < end - 8; at += 8) {
      hash = mix(hash ^ Bytes.getLong(bytes, at), MULTIPLIER);
    }
    return mix(seed ^ Bytes.getLong(bytes, start), hash ^ Bytes.getLong(bytes, end - 8));
  }

  /** The same for a word. Its high bits are the best. */
  public static long hash(long word) {
    return hash(word, SEED);
  }

  public static long hash(long word, long seed) {
    return mix(word ^ seed, MULTIPLIER) * MULTIPLIER;
  }

  private static long mix(long first, long second) {
    return Math.multiplyHigh(first, second) ^ (first * second);
  }

  private int firstSlot(long key) {
    return (int) ((key < 0 ? key * MULTIPLIER : mix(key ^ SEED, MULTIPLIER)) >>> slotShift);
  }

  private int internLong(int tag, byte[] bytes, int start, int end) {
    long key = longKey(tag, bytes, start, end);
    int id = slots[firstSlot(key)] - 1;
    return id >= 0 && keys[id] == key && sameBytes(id, bytes, start, end)
        ? id
        : probe(key, bytes, start, end);
  }

  private int probeShort(long key, long string) {
    Bytes.setLong(spelled, 0, string);
    return probe(key, spelled, 0, Bytes.keyLength(string));
  }

  private int probe(long key, byte[] bytes, int start, int end) {
    int slot = slotOf(key, bytes, start, end);
    return slots[slot] == 0 ? add(slot, key, bytes, start, end) : slots[slot] - 1;
  }

  /** The slot that holds a string, or the free one where it belongs. */
  private int slotOf(long key, byte[] bytes, int start, int end) {
    for (int slot = firstSlot(key); ; slot = (slot + 1) & (slotCount - 1)) {
      int id = slots[slot] - 1;
      if (id < 0 || (keys[id] == key && (key >= 0 || sameBytes(id, bytes, start, end)))) {
        return slot;
      }
    }
  }

  /** Compares eight bytes or more. */
  private boolean sameBytes(int id, byte[] bytes, int start, int end) {
    int from = start(id);
    int to = end(id);
    if (to - from != end - start || end - start > 16) {
      return Arrays.equals(bytes(), from, to, bytes, start, end);
    }
    return Bytes.getLong(bytes(), from) == Bytes.getLong(bytes, start)
        && Bytes.getLong(bytes(), to - 8) == Bytes.getLong(bytes, end - 8);
  }

  private void makeSlots(int count) {
    if (slots.length < count) {
      slots = new int[count];
    } else {
      Arrays.fill(slots, 0, count, 0);
    }
    slotCount = count;
    slotShift = Long.numberOfLeadingZeros(count - 1L);
  }

  private int add(int slot, long key, byte[] bytes, int start, int end) {
    if (size == keys.length) {
      keys = Arrays.copyOf(keys, 2 * size);
      starts = Arrays.copyOf(starts, 2 * size + 1);
    }
    keys[size] = key;
    tagsSeen |= 1L << tag(size);
    content.write(bytes, start, end);
    slots[slot] = ++size;
    starts[size] = content.size();
    // A small table is kept nearly empty, since each collision is a mispredicted branch.
    if (size * (size < 256 ? 16 : 3) > slotCount) {
      grow();
    }
    return size - 1;
  }

  private void grow() {
    makeSlots(2 * slotCount);
    for (int id = 0; id < size; id++) {
      int slot = firstSlot(keys[id]);
      while (slots[slot] != 0) {
        slot = (slot + 1) & (slotCount - 1);
      }
      slots[slot] = id + 1;
    }
  }
}
