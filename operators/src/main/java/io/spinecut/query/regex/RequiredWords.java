package io.spinecut.query.regex;

import io.spinecut.query.kernel.LetterCase;
import io.spinecut.tree.Terms;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** A few words of which every match holds one. Looking for them is much faster than matching. */
final class RequiredWords {
  /** Keeps the search within a small multiple of the text's length. */
  private static final int LONGEST = 16;

  private static final int MOST = 8;

  /** A word of this many characters is taken to be rare. */
  private static final int RARE = 4;

  private static final Comparator<List<String>> BY_RARITY =
      Comparator.<List<String>>comparingInt(words -> Math.min(shortest(words), RARE))
          .thenComparingInt(words -> -words.size())
          .thenComparingInt(RequiredWords::shortest);

  private final boolean anyCase;
  private final boolean isPlain;

  private RequiredWords(boolean anyCase, boolean isPlain) {
    this.isPlain = isPlain;
    this.anyCase = anyCase;
  }

  /**
   * Empty if no words are known. With {@code anyCase} they vary only in the case of ASCII.
   *
   * @param isPlain whether the text is known to be {@linkplain Terms#isPlain plain}
   */
  static List<String> of(Term term, boolean anyCase, boolean isPlain) {
    return new RequiredWords(anyCase, isPlain).find(term);
  }

  private List<String> find(Term term) {
    return switch (term) {
      case Term.One one -> inSequence(List.of(one));
      case Term.Anchor _, Term.WordEdge _ -> List.of();
      case Term.Group group -> find(group.term());
      case Term.Sequence(List<Term> terms) -> inSequence(terms);
      case Term.Repeat repeat -> repeat.least() == 0 ? List.of() : find(repeat.term());
      case Term.Choice(List<Term> terms) -> {
        List<List<String>> each = terms.stream().map(this::find).toList();
        List<String> all = each.stream().flatMap(List::stream).distinct().toList();
        yield all.size() > MOST || each.stream().anyMatch(List::isEmpty) ? List.of() : all;
      }
    };
  }

  private List<String> inSequence(List<Term> terms) {
    List<List<String>> candidates = new ArrayList<>();
    StringBuilder word = new StringBuilder();
    for (Term term : terms) {
      if (!(term instanceof Term.One one)) {
        word.setLength(0);
        candidates.add(find(term));
      } else if (!isFixed(one.literal())) {
        word.setLength(0);
      } else if (word.length() < LONGEST) {
        candidates.add(List.of(word.appendCodePoint(one.literal()).toString()));
      }
    }
    if (anyCase) {
      candidates.add(
          LetterCase.spellings(terms.stream().map(RequiredWords::casesOf).toList(), MOST));
    }
    return candidates.stream().max(BY_RARITY).orElse(List.of());
  }

  /** None unless it is one character beyond ASCII. */
  private static List<Integer> casesOf(Term term) {
    return term instanceof Term.One(_, int literal)
            && literal >= Automaton.ASCII
            && Character.getType(literal) != Character.SURROGATE
        ? CaseVariants.of(literal).distinct().boxed().toList()
        : List.of();
  }

  /** The Kelvin sign, the long s and the dotless i are cases of k, s and i. */
  private boolean isFixed(int literal) {
    return literal >= 0
        && Character.getType(literal) != Character.SURROGATE
        && (!anyCase
            || (literal < Automaton.ASCII
                && (isPlain || CaseVariants.of(literal).allMatch(it -> it < Automaton.ASCII))));
  }

  private static int shortest(List<String> words) {
    return words.stream().mapToInt(String::length).min().orElse(0);
  }
}
