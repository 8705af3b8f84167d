package io.spinecut.query.regex;

import java.util.List;

/** The structure of a pattern. */
sealed interface Term {
  /**
   * One character of a set.
   *
   * @param set an index into the pattern's sets
   * @param literal the character, if it stands for itself, and otherwise -1
   */
  record One(int set, int literal) implements Term {}

  record Anchor(boolean atStart) implements Term {}

  record Sequence(List<Term> terms) implements Term {}

  /** Earlier terms are preferred. */
  record Choice(List<Term> terms) implements Term {}

  record Repeat(Term term, int least, int most, boolean greedy) implements Term {
    static final int UNBOUNDED = -1;
  }

  /** Whether it can match without taking a character. */
  default boolean mayBeEmpty() {
    return switch (this) {
      case One _ -> false;
      case Anchor _ -> true;
      case Sequence(List<Term> terms) -> terms.stream().allMatch(Term::mayBeEmpty);
      case Choice(List<Term> terms) -> terms.stream().anyMatch(Term::mayBeEmpty);
      case Repeat repeat -> repeat.least == 0 || repeat.term.mayBeEmpty();
    };
  }
}
