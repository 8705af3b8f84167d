package io.spinecut.tree;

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
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final int TAG_SHIFT = 57;
  private static final int FIRST_SLOTS = 512;

  private final ByteWriter content = new ByteWriter();

  /** Each slot holds a number plus one, or 0. */
  private int[] slots = new int[FIRST_SLOTS];

  private long[] keys = new long[16];
  private int[] starts = new int[17];
  private int size;
  private long tagsSeen;

  public final int intern(int tag, byte[] bytes, int start, int end) {
    long key = key(tag, bytes, start, end);
    int id = slots[firstSlot(key)] - 1;
    return id >= 0 && keys[id] == key && key >= 0 ? id : probe(key, bytes, start, end);
  }

  /** The number of a string, or -1. Threads may share a table that they only search. */
  public final int find(int tag, byte[] bytes, int start, int end) {
    return slots[slotOf(key(tag, bytes, start, end), bytes, start, end)] - 1;
  }

  final boolean matches(int id, int tag, byte[] bytes, int start, int end) {
    return end - start < 8
        ? keys[id] == key(tag, bytes, start, end)
        : tag(id) == tag && sameBytes(id, bytes, start, end);
  }

  public final int size() {
    return size;
  }

  final boolean hasSeenTag(int tag) {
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

  final int length(int id) {
    return end(id) - start(id);
  }

  final void clear() {
    if (slots.length > 16 * size + FIRST_SLOTS) {
      slots = new int[FIRST_SLOTS];
    } else {
      Arrays.fill(slots, 0);
    }
    size = 0;
    content.clear();
  }

  private static long key(int tag, byte[] bytes, int start, int end) {
    int length = end - start;
    if (length < 8 && start + 8 <= bytes.length) {
      long stop = 1L << (8 * length);
      return (long) tag << TAG_SHIFT | stop | (Bytes.getLong(bytes, start) & (stop - 1));
    }
    return (long) tag << TAG_SHIFT | slowKey(bytes, start, end);
  }

  private static long slowKey(byte[] bytes, int start, int end) {
    if (end - start < 8) {
      long key = 1;
      for (int at = end - 1; at >= start; at--) {
        key = key << 8 | (bytes[at] & 0xFF);
      }
      return key;
    }
    long hash = SEED + (end - start);
    for (int at = start; at < end; at += 8) {
      hash = mix(hash ^ Bytes.getLong(bytes, Math.min(at, end - 8)));
    }
    return Long.MIN_VALUE | hash >>> (Long.SIZE - TAG_SHIFT);
  }

  private static long mix(long value) {
    return Math.multiplyHigh(value, MULTIPLIER) ^ (value * MULTIPLIER);
  }

  private int firstSlot(long key) {
    return (int) (mix(key ^ SEED) >>> 32) & (slots.length - 1);
  }

  private int probe(long key, byte[] bytes, int start, int end) {
    int slot = slotOf(key, bytes, start, end);
    return slots[slot] == 0 ? add(slot, key, bytes, start, end) : slots[slot] - 1;
  }

  /** The slot that holds a string, or the free one where it belongs. */
  private int slotOf(long key, byte[] bytes, int start, int end) {
    for (int slot = firstSlot(key); ; slot = (slot + 1) & (slots.length - 1)) {
      int id = slots[slot] - 1;
      if (id < 0 || (keys[id] == key && (key >= 0 || sameBytes(id, bytes, start, end)))) {
        return slot;
      }
    }
  }

  private boolean sameBytes(int id, byte[] bytes, int start, int end) {
    return Arrays.equals(bytes(), start(id), end(id), bytes, start, end);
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
    if (size * (size < 256 ? 16 : 3) > slots.length) {
      grow();
    }
    return size - 1;
  }

  private void grow() {
    slots = new int[2 * slots.length];
    for (int id = 0; id < size; id++) {
      int slot = firstSlot(keys[id]);
      while (slots[slot] != 0) {
        slot = (slot + 1) & (slots.length - 1);
      }
      slots[slot] = id + 1;
    }
  }
}
