package io.spinecut.query.column;

import io.spinecut.query.kernel.Cancellation;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.tree.Slice;
import io.spinecut.tree.StringSink;
import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.memory.Heap;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The strings of some rows, decoded in bulk into one array, where those that share a code share
 * their bytes. That takes a fraction of the time of reading them one by one.
 */
public final class CopiedTexts {
  private static final int MAX_BYTES = 2 << 20;

  /** Room for a vector that starts in the last string. */
  private static final int SPARE_BYTES = 128;

  private final byte[] bytes;
  private final int[] starts;
  private final int[] lengths;
  private final int count;

  private CopiedTexts(byte[] bytes, int[] starts, int[] lengths, int count) {
    this.bytes = bytes;
    this.starts = starts;
    this.lengths = lengths;
    this.count = count;
  }

  /** Null if there are no rows, or their strings are too long. */
  public static @Nullable CopiedTexts of(Texts texts, long[] rows) {
    return texts.scratch.isEmpty(rows) ? null : of(texts, rows, texts.coded(rows));
  }

  /** The same for one row or more, given their {@linkplain Texts#coded codes}. */
  public static @Nullable CopiedTexts of(Texts texts, long[] rows, @Nullable Coded coded) {
    Scratch scratch = texts.scratch;
    int count = scratch.count(rows);
    Copier copier = new Copier(scratch, count);
    if (coded == null) {
      texts.list(rows, copier);
      return copier.isFull
          ? null
          : new CopiedTexts(copier.bytes, copier.starts, copier.lengths, count);
    }
    int[] codes = coded.codes();
    int[] entryOfCode = new int[coded.bound()];
    for (int at = 0; at < count; at++) {
      entryOfCode[codes[at]] = 1;
    }
    long[] used = coded.noCodes();
    for (int code = 0, entries = 0; code < entryOfCode.length; code++) {
      used[code >>> 6] |= (long) entryOfCode[code] << code;
      entries += entryOfCode[code];
      entryOfCode[code] = entries - 1;
    }
    coded.entries().accept(used, copier);
    if (copier.isFull) {
      return null;
    }
    int[] starts = scratch.ints();
    int[] lengths = scratch.ints();
    for (int at = 0; at < count; at++) {
      starts[at] = copier.starts[entryOfCode[codes[at]]];
      lengths[at] = copier.lengths[entryOfCode[codes[at]]];
    }
    return new CopiedTexts(copier.bytes, starts, lengths, count);
  }

  /** Gives up its bytes, for the next strings to be copied into. */
  public void release(Scratch scratch) {
    scratch.releaseText(bytes);
  }

  public int count() {
    return count;
  }

  /** Points the slice at the string of the n-th of the rows. */
  public Slice read(int nth, Slice into) {
    return into.set(bytes, starts[nth], starts[nth] + lengths[nth]);
  }

  /** The mask of the places where two lists of as many strings have equal ones. */
  public long[] equalTo(CopiedTexts other, long[] into) {
    for (int first = 0; first < count; first += Long.SIZE) {
      long alike = 0;
      long beyondAWord = 0;
      for (int at = Math.min(count, first + Long.SIZE) - 1; at >= first; at--) {
        int length = lengths[at];
        long head = Bytes.getLong(bytes, starts[at]) ^ Bytes.getLong(other.bytes, other.starts[at]);
        int shared = Long.numberOfTrailingZeros(head) >>> 3;
        int unlike = (length ^ other.lengths[at]) | (shared - Math.min(length, Long.BYTES)) >>> 31;
        alike = alike << 1 | (unlike - 1) >>> 31;
        beyondAWord = beyondAWord << 1 | (Long.BYTES - length) >>> 31;
      }
      for (long left = alike & beyondAWord; left != 0; left &= left - 1) {
        int at = first + Long.numberOfTrailingZeros(left);
        int from = other.starts[at];
        Cancellation.pollIfLong(lengths[at]);
        if (!Arrays.equals(
            bytes, starts[at], starts[at] + lengths[at], other.bytes, from, from + lengths[at])) {
          alike ^= Long.lowestOneBit(left);
        }
      }
      into[first >>> 6] = alike;
    }
    return into;
  }

  public void list(StringSink into) {
    into.addAll(bytes, starts, lengths, count);
  }

  private static final class Copier implements StringSink {
    final int[] starts;
    final int[] lengths;
    byte[] bytes;
    boolean isFull;
    private int size;
    private int count;

    Copier(Scratch scratch, int most) {
      starts = scratch.ints();
      lengths = scratch.ints();
      bytes = scratch.text(Math.min(Long.BYTES * most, 1 << 15) + SPARE_BYTES);
    }

    @Override
    public void add(Slice text) {
      Cancellation.pollIfLong(text.length());
      int start = reserve(text.length());
      if (!isFull) {
        System.arraycopy(text.bytes(), text.start(), bytes, start, text.length());
      }
    }

    /** Strings that lie close together are copied at once, with what lies between them. */
    @Override
    public void addAll(byte[] text, int[] from, int[] sizes, int added) {
      int least = Integer.MAX_VALUE;
      int end = 0;
      long total = 0;
      for (int at = 0; at < added; at++) {
        least = Math.min(least, from[at]);
        end = Math.max(end, from[at] + sizes[at]);
        total += sizes[at];
      }
      if (added == 0 || end - least > 4 * total) {
        StringSink.super.addAll(text, from, sizes, added);
        return;
      }
      int shift = reserve(end - least) - least;
      if (!isFull) {
        System.arraycopy(text, least, bytes, least + shift, end - least);
        count--;
        for (int at = 0; at < added; at++) {
          starts[count + at] = from[at] + shift;
        }
        System.arraycopy(sizes, 0, lengths, count, added);
        count += added;
      }
    }

    @Override
    public void addShort(long key) {
      int start = reserve(Bytes.keyLength(key));
      Bytes.setLong(bytes, start, key);
    }

    private int reserve(int length) {
      int start = size;
      isFull |= length > MAX_BYTES - size;
      if (!isFull) {
        size += length;
        starts[count] = start;
        lengths[count++] = length;
      }
      if (size + SPARE_BYTES > bytes.length) {
        Heap.expect(2L * size);
        bytes = Arrays.copyOf(bytes, 2 * size + SPARE_BYTES);
      }
      return start;
    }
  }
}
