package io.spinecut.query.operator.text;

import io.spinecut.query.kernel.Scratch;
import io.spinecut.tree.Affixes;
import io.spinecut.tree.Needle;
import io.spinecut.tree.Slice;
import io.spinecut.tree.Terms;
import io.spinecut.tree.ValueColumn;
import io.spinecut.tree.WordTest;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.Characters;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the stored values that may hold the middle byte of one of some words, where markup may cut
 * a word anywhere. Such a value has all of the word up to that byte, or all of it from there on,
 * which a column can search for as it is stored. Or else it is shorter than the word.
 */
final class WordTraces {
  private static final int LONGEST_WORD = 64;
  private static final int CASE_BIT = 0x20;

  /** The halves of a shorter word are in too many values. */
  private static final int TELLING_BYTES = 6;

  private final List<Needle> words;

  /**
   * Whether the words hold only for {@linkplain Terms#isPlain plain} text. Other text is a trace.
   */
  private final boolean arePlain;

  private final WordTest byHalves;
  private final WordTest byMiddles;
  private int longest;
  private int @Nullable [] lengths;

  private WordTraces(List<Needle> words, boolean arePlain) {
    this.arePlain = arePlain;
    this.words = words;
    List<Needle> middles = new ArrayList<>();
    for (Needle word : words) {
      int length = word.bytes().length;
      middles.add(word.part(length / 2, length / 2 + 1));
      longest = Math.max(longest, length);
    }
    byHalves = Affixes.overlapping(words);
    byMiddles = WordTest.of(middles, this::isTrace);
  }

  /** Null if nothing is left to look for. White space may be in no column, so it is left out. */
  static @Nullable WordTraces of(WordTest test) {
    List<Needle> words = solid(test);
    List<Needle> plain = solid(test.onPlainText());
    if (shortest(words) < Math.min(TELLING_BYTES, shortest(plain))) {
      return new WordTraces(plain, /* arePlain= */ true);
    }
    return words.isEmpty() ? null : new WordTraces(words, /* arePlain= */ false);
  }

  private static List<Needle> solid(WordTest test) {
    return Needle.stretches(
        test.words(), false, (word, at) -> at < LONGEST_WORD && !Characters.isSpace(word[at]));
  }

  private static int shortest(List<Needle> words) {
    return words.stream().mapToInt(word -> word.bytes().length).min().orElse(0);
  }

  /** Of some rows that have a value, those whose value is a trace, as a new mask. */
  long[] find(Scratch scratch, ValueColumn column, long[] among) {
    long[] found = findOverlaps(scratch, column, scratch.copy(among));
    if (arePlain && column.mayHaveOtherText()) {
      long[] odd = scratch.copy(among);
      column.retain(Terms.ODD_CASES, odd);
      Bits.or(odd, found, scratch.rows());
    }
    return found;
  }

  private long[] findOverlaps(Scratch scratch, ValueColumn column, long[] rows) {
    long[] having = scratch.none();
    // Numbers, times, short strings and a dictionary's entries cost less to test than to measure.
    if (column.dictionary() == null
        && !column.mayHaveNumbers()
        && column.timestamps() == null
        && column.mayBeLongerThan(LONGEST_WORD)) {
      having = scratch.copy(rows);
      column.retain(byHalves, having);

      // Prose has its lengths in characters stored apart.
      int[] characters = lengths == null ? scratch.ints() : lengths;
      lengths = characters;
      column.characters(rows, characters);
      scratch.retain(rows, row -> characters[row] < longest - 1);
    }
    if (!scratch.isEmpty(rows)) {
      column.retain(byMiddles, rows);
    }
    return Bits.or(having, rows, rows, scratch.rows());
  }

  private boolean isTrace(Slice value) {
    for (Needle word : words) {
      int length = word.bytes().length;
      for (int distance = 0; distance <= length / 2 && distance < value.length(); distance++) {
        if (agrees(value, value.start() + distance, word.bytes())
            || agrees(value, value.end() - 1 - distance, word.bytes())) {
          return true;
        }
      }
      if (word.test(value)) {
        return true;
      }
    }
    return false;
  }

  /** Whether they are alike as far as they overlap, with the word's middle at an offset. */
  private static boolean agrees(Slice value, int middle, byte[] word) {
    int start = middle - word.length / 2;
    int end = Math.min(value.end(), start + word.length);
    int at = Math.max(value.start(), start);
    while (at < end && (value.bytes()[at] | CASE_BIT) == (word[at - start] | CASE_BIT)) {
      at++;
    }
    return at == end;
  }
}
