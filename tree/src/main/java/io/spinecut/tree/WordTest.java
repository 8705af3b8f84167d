package io.spinecut.tree;

import java.util.List;
import java.util.function.Predicate;

/**
 * A test that only a value with one of a few words in it can pass. A column may look for the words
 * in all of its text at once, and test only the values in which it finds one.
 */
public interface WordTest extends Predicate<Slice> {
  /** Something to look for, which isn't empty. */
  interface Word {
    /** Where the first occurrence that lies wholly in the range starts, or -1. */
    int find(byte[] bytes, int from, int to);
  }

  /** Empty if any value may pass. */
  List<? extends Word> words();
}
