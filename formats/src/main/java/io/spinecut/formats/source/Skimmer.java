package io.spinecut.formats.source;

import org.jspecify.annotations.Nullable;

/**
 * Follows just enough of a format to know the lexical state and the depth everywhere, far faster
 * than a tokenizer. It checks nothing, and has to be right only up to a source's first error. The
 * legal cuts between tokens don't depend on where earlier cuts fell.
 */
public interface Skimmer {
  /**
   * Finds the first legal cut at or after the target, which lies after the start. If too many nodes
   * come before the target, the cut falls after those instead.
   *
   * @param start where a legal cut with the given state and depth is
   * @param limit where the known bytes end
   * @return the cut, or -1 if there is none before the limit
   */
  int findCut(byte[] bytes, int start, int target, int limit, int state, long depth);

  /** The state at the cut just found. */
  int state();

  /** Whether the cut just found lies inside a text, a string, a comment or an instruction. */
  boolean isInValue();

  /** The depth at the cut just found, or else at the limit. */
  long depth();

  /**
   * Guesses at the first legal cut in a window from the middle of a source.
   *
   * @param offset where the window starts in the source
   * @return null if the window gives no ground for a guess
   */
  @Nullable Boundary guess(byte[] window, int length, long offset);

  /** The first place that the bytes around it show to have depth 0, or -1. */
  default int findTop(byte[] bytes, int from, int to) {
    return -1;
  }
}
