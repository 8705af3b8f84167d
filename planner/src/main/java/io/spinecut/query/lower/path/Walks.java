package io.spinecut.query.lower.path;

import io.spinecut.query.logical.Expr.SetOperator;
import io.spinecut.query.lower.path.Link.Fork;
import io.spinecut.query.lower.path.Link.Pick;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Puts routes as walks. A walk takes each target once and can be any set operation of paths, but it
 * costs far more than a scan, so it serves where no cheaper form is known.
 */
public final class Walks {
  private Walks() {}

  /** A route with the same targets, one way to each and no picks but at its start, or null. */
  public static @Nullable Route once(Route route) {
    int start = route.functionalPrefix();
    Route walk = of(route.from(start), false);
    return walk == null ? null : route.upTo(start).then(walk);
  }

  /** The same route without picks, or null. */
  public static @Nullable Route unpicked(Route route) {
    return route.hasPicks() ? of(route, route.isFunctional()) : route;
  }

  /** A set operation of two routes from the same row, or null. */
  static @Nullable Route combine(SetOperator operator, Route left, Route right) {
    if (left.absolute() != null && right.absolute() != null) {
      return SetOperations.combine(operator, left, right);
    }
    if (left.hasJoin() || right.hasJoin()) {
      return null;
    }
    if (RouteCases.startsOutside(left) || RouteCases.startsOutside(right)) {
      return RouteCases.combine(
          List.of(left, right), both -> combine(operator, both.getFirst(), both.getLast()));
    }
    boolean single =
        operator != SetOperator.UNION
            && (left.isFunctional() || (operator == SetOperator.INTERSECT && right.isFunctional()));
    return of(combined(operator, course(left), course(right)), single);
  }

  /**
   * An automaton goes over the document's rows, so it can neither start on others nor test them.
   */
  private static @Nullable Route of(Route route, boolean single) {
    if (route.hasJoin()) {
      return null;
    }
    if (RouteCases.startsOutside(route)) {
      return RouteCases.combine(List.of(route), only -> of(only.getFirst(), single));
    }
    return route.absolute() != null ? route : of(course(route), single);
  }

  /** Null if there is no course, or if its automaton is too large. */
  static @Nullable Route of(@Nullable Course course, boolean single) {
    Link.Walk walk = course == null ? null : WalkerBuilder.build(course, single);
    return walk == null ? null : Route.SELF.then(walk).keep(Mask.of(walk.course().labels()));
  }

  private static @Nullable Course combined(
      SetOperator operator, @Nullable Course left, @Nullable Course right) {
    if (operator == SetOperator.UNION
        && left instanceof Course.Path a
        && right instanceof Course.Path b) {
      return new Course.Path(SetOperations.fork(List.of(a.route(), b.route()), false));
    }
    return left == null || right == null ? null : new Course.Combined(operator, left, right);
  }

  /**
   * A set operation inside a route is lifted to the top, which holds if what comes before it leads
   * to one row and what comes after it comes from one.
   */
  private static @Nullable Course course(Route route) {
    int at = 0;
    while (at < route.links().size() && WalkerBuilder.follows(route.links().get(at))) {
      at++;
    }
    if (at == route.links().size()) {
      return new Course.Path(route);
    }
    Route before = route.upTo(at);
    Route after = route.from(at + 1);
    Course middle =
        before.isFunctional() && after.isDownByLevels() ? course(route.links().get(at)) : null;
    return middle == null ? null : between(before, middle, after);
  }

  private static @Nullable Course course(Link link) {
    return switch (link) {
      case Link.Walk walk -> walk.course();
      case Fork fork -> {
        Course union = course(fork.branches().getFirst());
        for (Route branch : fork.branches().subList(1, fork.branches().size())) {
          union = combined(SetOperator.UNION, union, course(branch));
        }
        yield union;
      }
      // The first target is the one that comes after no other.
      case Pick(Route among, boolean last) ->
          combined(
              SetOperator.EXCEPT,
              course(among),
              course(among.then(Route.move(last ? Reach.BEFORE : Reach.AFTER))));
      default -> null;
    };
  }

  private static @Nullable Course between(Route before, Course middle, Route after) {
    if (middle instanceof Course.Combined(SetOperator operator, Course left, Course right)) {
      return combined(operator, between(before, left, after), between(before, right, after));
    }
    Route route = middle instanceof Course.Path path ? path.route() : of(middle, false);
    return route == null ? null : new Course.Path(before.then(route).then(after));
  }
}
