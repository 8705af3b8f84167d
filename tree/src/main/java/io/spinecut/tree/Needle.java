package io.spinecut.tree;

import io.spinecut.tree.memory.Heap;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorSpecies;

/** A substring search that compares a vector of first, middle and last bytes at a time. */
public final class Needle implements WordTest {
  private static final VectorSpecies<Byte> BYTES = ByteVector.SPECIES_PREFERRED;

  /** What a search in any case ignores of each byte. */
  public static final byte CASE_BIT = 0x20;

  /**
   * How many bytes may be compared in vain for each one passed, before the search changes its way.
   */
  private static final int MOST_WASTE = 64;

  /** A word of so many bytes has had all of them compared in vectors. */
  private static final int VECTOR_TESTS = 3;

  private final byte[] word;
  private final byte[] part;
  private final byte ignored;

  public Needle(Slice part) {
    this(part, false);
  }

  /** With {@code anyCase} it finds ASCII in either case, and a few other strings as well. */
  public Needle(Slice part, boolean anyCase) {
    word = part.toArray();
    this.part = anyCase ? word.clone() : word;
    ignored = anyCase ? CASE_BIT : 0;
    for (int at = 0; at < this.part.length; at++) {
      this.part[at] |= ignored;
    }
  }

  /** A test of the byte at an offset of a word. */
  public interface ByteTest {
    boolean passes(byte[] word, int at);
  }

  /**
   * Of each word, the longest stretch of bytes that pass, or no words if one has no such byte.
   *
   * @param anyCase whether to ignore case even for the words that don't
   */
  public static List<Needle> stretches(List<Needle> words, boolean anyCase, ByteTest test) {
    List<Needle> stretches = new ArrayList<>();
    for (Needle each : words) {
      Slice longest = new Slice();
      for (int at = 0, start = 0; at < each.word.length; at++) {
        if (!test.passes(each.word, at)) {
          start = at + 1;
        } else if (at + 1 - start > longest.length()) {
          longest.set(each.word, start, at + 1);
        }
      }
      if (longest.length() == 0) {
        return List.of();
      }
      stretches.add(new Needle(longest, anyCase || each.isAnyCase()));
    }
    return List.copyOf(stretches);
  }

  /** What is looked for. The bytes must not be changed. */
  public byte[] bytes() {
    return word;
  }

  public boolean isAnyCase() {
    return ignored != 0;
  }

  @Override
  public List<Needle> words() {
    return part.length == 0 ? List.of() : List.of(this);
  }

  @Override
  public boolean isOnlyWords() {
    return !isAnyCase();
  }

  @Override
  public boolean isByTerm() {
    return Terms.isWithinOne(word);
  }

  @Override
  public boolean tellsApart(char one, char other) {
    String text = new String(word, StandardCharsets.UTF_8);
    // A word that cuts a character may hold some bytes of either.
    return isAnyCase() || text.chars().anyMatch(it -> it == one || it == other || it == '\uFFFD');
  }

  /** Some of its bytes. */
  public Needle part(int from, int to) {
    return new Needle(new Slice().set(word, from, to), isAnyCase());
  }

  /** Whether it occurs so many bytes into a text. */
  boolean isAt(Slice text, int offset) {
    return offset >= 0
        && offset + part.length <= text.length()
        && occursAt(text.bytes(), text.start() + offset);
  }

  @Override
  public boolean test(Slice text) {
    return find(text.bytes(), text.start(), text.end()) >= 0;
  }

  /** Where the first occurrence that lies wholly in the range starts, or -1. */
  public int find(byte[] bytes, int from, int to) {
    if (part.length == 0) {
      return from;
    }
    int last = part.length - 1;
    int middle = last / 2;
    int starts = to - last;
    int at = from;
    long wasted = 0;
    for (; at < starts && at + last + BYTES.length() <= bytes.length; at += BYTES.length()) {
      VectorMask<Byte> alike =
          Vectors.equal(bytes, at, ignored, part[0])
              .and(Vectors.equal(bytes, at + middle, ignored, part[middle]))
              .and(Vectors.equal(bytes, at + last, ignored, part[last]));
      for (long candidates = alike.toLong(); candidates != 0; candidates &= candidates - 1) {
        int start = at + Long.numberOfTrailingZeros(candidates);
        if (start >= starts || part.length <= VECTOR_TESTS || occursAt(bytes, start)) {
          return start < starts ? start : -1;
        }
        wasted += part.length;
        if (wasted > MOST_WASTE * ((long) start - from + part.length)) {
          return findInLinearTime(bytes, start, to);
        }
      }
    }
    while (at < starts && !((bytes[at] | ignored) == part[0] && occursAt(bytes, at))) {
      at++;
    }
    return at < starts ? at : -1;
  }

  /** Knuth, Morris and Pratt's search, for a long part in a text that nearly has it everywhere. */
  private int findInLinearTime(byte[] bytes, int from, int to) {
    Heap.expect((long) Integer.BYTES * part.length);
    int[] borders = new int[part.length];
    for (int at = 1; at < part.length; at++) {
      borders[at] = extend(borders, borders[at - 1], part[at]);
    }
    for (int at = from, matched = 0; at < to; at++) {
      matched = extend(borders, matched, bytes[at]);
      if (matched == part.length) {
        return at + 1 - matched;
      }
    }
    return -1;
  }

  /** How much of the part's start a text ends in, given so much before its last byte. */
  private int extend(int[] borders, int before, byte last) {
    int matched = before;
    while (matched > 0 && part[matched] != (last | ignored)) {
      matched = borders[matched - 1];
    }
    return part[matched] == (last | ignored) ? matched + 1 : 0;
  }

  private boolean occursAt(byte[] bytes, int start) {
    if (ignored == 0 && part.length > VECTOR_TESTS) {
      return Arrays.equals(bytes, start, start + part.length, part, 0, part.length);
    }
    int same = 0;
    while (same < part.length && (bytes[start + same] | ignored) == part[same]) {
      same++;
    }
    return same == part.length;
  }

  /**
   * A test for one thread and one tile. It remembers how far it has looked in the latest array, so
   * the values of nested elements, which are overlapping slices of one array, are searched once. So
   * no array that it has seen may change.
   */
  public Predicate<Slice> remembering() {
    return new Predicate<>() {
      private byte[] searched = {};

      // No occurrence starts in the searched array from here up to clearTo.
      private int clearFrom;

      private int clearTo;

      @Override
      public boolean test(Slice text) {
        if (part.length == 0 || text.length() < part.length) {
          return part.length == 0;
        }
        if (text.bytes() != searched || text.start() < clearFrom || text.start() > clearTo) {
          searched = text.bytes();
          clearFrom = text.start();
          clearTo = text.start();
        }
        int starts = text.end() - part.length + 1;
        if (clearTo < starts) {
          int found = find(searched, clearTo, text.end());
          clearTo = found < 0 ? starts : found;
        }
        return clearTo < starts;
      }
    };
  }

  /** The launcher has the JIT inline these, by the class's name. */
  private static final class Vectors {
    static VectorMask<Byte> equal(byte[] bytes, int at, byte ignored, byte wanted) {
      return ByteVector.fromArray(BYTES, bytes, at).or(ignored).eq(wanted);
    }
  }
}
