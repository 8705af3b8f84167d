package io.spinecut.tree.range;

/** Ends a question that a {@link RangeIndex} can't answer, since it takes a look at rows. */
public final class NotIndexed extends RuntimeException {
  private static final long serialVersionUID = 1;

  public NotIndexed() {
    super(null, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
  }
}
