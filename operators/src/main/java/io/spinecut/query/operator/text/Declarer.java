package io.spinecut.query.operator.text;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An element that declares namespaces, linked to the nearest such above it in its tile. The links
 * are merged into one once they outweigh the outermost. So a scope costs about its own size at any
 * depth, and a chain of new prefixes isn't copied at each level.
 *
 * @param room how many more declarations the links may have before that
 */
record Declarer(Bindings own, @Nullable Declarer outer, int room) {
  static Declarer below(@Nullable Declarer outer, Bindings own, int mostChars) {
    int size = own.byName().size();
    if (outer != null && size <= outer.room) {
      return new Declarer(own, outer, outer.room - size);
    }
    Bindings merged = new Declarer(own, outer, 0).scope(Bindings.NONE, mostChars);
    return new Declarer(merged, null, merged.byName().size());
  }

  /** What is in scope on this element, given what is around its tile. */
  Bindings scope(Bindings outside, int mostChars) {
    List<Bindings> levels = new ArrayList<>();
    for (Declarer level = this; level != null; level = level.outer) {
      levels.add(level.own);
    }
    levels.add(outside);
    return Bindings.nested(levels.reversed(), mostChars);
  }
}
