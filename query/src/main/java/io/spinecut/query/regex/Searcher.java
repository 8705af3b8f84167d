package io.spinecut.query.regex;

import io.spinecut.query.kernel.Utf8;
import io.spinecut.query.regex.Automaton.Goal;
import io.spinecut.query.regex.Automaton.State;
import io.spinecut.tree.Slice;
import org.jspecify.annotations.Nullable;

/** Finds one pattern's matches, on one thread. */
public final class Searcher {
  private final Regex regex;
  private final Alphabet alphabet;
  private @Nullable Automaton any;
  private @Nullable Automaton toEnd;
  private @Nullable Automaton toStart;

  /** If the pattern is one character or a run of them, 1 for each of ASCII that is such. */
  private final byte @Nullable [] members;

  private final boolean takesRuns;
  private int matchStart;
  private int matchEnd;

  Searcher(Regex regex) {
    this.regex = regex;
    alphabet = new Alphabet(regex.sets);
    takesRuns =
        regex.term instanceof Term.Repeat(Term.One _, int least, int most, boolean greedy)
            && least == 1
            && most == Term.Repeat.UNBOUNDED
            && greedy;
    members = takesRuns || regex.term instanceof Term.One ? new byte[128] : null;
    for (int character = 0; members != null && character < members.length; character++) {
      members[character] = member(character);
    }
  }

  boolean hasMatch(Slice text) {
    Automaton automaton = any();
    return automaton.accepts(
        automaton.run(automaton.start(-1), text.bytes(), text.start(), text.end()));
  }

  /** Starts to follow texts that overlap. */
  public Runs runs() {
    return new Runs(any());
  }

  private Automaton any() {
    if (any == null) {
      any = new Automaton(regex.forward, alphabet, Goal.ANY);
    }
    return any;
  }

  /**
   * Finds the leftmost match from an offset in the text's array, and of those the one that the
   * pattern prefers. The pattern doesn't match the empty string.
   */
  public boolean find(Slice text, int from) {
    if (members != null) {
      matchStart = skip(members, text, from, 0);
      if (matchStart < text.end()) {
        int next = matchStart + Utf8.width(text.bytes()[matchStart]);
        matchEnd = takesRuns ? skip(members, text, next, 1) : next;
      }
      return matchStart < text.end();
    }
    if (regex.literalBytes > 0) {
      matchStart = regex.words().getFirst().find(text.bytes(), from, text.end());
      matchEnd = matchStart + regex.literalBytes;
      return matchStart >= 0;
    }
    matchEnd = from == text.start() && !regex.mayMatch(text) ? -1 : findEnd(text, from);
    if (matchEnd >= 0) {
      matchStart = findStart(text, from);
    }
    return matchEnd >= 0;
  }

  public int matchStart() {
    return matchStart;
  }

  public int matchEnd() {
    return matchEnd;
  }

  /** How many times {@link #find} succeeds, each time from the end of the last match. */
  public int count(Slice text) {
    int count = 0;
    if (members == null) {
      for (int from = text.start(); find(text, from); from = matchEnd) {
        count++;
      }
      return count;
    }
    // Where words end can't be predicted, so this loop doesn't branch on it.
    byte[] bytes = text.bytes();
    int continues = takesRuns ? 1 : 0;
    for (int at = text.start(), previous = 0; at < text.end(); at++) {
      int member;
      if (bytes[at] >= 0) {
        member = members[bytes[at]];
      } else {
        member = member(Utf8.characterAt(bytes, at));
        at += Utf8.width(bytes[at]) - 1;
      }
      count += member & ~previous;
      previous = member & continues;
    }
    return count;
  }

  private byte member(int character) {
    return (byte) (alphabet.isIn(alphabet.symbol(character), 0) ? 1 : 0);
  }

  /** The offset after the members (1) or the other characters (0) that start here. */
  private int skip(byte[] ascii, Slice text, int from, int skipped) {
    byte[] bytes = text.bytes();
    int at = from;
    while (at < text.end()) {
      if ((bytes[at] >= 0 ? ascii[bytes[at]] : member(Utf8.characterAt(bytes, at))) != skipped) {
        break;
      }
      at += Utf8.width(bytes[at]);
    }
    return at;
  }

  private int findEnd(Slice text, int from) {
    if (toEnd == null) {
      toEnd = new Automaton(regex.forward, alphabet, Goal.PREFERRED);
    }
    byte[] bytes = text.bytes();
    State state = toEnd.start(from == text.start() ? -1 : bytes[from - 1] & 0xff);
    int end = -1;
    int at = from;
    while (at < text.end() && !state.settled) {
      state = toEnd.run(state, bytes, at, text.end());
      at = toEnd.stoppedAt();
      end = state.matched ? Utf8.startBefore(bytes, at) : end;
    }
    return !state.settled && toEnd.accepts(state) ? at : end;
  }

  /** Reads back from the end of the match, and one character past {@code from} to see it late. */
  private int findStart(Slice text, int from) {
    if (toStart == null) {
      Program reversed = new Program(regex.term, regex.forward.multiline, true);
      toStart = new Automaton(reversed, alphabet, Goal.LONGEST);
    }
    byte[] bytes = text.bytes();
    State state = toStart.start(matchEnd == text.end() ? -1 : bytes[matchEnd] & 0xff);
    int start = -1;
    for (int at = matchEnd; at >= from && !state.settled; ) {
      if (at == text.start()) {
        return toStart.accepts(state) ? at : start;
      }
      int previous = Utf8.startBefore(bytes, at);
      state = toStart.step(state, Utf8.characterAt(bytes, previous));
      start = state.matched ? at : start;
      at = previous;
    }
    return start;
  }
}
