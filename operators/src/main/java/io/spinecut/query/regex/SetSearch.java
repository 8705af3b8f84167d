package io.spinecut.query.regex;

import io.spinecut.query.kernel.AsciiSet;
import io.spinecut.query.kernel.Utf8;
import io.spinecut.tree.Slice;
import org.jspecify.annotations.Nullable;

/**
 * Searches for a pattern that is one character of a set, or a run of them, as most separators are.
 * It marks the matching bytes in 64 at a time, so that nothing branches on each. For one thread.
 */
final class SetSearch {
  private final Alphabet alphabet;
  private final AsciiSet ascii;
  private final boolean takesRuns;

  /** The marks of the text in hand, from an offset on. */
  private long marks;

  private int marksStart;

  private SetSearch(Alphabet alphabet, boolean takesRuns) {
    this.alphabet = alphabet;
    this.takesRuns = takesRuns;
    ascii = new AsciiSet(this::isMember);
  }

  /** Null for any other pattern. */
  static @Nullable SetSearch of(Term term, Alphabet alphabet) {
    boolean takesRuns =
        term instanceof Term.Repeat(Term.One _, int least, int most, boolean greedy)
            && least == 1
            && most == Term.Repeat.UNBOUNDED
            && greedy;
    return takesRuns || term instanceof Term.One ? new SetSearch(alphabet, takesRuns) : null;
  }

  int count(Slice text) {
    int count = 0;
    long before = 0;
    for (int at = text.start(); at < text.end(); at += Long.SIZE) {
      long found = mark(text, at);
      count += Long.bitCount(takesRuns ? found & ~(found << 1 | before) : found);
      before = found >>> Long.SIZE - 1;
    }
    return count;
  }

  boolean takesRuns() {
    return takesRuns;
  }

  /** As {@link Searcher#list}. Runs start and end wherever a byte's mark isn't the last one's. */
  void listRuns(Slice text, int[] into, int first) {
    int next = first;
    long before = 0;
    for (int at = text.start(); at < text.end(); at += Long.SIZE) {
      long found = mark(text, at);
      for (long edges = found ^ (found << 1 | before); edges != 0; edges &= edges - 1) {
        into[next++] = at + Long.numberOfTrailingZeros(edges);
      }
      before = found >>> Long.SIZE - 1;
    }
    if (before != 0) {
      into[next] = text.end();
    }
  }

  /** Where the next match starts, or the text's end. See {@link Searcher#find}. */
  int start(Slice text, int from) {
    if (from == text.start()) {
      marksStart = from - Long.SIZE;
    }
    return next(text, from, 0);
  }

  /** Where the match ends that was just found. */
  int end(Slice text, int start) {
    return takesRuns ? next(text, start, -1) : start + Utf8.width(text.bytes()[start]);
  }

  private int next(Slice text, int from, long flipped) {
    for (int at = from; at < text.end(); at = marksStart + Long.SIZE) {
      if (at >= marksStart + Long.SIZE) {
        marksStart = at;
        marks = mark(text, at);
      }
      long ahead = (marks ^ flipped) >>> at - marksStart;
      if (ahead != 0) {
        return at + Long.numberOfTrailingZeros(ahead);
      }
    }
    return text.end();
  }

  /** In a run all bytes of a member are marked, and otherwise only the first. */
  private long mark(Slice text, int from) {
    byte[] bytes = text.bytes();
    long found = ascii.find(bytes, from, text.end());
    for (long others = AsciiSet.findOthers(bytes, from, text.end()); others != 0; ) {
      int start = Utf8.startBefore(bytes, from + Long.numberOfTrailingZeros(others) + 1);
      long own = others & (-1L >>> -Math.min(Long.SIZE, start + Utf8.width(bytes[start]) - from));
      if (isMember(Utf8.characterAt(bytes, start))) {
        found |= takesRuns ? own : start < from ? 0 : Long.lowestOneBit(own);
      }
      others &= ~own;
    }
    return found;
  }

  private boolean isMember(int character) {
    return alphabet.isIn(alphabet.symbol(character), 0);
  }
}
