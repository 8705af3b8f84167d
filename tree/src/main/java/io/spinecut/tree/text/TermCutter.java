package io.spinecut.tree.text;

import io.spinecut.tree.Terms;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.ByteTable;
import io.spinecut.tree.bits.PlaneWriter;
import java.util.Arrays;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorOperators;

/** Cuts strings into {@link Terms}, which it numbers in the order first seen. */
final class TermCutter {
  /** After so much text, it is seen whether the terms repeat. */
  private static final int TRIAL_BYTES = 48 << 10;

  /** More than this share of that text in new terms means ids, or a script without spaces. */
  private static final double MOST_NEW = 0.7;

  /** Shorter terms, on average, take longer to spell than their text does to search. */
  private static final int FEWEST_BYTES_A_TERM = 2;

  final ByteTable vocabulary = new ByteTable();

  /** Each string's terms, one string after another. */
  int[] terms = {};

  /** Where each string's terms end. */
  int[] ends = {};

  private long[] starts = {};
  private long[] loneSpaces = {};

  /** False if the strings aren't worth storing as terms. */
  boolean cut(StringPile strings) {
    int length = strings.totalBytes();
    int count = findStarts(strings);
    if (count > length / FEWEST_BYTES_A_TERM) {
      return false;
    }
    if (terms.length < count + 2 * Long.SIZE) {
      terms = new int[count + count / 4 + 2 * Long.SIZE];
    }
    if (ends.length < strings.size()) {
      ends = new int[strings.size() + strings.size() / 2];
    }
    var _ = Bits.list(starts, length, terms);
    terms[count] = length;
    vocabulary.clear(length / 64);
    boolean isTried = false;
    for (int index = 0, next = 0; index < strings.size(); index++) {
      int end = strings.starts()[index + 1];
      next = number(strings.bytes(), next, end);
      ends[index] = next;
      if (!isTried && end >= TRIAL_BYTES) {
        isTried = true;
        if (vocabulary.totalBytes() > MOST_NEW * end) {
          return false;
        }
      }
    }
    return vocabulary.totalBytes() < Speller.MOST_BYTES;
  }

  /** Puts each term's number in place of its start, up to a byte. Returns the next term. */
  private int number(byte[] text, int first, int endOfString) {
    int[] places = terms;
    long[] skipped = loneSpaces;
    int next = first;
    for (int start = places[next]; start < endOfString; next++) {
      int following = places[next + 1];
      int last = following - 1;
      int end = following - ((int) (skipped[last >>> 6] >>> last) & 1);
      places[next] = vocabulary.intern(0, text, start, end);
      start = following;
    }
    return next;
  }

  /** Marks where the terms start, and the spaces that are none. Returns the number of terms. */
  private int findStarts(StringPile strings) {
    int length = strings.totalBytes();
    int words = Bits.words(length);
    if (starts.length < words + 2) {
      starts = new long[words + words / 4 + 2];
      loneSpaces = new long[starts.length];
    }
    Arrays.fill(starts, 0, words + 2, 0);
    for (int index = 0; index <= strings.size(); index++) {
      Bits.set(starts, strings.starts()[index]);
    }
    byte[] text = strings.bytes();
    long before = 0;
    long letters = Vectors.letters(text, 0);
    for (int word = 0; word < words; word++) {
      long after = Vectors.letters(text, 64 * word + 64);
      long edges = starts[word];
      long follows = letters << 1 | before >>> 63;
      long lone =
          Vectors.spaces(text, 64 * word)
              & follows
              & (letters >>> 1 | after << 63)
              & ~(edges | edges >>> 1 | starts[word + 1] << 63);
      loneSpaces[word] = lone;
      starts[word] = (edges | (letters ^ follows)) & ~lone;
      before = letters;
      letters = after;
    }
    Bits.trim(starts, length);
    return Bits.count(starts, length);
  }

  /** Masks of 64 bytes. The launcher has the JIT inline these, by the class's name. */
  private static final class Vectors {
    static long letters(byte[] text, int at) {
      long word = 0;
      for (int lane = 0; lane < 64; lane += PlaneWriter.BYTES.length()) {
        ByteVector some = ByteVector.fromArray(PlaneWriter.BYTES, text, at + lane);
        word |=
            some.or((byte) 0x20)
                    .sub((byte) 'a')
                    .compare(VectorOperators.ULT, (byte) 26)
                    .or(some.sub((byte) '0').compare(VectorOperators.ULT, (byte) 10))
                    .or(some.lt((byte) 0))
                    .toLong()
                << lane;
      }
      return word;
    }

    static long spaces(byte[] text, int at) {
      long word = 0;
      for (int lane = 0; lane < 64; lane += PlaneWriter.BYTES.length()) {
        word |=
            ByteVector.fromArray(PlaneWriter.BYTES, text, at + lane).eq((byte) ' ').toLong()
                << lane;
      }
      return word;
    }
  }
}
