package io.spinecut.query.lower.path;

import static io.spinecut.query.lower.path.Reach.ANCESTOR;
import static io.spinecut.query.lower.path.Reach.ANCESTOR_OR_SELF;
import static io.spinecut.query.lower.path.Reach.CHILD;
import static io.spinecut.query.lower.path.Reach.DESCENDANT;
import static io.spinecut.query.lower.path.Reach.DESCENDANT_OR_SELF;
import static io.spinecut.query.lower.path.Reach.FOLLOWING;
import static io.spinecut.query.lower.path.Reach.FOLLOWING_SIBLING;
import static io.spinecut.query.lower.path.Reach.PARENT;
import static io.spinecut.query.lower.path.Reach.PRECEDING;
import static io.spinecut.query.lower.path.Reach.PRECEDING_SIBLING;

import io.spinecut.query.lower.path.Link.Descend;
import io.spinecut.query.lower.path.Link.Fork;
import io.spinecut.query.lower.path.Link.Keep;
import io.spinecut.query.lower.path.Link.Move;
import io.spinecut.query.lower.path.Link.Pick;
import io.spinecut.query.operator.order.Window;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes a route reach each target in just one way, so that adding along it counts each node once.
 *
 * <p>Going through the links, it tracks how the rows reached from one start can lie. Where the next
 * link could lead two of them to one row, it rewrites that link and the move before it.
 */
public final class Counting {
  private static final int MAX_REWRITES = 64;

  /** How the rows reached from one start lie. */
  private enum Spread {
    ONE,
    /** None is an ancestor of another. */
    APART,
    /** Each is an ancestor of the next. */
    CHAIN,
    ANY
  }

  private int rewrites;

  private Counting() {}

  /** A route with the same targets and one way to each, or null if none was found. */
  public static @Nullable Route once(Route route) {
    return new Counting().disambiguate(route);
  }

  private @Nullable Route disambiguate(Route route) {
    List<Link> links = new ArrayList<>(route.links());
    Spread spread = Spread.ONE;
    for (int i = 0; i < links.size(); i++) {
      if (links.get(i) instanceof Fork fork) {
        List<Route> branches = new ArrayList<>();
        for (Route branch : fork.branches()) {
          Route once = fork.disjoint() ? disambiguate(branch) : null;
          if (once == null) {
            return null;
          }
          branches.add(once);
        }
        links.set(i, new Fork(branches, true));
      }
      Spread next = after(spread, links.get(i));
      if (next == null) {
        Route whole = new Route(links);
        Route rewritten = ++rewrites > MAX_REWRITES ? null : rewrite(whole.upTo(i), links.get(i));
        return rewritten == null ? null : disambiguate(rewritten.then(whole.from(i + 1)));
      }
      spread = next;
    }
    return new Route(List.copyOf(links));
  }

  /** Null if the link may lead two of the rows to the same one. */
  private static @Nullable Spread after(Spread spread, Link link) {
    if (link instanceof Keep || (spread == Spread.ONE && Route.isFunctional(link))) {
      return spread;
    }
    if (spread == Spread.ONE && link instanceof Link.Joined(Matching join) && join.liesApart()) {
      return Spread.APART;
    }
    if (link instanceof Descend
        || (link instanceof Link.Joined(Matching join) && join.leadsBack())) {
      return Spread.ANY;
    }
    if (link.is(CHILD)) {
      return spread == Spread.ONE || spread == Spread.APART ? Spread.APART : Spread.ANY;
    }
    if (link instanceof Pick pick && pick.among().isDownByLevels()) {
      return after(spread, new Move(CHILD, false));
    }
    return switch (spread) {
      case ONE ->
          link.is(ANCESTOR, ANCESTOR_OR_SELF)
                  || (link instanceof Link.Span span
                      && span.window().line() == Window.Line.ANCESTORS)
              ? Spread.CHAIN
              : isSideways(link) ? Spread.APART : Spread.ANY;
      case APART ->
          new Route(List.of(link)).staysInside()
              ? (Route.isFunctional(link) ? Spread.APART : Spread.ANY)
              : null;
      case CHAIN -> link.is(PARENT) ? Spread.CHAIN : isSideways(link) ? Spread.APART : null;
      case ANY -> null;
    };
  }

  /** Whether the link leads only to the row's other siblings, on one side of it. */
  private static boolean isSideways(Link link) {
    if (link instanceof Link.Span span) {
      return span.window().line().isSideways();
    }
    return link instanceof Pick pick
        ? pick.among().moves().size() == 1 && isSideways(pick.among().moves().getFirst())
        : link.is(PRECEDING_SIBLING, FOLLOWING_SIBLING);
  }

  /** A route equal to {@code before} and then {@code next} with fewer ways to a target, or null. */
  private static @Nullable Route rewrite(Route before, Link next) {
    if (new Route(List.of(next)).anyLink(Descend.class::isInstance)) {
      return null;
    }
    int at = before.links().size() - 1;
    Mask kept = Mask.ALL;
    for (; before.links().get(at) instanceof Keep keep; at--) {
      kept = keep.rows().and(kept);
    }
    Mask barriers = next.is(DESCENDANT, DESCENDANT_OR_SELF) ? barriers(before) : null;
    if (barriers != null) {
      return before.then(new Descend(barriers, next.is(DESCENDANT_OR_SELF)));
    }
    Reach reach =
        switch (before.links().get(at)) {
          case Move move -> move.reach();
          case Descend descend -> descend.orSelf() ? DESCENDANT_OR_SELF : DESCENDANT;
          default -> null;
        };
    if (reach == null) {
      return null;
    }
    Route start = before.upTo(at);
    if ((reach == FOLLOWING || reach == PRECEDING) && !next.is(FOLLOWING, PRECEDING)) {
      return start
          .then(Route.move(ANCESTOR_OR_SELF))
          .then(Route.move(reach == FOLLOWING ? FOLLOWING_SIBLING : PRECEDING_SIBLING))
          .then(Route.move(DESCENDANT_OR_SELF))
          .keep(kept)
          .then(next);
    }
    Route pair = pair(reach, kept, next);
    if (pair != null
        && pair.links().size() == 1
        && pair.links().getFirst() instanceof Fork fork
        && before.links().get(at).is(CHILD, DESCENDANT, DESCENDANT_OR_SELF)
        && liesApart(start)) {
      // One branch stays inside the subtrees of rows that lie apart, and the other outside them
      // all.
      return either(start.then(fork.branches().getFirst()), start.then(fork.branches().getLast()));
    }
    return pair == null ? null : start.then(pair);
  }

  private static boolean liesApart(Route route) {
    Spread spread = Spread.ONE;
    for (Link link : route.links()) {
      spread = spread == null ? null : after(spread, link);
    }
    return spread == Spread.APART;
  }

  /**
   * If the route ends by going to descendants and then down by levels, the rows where those last
   * steps can end, from anywhere. The nearest of them above a node is reached if any is.
   */
  private static @Nullable Mask barriers(Route route) {
    int at = route.links().size() - 1;
    while (at >= 0 && route.from(at).isDownByLevels()) {
      at--;
    }
    boolean descends =
        at >= 0
            && (route.links().get(at) instanceof Descend
                || route.links().get(at).is(DESCENDANT, DESCENDANT_OR_SELF));
    return descends ? route.from(at + 1).forward(Mask.ALL) : null;
  }

  private static @Nullable Route pair(Reach first, Mask kept, Link next) {
    Route there = Route.move(first).keep(kept);
    Route second = Route.SELF.then(next);
    Route ifAny = Route.SELF.keep(there.exists());
    boolean climbs = next.is(ANCESTOR, ANCESTOR_OR_SELF);
    if (next.is(PRECEDING)) {
      return widest(there, true, next);
    }
    if (next.is(FOLLOWING)
        && List.of(DESCENDANT, DESCENDANT_OR_SELF, FOLLOWING, PRECEDING).contains(first)) {
      // The row that ends first is the first with none of the others inside it.
      return widest(there.keep(DESCENDANT.gather(Gathers.ANY, kept).not()), false, next);
    }
    return switch (first) {
      case CHILD -> {
        if (next.is(PARENT)) {
          yield ifAny;
        } else if (climbs) {
          Route above = ifAny.then(Route.move(ANCESTOR_OR_SELF));
          yield next.is(ANCESTOR) ? above : either(there, above);
        }
        yield isSideways(next)
            ? Route.move(CHILD).keep(second.forward(kept))
            : next.is(FOLLOWING) ? widest(there, false, next) : null;
      }
      case DESCENDANT -> {
        Mask targets = second.forward(kept);
        if (climbs) {
          yield either(
              Route.move(DESCENDANT).keep(targets), ifAny.then(Route.move(ANCESTOR_OR_SELF)));
        }
        yield next.is(PARENT)
            ? Route.move(DESCENDANT_OR_SELF).keep(targets)
            : isSideways(next) ? Route.move(DESCENDANT).keep(targets) : null;
      }
      case DESCENDANT_OR_SELF -> {
        Route inside = Route.move(isSideways(next) ? DESCENDANT : first).keep(second.forward(kept));
        if (climbs) {
          yield either(inside, ifAny.then(Route.move(ANCESTOR)));
        }
        yield next.is(PARENT) || isSideways(next)
            ? either(inside, Route.SELF.keep(kept).then(next))
            : null;
      }
      case PRECEDING_SIBLING, FOLLOWING_SIBLING -> {
        if (next.is(PARENT, ANCESTOR)) {
          yield ifAny.then(next);
        } else if (climbs) {
          yield either(there, ifAny.then(Route.move(ANCESTOR)));
        }
        yield next.is(PRECEDING_SIBLING, FOLLOWING_SIBLING, FOLLOWING)
            ? widest(there, next.is(PRECEDING_SIBLING), next)
            : null;
      }
      case ANCESTOR, ANCESTOR_OR_SELF ->
          climbs || next.is(FOLLOWING, DESCENDANT, DESCENDANT_OR_SELF)
              ? widest(there, !next.is(DESCENDANT, DESCENDANT_OR_SELF), next)
              : null;
      default -> null;
    };
  }

  /** Goes on from the one row whose targets include all the others'. */
  private static @Nullable Route widest(Route among, boolean last, Link next) {
    return next instanceof Move move
        ? Route.SELF.then(new Pick(among, last)).then(new Move(move.reach(), false))
        : null;
  }

  private static Route either(Route one, Route other) {
    return Route.SELF.then(new Fork(List.of(one, other), true));
  }
}
