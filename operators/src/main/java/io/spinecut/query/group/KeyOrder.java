package io.spinecut.query.group;

import io.spinecut.tree.Slice;
import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.memory.Heap;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.function.IntPredicate;

/**
 * Sorts distinct values: empty, NaN, numbers, Booleans, strings. Each value is read as a series of
 * longs that sort as it does. Only values that tie on one of them are asked for the next.
 */
final class KeyOrder {
  private static final int PART_BYTES = 7;

  /** Room to count a number's digits before the point, in either direction. */
  private static final long NO_DIGITS = 1L << 32;

  /** A range of places whose values tie on the longs before {@code level}. */
  private record Ties(int from, int to, int level) {}

  private final KeyList values;
  private final Slice text = new Slice();
  private final long[] keys;
  private final int[] ids;

  private KeyOrder(KeyList values) {
    this(values, values.size());
  }

  private KeyOrder(KeyList values, int sorted) {
    this.values = values;
    Heap.expect(12L * sorted);
    keys = new long[sorted];
    ids = new int[sorted];
    Arrays.setAll(ids, id -> id);
  }

  /** The values' numbers in ascending order of value. */
  static int[] sorted(KeyList values) {
    return new KeyOrder(values).sort();
  }

  /** The pairs' numbers in order, given those of each side in order. */
  static int[] sorted(KeyList pairs, int[] sortedLefts, int[] sortedRights) {
    int[] leftRanks = ranks(sortedLefts);
    int[] rightRanks = ranks(sortedRights);
    KeyOrder order = new KeyOrder(pairs);
    Arrays.setAll(
        order.keys, id -> (long) leftRanks[pairs.left(id)] << 32 | rightRanks[pairs.right(id)]);
    RadixSort.sort(order.keys, order.ids, 0, pairs.size());
    return order.ids;
  }

  /** Tells by its number whether a value comes after one of them. */
  static IntPredicate after(KeyList values, int bound) {
    KeyOrder order = new KeyOrder(values, 0);
    long first = order.part(bound, 0);
    Slice limit = new Slice();
    values.text(bound, limit);
    return id -> {
      if (values.form(id) == KeyList.LONG_STRING && values.form(bound) == KeyList.LONG_STRING) {
        Slice text = order.text;
        values.text(id, text);
        return Arrays.compareUnsigned(
                text.bytes(), text.start(), text.end(), limit.bytes(), limit.start(), limit.end())
            > 0;
      }
      int sign = Long.compareUnsigned(order.part(id, 0), first);
      for (int level = 1; sign == 0 && id != bound; level++) {
        sign = Long.compareUnsigned(order.part(id, level), order.part(bound, level));
      }
      return sign > 0;
    };
  }

  private static int[] ranks(int[] sorted) {
    Heap.expect((long) Integer.BYTES * sorted.length);
    int[] ranks = new int[sorted.length];
    for (int rank = 0; rank < sorted.length; rank++) {
      ranks[sorted[rank]] = rank;
    }
    return ranks;
  }

  private int[] sort() {
    Deque<Ties> open = new ArrayDeque<>();
    open.push(new Ties(0, ids.length, 0));
    while (!open.isEmpty()) {
      Ties ties = open.pop();
      for (int at = ties.from; at < ties.to; at++) {
        keys[at] = part(ids[at], ties.level);
      }
      RadixSort.sort(keys, ids, ties.from, ties.to);
      for (int from = ties.from, to = from + 1; from < ties.to; from = to++) {
        while (to < ties.to && keys[to] == keys[from]) {
          to++;
        }
        if (to - from > 1) {
          Heap.expect(32);
          open.push(new Ties(from, to, ties.level + 1));
        }
      }
    }
    return ids;
  }

  /** The first long starts with two bits for the type. */
  private long part(int id, int level) {
    return switch (values.kind(id)) {
      case KeyList.SPECIAL -> {
        long word = values.words()[id];
        yield word < KeyList.FALSE ? word : 2L << 62 | word;
      }
      case KeyList.SHORT_STRING -> {
        int length = Bytes.keyLength(values.string(id));
        yield 3L << 62 | part(values.string(id), length);
      }
      case KeyList.LONG_STRING -> {
        values.text(id, text);
        yield 3L << 62 | partOfText(PART_BYTES * level);
      }
      default -> level == 0 ? 1L << 62 | nearest(id) >>> 2 : partOfNumber(id, level - 1);
    };
  }

  /** Seven bytes, then how many there are, or 8 if more follow. */
  private static long part(long word, int length) {
    long kept = word & (1L << Byte.SIZE * Math.min(length, PART_BYTES)) - 1;
    return Long.reverseBytes(kept) >>> 4 | Math.min(length, PART_BYTES + 1);
  }

  private long partOfText(int offset) {
    return part(Bytes.word(text.bytes(), text.start() + offset), text.length() - offset);
  }

  /** Bits that never fall as the number rises. */
  private long nearest(int id) {
    double nearest;
    if (values.form(id) == KeyList.SHORT_NUMBER) {
      int scale = values.scale(id);
      nearest = scale == 0 ? values.unscaled(id) : values.unscaled(id) / Math.pow(10, scale);
    } else {
      values.text(id, text);
      nearest = Double.parseDouble(text.toString());
    }
    long bits = Double.doubleToLongBits(nearest + 0.0);
    return bits ^ (bits >> 63 | Long.MIN_VALUE);
  }

  /**
   * Numbers in plain notation sort by their sign and the place of their point, and then as text.
   */
  private long partOfNumber(int id, int level) {
    values.text(id, text);
    boolean negative = text.bytes()[text.start()] == '-';
    if (level > 0) {
      long part = partOfText(PART_BYTES * (level - 1));
      return negative ? ~part : part;
    }
    int whole = 0;
    while (whole < text.length() && text.bytes()[text.start() + whole] != '.') {
      whole++;
    }
    return negative ? NO_DIGITS - whole : NO_DIGITS + whole;
  }
}
