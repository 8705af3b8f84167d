package io.spinecut.query.regex;

import io.spinecut.tree.Slice;
import io.spinecut.tree.memory.GrowingBytes;
import org.jspecify.annotations.Nullable;

/** Finds one pattern's matches, on one thread. */
public final class Searcher {
  /** What a {@link FlatSearch} may try on any text, and for each byte where it finds matches. */
  private static final int FREE_TRIES = 48;

  private static final int TRIES_PER_BYTE = 2;

  /**
   * An automaton passes about so many bytes in the time of a try, and tells if there is a match.
   */
  private static final int BYTES_PER_TRY = 16;

  private final Regex regex;
  private final Alphabet alphabet;
  private @Nullable Automaton any;
  private @Nullable Tracer plain;
  private @Nullable Tracer capturing;

  private final @Nullable SetSearch bySet;
  private final @Nullable FlatSearch flat;

  /** Those of the last match that had its groups found. */
  private int[] bounds = {};

  private int matchStart;
  private int matchEnd;

  /** Whether a tracer has read the text in hand. */
  private boolean isTraced;

  final Thread owner = Thread.currentThread();

  /** Room for a {@link Replacement} to work in. */
  final GrowingBytes result = new GrowingBytes();

  Searcher(Regex regex) {
    this.regex = regex;
    alphabet = new Alphabet(regex.sets);
    bySet = SetSearch.of(regex.term, alphabet);
    flat = FlatSearch.of(regex, alphabet);
  }

  boolean hasMatch(Slice text) {
    if (flat != null && text.length() > 2 * Long.SIZE) {
      flat.allow(text.length() / BYTES_PER_TRY);
      boolean found = flat.find(text, text.start());
      if (found || !flat.hasGivenUp()) {
        return found;
      }
    }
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
    return trace(text, from, /* withGroups= */ false);
  }

  /** The same, and finds the groups as well. A text is searched by one of the two throughout. */
  boolean findWithGroups(Slice text, int from) {
    return trace(text, from, /* withGroups= */ true);
  }

  /** -1 for a group that took no part in the match. Group 0 is the match. */
  int groupStart(int group) {
    return group == 0 ? matchStart : bounds[2 * group];
  }

  int groupEnd(int group) {
    return group == 0 ? matchEnd : bounds[2 * group + 1];
  }

  private Tracer plain() {
    if (plain == null) {
      plain = new Tracer(regex.term, 0, regex.flags.multiline(), alphabet);
    }
    return plain;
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

  private boolean trace(Slice text, int from, boolean withGroups) {
    boolean isNew = from == text.start();
    if (flat != null && isNew) {
      flat.allow(FREE_TRIES + (long) TRIES_PER_BYTE * text.length());
    }
    if (flat != null && (isNew || !isTraced)) {
      isTraced = false;
      if (flat.find(text, from)) {
        return found(flat.bounds);
      } else if (!flat.hasGivenUp()) {
        return false;
      }
    }
    Tracer tracer = withGroups ? capturing() : plain();
    if (isNew && !regex.test(text)) {
      return false;
    }
    if (isNew || !isTraced) {
      tracer.read(text);
      isTraced = true;
    }
    return tracer.find(text, from) && found(tracer.bounds);
  }

  private boolean found(int[] ofGroups) {
    bounds = ofGroups;
    matchStart = bounds[0];
    matchEnd = bounds[1];
    return true;
  }
}
