package io.spinecut.query.lower.value;

import io.spinecut.query.lower.path.Link;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.path.Matching;
import io.spinecut.query.lower.path.Route;
import org.jspecify.annotations.Nullable;

/** A {@link Matching} that knows what kind of rows it leads to. */
interface Crossing extends Matching {
  /** Their context, whose wanted rows are the candidates. */
  Context targets();

  @Override
  default Mask candidates() {
    return targets().wanted();
  }

  @Override
  default boolean liesApart() {
    return targets().focus().isApart();
  }

  /** The one in which a route ends, if any. */
  static @Nullable Crossing ending(Route route) {
    return !route.moves().isEmpty() && route.moves().getLast() instanceof Link.Joined(Crossing last)
        ? last
        : null;
  }
}
