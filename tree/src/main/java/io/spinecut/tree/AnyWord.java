package io.spinecut.tree;

import java.util.List;

/** The test for having one of several words, none of which is empty. */
record AnyWord(List<Needle> words) implements WordTest {
  @Override
  public boolean test(Slice text) {
    for (Needle word : words) {
      if (word.test(text)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public boolean isByTerm() {
    return words.stream().allMatch(Needle::isByTerm);
  }

  @Override
  public boolean tellsApart(char one, char other) {
    return words.stream().anyMatch(word -> word.tellsApart(one, other));
  }
}
