package io.spinecut.query.physical;

/** Implemented by an operator through which a constant that is added to an input passes. */
public interface Shifts {
  /**
   * 1 if adding a constant to every number of this input adds it to every number of the result and
   * changes nothing else, -1 if it subtracts it, and otherwise 0.
   */
  int shiftsWith(int input);

  /** The same for any operator. */
  static int with(Operator<?> operator, int input) {
    return operator instanceof Shifts shifts ? shifts.shiftsWith(input) : 0;
  }
}
