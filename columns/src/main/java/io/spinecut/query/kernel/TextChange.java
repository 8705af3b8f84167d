package io.spinecut.query.kernel;

import io.spinecut.tree.Needle;
import io.spinecut.tree.Slice;
import io.spinecut.tree.Terms;
import java.util.List;

/** A pure function of one string, which threads may share. */
@FunctionalInterface
public interface TextChange {
  /** Points the slice at the result: a part of what it shows, or new bytes. It changes no bytes. */
  void apply(Slice text);

  /** The same, but the result may be put in some room, of which the text is no part. */
  default void apply(Slice text, byte[] room) {
    apply(text);
  }

  /**
   * Changes the bytes of many strings that are joined, if each character can be replaced by one as
   * long. Whether a capital sigma is final isn't heeded. If it says no, the bytes may be anything.
   * The array has room for a vector after the text.
   */
  default boolean applyInPlace(Slice text) {
    return false;
  }

  /** Whether it changes only how a number is written. */
  default boolean keepsNumbers() {
    return false;
  }

  /** Words of which a string has one, if its result has one of those given. Empty if unknown. */
  default List<Needle> wordsBefore(List<Needle> words) {
    return List.of();
  }

  /** The same for a string that is {@linkplain Terms#isPlain plain}. */
  default List<Needle> plainWordsBefore(List<Needle> words) {
    return wordsBefore(words);
  }

  /**
   * Whether it changes each of a string's {@link Terms} by itself into one, bar the final sigma.
   */
  default boolean keepsTerms() {
    return false;
  }

  default String apply(String text) {
    Slice slice = Slice.of(text);
    apply(slice);
    return slice.toString();
  }
}
