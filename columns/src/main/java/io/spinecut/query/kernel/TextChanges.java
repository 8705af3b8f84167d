package io.spinecut.query.kernel;

import io.spinecut.tree.Needle;
import io.spinecut.tree.Slice;
import io.spinecut.tree.bits.Characters;
import io.spinecut.tree.bits.Processor;
import io.spinecut.tree.memory.Heap;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** The string functions, on UTF-8. Most have a way for ASCII that never makes a Java string. */
public final class TextChanges {
  public static final TextChange LOWER_CASE = CaseChange.LOWER;
  public static final TextChange UPPER_CASE = CaseChange.UPPER;
  public static final TextChange NORMALIZE_SPACE =
      keeping(TextChanges::normalizeSpace, false, (word, at) -> !Characters.isSpace(word[at]));

  /** What making a string may take for each character: a builder, its copies, and the UTF-8. */
  public static final long BYTES_PER_CHARACTER = 12;

  private static final VectorSpecies<Byte> BYTES = ByteVector.SPECIES_PREFERRED;

  static final byte[] NO_ROOM = {};
  private static final byte CASE_BIT = 0x20;
  private static final int DELETED = -1;

  private static final int ASCII = 128;
  private static final AsciiSet BLANKS = new AsciiSet(it -> Characters.isSpace((byte) it));
  private static final AsciiSet ODD_BLANKS =
      new AsciiSet(it -> it != ' ' && Characters.isSpace((byte) it));

  private TextChanges() {}

  /** Applies a function of Java strings, which makes them at most {@code growth} times as long. */
  public static void viaString(Slice text, long growth, UnaryOperator<String> function) {
    Heap.expect(BYTES_PER_CHARACTER * growth * text.length());
    byte[] result = function.apply(text.toString()).getBytes(StandardCharsets.UTF_8);
    text.set(result, 0, result.length);
  }

  /** Moves the text to some room, or else a new array, so that the last vector fits. */
  static byte[] detach(Slice text, byte[] room) {
    int needed = text.length() + 2 * BYTES.length();
    byte[] copy = needed <= room.length ? room : Heap.bytes(needed);
    System.arraycopy(text.bytes(), text.start(), copy, 0, text.length());
    text.set(copy, 0, text.length());
    return copy;
  }

  /** A change whose result has a stretch of bytes that pass a test only if the string had it. */
  private static TextChange keeping(TextChange change, boolean anyCase, Needle.ByteTest isKept) {
    return new TextChange() {
      @Override
      public void apply(Slice text) {
        change.apply(text);
      }

      @Override
      public List<Needle> wordsBefore(List<Needle> words) {
        return Needle.stretches(words, anyCase, isKept);
      }
    };
  }

  private static void normalizeSpace(Slice text) {
    if (hasOnlySingleSpaces(Utf8.trim(text, text))) {
      return;
    }
    byte[] bytes = text.bytes();
    byte[] result = Heap.bytes(text.length() + 2 * BYTES.length());
    int length = 0;
    int from = text.start();
    long before = 0;
    for (int at = from; at < text.end(); at += Long.SIZE) {
      long blanks = BLANKS.find(bytes, at, text.end());
      long repeated = blanks & (blanks << 1 | before);
      before = blanks >>> Long.SIZE - 1;
      for (long odd = repeated | ODD_BLANKS.find(bytes, at, text.end()); odd != 0; odd &= odd - 1) {
        int end = at + Long.numberOfTrailingZeros(odd);
        if (end > from) {
          System.arraycopy(bytes, from, result, length, end - from);
          length += end - from;
        }
        if ((repeated & Long.lowestOneBit(odd)) == 0) {
          result[length++] = ' ';
        }
        from = end + 1;
      }
    }
    System.arraycopy(bytes, from, result, length, text.end() - from);
    text.set(result, 0, length + text.end() - from);
  }

  /** For a text that doesn't end in a blank. It may say no when it can't tell quickly. */
  private static boolean hasOnlySingleSpaces(Slice text) {
    byte[] bytes = text.bytes();
    for (int at = text.start(); at < text.end(); at += BYTES.length()) {
      if (at + BYTES.length() >= bytes.length) {
        return false;
      }
      ByteVector some = ByteVector.fromArray(BYTES, bytes, at);
      long odd =
          some.eq((byte) ' ')
              .and(ByteVector.fromArray(BYTES, bytes, at + 1).eq((byte) ' '))
              .or(some.compare(VectorOperators.ULT, (byte) ' '))
              .toLong();
      if (odd != 0 && at + Long.numberOfTrailingZeros(odd) < text.end()) {
        return false;
      }
    }
    return true;
  }

  public static TextChange before(String part) {
    Needle needle = new Needle(Slice.of(part));
    return text -> {
      int found = needle.find(text.bytes(), text.start(), text.end());
      text.set(text.bytes(), text.start(), Math.max(text.start(), found));
    };
  }

  public static TextChange after(String part) {
    Slice bytes = Slice.of(part);
    Needle needle = new Needle(bytes);
    return text -> {
      int found = needle.find(text.bytes(), text.start(), text.end());
      text.set(text.bytes(), found < 0 ? text.end() : found + bytes.length(), text.end());
    };
  }

  /** Keeps the characters from one index up to another, counting from 0. */
  public static TextChange between(int from, int to) {
    return text -> {
      int start = skip(text, text.start(), from);
      text.set(text.bytes(), start, skip(text, start, to - from));
    };
  }

  private static int skip(Slice text, int from, int characters) {
    if (characters >= text.end() - from) {
      return text.end();
    }
    int at = from;
    int left = characters;
    // Every element of a deep chain may have a long value. Signed, only continuations are below
    // 0xC0.
    for (; left >= BYTES.length() && at + BYTES.length() <= text.end(); at += BYTES.length()) {
      left -=
          ByteVector.fromArray(BYTES, text.bytes(), at)
              .compare(VectorOperators.GE, (byte) 0xC0)
              .trueCount();
    }
    while (at < text.end() && Characters.isContinuation(text.bytes()[at])) {
      at++;
    }
    for (; left > 0 && at < text.end(); left--) {
      at += Utf8.width(text.bytes()[at]);
    }
    return Math.min(at, text.end());
  }

  public static TextChange translate(String from, String to) {
    int[] sources = from.codePoints().toArray();
    int[] targets = to.codePoints().toArray();
    Map<Integer, Integer> changes = new HashMap<>();
    for (int at = 0; at < sources.length; at++) {
      changes.putIfAbsent(sources[at], at < targets.length ? targets[at] : DELETED);
    }
    if (!(from + to).chars().allMatch(character -> character < ASCII)) {
      IntUnaryOperator change = character -> changes.getOrDefault(character, character);
      return text -> viaString(text, 4, string -> translate(string, change));
    }
    byte[] table = new byte[ASCII];
    for (int character = 0; character < ASCII; character++) {
      table[character] = changes.getOrDefault(character, character).byteValue();
    }
    if (changes.containsValue(DELETED)) {
      return text -> {
        lookUp(text, table);
        dropDeleted(text);
      };
    }
    BitSet made = new BitSet();
    changes.forEach((source, target) -> {
      if ((source | CASE_BIT) != (target | CASE_BIT) || !Character.isLetter(source)) {
        made.set(target | CASE_BIT);
      }
    });
    return keeping(
        text -> lookUp(text, table),
        true,
        (word, at) -> word[at] >= 0 && !made.get(word[at] | CASE_BIT));
  }

  /** Moves the text to a new array, with each byte of ASCII replaced by its entry. */
  private static void lookUp(Slice text, byte[] table) {
    byte[] bytes = detach(text, NO_ROOM);
    for (int at = 0; at < text.end(); at += BYTES.length()) {
      ByteVector some = ByteVector.fromArray(BYTES, bytes, at);
      for (int first = 0; first < ASCII; first += BYTES.length()) {
        ByteVector.fromArray(BYTES, bytes, at)
            .blend(
                some.selectFrom(ByteVector.fromArray(BYTES, table, first)),
                some.and((byte) -BYTES.length()).eq((byte) first))
            .intoArray(bytes, at);
      }
    }
  }

  /** No UTF-8 has the byte that stands for a deleted character. */
  private static void dropDeleted(Slice text) {
    byte[] bytes = text.bytes();
    int length = 0;
    int at = 0;
    for (; Processor.COMPRESSES_SHORTS && at + BYTES.length() <= text.end(); at += BYTES.length()) {
      ByteVector some = ByteVector.fromArray(BYTES, bytes, at);
      VectorMask<Byte> kept = some.compare(VectorOperators.NE, (byte) DELETED);
      some.compress(kept).intoArray(bytes, length);
      length += kept.trueCount();
    }
    for (int end = text.end(); at < end; at++) {
      byte next = bytes[at];
      bytes[length] = next;
      length += (next & 0xff) - 0xff >>> 31;
    }
    text.set(bytes, 0, length);
  }

  private static String translate(String text, IntUnaryOperator change) {
    int[] kept = text.codePoints().map(change).filter(it -> it != DELETED).toArray();
    return new String(kept, 0, kept.length);
  }
}
