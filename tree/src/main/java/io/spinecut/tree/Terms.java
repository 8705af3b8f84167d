package io.spinecut.tree;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * How a word index divides text. A <i>term</i> is a longest run of letters, or of other bytes. The
 * <i>letters</i> are ASCII's letters and digits, and all that isn't ASCII. A lone space between two
 * letters is no term. Stored indexes depend on this.
 */
public final class Terms {
  /** Fewer letters are in so many terms that the index would rule out little. */
  private static final int FEWEST_LETTERS = 3;

  /** After the longest run of a word, so many more are looked up. */
  private static final int FURTHER_RUNS = 2;

  /** The test for the dotted capital I, the dotless i, the long s or the Kelvin sign. */
  public static final WordTest ODD_CASES =
      WordTest.anyOf(
          Stream.of("\u0130", "\u0131", "\u017F", "\u212A")
              .map(it -> new Needle(Slice.of(it)))
              .toList());

  private static final byte[] LETTER_BITS = new byte[256];

  static {
    for (int symbol = 0; symbol < LETTER_BITS.length; symbol++) {
      LETTER_BITS[symbol] = (byte) (isLetter(symbol) ? 1 : 0);
    }
  }

  private Terms() {}

  /** 1 for a letter and 0 otherwise, without a branch. */
  public static int letterBit(byte symbol) {
    return LETTER_BITS[symbol & 0xFF];
  }

  /** For a signed byte or a code point. */
  public static boolean isLetter(int symbol) {
    return symbol >>> 7 != 0
        || Integer.compareUnsigned((symbol | 0x20) - 'a', 26) < 0
        || Integer.compareUnsigned(symbol - '0', 10) < 0;
  }

  /**
   * Whether a text is <i>plain</i>: it has none of the four letters beyond ASCII that are a case of
   * one of ASCII's.
   */
  public static boolean isPlain(Slice text) {
    return !ODD_CASES.test(text);
  }

  /** Whether each occurrence of some bytes lies within one term. */
  static boolean isWithinOne(byte[] word) {
    return word.length > 0
        && endOfRun(word, 0) == word.length
        && !isLoneSpace(word, 0, word.length);
  }

  /** {@link WordTest#termTests} for a value that has one of some words. */
  static List<WordTest> testsFor(List<Needle> words) {
    List<List<Needle>> runs = words.stream().map(Terms::tellingRuns).toList();
    if (runs.isEmpty() || runs.stream().anyMatch(List::isEmpty)) {
      return List.of();
    }
    return runs.size() == 1
        ? List.copyOf(runs.getFirst())
        : List.of(WordTest.anyOf(runs.stream().map(List::getFirst).toList()));
  }

  /** The longest first. */
  private static List<Needle> tellingRuns(Needle needle) {
    byte[] word = needle.bytes();
    List<Needle> runs = new ArrayList<>();
    for (int start = 0, end; start < word.length; start = end) {
      end = endOfRun(word, start);
      if (isLetter(word[start]) ? end - start >= FEWEST_LETTERS : !isLoneSpace(word, start, end)) {
        runs.add(needle.part(start, end));
      }
    }
    runs.sort(Comparator.comparingInt(run -> -run.bytes().length));
    int count = Math.min(1, runs.size());
    while (count < Math.min(runs.size(), 1 + FURTHER_RUNS)
        && runs.get(count).bytes().length > FEWEST_LETTERS) {
      count++;
    }
    return runs.subList(0, count);
  }

  private static int endOfRun(byte[] word, int start) {
    int end = start + 1;
    while (end < word.length && isLetter(word[end]) == isLetter(word[start])) {
      end++;
    }
    return end;
  }

  private static boolean isLoneSpace(byte[] word, int start, int end) {
    return end - start == 1 && word[start] == ' ';
  }
}
