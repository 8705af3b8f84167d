package io.spinecut.query.engine;

import java.util.Locale;

/** How many rows a step has made. That of groups which stay on the workers comes from a sketch. */
public record RowCount(long count, boolean isExact) {
  @Override
  public String toString() {
    return String.format(
        Locale.ROOT, "%s%,d %s", isExact ? "" : "about ", count, count == 1 ? "row" : "rows");
  }
}
