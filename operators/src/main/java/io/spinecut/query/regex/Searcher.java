package io.spinecut.query.regex;

import io.spinecut.tree.Slice;
import org.jspecify.annotations.Nullable;

/** Finds one pattern's matches, on one thread. */
public final class Searcher {
  private final Regex regex;
  private final Alphabet alphabet;
  private @Nullable Automaton any;
  private @Nullable Tracer plain;
  private @Nullable Tracer capturing;

  private final @Nullable SetSearch bySet;
  private int matchStart;
  private int matchEnd;

  Searcher(Regex regex) {
    this.regex = regex;
    alphabet = new Alphabet(regex.sets);
    bySet = SetSearch.of(regex.term, alphabet);
  }

  boolean hasMatch(Slice text) {
    Automaton automaton = any();
    return automaton.accepts(
        automaton.run(automaton.start(), text.bytes(), text.start(), text.end()));
  }

  /** Starts to follow texts that overlap. */
  public Runs runs() {
    return new Runs(any());
  }

  private Automaton any() {
    if (any == null) {
      any = new Automaton(regex.forward, alphabet);
    }
    return any;
  }

  /**
   * Finds the leftmost match from an offset in the text's array, and of those the one that the
   * pattern prefers. The pattern doesn't match the empty string. A text is first searched from its
   * start, and then from the end of each match.
   */
  public boolean find(Slice text, int from) {
    if (bySet != null) {
      matchStart = bySet.start(text, from);
      if (matchStart < text.end()) {
        matchEnd = bySet.end(text, matchStart);
      }
      return matchStart < text.end();
    }
    if (regex.literalBytes > 0) {
      matchStart = regex.words().getFirst().find(text.bytes(), from, text.end());
      matchEnd = matchStart + regex.literalBytes;
      return matchStart >= 0;
    }
    if (plain == null) {
      plain = new Tracer(regex.term, 0, regex.flags.multiline(), alphabet);
    }
    return trace(plain, text, from);
  }

  /** The same, and finds the groups as well. A text is searched by one of the two throughout. */
  boolean findWithGroups(Slice text, int from) {
    return trace(capturing(), text, from);
  }

  /** -1 for a group that took no part in the match. Group 0 is the match. */
  int groupStart(int group) {
    return group == 0 ? matchStart : capturing().start(group);
  }

  int groupEnd(int group) {
    return group == 0 ? matchEnd : capturing().end(group);
  }

  private Tracer capturing() {
    if (capturing == null) {
      capturing = new Tracer(regex.grouped, regex.groups, regex.flags.multiline(), alphabet);
    }
    return capturing;
  }

  public int matchStart() {
    return matchStart;
  }

  public int matchEnd() {
    return matchEnd;
  }

  /** How many times {@link #find} succeeds, each time from the end of the last match. */
  public int count(Slice text) {
    if (bySet != null) {
      return bySet.count(text);
    }
    int count = 0;
    for (int from = text.start(); find(text, from); from = matchEnd) {
      count++;
    }
    return count;
  }

  /** Writes the start and the end of each of those matches, from an index on. */
  public void list(Slice text, int[] into, int first) {
    if (bySet != null && bySet.takesRuns()) {
      bySet.listRuns(text, into, first);
      return;
    }
    for (int from = text.start(), at = first; find(text, from); from = matchEnd) {
      into[at++] = matchStart;
      into[at++] = matchEnd;
    }
  }

  private boolean trace(Tracer tracer, Slice text, int from) {
    if ((from == text.start() && !regex.test(text)) || !tracer.find(text, from)) {
      return false;
    }
    matchStart = tracer.start(0);
    matchEnd = tracer.end(0);
    return true;
  }
}
