package io.spinecut.query.exchange;

import io.spinecut.tree.error.SpinecutException;

/** Ends a task whose input a holder no longer gives. The driver has that input computed again. */
public final class LostInput extends RuntimeException {
  public static final String CODE = "INPUT_LOST";

  private static final long serialVersionUID = 1;

  private final String holder;

  LostInput(String holder) {
    super(holder, null, false, false);
    this.holder = holder;
  }

  public String holder() {
    return holder;
  }

  /** How a holder, or the way to it, says so. */
  public static SpinecutException error(String message) {
    return SpinecutException.unavailable(CODE, message);
  }
}
