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

  /** A capturing group. They are numbered from 1. */
  record Group(int number, Term term) implements Term {}

  record Anchor(boolean atStart) implements Term {}

  /**
   * Where one side has a character of the set {@code words} and the other hasn't, or the opposite.
   */
  record WordEdge(int words, boolean negated) implements Term {}

  record Sequence(List<Term> terms) implements Term {}

  /** Earlier terms are preferred. */
  record Choice(List<Term> terms) implements Term {}

  record Repeat(Term term, int least, int most, boolean greedy) implements Term {
    static final int UNBOUNDED = -1;
  }

  /** Whether it can match without taking a character. */
  default boolean mayBeEmpty() {
    return shortest() == 0;
  }

  /** The fewest characters in a match. */
  default long shortest() {
    return switch (this) {
      case One _ -> 1;
      case Anchor _, WordEdge _ -> 0;
      case Group group -> group.term.shortest();
      case Sequence(List<Term> terms) -> terms.stream().mapToLong(it -> it.shortest()).sum();
      case Choice(List<Term> terms) ->
          terms.stream().mapToLong(it -> it.shortest()).min().orElse(1);
      case Repeat repeat -> repeat.least * repeat.term.shortest();
    };
  }

  /** Whether a match depends on the characters beside it. */
  default boolean looksAround() {
    return switch (this) {
      case One _ -> false;
      case Anchor _, WordEdge _ -> true;
      case Group group -> group.term.looksAround();
      case Sequence(List<Term> terms) -> terms.stream().anyMatch(it -> it.looksAround());
      case Choice(List<Term> terms) -> terms.stream().anyMatch(it -> it.looksAround());
      case Repeat repeat -> repeat.term.looksAround();
    };
  }

  /** Whether it has the group of some number, and inside no other. */
  default boolean hasOutermost(int number) {
    return switch (this) {
      case One _, Anchor _, WordEdge _ -> false;
      case Group group -> group.number == number;
      case Sequence(List<Term> terms) -> terms.stream().anyMatch(it -> it.hasOutermost(number));
      case Choice(List<Term> terms) -> terms.stream().anyMatch(it -> it.hasOutermost(number));
      case Repeat repeat -> repeat.term.hasOutermost(number);
    };
  }

  /** The same matches, with nothing captured. */
  default Term withoutGroups() {
    return switch (this) {
      case One _, Anchor _, WordEdge _ -> this;
      case Group group -> group.term.withoutGroups();
      case Sequence(List<Term> terms) -> new Sequence(withoutGroups(terms));
      case Choice(List<Term> terms) -> new Choice(withoutGroups(terms));
      case Repeat(Term term, int least, int most, boolean greedy) ->
          new Repeat(term.withoutGroups(), least, most, greedy);
    };
  }

  private static List<Term> withoutGroups(List<Term> terms) {
    return terms.stream().map(term -> term.withoutGroups()).toList();
  }

  /** How often its most repeated part comes once the counted repeats are written out. */
  default double copies() {
    return switch (this) {
      case One _, Anchor _, WordEdge _ -> 1;
      case Group group -> group.term.copies();
      case Sequence(List<Term> terms) -> copies(terms);
      case Choice(List<Term> terms) -> copies(terms);
      case Repeat repeat -> Math.max(1, Math.max(repeat.least, repeat.most)) * repeat.term.copies();
    };
  }

  private static double copies(List<Term> terms) {
    return terms.stream().mapToDouble(term -> term.copies()).max().orElse(1);
  }
}
