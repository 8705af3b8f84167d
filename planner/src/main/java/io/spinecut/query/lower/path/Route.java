package io.spinecut.query.lower.path;

import io.spinecut.query.logical.Effort;
import io.spinecut.query.logical.Labels;
import io.spinecut.query.logical.Refusal;
import io.spinecut.query.lower.path.Link.Descend;
import io.spinecut.query.lower.path.Link.Fork;
import io.spinecut.query.lower.path.Link.Jump;
import io.spinecut.query.lower.path.Link.Keep;
import io.spinecut.query.lower.path.Link.Move;
import io.spinecut.query.lower.path.Link.Pick;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A path as a relation from the row where it starts to its targets: links, applied in turn. A route
 * that doesn't depend on where it starts is a single {@link Jump}.
 */
public record Route(List<Link> links) {
  /** The most links, counting those inside others. */
  private static final int MAX_LINKS = 400;

  public static final Route SELF = new Route(List.of());
  public static final Route NOWHERE = jump(Mask.NONE, true);
  public static final Route ROOT = jump(Mask.of(Labels.DOCUMENT), true);

  public static Route jump(Mask rows, boolean single) {
    return new Route(List.of(new Jump(rows, single)));
  }

  public static Route move(Reach reach) {
    return SELF.then(new Move(reach, false));
  }

  /** The targets if they don't depend on the start, and otherwise null. */
  public @Nullable Jump absolute() {
    return links.size() == 1 && links.getFirst() instanceof Jump jump ? jump : null;
  }

  /**
   * Whether no row has a target. Any route can come to that on some document, so a rule that takes
   * routes of some kind has to take this one too.
   */
  public boolean isEmpty() {
    return absolute() instanceof Jump jump && jump.rows().isNone();
  }

  public Route keep(Mask rows) {
    return then(new Keep(rows));
  }

  /** The same moves from only some rows to only some, even if that leaves none. */
  public Route between(Mask starts, Mask targets) {
    List<Link> all = new ArrayList<>(starts.isAll() ? List.of() : List.of(new Keep(starts)));
    all.addAll(links);
    all.addAll(targets.isAll() ? List.of() : List.of(new Keep(targets)));
    return new Route(List.copyOf(all));
  }

  public Route then(Route next) {
    Route route = this;
    for (Link link : next.links) {
      route = route.then(link);
    }
    return route;
  }

  public Route then(Link next) {
    Link last = links.isEmpty() ? null : links.getLast();
    if (last instanceof Jump(Mask rows, boolean single, boolean apart)) {
      Mask targets = forward(next, rows);
      if (targets.isNone()) {
        return NOWHERE;
      }
      boolean stillSingle = isFunctional(next) && (single || next instanceof Jump);
      boolean stillApart =
          next instanceof Jump jump
              ? jump.apart()
              : stillSingle || (apart && (next instanceof Keep || next.is(Reach.CHILD)));
      return start().append(new Jump(targets, stillSingle, stillApart));
    }
    return switch (next) {
      case Keep(Mask rows) when rows.isAll() -> this;
      case Keep(Mask rows) when rows.isNone() -> NOWHERE;
      case Keep(Mask rows) when last instanceof Keep(Mask kept) -> start().keep(kept.and(rows));
      case Jump jump when !links.isEmpty() -> {
        Mask alive = backward(Gathers.ANY, Mask.ALL);
        yield alive.isConstant() || jump.rows().isNone()
            ? new Route(List.of(new Jump(jump.rows().and(alive), jump.single(), jump.apart())))
            : new Route(List.of(new Keep(alive), jump));
      }
      case Move move
          when move.is(Reach.CHILD) && last != null && last.is(Reach.DESCENDANT_OR_SELF) ->
          start().append(new Move(Reach.DESCENDANT, false));
      case Fork fork when fork.branches().stream().allMatch(branch -> branch.absolute() != null) ->
          then(new Jump(forward(fork, Mask.of(Labels.DOCUMENT)), false));
      default -> append(next);
    };
  }

  private Route start() {
    return upTo(links.size() - 1);
  }

  public Route upTo(int end) {
    return new Route(links.subList(0, end));
  }

  public Route from(int start) {
    return new Route(links.subList(start, links.size()));
  }

  /** How many links at the start lead to at most one row. A move's filter goes with it. */
  public int functionalPrefix() {
    int length = 0;
    while (length < links.size() && isFunctional(links.get(length))) {
      length++;
    }
    return length;
  }

  private Route append(Link link) {
    List<Link> longer = new ArrayList<>(links);
    longer.add(link);
    Route route = new Route(List.copyOf(longer));
    if (route.size() > MAX_LINKS) {
      throw Refusal.tooComplex("a path has more than " + MAX_LINKS + " steps and filters");
    }
    return route;
  }

  private int size() {
    int size = links.size();
    Effort.spend(size);
    for (Link link : links) {
      if (link instanceof Pick pick) {
        size += pick.among().size();
      } else if (link instanceof Link.Ranked ranked) {
        size += ranked.among().size();
      } else if (link instanceof Fork fork) {
        size += fork.branches().stream().mapToInt(Route::size).sum();
      }
    }
    return size;
  }

  /** The links other than {@link Keep}. */
  public List<Link> moves() {
    return links.stream().filter(link -> !(link instanceof Keep)).toList();
  }

  /** The route by way of each branch of its first fork, or only itself if it has none. */
  public List<Route> branches() {
    for (int at = 0; at < links.size(); at++) {
      if (links.get(at) instanceof Fork fork) {
        Route before = upTo(at);
        Route after = from(at + 1);
        return fork.branches().stream().map(branch -> before.then(branch).then(after)).toList();
      }
    }
    return List.of(this);
  }

  /** Whether no row has two targets. */
  public boolean isFunctional() {
    return links.stream().allMatch(Route::isFunctional);
  }

  static boolean isFunctional(Link link) {
    return switch (link) {
      case Keep _, Pick _, Link.Owner _ -> true;
      case Link.Ranked ranked -> ranked.ranks().low() == ranked.ranks().high();
      case Link.Span span -> span.window().width() == 1;
      case Move move -> move.single() || move.reach() == Reach.PARENT;
      case Jump jump -> jump.single();
      case Link.Walk walk -> walk.single();
      case Link.Joined joined -> joined.matching().isFunctional();
      case Fork _, Descend _ -> false;
    };
  }

  /** Whether it only goes to children, so that each target has one start, a fixed way above it. */
  public boolean isDownByLevels() {
    return isEmpty() || moves().stream().allMatch(link -> link.is(Reach.CHILD));
  }

  /** For a route that {@link #isDownByLevels}: the rows with the labels that each step leads to. */
  public List<Mask> labelsByLevel() {
    List<Mask> levels = new ArrayList<>();
    for (Link link : links) {
      if (!(link instanceof Keep(Mask rows))) {
        levels.add(Mask.ALL);
      } else if (!levels.isEmpty()) {
        levels.add(levels.removeLast().and(Mask.of(rows.labels())));
      }
    }
    return levels;
  }

  /** How many levels it goes down, the same by every branch, or -1 if it goes anywhere else. */
  public int levels() {
    int levels = 0;
    for (Link link : moves()) {
      List<Integer> depths =
          link instanceof Fork fork
              ? fork.branches().stream().map(Route::levels).distinct().toList()
              : List.of(link.is(Reach.CHILD) ? 1 : -1);
      if (depths.size() > 1 || depths.getFirst() < 0) {
        return -1;
      }
      levels += depths.getFirst();
    }
    return levels;
  }

  /**
   * Whether it reads children of a few nodes, as a record's field does, and so is apt to have few
   * targets.
   */
  public boolean isField() {
    return IntStream.range(0, links.size()).allMatch(this::staysFew);
  }

  private boolean staysFew(int at) {
    Link link = links.get(at);
    if (link instanceof Fork fork) {
      return fork.branches().stream().allMatch(Route::isField);
    }
    return isFunctional(link)
        || link.is(Reach.CHILD)
        || isFew(link)
        || (at + 1 < links.size()
            && links.get(at + 1) instanceof Keep(Mask rows)
            && rows.hasLastPlace());
  }

  private static boolean isFew(Link link) {
    return link instanceof Link.Span
        || link instanceof Link.Joined
        || (link instanceof Link.Ranked ranked && ranked.ranks().isBounded())
        || (link instanceof Link.Walk walk && walk.course() instanceof Course.Preceding);
  }

  boolean hasPicks() {
    return anyLink(link -> link instanceof Pick || link instanceof Link.Ranked);
  }

  /** Whether any link, here or inside another, is a join's. */
  public boolean hasJoin() {
    for (Link link : links) {
      boolean joins =
          switch (link) {
            case Link.Joined _ -> true;
            case Pick pick -> pick.among().hasJoin();
            case Link.Ranked ranked -> ranked.among().hasJoin();
            case Fork fork -> fork.branches().stream().anyMatch(Route::hasJoin);
            default -> false;
          };
      if (joins) {
        return true;
      }
    }
    return false;
  }

  /** The targets of some rows and perhaps more, without learning which rows a join matches. */
  public Mask candidates(Mask starts) {
    Mask rows = starts;
    for (Link link : links) {
      Mask before = rows;
      rows =
          switch (link) {
            case Link.Joined(Matching matching) when !matching.leadsBack() -> matching.candidates();
            case Pick pick when pick.among().hasJoin() -> pick.among().candidates(before);
            case Link.Ranked ranked when ranked.among().hasJoin() ->
                ranked.among().candidates(before);
            case Fork fork ->
                fork.branches().stream()
                    .map(it -> it.candidates(before))
                    .reduce(Mask.NONE, Mask::or);
            default -> forward(link, before);
          };
    }
    return rows;
  }

  /** Whether every target is the start or lies below it. */
  public boolean staysInside() {
    return isEmpty() || !anyLink(link -> !staysInside(link));
  }

  private static boolean staysInside(Link link) {
    return link instanceof Pick pick
        ? pick.among().staysInside()
        : (link instanceof Link.Ranked ranked && ranked.among().staysInside())
            || (link instanceof Link.Span span && span.window().line().isInside())
            || link instanceof Keep
            || link instanceof Descend
            || link.is(Reach.CHILD, Reach.DESCENDANT, Reach.DESCENDANT_OR_SELF);
  }

  /** Whether any link, here or inside another, passes the test. */
  public boolean anyLink(Predicate<Link> test) {
    return links.stream()
        .anyMatch(link ->
            link instanceof Fork fork
                ? fork.branches().stream().anyMatch(branch -> branch.anyLink(test))
                : test.test(link));
  }

  /**
   * The same route for starts with some labels, with {@code .//a/b} at its head as {@code
   * .//b[parent::a]} if none of them is an {@code a}.
   */
  public Route withChildrenAsFilter(Labels starts) {
    if (links.size() > 2
        && links.getFirst().is(Reach.DESCENDANT)
        && links.get(1) instanceof Keep(Mask parents)
        && !parents.labels().meets(starts)
        && links.get(2).is(Reach.CHILD)) {
      return move(Reach.DESCENDANT).keep(forward(links.get(2), parents)).then(from(3));
    }
    return this;
  }

  /** The labels that the targets of rows with these labels may have. */
  public Labels labelsFrom(Labels start) {
    Labels labels = start;
    for (Link link : links) {
      Labels before = labels;
      labels =
          switch (link) {
            case Keep keep -> before.and(keep.rows().labels());
            case Jump jump -> jump.rows().labels();
            case Link.Joined joined -> joined.matching().candidates().labels();
            case Pick pick -> pick.among().labelsFrom(before);
            case Fork fork ->
                fork.branches().stream()
                    .map(branch -> branch.labelsFrom(before))
                    .reduce(Labels.NONE, Labels::or);
            case Move _, Descend _, Link.Span _, Link.Walk _, Link.Ranked _, Link.Owner _ ->
                Labels.ROWS;
          };
    }
    return labels;
  }

  /** The targets of the rows of a mask. */
  public Mask forward(Mask starts) {
    Mask rows = starts;
    for (Link link : links) {
      rows = forward(link, rows);
    }
    return rows;
  }

  private static Mask forward(Link link, Mask starts) {
    return switch (link) {
      case Pick pick -> forward(pick, starts);
      case Link.Ranked ranked -> ranked.targets(starts);
      case Fork fork ->
          fork.branches().stream()
              .map(branch -> branch.forward(starts))
              .reduce(Mask.NONE, Mask::or);
      default -> spread(link, Gathers.ANY, starts);
    };
  }

  /**
   * Every start that reaches a row picks that row or an earlier one. So a row is picked just when
   * the latest pick among the starts that reach it is the row itself.
   */
  private static Mask forward(Pick pick, Mask starts) {
    Gather<Amounts> earliest = pick.last() ? Gathers.MAXIMUM : Gathers.MINIMUM;
    Gather<Amounts> latest = pick.last() ? Gathers.MINIMUM : Gathers.MAXIMUM;
    Amounts picked = pick.among().backward(earliest, Amounts.RANK).where(starts);
    Amounts claimed = pick.among().spread(latest, picked);
    return Mask.of(pick.among().labelsFrom(starts.labels())).and(claimed.equalTo(Amounts.RANK));
  }

  /** Gives each target the total over the starts that reach it. It has no picks. */
  public <T> T spread(Gather<T> gather, T values) {
    T spread = values;
    for (Link link : links) {
      spread = spread(link, gather, spread);
    }
    return spread;
  }

  private static <T> T spread(Link link, Gather<T> gather, T values) {
    return switch (link) {
      case Keep keep -> gather.keep(keep.rows(), values);
      case Move move -> move.reach().inverse().gather(gather, values);
      case Jump jump -> gather.keep(jump.rows(), gather.whole(values));
      case Fork fork ->
          fork.branches().stream()
              .map(branch -> branch.spread(gather, values))
              .reduce(gather::join)
              .orElseThrow();
      case Link.Walk walk -> gather.carried(walk.reversed(), values);
      case Link.Span span -> gather.carried(span.reversed(), values);
      case Link.Owner owner -> gather.carried(owner.toParts(), values);
      case Link.Joined(Matching matching) ->
          gather.keep(matching.candidates(), gather.carried(matching.reversed(), values));
      case Pick _, Link.Ranked _, Descend _ ->
          throw new IllegalStateException("can't spread over " + link);
    };
  }

  /**
   * Gives each row the total over its targets, taking a target once for each way of reaching it.
   * {@link Counting} makes that once in all, where it matters.
   */
  public <T> T backward(Gather<T> gather, T values) {
    T total = values;
    // Scans of masks are so cheap that several share a pass.
    List<Link> fused = values instanceof Mask ? links : Windows.withoutRunsOfParents(links);
    for (Link link : fused.reversed()) {
      total = backward(link, gather, total);
    }
    return total;
  }

  private static <T> T backward(Link link, Gather<T> gather, T values) {
    return switch (link) {
      case Keep keep -> gather.keep(keep.rows(), values);
      case Move move -> move.reach().gather(gather, values);
      case Jump jump -> gather.whole(gather.keep(jump.rows(), values));
      case Pick pick -> gather.picked(pick, values);
      case Link.Walk walk -> gather.carried(walk, values);
      case Link.Span span -> gather.carried(span, values);
      case Link.Ranked ranked -> gather.carried(ranked, values);
      case Link.Owner owner -> gather.carried(owner, values);
      case Link.Joined joined -> gather.carried(joined.matching(), values);
      case Descend(Mask barriers, boolean orSelf) ->
          orSelf
              ? gather.join(values, gather.descend(barriers, gather.keep(barriers.not(), values)))
              : gather.descend(barriers, values);
      case Fork fork ->
          fork.branches().stream()
              .map(branch -> branch.backward(gather, values))
              .reduce(gather::join)
              .orElseThrow();
    };
  }

  /** The rows that have a target. */
  public Mask exists() {
    return backward(Gathers.ANY, Mask.ALL);
  }
}
