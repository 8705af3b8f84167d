package io.spinecut.query.lower.path;

import static io.spinecut.query.walk.Walker.Motion.DOWN;
import static io.spinecut.query.walk.Walker.Motion.NEXT;
import static io.spinecut.query.walk.Walker.Motion.PREVIOUS;
import static io.spinecut.query.walk.Walker.Motion.UP;

import io.spinecut.query.kernel.Axis;
import io.spinecut.query.logical.Effort;
import io.spinecut.query.logical.Expr.SetOperator;
import io.spinecut.query.lower.path.Link.Descend;
import io.spinecut.query.lower.path.Link.Fork;
import io.spinecut.query.lower.path.Link.Jump;
import io.spinecut.query.lower.path.Link.Keep;
import io.spinecut.query.lower.path.Link.Move;
import io.spinecut.query.lower.path.Link.Pick;
import io.spinecut.query.operator.order.Window;
import io.spinecut.query.walk.Walker;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes a course as an automaton that goes between first children, siblings and parents. Each axis
 * is a regular expression over those motions, and its filters are guards.
 */
final class WalkerBuilder {
  /**
   * Adds edges that lead from one state to another, and none into the first or out of the second.
   */
  private interface Leg {
    void add(int from, int to);
  }

  private final List<Walker.Edge> edges = new ArrayList<>();
  private final List<Mask> guards = new ArrayList<>();
  private final List<Walker.Operand> operands = new ArrayList<>();
  private int states;

  private WalkerBuilder() {}

  /** Null if the automaton is past the limits. */
  static Link.@Nullable Walk build(Course course, boolean single) {
    WalkerBuilder builder = new WalkerBuilder();
    long accepted = builder.operands(course);
    Walker walker = new Walker(List.copyOf(builder.edges), List.copyOf(builder.operands), accepted);
    boolean fits =
        builder.operands.size() <= Walker.MAX_OPERANDS
            && builder.guards.size() <= Walker.MAX_GUARDS
            && walker.moves().size() <= Walker.MAX_MOVES;
    return fits ? new Link.Walk(course, walker, List.copyOf(builder.guards), single, false) : null;
  }

  /** Whether one automaton can follow the link. */
  static boolean follows(Link link) {
    return switch (link) {
      case Keep _, Move _, Jump _ -> true;
      case Descend _, Link.Ranked _, Link.Owner _, Link.Joined _ -> false;
      case Link.Span span -> span.window().high() <= Positions.MAX_HOPS;
      case Link.Walk walk -> !(walk.course() instanceof Course.Combined);
      case Fork fork ->
          fork.branches().stream()
              .allMatch(branch -> branch.links().stream().allMatch(WalkerBuilder::follows));
      case Pick(Route among, boolean last) ->
          among.moves().size() == 1
              && among.links().getFirst() instanceof Move(Reach reach, _)
              && (reach.isReverse() == last
                  || among
                      .links()
                      .getFirst()
                      .is(Reach.DESCENDANT, Reach.DESCENDANT_OR_SELF, Reach.PRECEDING))
              && reach != Reach.PARENT
              && reach != Reach.CHILD;
    };
  }

  /** Adds a course's operands, and returns the sets of operands whose rows are its targets. */
  private long operands(Course course) {
    if (course instanceof Course.Combined(SetOperator operator, Course left, Course right)) {
      long first = operands(left);
      long second = operands(right);
      return switch (operator) {
        case UNION -> first | second;
        case INTERSECT -> first & second;
        case EXCEPT -> first & ~second;
      };
    }
    Walker.Operand operand = new Walker.Operand(states++, states++);
    leg(course).add(operand.start(), operand.end());
    long sets = 0;
    for (int set = 0; set < Long.SIZE; set++) {
      sets |= (set >>> operands.size() & 1L) << set;
    }
    operands.add(operand);
    return sets;
  }

  private Leg leg(Course course) {
    return switch (course) {
      case Course.Path path -> leg(path.route());
      case Course.Preceding(Mask kept, PositionRange range, boolean fromNearest) ->
          fromNearest ? nearPreceding(kept, range) : farPreceding(kept, range);
      case Course.Combined _ -> throw new IllegalStateException("a set operation inside a walk");
    };
  }

  private Leg leg(Route route) {
    return inTurn(route.links().stream().map(this::leg).toArray(Leg[]::new));
  }

  private Leg leg(Link link) {
    return switch (link) {
      case Keep keep -> stay(keep.rows());
      case Move move -> axis(move.reach());
      case Jump jump ->
          inTurn(repeated(either(go(DOWN), go(UP), go(NEXT), go(PREVIOUS))), stay(jump.rows()));
      case Fork fork -> either(fork.branches().stream().map(this::leg).toArray(Leg[]::new));
      case Link.Walk walk -> leg(walk.course());
      case Pick pick -> pick(pick);
      case Link.Span span -> hops(span.window(), span.counted());
      case Descend _, Link.Ranked _, Link.Owner _, Link.Joined _ ->
          throw new IllegalStateException("can't follow " + link);
    };
  }

  private Leg axis(Reach reach) {
    return switch (reach) {
      case PARENT -> inTurn(repeated(go(PREVIOUS)), go(UP));
      case CHILD -> inTurn(go(DOWN), repeated(go(NEXT)));
      case ANCESTOR -> atLeastOnce(axis(Reach.PARENT));
      case DESCENDANT -> atLeastOnce(axis(Reach.CHILD));
      case ANCESTOR_OR_SELF -> repeated(axis(Reach.PARENT));
      case DESCENDANT_OR_SELF -> repeated(axis(Reach.CHILD));
      case PRECEDING_SIBLING -> atLeastOnce(go(PREVIOUS));
      case FOLLOWING_SIBLING -> atLeastOnce(go(NEXT));
      case PRECEDING -> around(Reach.PRECEDING_SIBLING);
      case FOLLOWING -> around(Reach.FOLLOWING_SIBLING);
      case BEFORE -> either(axis(Reach.ANCESTOR), axis(Reach.PRECEDING));
      case AFTER -> either(axis(Reach.DESCENDANT), axis(Reach.FOLLOWING));
    };
  }

  private Leg around(Reach siblings) {
    return inTurn(axis(Reach.ANCESTOR_OR_SELF), axis(siblings), axis(Reach.DESCENDANT_OR_SELF));
  }

  /** Goes through an axis one row at a time, as far as the first that is kept. */
  private Leg pick(Pick pick) {
    Reach reach = ((Move) pick.among().links().getFirst()).reach();
    Mask kept = pick.among().from(1).forward(Mask.ALL);
    if (reach == Reach.PRECEDING) {
      return leg(new Course.Preceding(kept, PositionRange.FIRST, pick.last()));
    }
    Leg onward =
        switch (reach) {
          case ANCESTOR, ANCESTOR_OR_SELF -> axis(Reach.PARENT);
          case PRECEDING_SIBLING -> go(PREVIOUS);
          case FOLLOWING_SIBLING -> go(NEXT);
          default ->
              pick.last()
                  ? either(go(UP), inTurn(go(PREVIOUS), lastInSubtree()))
                  : either(go(DOWN), inTurn(stay(lacks(Axis.CHILD)), pastSubtree()));
        };
    Leg inside = stay(pick.among().exists());
    Leg first =
        switch (reach) {
          case ANCESTOR_OR_SELF -> stay(Mask.ALL);
          case FOLLOWING -> pastSubtree();
          case DESCENDANT -> inTurn(inside, pick.last() ? lastInSubtree() : go(DOWN));
          case DESCENDANT_OR_SELF -> pick.last() ? inTurn(inside, lastInSubtree()) : inside;
          default -> null;
        };
    Leg onwardToKept = inTurn(atLeastOnce(onward, stay(kept.not())), stay(kept));
    return first == null
        ? onwardToKept
        : inTurn(first, either(stay(kept), inTurn(stay(kept.not()), onwardToKept)));
  }

  /** Goes from one counted row to the next, and may stop at each that is in the window. */
  private Leg hops(Window window, Mask counted) {
    Reach reach = Windows.reach(window);
    boolean last = reach.isReverse() || window.line() == Window.Line.LAST_DESCENDANTS;
    Route all = Route.move(reach).keep(counted);
    Leg first = pick(new Pick(all, last));
    Leg next = pick(new Pick(Route.move(Windows.onward(window)).keep(counted), last));
    if (!window.line().isInside()) {
      return hops(first, next, window.low(), window.high());
    }
    // Hops among descendants would run out of the subtree if it had too few.
    Amounts size = all.backward(Gathers.SUM, Amounts.ONE);
    return either(
        IntStream.rangeClosed(window.low(), window.high())
            .mapToObj(at -> inTurn(stay(size.atLeast(at)), hops(first, next, at, at)))
            .toArray(Leg[]::new));
  }

  private Leg hops(Leg first, Leg next, int low, int high) {
    return (from, to) -> {
      int before = newStates(high);
      for (int at = 1; at <= high; at++) {
        (at == 1 ? first : next).add(at == 1 ? from : before + at - 1, before + at);
        stay(Mask.of(at >= low)).add(before + at, to);
      }
    };
  }

  private Leg pastSubtree() {
    return inTurn(
        repeated(inTurn(stay(lacks(Axis.FOLLOWING_SIBLING)), axis(Reach.PARENT))), go(NEXT));
  }

  private Leg lastChild() {
    return inTurn(axis(Reach.CHILD), stay(lacks(Axis.FOLLOWING_SIBLING)));
  }

  private Leg lastInSubtree() {
    return inTurn(repeated(lastChild()), stay(lacks(Axis.CHILD)));
  }

  private static Mask lacks(Axis axis) {
    return Mask.ALL.scan(axis).not();
  }

  /**
   * Goes back a whole subtree at a time while it has too few rows, and otherwise into it. There are
   * two states for each number of rows that may be left to find.
   */
  private Leg nearPreceding(Mask kept, PositionRange range) {
    Amounts size = Reach.DESCENDANT_OR_SELF.gather(Gathers.SUM, kept.indicator()).orZero();
    return (from, to) -> {
      int beside = newStates(range.high());
      int before = newStates(range.high());
      for (int left = 1; left <= range.high(); left++) {
        stay(Mask.of(left >= range.low())).add(from, beside + left);
        go(UP).add(beside + left, beside + left);
        go(PREVIOUS).add(beside + left, before + left);
        for (int few = 0; few < left; few++) {
          stay(size.equalTo(Amounts.of(few))).add(before + left, beside + left - few);
        }
        inTurn(stay(kept), stay(size.equalTo(Amounts.of(left)))).add(before + left, to);
        Leg enoughBelow =
            either(
                stay(size.atLeast(left + 1)), inTurn(stay(kept.not()), stay(size.atLeast(left))));
        inTurn(enoughBelow, lastChild()).add(before + left, before + left);
      }
    };
  }

  /**
   * Finds the subtree before the row that has the target, by how many rows precede that subtree.
   */
  private Leg farPreceding(Mask kept, PositionRange range) {
    Amounts size = Reach.DESCENDANT_OR_SELF.gather(Gathers.SUM, kept.indicator()).orZero();
    Amounts earlier = Reach.PRECEDING.gather(Gathers.SUM, kept.indicator()).orZero();
    return (from, to) -> {
      int subtree = states++;
      int among = newStates(range.high());
      int later = newStates(range.high());
      inTurn(axis(Reach.ANCESTOR_OR_SELF), axis(Reach.PRECEDING_SIBLING)).add(from, subtree);
      for (int left = 1; left <= range.high(); left++) {
        Mask enough = size.atLeast(left);
        stay(range.holds(earlier.plus(Amounts.of(left))).and(enough)).add(subtree, among + left);
        for (int few = 0; few < left; few++) {
          stay(size.equalTo(Amounts.of(few))).add(among + left, later + left - few);
        }
        go(NEXT).add(later + left, among + left);
        inTurn(stay(enough), stay(kept.not()), go(DOWN)).add(among + left, among + left);
        inTurn(stay(enough), stay(kept), left == 1 ? stay(Mask.ALL) : go(DOWN))
            .add(among + left, left == 1 ? to : among + left - 1);
      }
    };
  }

  /** Adds so many states, and returns the number before the first. */
  private int newStates(int count) {
    states += count;
    return states - count - 1;
  }

  private Leg go(Walker.Motion motion) {
    return (from, to) -> edges.add(new Walker.Edge(from, motion, -1, to));
  }

  private Leg stay(Mask rows) {
    return (from, to) -> {
      Effort.spend(1);
      if (!rows.isAll() && !rows.isNone() && !guards.contains(rows)) {
        guards.add(rows);
      }
      if (!rows.isNone()) {
        edges.add(new Walker.Edge(from, Walker.Motion.STAY, guards.indexOf(rows), to));
      }
    };
  }

  private Leg inTurn(Leg... legs) {
    return (from, to) -> {
      int at = from;
      for (Leg leg : legs) {
        int next = states++;
        leg.add(at, next);
        at = next;
      }
      stay(Mask.ALL).add(at, to);
    };
  }

  private static Leg either(Leg... legs) {
    return (from, to) -> Arrays.stream(legs).forEach(leg -> leg.add(from, to));
  }

  private Leg repeated(Leg leg) {
    return either(stay(Mask.ALL), atLeastOnce(leg));
  }

  private Leg atLeastOnce(Leg leg) {
    return atLeastOnce(leg, stay(Mask.ALL));
  }

  private Leg atLeastOnce(Leg leg, Leg between) {
    return (from, to) -> {
      int start = states++;
      int end = states++;
      stay(Mask.ALL).add(from, start);
      leg.add(start, end);
      between.add(end, start);
      stay(Mask.ALL).add(end, to);
    };
  }
}
