package io.spinecut.query.regex;

import com.google.re2j.Pattern;
import io.spinecut.tree.Needle;
import io.spinecut.tree.Slice;
import io.spinecut.tree.WordTest;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** A pattern, and the test of whether a text has a match. Threads may share it. */
public final class Regex implements WordTest {
  /** Past this many instructions, an {@link Effect} would be too large to send. */
  private static final int MAX_SUMMARIZED_INSTRUCTIONS = 400;

  private final Pattern pattern;
  private final List<Needle> words;
  private final Map<Thread, Searcher> searchers = new ConcurrentHashMap<>();
  final Term term;
  final List<Pattern> sets;
  final Program forward;

  /** The length of the one word, if the pattern is nothing else, and otherwise 0. */
  final int literalBytes;

  /**
   * The pattern has no flags inside it but {@code (?s:.)}, and no escapes for places in the text.
   */
  public Regex(Pattern pattern) {
    this.pattern = pattern;
    TermReader reader = new TermReader(pattern);
    term = reader.choice();
    sets = reader.sets();
    forward = new Program(term, (pattern.flags() & Pattern.MULTILINE) != 0, false);
    boolean anyCase = (pattern.flags() & Pattern.CASE_INSENSITIVE) != 0;
    List<String> required = RequiredWords.of(term, anyCase);
    words = required.stream().map(word -> new Needle(Slice.of(word), anyCase)).toList();
    String word = required.size() == 1 && !anyCase ? required.getFirst() : "";
    boolean isWord =
        term instanceof Term.Sequence(List<Term> terms)
            && terms.stream().allMatch(Term.One.class::isInstance)
            && terms.size() == word.codePointCount(0, word.length());
    literalBytes = isWord ? Slice.of(word).length() : 0;
  }

  public Pattern pattern() {
    return pattern;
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
  public boolean test(Slice text) {
    return mayMatch(text) && searcher().hasMatch(text);
  }

  /** False only for a text without a match. */
  boolean mayMatch(Slice text) {
    for (Needle word : words) {
      if (word.test(text)) {
        return true;
      }
    }
    return words.isEmpty();
  }

  /** This thread's searcher, which keeps what it has learnt of the automata. */
  public Searcher searcher() {
    Searcher searcher = searchers.get(Thread.currentThread());
    return searcher != null
        ? searcher
        : searchers.computeIfAbsent(Thread.currentThread(), _ -> new Searcher(this));
  }

  /** Whether a text of any length can be summarized by an {@link Effect}. */
  public boolean hasSmallEffects() {
    return forward.size() <= MAX_SUMMARIZED_INSTRUCTIONS;
  }

  /** Whether putting one character in place of the other can change what matches. */
  public boolean tellsApart(char one, char other) {
    Alphabet alphabet = new Alphabet(sets);
    return alphabet.symbol(one) != alphabet.symbol(other);
  }

  /** Tells apart every two patterns that differ. */
  @Override
  public String toString() {
    return pattern.flags() + " " + pattern.pattern();
  }
}
