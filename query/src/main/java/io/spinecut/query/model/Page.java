package io.spinecut.query.model;

/**
 * Which rows of a table to return. A scalar answer ignores it.
 *
 * @param whole whether its nodes have all of their attributes' values, and a leaf all of its text
 */
public record Page(long offset, int limit, boolean whole) {
  public static final int MAX_LIMIT = 10_000;
  public static final Page FIRST = new Page(0, 1_000);

  public Page(long offset, int limit) {
    this(offset, limit, false);
  }

  public Page {
    if (offset < 0 || limit < 0 || limit > MAX_LIMIT) {
      throw io.spinecut.tree.error.SpinecutException.invalid(
          "BAD_PAGE", "a page has an offset of 0 or more and at most " + MAX_LIMIT + " rows");
    }
  }
}
