package io.spinecut.query.lower.path;

import io.spinecut.query.logical.Effort;
import io.spinecut.query.lower.path.Link.Fork;
import io.spinecut.query.lower.path.Link.Keep;
import io.spinecut.query.lower.path.Link.Pick;
import io.spinecut.query.physical.Operator;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes apart routes that start on groups or parts, for what works only on the document's rows.
 * Such a route tests the row where it starts, and then goes to that row's owner or to fixed nodes.
 * Once the tests are decided, what is left is a route in the document.
 */
final class RouteCases {
  /**
   * One way in which the tests come out.
   *
   * @param entry leads from the starts on which they do so to one row of the document
   * @param routes what is left of each route, from that row
   */
  record Case(Route entry, List<Route> routes) {}

  private RouteCases() {}

  /** Whether a route is seen to start on rows that aren't the document's. */
  static boolean startsOutside(Route route) {
    return links(route).anyMatch(link -> link instanceof Link.Owner || isTest(link));
  }

  /** Cases that have no start in common, without those that can't occur. */
  static List<Case> of(List<Route> routes) {
    Route entry =
        routes.stream()
            .flatMap(RouteCases::links)
            .filter(Link.Owner.class::isInstance)
            .findFirst()
            .map(Route.SELF::then)
            .orElse(Route.ROOT);
    List<Case> cases = new ArrayList<>();
    split(Mask.ALL, entry, routes, cases);
    return cases;
  }

  /**
   * One route of what a function makes of the routes in each case, or null if it fails on any. If
   * they all end in fixed nodes, it is given those.
   */
  static @Nullable Route combine(List<Route> routes, Function<List<Route>, @Nullable Route> body) {
    List<Route> branches = new ArrayList<>();
    for (Case each : of(routes)) {
      Route made = body.apply(each.routes);
      if (made == null) {
        return null;
      }
      branches.add(each.entry.then(made));
    }
    return SetOperations.fork(branches, true);
  }

  private static void split(Mask starts, Route entry, List<Route> routes, List<Case> cases) {
    Effort.spend(1);
    if (starts.isNone() || routes.stream().allMatch(Route::isEmpty)) {
      return;
    }
    if (routes.stream()
            .flatMap(RouteCases::links)
            .filter(RouteCases::isTest)
            .findFirst()
            .orElse(null)
        instanceof Keep test) {
      for (boolean passes : List.of(true, false)) {
        split(
            starts.and(passes ? test.rows() : test.rows().not()),
            entry,
            routes.stream().map(it -> replace(it, test, Mask.of(passes))).toList(),
            cases);
      }
    } else {
      Link way = entry.links().getFirst();
      Route from = way instanceof Link.Owner ? Route.SELF : entry;
      cases.add(
          new Case(
              Route.SELF.keep(starts).then(entry),
              routes.stream().map(it -> from.then(replace(it, way, Mask.ALL))).toList()));
    }
  }

  /** The route with a filter in place of a test, or of the link to an owner. */
  private static Route replace(Route route, Link old, Mask kept) {
    Route made = Route.SELF;
    for (Link link : route.links()) {
      made =
          switch (link) {
            case Keep _, Link.Owner _ when link.equals(old) -> made.keep(kept);
            case Fork(List<Route> branches, boolean disjoint) ->
                made.then(
                    SetOperations.fork(
                        branches.stream().map(it -> replace(it, old, kept)).toList(), disjoint));
            case Pick(Route among, boolean last) ->
                made.then(new Pick(replace(among, old, kept), last));
            case Link.Ranked(Route among, var ranks, var keys, var throughPairs) ->
                made.then(new Link.Ranked(replace(among, old, kept), ranks, keys, throughPairs));
            default -> made.then(link);
          };
    }
    return made;
  }

  private static boolean isTest(Link link) {
    return link instanceof Keep(Mask rows)
        && (rows.scope() == Operator.Scope.GROUPS || rows.scope() == Operator.Scope.PARTS);
  }

  /** The links of a route, and those inside them. */
  private static Stream<Link> links(Route route) {
    return route.links().stream()
        .flatMap(link ->
            switch (link) {
              case Fork fork -> fork.branches().stream().flatMap(RouteCases::links);
              case Pick pick -> links(pick.among());
              case Link.Ranked ranked -> links(ranked.among());
              default -> Stream.of(link);
            });
  }
}
