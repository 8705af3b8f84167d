package io.spinecut.query.lower.fold;

import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Mask;

/** A number for each row, or none, that may depend on recursive calls. */
sealed interface Term {
  /** How several terms make one. Absent ones are left out. */
  enum Kind {
    SUM,
    MAX,
    MIN;

    /** What it makes of no terms. */
    Term nothing() {
      return new Known(this == SUM ? Amounts.ZERO : Amounts.NONE);
    }
  }

  record Known(Amounts amounts) implements Term {
    static final Term ABSENT = new Known(Amounts.NONE);
  }

  /** A function of the cycle, on the same row. */
  record Call(int function) implements Term {}

  /** Absent if either is. */
  record Plus(Term left, Term right) implements Term {}

  record Negated(Term operand) implements Term {}

  record Combined(Kind kind, Term left, Term right) implements Term {}

  record Choice(Mask condition, Term chosen, Term others) implements Term {}

  /** The terms of the row's children in a mask. */
  record Over(Kind kind, Mask children, Term body) implements Term {}

  /** A sum that has at most one term, and so is absent if that is. */
  record Only(Over sum) implements Term {}
}
