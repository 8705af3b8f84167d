package io.spinecut.tree;

import java.util.ArrayList;
import java.util.List;

/**
 * The test for starting with, ending with or containing one of some words. A column that stores how
 * its values start and end need not look for the first two kinds anywhere else.
 *
 * @param words see {@link WordTest#words}
 */
public record Affixes(
    List<Needle> prefixes, List<Needle> suffixes, List<Needle> infixes, List<Needle> words)
    implements WordTest {
  public static WordTest endingWith(Slice suffix) {
    Needle needle = new Needle(suffix);
    return suffix.length() == 0
        ? needle
        : new Affixes(List.of(), List.of(needle), List.of(), List.of(needle));
  }

  /**
   * Values that may hold the middle byte of one of some short words, together with its first or
   * last byte, if the rest of the word lies in the values beside them.
   */
  public static Affixes overlapping(List<Needle> words) {
    List<Needle> prefixes = new ArrayList<>();
    List<Needle> suffixes = new ArrayList<>();
    List<Needle> halves = new ArrayList<>();
    for (Needle word : words) {
      int length = word.bytes().length;
      int middle = length / 2;
      for (int cut = 1; cut < length; cut++) {
        if (cut <= middle) {
          prefixes.add(word.part(cut, length));
        } else {
          suffixes.add(word.part(0, cut));
        }
      }
      halves.add(word.part(0, middle + 1));
      halves.add(word.part(middle, length));
    }
    return new Affixes(prefixes, suffixes, words, halves);
  }

  /** Whether just the values pass that end with its only word. */
  public boolean isOneSuffix() {
    return prefixes.isEmpty() && infixes.isEmpty() && words.size() == 1 && suffixes.equals(words);
  }

  @Override
  public boolean test(Slice text) {
    for (Needle prefix : prefixes) {
      if (prefix.isAt(text, 0)) {
        return true;
      }
    }
    for (Needle suffix : suffixes) {
      if (suffix.isAt(text, text.length() - suffix.bytes().length)) {
        return true;
      }
    }
    for (Needle infix : infixes) {
      if (infix.test(text)) {
        return true;
      }
    }
    return false;
  }
}
