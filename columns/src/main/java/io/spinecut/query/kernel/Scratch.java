package io.spinecut.query.kernel;

import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.memory.Heap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The arrays of the tile in hand. They are lent until the next {@link #reset}, so a scan allocates
 * nothing once it is under way and keeps touching the same cached memory. The mask operations
 * return arrays that may be shared, and never change their arguments.
 */
public final class Scratch {
  private static final int SPARE_ROWS = 1024;

  /** A column of so few values gets a short array. */
  private static final int FEW = 3072;

  /** One for each side of a comparison. */
  private static final int KEPT_TEXTS = 2;

  private final Shelf<long[]> masks = new Shelf<>(capacity -> new long[capacity / 64 + 2]);
  private final Shelf<long[]> longs = new Shelf<>(long[]::new);
  private final Shelf<double[]> doubles = new Shelf<>(double[]::new);
  private final Shelf<int[]> ints = new Shelf<>(int[]::new);
  private final Shelf<char[]> chars = new Shelf<>(char[]::new);
  private final Shelf<byte[]> bytes = new Shelf<>(byte[]::new);
  private final Shelf<long[]> parentheses = new Shelf<>(capacity -> new long[capacity / 32 + 32]);
  private final Shelf<long[]> fewLongs = new Shelf<>(_ -> new long[FEW + SPARE_ROWS]);
  private final Shelf<int[]> fewInts = new Shelf<>(_ -> new int[FEW + SPARE_ROWS]);
  private final Shelf<?>[] shelves = {
    masks, longs, doubles, ints, chars, bytes, parentheses, fewLongs, fewInts
  };
  private final List<Selection> selections = new ArrayList<>();

  /** By the number of bits in their rows, so that a few rows don't hold on to long arrays. */
  private final List<List<Scratch>> others = new ArrayList<>();

  private final int[] othersLent = new int[Integer.SIZE];
  private final ArrayDeque<byte[]> texts = new ArrayDeque<>(KEPT_TEXTS);
  private long[] stack = {};
  private int[] intStack = {};
  private long[] temporary = {};
  private int capacity;
  private int rows;
  private long @Nullable [] all;
  private long @Nullable [] none;

  /** Takes every array back, and sizes those to come for a tile of this many rows. */
  public void reset(int rows) {
    boolean outgrown = rows + SPARE_ROWS > capacity;
    if (outgrown) {
      Heap.expect(6L * rows);
      capacity = capacityFor(rows);
      intStack = new int[capacity];
      temporary = new long[capacity / 64 + 2];
    }
    for (Shelf<?> shelf : shelves) {
      shelf.lent = 0;
      if (outgrown) {
        shelf.clear();
      }
    }
    this.rows = rows;
    selections.clear();
    if (!others.isEmpty()) {
      Arrays.fill(othersLent, 0);
    }
    all = null;
    none = null;
  }

  /** A scratch for so many other rows of the same tile, which is lent like an array. */
  public Scratch other(int otherRows) {
    int size = Integer.SIZE - Integer.numberOfLeadingZeros(otherRows / SPARE_ROWS);
    while (others.size() <= size) {
      others.add(new ArrayList<>());
    }
    if (othersLent[size] == others.get(size).size()) {
      others.get(size).add(new Scratch());
    }
    Scratch other = others.get(size).get(othersLent[size]++);
    other.reset(otherRows);
    return other;
  }

  private static int capacityFor(int rows) {
    return rows + rows / 4 + SPARE_ROWS;
  }

  /** By how many rows the arrays are longer than new ones would be, after a larger tile. */
  public int excess() {
    return Math.max(0, capacity - capacityFor(rows));
  }

  /** Has the next {@link #reset} size the arrays anew. */
  public void shrinkOnReset() {
    capacity = 0;
  }

  public int rows() {
    return rows;
  }

  /** About how much memory the arrays take. */
  public long footprint() {
    long bytes =
        (long) capacity * (8 * (longs.size + doubles.size) + 4 * ints.size)
            + (FEW + SPARE_ROWS) * (8L * fewLongs.size + 4L * fewInts.size)
            + 8L * stack.length
            + 4L * intStack.length;
    for (byte[] text : texts) {
      bytes += text.length;
    }
    for (List<Scratch> ofOneSize : others) {
      for (Scratch other : ofOneSize) {
        bytes += other.footprint();
      }
    }
    return bytes;
  }

  /** A mask with arbitrary content. */
  public long[] mask() {
    return masks.lend();
  }

  /**
   * Takes back a mask that nothing refers to any more, so that the next is one that the cache
   * holds.
   */
  public void release(long[] mask) {
    masks.takeBack(mask);
  }

  public long[] emptyMask() {
    long[] mask = mask();
    Bits.clearAll(mask, rows);
    return mask;
  }

  public long[] longs() {
    return longs.lend();
  }

  /** An array for a packed column of so many values. */
  public long[] longs(int count) {
    return count <= FEW && rows > FEW ? fewLongs.lend() : longs();
  }

  public int[] ints(int count) {
    return count <= FEW && rows > FEW ? fewInts.lend() : ints();
  }

  public double[] doubles() {
    return doubles.lend();
  }

  public int[] ints() {
    return ints.lend();
  }

  public char[] chars() {
    return chars.lend();
  }

  /** The numbers from 0, so many of them. */
  public int[] counting(int count) {
    int[] numbers = ints();
    for (int at = 0; at < count; at++) {
      numbers[at] = at;
    }
    return numbers;
  }

  public byte[] bytes() {
    return bytes.lend();
  }

  /** Room for two bits a row. */
  public long[] parentheses() {
    return parentheses.lend();
  }

  /** An array with arbitrary content, lent only until the next call. */
  public long[] stack(int length) {
    if (stack.length < length) {
      Heap.expect(10L * length);
      stack = new long[length + length / 4];
    }
    return stack;
  }

  /** An array of at least so many bytes for strings: one that was given back, if that fits. */
  public byte[] text(int length) {
    return texts.pollLast() instanceof byte[] kept && kept.length >= length
        ? kept
        : new byte[length];
  }

  /** Takes back such an array, which nothing refers to any more. */
  public void releaseText(byte[] text) {
    if (texts.size() < KEPT_TEXTS) {
      texts.add(text);
    }
  }

  /** The same, with room for a level a row. */
  int[] intStack() {
    return intStack;
  }

  public long[] all() {
    if (all == null) {
      all = mask();
      Bits.fill(all, rows);
    }
    return all;
  }

  public long[] none() {
    if (none == null) {
      none = emptyMask();
    }
    return none;
  }

  public long[] range(int from, int to) {
    long[] mask = emptyMask();
    Bits.setRange(mask, from, to);
    return mask;
  }

  public long[] only(int row) {
    return range(row, row + 1);
  }

  /** A mask that the caller may change. */
  public long[] copy(long[] mask) {
    long[] copy = mask();
    Bits.copy(mask, copy, rows);
    return copy;
  }

  public long[] and(long[] left, long[] right) {
    if (left == right || right == all || left == none) {
      return left;
    }
    return right == none ? right : Bits.and(left, right, mask(), rows);
  }

  public long[] andNot(long[] left, long[] right) {
    return Bits.andNot(left, right, mask(), rows);
  }

  public long[] or(long[] left, long[] right) {
    if (left == right || right == none || left == all) {
      return left;
    }
    return left == none || right == all ? right : Bits.or(left, right, mask(), rows);
  }

  /** As {@link #release(long[])}, for a kernel's working masks. */
  void release(long[]... some) {
    for (long[] mask : some) {
      masks.takeBack(mask);
    }
  }

  public boolean isEmpty(long[] mask) {
    return mask == none || Bits.isEmpty(mask, rows);
  }

  public boolean isSame(long[] left, long[] right) {
    int words = Bits.words(rows);
    return left == right || Arrays.equals(left, 0, words, right, 0, words);
  }

  public boolean overlap(long[] left, long[] right) {
    return left != none
        && right != none
        && !Bits.isEmpty(Bits.and(left, right, temporary, rows), rows);
  }

  /** Whether every row of the first mask is in the second. */
  public boolean isWithin(long[] inner, long[] outer) {
    return inner == outer || inner == none || outer == all || Bits.isWithin(inner, outer, rows);
  }

  public Selection everyRow() {
    return exactly(all());
  }

  /** The selection of a mask's rows, which is the same object for the same rows. */
  public Selection exactly(long[] mask) {
    for (Selection selection : selections) {
      if (isSame(selection.mask(), mask)) {
        return selection;
      }
    }
    int count = mask == all ? rows : count(mask);
    selections.add(new Selection(this, count == rows ? all() : copy(mask), count));
    return selections.getLast();
  }

  /** A selection of a mask's rows, and of up to a third more if that saves packing them. */
  public Selection atLeast(long[] mask) {
    int count = mask == all ? rows : count(mask);
    int most = count + count / 3;
    if (most >= rows) {
      return everyRow();
    }
    for (Selection selection : selections) {
      if (selection.count() >= count && selection.count() <= most && selection.covers(mask)) {
        return selection;
      }
    }
    return exactly(mask);
  }

  public int count(long[] mask) {
    return Bits.count(mask, rows);
  }

  /** The first set row at or after {@code from}, or -1. */
  public int next(long[] mask, int from) {
    return Bits.next(mask, from, rows);
  }

  /** Clears from the mask the rows that fail, testing them in order. */
  public void retain(long[] mask, IntPredicate test) {
    for (int row = next(mask, 0); row >= 0; row = next(mask, row + 1)) {
      if (!test.test(row)) {
        Bits.clear(mask, row);
      }
    }
  }

  private final class Shelf<A> {
    /** An array that was lent earlier than so many others isn't worth looking for. */
    private static final int MOST_SEARCHED = 32;

    private Object[] arrays = {};
    private int size;
    private final IntFunction<A> maker;
    private int lent;

    Shelf(IntFunction<A> maker) {
      this.maker = maker;
    }

    @SuppressWarnings("unchecked")
    A lend() {
      if (lent == size) {
        grow();
      }
      return (A) arrays[lent++];
    }

    private void grow() {
      // Even a mask may stand for a column that the tile has just decoded.
      Heap.expect(16L * capacity);
      if (size == arrays.length) {
        arrays = Arrays.copyOf(arrays, 2 * size + 4);
      }
      arrays[size] = maker.apply(capacity);
      size++;
    }

    void takeBack(Object array) {
      for (int at = lent - 1; at >= Math.max(0, lent - MOST_SEARCHED); at--) {
        if (arrays[at] == array) {
          arrays[at] = arrays[--lent];
          arrays[lent] = array;
          return;
        }
      }
    }

    void clear() {
      arrays = new Object[0];
      size = 0;
    }
  }
}
