package io.spinecut.query.group;

import io.spinecut.tree.memory.Heap;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * Tells of most keys that one side of a join doesn't have them: a Bloom filter, with all of a key's
 * bits in one word. It also knows enough of the keys' first part to rule out tiles.
 */
public final class KeyFilter {
  /** With more keys than this it passes all. */
  public static final int MOST_KEYS = 4_000_000;

  /** About one in 200 other keys then passes. */
  private static final int KEYS_PER_WORD = 4;

  /** Keys that collide only pass, so they need no secret seed. */
  private static final long SEED = 0x9E3779B97F4A7C15L;

  /** None if it passes all. */
  private final long[] words;

  private final FirstParts firsts;

  private KeyFilter(long[] words, FirstParts firsts) {
    this.words = words;
    this.firsts = firsts;
  }

  public static KeyFilter passingAll() {
    return new KeyFilter(new long[0], new FirstParts());
  }

  public boolean passesAll() {
    return words.length == 0;
  }

  /** Of a filter that doesn't pass all. */
  public FirstParts firsts() {
    return firsts;
  }

  /** Clears from a mask those of so many listed rows whose keys the side can't have. */
  public void retain(int width, int count, GroupTable.KeyReader keys, int[] rows, long[] mask) {
    long[] hashes = hashes(width, count, keys, _ -> {});
    for (int at = 0; at < count; at++) {
      long bits = bits(hashes[at]);
      long lacking = bits & ~words[word(hashes[at], words.length)];
      mask[rows[at] >>> 6] &= ~((lacking | -lacking) >>> 63 << rows[at]);
    }
  }

  private static long[] hashes(
      int width, int count, GroupTable.KeyReader keys, Consumer<KeyList> firsts) {
    long[] hashes = new long[count];
    KeyList values = new KeyList();
    values.expect(count);
    for (int key = 0; key < width; key++) {
      values.clear();
      int[] places = keys.read(key, values);
      for (int at = 0; at < count; at++) {
        hashes[at] = hashes[at] * SEED + values.hash(places[at], SEED);
      }
      if (key == 0) {
        firsts.accept(values);
      }
    }
    return hashes;
  }

  private static int word(long hash, int words) {
    return (int) ((hash >>> Integer.SIZE) * words >>> Integer.SIZE);
  }

  private static long bits(long hash) {
    return 1L << hash | 1L << (hash >>> 6) | 1L << (hash >>> 12) | 1L << (hash >>> 18);
  }

  public void write(DataOutput out) throws IOException {
    PackedLongs.write(words, words.length, out);
    firsts.write(out);
  }

  public static KeyFilter read(DataInput in) throws IOException {
    KeyFilter filter = new KeyFilter(PackedLongs.read(in), new FirstParts());
    filter.firsts.addAll(in);
    return filter;
  }

  /** The hashes of some of a side's keys. A task has too few for a whole filter to be worth it. */
  public static final class Builder {
    private final FirstParts firsts = new FirstParts();
    private long[] hashes = {};
    private int size;
    private boolean tooMany;

    public boolean hasTooMany() {
      return tooMany;
    }

    public void add(int width, int count, GroupTable.KeyReader keys) {
      add(hashes(width, count, keys, firsts::addAll));
    }

    private void add(long[] more) {
      tooMany |= size + more.length > MOST_KEYS;
      if (tooMany) {
        hashes = new long[0];
        size = 0;
        return;
      }
      if (size + more.length > hashes.length) {
        int capacity = Math.clamp(2L * size, size + more.length, MOST_KEYS);
        Heap.expect((long) Long.BYTES * capacity);
        hashes = Arrays.copyOf(hashes, capacity);
      }
      System.arraycopy(more, 0, hashes, size, more.length);
      size += more.length;
    }

    public void write(DataOutput out) throws IOException {
      out.writeBoolean(tooMany);
      PackedLongs.write(hashes, size, out);
      firsts.write(out);
    }

    /** Adds one that was written. */
    public void addAll(DataInput in) throws IOException {
      tooMany |= in.readBoolean();
      add(PackedLongs.read(in));
      firsts.addAll(in);
    }

    public KeyFilter build() {
      if (tooMany) {
        return passingAll();
      }
      long[] words = new long[size / KEYS_PER_WORD + 1];
      for (int at = 0; at < size; at++) {
        words[word(hashes[at], words.length)] |= bits(hashes[at]);
      }
      return new KeyFilter(words, firsts);
    }
  }
}
