package io.spinecut.query.column;

import io.spinecut.query.kernel.Cancellation;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.tree.Needle;
import io.spinecut.tree.Slice;
import io.spinecut.tree.StringSink;
import io.spinecut.tree.WordTest;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.memory.Heap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;

/** On each row, the strings of several columns, one after another. */
public final class ConcatenatedTexts extends Texts {
  /** Room for a vector that starts in the last string. */
  private static final int SPARE_BYTES = 128;

  private static final int CASE_BIT = 0x20;

  private final Texts[] parts;
  private final Slice part = new Slice();
  private byte[] buffer = {};
  private int lastRow = -1;
  private byte[] last = {};

  public ConcatenatedTexts(Scratch scratch, List<Texts> parts) {
    super(scratch);
    this.parts =
        parts.stream().filter(it -> !it.isConstant() || lengthOf(it) > 0).toArray(Texts[]::new);
  }

  private int lengthOf(Texts constant) {
    constant.read(0, part);
    return part.length();
  }

  @Override
  public boolean isConstant() {
    return Arrays.stream(parts).allMatch(Texts::isConstant);
  }

  @Override
  public void read(int row, Slice into) {
    if (row != lastRow) {
      last = join(row, into).toArray();
      lastRow = row;
    }
    into.set(last, 0, last.length);
  }

  /** The bytes are good until the next call. */
  private Slice join(int row, Slice into) {
    int size = 0;
    for (Texts column : parts) {
      column.read(row, part);
      int room = Math.addExact(size + SPARE_BYTES, part.length());
      if (room > buffer.length) {
        Heap.expect(2L * room);
        buffer = Arrays.copyOf(buffer, Math.max(room, 2 * buffer.length));
      }
      Bytes.copy(part.bytes(), part.start(), buffer, size, part.length());
      size += part.length();
    }
    Cancellation.pollIfLong(size);
    return into.set(buffer, 0, size);
  }

  @Override
  public void list(long[] rows, StringSink into) {

    Slice whole = new Slice();
    for (int row = scratch.next(rows, 0); row >= 0; row = scratch.next(rows, row + 1)) {
      into.add(join(row, whole));
    }
  }

  @Override
  public void retain(Predicate<Slice> test, long[] rows) {
    if (isConstant()) {
      super.retain(test, rows);
      return;
    }
    retainHaving(WordTest.wordsOf(test), rows);
    Slice whole = new Slice();
    if (representatives(rows) instanceof Representatives few) {
      few.retain(row -> test.test(join(row, whole)));
    } else {

      scratch.retain(rows, row -> test.test(join(row, whole)));
    }
  }

  /**
   * Clears rows that have none of some words. Where constants stand between all other parts, a
   * stretch of a word that has no byte of theirs lies within one part, whose column can search.
   */
  private void retainHaving(List<Needle> words, long[] rows) {
    BitSet between = new BitSet();
    for (int at = 0; at < parts.length && !words.isEmpty(); at++) {
      if (parts[at].isConstant()) {
        parts[at].read(0, part);
        for (byte next : part.toArray()) {
          between.set((next | CASE_BIT) & 0xff);
        }
      } else if (at > 0 && !parts[at - 1].isConstant()) {
        return;
      }
    }
    List<Needle> stretches =
        Needle.stretches(words, false, (word, at) -> !between.get((word[at] | CASE_BIT) & 0xff));
    if (stretches.isEmpty()) {
      return;
    }
    long[] found = scratch.emptyMask();
    for (Texts column : parts) {
      long[] having = scratch.andNot(rows, found);
      column.retain(WordTest.anyOf(stretches), having);
      Bits.or(having, found, scratch.rows());
    }
    Bits.copy(found, rows, scratch.rows());
  }

  /** The parts' codes are the digits of a row's. */
  @Override
  public int codes(long[] rows, int[] into) {
    int[] listed = scratch.ints();
    int count = Bits.list(rows, scratch.rows(), listed);
    int[] digits = scratch.ints();
    long bound = -1;
    for (Texts column : parts) {
      if (column.isConstant()) {
        continue;
      }
      int base = column.codes(rows, bound < 0 ? into : digits);
      if (base < 0 || bound * base > scratch.rows()) {
        return -1;
      }
      for (int at = 0; bound >= 0 && at < count; at++) {
        into[listed[at]] = into[listed[at]] * base + digits[listed[at]];
      }
      bound = Math.abs(bound) * base;
    }
    return (int) bound;
  }
}
