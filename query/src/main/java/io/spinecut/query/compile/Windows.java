package io.spinecut.query.compile;

import io.spinecut.query.operator.order.Window;
import io.spinecut.query.operator.order.Window.Line;
import org.jspecify.annotations.Nullable;

/** Puts a bounded range of positions on one axis as a {@link Window}, which takes one scan. */
final class Windows {
  private Windows() {}

  /**
   * Null past the limit, or on an axis that has no windows.
   *
   * @param fromLast whether the range counts against document order, which but among descendants
   *     has to be from the nearest
   */
  static @Nullable Route of(Reach reach, Mask counted, PositionRange range, boolean fromLast) {
    Line line =
        switch (reach) {
          case ANCESTOR, ANCESTOR_OR_SELF -> Line.ANCESTORS;
          case PRECEDING_SIBLING -> Line.PRECEDING_SIBLINGS;
          case FOLLOWING_SIBLING -> Line.FOLLOWING_SIBLINGS;
          case FOLLOWING -> Line.FOLLOWING;
          case AFTER -> Line.AFTER;
          case DESCENDANT, DESCENDANT_OR_SELF ->
              fromLast ? Line.LAST_DESCENDANTS : Line.DESCENDANTS;
          default -> null;
        };
    if (line == null || range.high() > Window.MAX_POSITION) {
      return null;
    }
    boolean orSelf = reach == Reach.ANCESTOR_OR_SELF || reach == Reach.DESCENDANT_OR_SELF;
    Window window = new Window(line, orSelf, range.low(), range.high());
    return Route.SELF.then(new Link.Span(window, counted, false)).keep(counted);
  }

  /** The whole axis of a window. */
  static Reach reach(Window window) {
    return switch (window.line()) {
      case ANCESTORS -> window.orSelf() ? Reach.ANCESTOR_OR_SELF : Reach.ANCESTOR;
      case PRECEDING_SIBLINGS -> Reach.PRECEDING_SIBLING;
      case FOLLOWING_SIBLINGS -> Reach.FOLLOWING_SIBLING;
      case FOLLOWING -> Reach.FOLLOWING;
      case AFTER -> Reach.AFTER;
      case DESCENDANTS, LAST_DESCENDANTS ->
          window.orSelf() ? Reach.DESCENDANT_OR_SELF : Reach.DESCENDANT;
    };
  }

  /** Where the later positions lie, from an earlier one. */
  static Reach onward(Window window) {
    return Reach.valueOf(window.line().onward.name());
  }
}
