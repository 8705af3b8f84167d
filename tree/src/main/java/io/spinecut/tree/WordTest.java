package io.spinecut.tree;

import java.util.List;
import java.util.function.Predicate;

/**
 * A test that only a value with one of a few words in it can pass. A column may look for the words
 * in all of its text at once, and test only the values in which it finds one.
 */
public interface WordTest extends Predicate<Slice> {
  /** None of them is empty. The list is empty if any value may pass. */
  List<Needle> words();

  /** Whether every value that has one of the words, byte for byte, passes. */
  default boolean isOnlyWords() {
    return false;
  }

  /** Whether a value passes just if one of its {@link Terms} would. */
  default boolean isByTerm() {
    return false;
  }

  /** Tests of {@link Terms}. For each of them, a value that passes has a term which does. */
  default List<WordTest> termTests() {
    return isByTerm() ? List.of(this) : Terms.testsFor(words());
  }

  /**
   * The same test, for values that are {@linkplain Terms#isPlain plain}. Its words may be longer.
   */
  default WordTest onPlainText() {
    return this;
  }

  /** False only if putting one character in place of the other never changes the outcome. */
  default boolean tellsApart(char one, char other) {
    return true;
  }

  /** The words that a test asks for, if it says. */
  static List<Needle> wordsOf(Predicate<Slice> test) {
    return test instanceof WordTest sought ? sought.words() : List.of();
  }

  /** The test for having one of some words. */
  static WordTest anyOf(List<Needle> words) {
    return words.size() == 1 ? words.getFirst() : new AnyWord(words);
  }

  /** A test with words that every value has which passes it. */
  static WordTest of(List<Needle> words, Predicate<Slice> test) {
    return new WordTest() {
      @Override
      public List<Needle> words() {
        return words;
      }

      @Override
      public boolean test(Slice text) {
        return test.test(text);
      }
    };
  }
}
