package io.spinecut.tree;

import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Numbers tagged byte strings in the order first seen. The hash is seeded at random so that no
 * document can choose its collisions; the numbers, and so the output, don't depend on it.
 */
class ByteTable {
  private static final long SEED = ThreadLocalRandom.current().nextLong();
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final int TAG_BITS = 8;
  private static final int FIRST_SLOTS = 512;

  private final ByteWriter content = new ByteWriter();
  private int[] slots = new int[FIRST_SLOTS];
  private long[] heads = new long[16];
  private int[] shapes = new int[16];
  private int[] starts = new int[16];
  private int size;

  final int intern(int tag, byte[] bytes, int start, int end) {
    int length = end - start;
    long head = Bytes.head(bytes, start, length);
    int shape = length << TAG_BITS | tag;
    int mask = slots.length - 1;
    for (int slot = hash(head, shape, bytes, start, end) & mask; ; slot = (slot + 1) & mask) {
      int id = slots[slot] - 1;
      if (id < 0) {
        return add(slot, head, shape, bytes, start, end);
      }
      if (heads[id] == head
          && shapes[id] == shape
          && (length <= 8 || sameBytes(id, bytes, start, end))) {
        return id;
      }
    }
  }

  final boolean matches(int id, int tag, byte[] bytes, int start, int end) {
    int length = end - start;
    return length == length(id)
        && tag == tag(id)
        && heads[id] == Bytes.head(bytes, start, length)
        && (length <= 8 || sameBytes(id, bytes, start, end));
  }

  final int size() {
    return size;
  }

  final int tag(int id) {
    return shapes[id] & ((1 << TAG_BITS) - 1);
  }

  /** The strings, one after another. */
  final byte[] bytes() {
    return content.array();
  }

  final int totalBytes() {
    return content.size();
  }

  final int start(int id) {
    return starts[id];
  }

  final int length(int id) {
    return shapes[id] >>> TAG_BITS;
  }

  final int end(int id) {
    return start(id) + length(id);
  }

  final void clear() {
    if (slots.length > FIRST_SLOTS) {
      slots = new int[FIRST_SLOTS];
    } else if (size > 0) {
      Arrays.fill(slots, 0);
    }
    size = 0;
    content.clear();
  }

  private boolean sameBytes(int id, byte[] bytes, int start, int end) {
    return Arrays.equals(bytes(), start(id), end(id), bytes, start, end);
  }

  private int add(int slot, long head, int shape, byte[] bytes, int start, int end) {
    if (size == heads.length) {
      heads = Arrays.copyOf(heads, 2 * size);
      shapes = Arrays.copyOf(shapes, 2 * size);
      starts = Arrays.copyOf(starts, 2 * size);
    }
    heads[size] = head;
    shapes[size] = shape;
    starts[size] = content.size();
    content.write(bytes, start, end);
    slots[slot] = ++size;
    // A small table is kept nearly empty, since each collision is a mispredicted branch.
    if (size * (size < 1024 ? 32 : 3) > slots.length) {
      grow();
    }
    return size - 1;
  }

  private void grow() {
    slots = new int[2 * slots.length];
    int mask = slots.length - 1;
    for (int id = 0; id < size; id++) {
      int slot = hash(heads[id], shapes[id], bytes(), start(id), end(id)) & mask;
      while (slots[slot] != 0) {
        slot = (slot + 1) & mask;
      }
      slots[slot] = id + 1;
    }
  }

  private static int hash(long head, int shape, byte[] bytes, int start, int end) {
    long hash = mix(head ^ (SEED + shape));
    for (int at = start + 8; at < end; at += 8) {
      hash = mix(hash ^ Bytes.getLong(bytes, Math.min(at, end - 8)));
    }
    return (int) (hash >>> 32);
  }

  private static long mix(long value) {
    return Math.multiplyHigh(value, MULTIPLIER) ^ (value * MULTIPLIER);
  }
}
