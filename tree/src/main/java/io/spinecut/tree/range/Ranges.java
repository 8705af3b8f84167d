package io.spinecut.tree.range;

import java.util.Set;

/** What one or more chunks may hold, by name. */
public interface Ranges {
  /** The names that are listed, with {@link Name#OTHERS}. */
  Set<Name> names();

  /** The bounds of any name. They must not be changed. */
  Bounds of(Name name);
}
