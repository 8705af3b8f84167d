package io.spinecut.query.compile;

import org.jspecify.annotations.Nullable;

/**
 * The rows for which an expression is being translated: the targets of a route from the rows of the
 * focus around it. The outermost focus has one row, and all of its values are constants.
 */
final class Focus {
  private final @Nullable Focus outer;
  private final Route route;
  private final Labels outerLabels;
  private final boolean single;

  private Focus(@Nullable Focus outer, Route route, Labels outerLabels, boolean single) {
    this.single = single;
    this.outer = outer;
    this.route = route;
    this.outerLabels = outerLabels;
  }

  static Focus outermost() {
    return new Focus(null, Route.SELF, Labels.ROWS, true);
  }

  /** The targets of those rows of this focus that have the labels. */
  Focus enter(Labels labels, Route next) {
    return new Focus(this, next, labels, false);
  }

  /** A focus of rows that have nothing to do with this one's. */
  Focus jump() {
    return enter(Labels.ROWS, Route.jump(Mask.ALL, false));
  }

  /** A focus of one row, into which only constants can be brought. */
  Focus detach() {
    return new Focus(this, Route.jump(Mask.ALL, false), Labels.ROWS, true);
  }

  boolean isSingle() {
    return single;
  }

  /** A value of a focus around this one, for the rows of this one. */
  Value adopt(Value value, Focus owner) {
    if (owner == this || outer == null) {
      return value;
    }
    Value outside = outer.adopt(value, owner);
    if (outside.isConstant() || route.moves().isEmpty()) {
      return outside;
    }
    if (single) {
      throw Refusal.join(
          "sorting and grouping work on the whole document, and can't depend on the node in hand."
              + " Use min or max, or move the 'for' to the outside");
    }
    if (!route.isDownByLevels()) {
      throw Refusal.join(
          "this compares every node of a path with a value of the node where the path starts, which"
              + " is a join and can take quadratic time. That is accepted only along child and"
              + " attribute steps. Try an aggregate, as in @w > max(ancestor::*/@w), or the nearest"
              + " node, as in @w = ancestor::a[1]/@w");
    }
    Route back = Route.SELF;
    for (Link _ : route.moves()) {
      back = back.then(Route.move(Reach.PARENT));
    }
    return outside.via(back.keep(Mask.of(outerLabels)));
  }
}
