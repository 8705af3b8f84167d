package io.spinecut.query.lower.fold;

import io.spinecut.query.lower.path.Mask;

/** A truth value for each row that may depend on recursive calls. */
sealed interface Formula {
  record Known(Mask rows) implements Formula {}

  /** A function of the cycle, on the same row. */
  record Call(int function) implements Formula {}

  record Not(Formula operand) implements Formula {}

  record And(Formula left, Formula right) implements Formula {}

  /** Whether the body holds on one of the row's children in a mask. */
  record Some(Mask children, Formula body) implements Formula {}

  static Formula not(Formula operand) {
    return switch (operand) {
      case Known(Mask rows) -> new Known(rows.not());
      case Not(Formula original) -> original;
      default -> new Not(operand);
    };
  }

  static Formula and(Formula left, Formula right) {
    if (left instanceof Known(Mask a) && right instanceof Known(Mask b)) {
      return new Known(a.and(b));
    }
    if (left instanceof Known(Mask rows) && (rows.isAll() || rows.isNone())) {
      return rows.isAll() ? right : left;
    }
    return right instanceof Known && !(left instanceof Known)
        ? and(right, left)
        : new And(left, right);
  }

  static Formula or(Formula left, Formula right) {
    return not(and(not(left), not(right)));
  }

  static Formula choice(Formula condition, Formula chosen, Formula others) {
    return chosen.equals(others) ? chosen : or(and(condition, chosen), and(not(condition), others));
  }
}
