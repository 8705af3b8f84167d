package io.spinecut.query.regex;

import io.spinecut.query.logical.Refusal;
import io.spinecut.tree.Needle;
import io.spinecut.tree.Slice;
import io.spinecut.tree.Terms;
import io.spinecut.tree.WordTest;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A pattern, and the test of whether a text has a match. Threads may share it. */
public final class Regex implements WordTest {
  /** Past this many instructions, an {@link Effect} would be too large to send. */
  private static final int MAX_SUMMARIZED_INSTRUCTIONS = 400;

  private static final int MAX_LENGTH = 1000;

  /** The most that a pattern's length times its counted repeats may come to. */
  private static final int MAX_EXPANSION = 100_000;

  private final String pattern;
  private final List<Needle> words;
  private final Map<Thread, Searcher> searchers = new ConcurrentHashMap<>();

  /** The same by their threads' IDs, since a look in the map takes as long as a short search. */
  private final @Nullable Searcher[] recent = new Searcher[256];

  final Flags flags;

  /** The pattern as it is written, with so many capturing groups. */
  final Term grouped;

  final int groups;

  /** The same without them. */
  final Term term;

  final List<IntPredicate> sets;
  final Program forward;

  /** The length of the one word, if the pattern is nothing else, and otherwise 0. */
  final int literalBytes;

  private final boolean isByTerm;
  private final List<Needle> plainWords;

  /** Refuses a pattern that is malformed or too large. */
  public Regex(String pattern, Flags flags) {
    this.pattern = pattern;
    this.flags = flags;
    int length = pattern.codePointCount(0, pattern.length());
    requireSmall(length <= MAX_LENGTH);
    TermReader reader = new TermReader(pattern, flags);
    grouped = reader.read();
    requireSmall(length * grouped.copies() <= MAX_EXPANSION);
    groups = reader.groups();
    term = grouped.withoutGroups();
    sets = reader.sets();
    forward = Program.searching(term, flags.multiline());
    boolean anyCase = flags.anyCase();
    List<String> required = RequiredWords.of(term, anyCase, /* isPlain= */ false);
    words = needles(required);
    plainWords = anyCase ? needles(RequiredWords.of(term, anyCase, /* isPlain= */ true)) : words;
    String word = required.size() == 1 && !anyCase ? required.getFirst() : "";
    boolean isWord =
        term instanceof Term.Sequence(List<Term> terms)
            && terms.stream().allMatch(Term.One.class::isInstance)
            && terms.size() == word.codePointCount(0, word.length());
    literalBytes = isWord ? Slice.of(word).length() : 0;
    isByTerm =
        !term.mayBeEmpty()
            && !term.looksAround()
            && IntStream.range(0, Automaton.ASCII)
                .allMatch(it -> Terms.isLetter(it) || sets.stream().noneMatch(set -> set.test(it)));
  }

  private List<Needle> needles(List<String> required) {
    return required.stream().map(word -> new Needle(Slice.of(word), flags.anyCase())).toList();
  }

  @Override
  public WordTest onPlainText() {
    return flags.anyCase() ? new OnPlainText() : this;
  }

  private final class OnPlainText implements WordTest {
    @Override
    public List<Needle> words() {
      return plainWords;
    }

    @Override
    public boolean isByTerm() {
      return isByTerm;
    }

    @Override
    public boolean test(Slice text) {
      return Regex.this.test(text);
    }

    @Override
    public boolean tellsApart(char one, char other) {
      return Regex.this.tellsApart(one, other);
    }
  }

  private static void requireSmall(boolean isSmall) {
    if (!isSmall) {
      throw new Refusal(
          "PATTERN_TOO_LARGE",
          ("a pattern has at most " + MAX_LENGTH + " characters, and ")
              + (MAX_EXPANSION + " with its repeats written out"));
    }
  }

  /** The refusal of a pattern, its flags or a replacement. */
  public static Refusal bad(String message) {
    return new Refusal("BAD_PATTERN", message);
  }

  @Override
  public List<Needle> words() {
    return words;
  }

  @Override
  public boolean isOnlyWords() {
    return literalBytes > 0;
  }

  @Override
  public boolean isByTerm() {
    return isByTerm;
  }

  @Override
  public boolean test(Slice text) {
    return mayMatch(text) && searcher().hasMatch(text);
  }

  /** Whether a match depends on the characters beside it. */
  public boolean looksAround() {
    return term.looksAround();
  }

  /** Whether it can match, somewhere, without taking a character. */
  public boolean mayBeEmpty() {
    return term.mayBeEmpty();
  }

  /** False only for a text without a match. */
  private boolean mayMatch(Slice text) {
    for (Needle word : words) {
      if (word.test(text)) {
        return true;
      }
    }
    return words.isEmpty();
  }

  /** This thread's searcher, which keeps what it has learnt of the automata. */
  public Searcher searcher() {
    Thread thread = Thread.currentThread();
    int place = (int) thread.threadId() & recent.length - 1;
    Searcher searcher = recent[place];
    if (searcher == null || !searcher.owner.equals(thread)) {
      searcher = searchers.computeIfAbsent(thread, _ -> new Searcher(this));
      recent[place] = searcher;
    }
    return searcher;
  }

  /** Whether a text of any length can be summarized by an {@link Effect}. */
  public boolean hasSmallEffects() {
    return forward.size() <= MAX_SUMMARIZED_INSTRUCTIONS;
  }

  @Override
  public boolean tellsApart(char one, char other) {
    return one != other
        && (one == '\n'
            || other == '\n'
            || sets.stream().anyMatch(set -> set.test(one) != set.test(other)));
  }

  /** Tells apart every two patterns that differ. */
  @Override
  public String toString() {
    return flags + "/" + pattern;
  }
}
