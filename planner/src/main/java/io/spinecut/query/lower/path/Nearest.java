package io.spinecut.query.lower.path;

import io.spinecut.query.column.Numbers;
import io.spinecut.query.column.Picks;
import io.spinecut.query.column.Texts;
import io.spinecut.query.kernel.Axis;
import io.spinecut.query.logical.Labels;
import io.spinecut.query.lower.path.Link.Pick;
import io.spinecut.query.operator.scalar.Arithmetic;
import io.spinecut.query.operator.scalar.Logic;
import io.spinecut.query.operator.scalar.Strings;
import io.spinecut.query.operator.scan.PickChoice;
import io.spinecut.query.operator.scan.PickCombiner;
import io.spinecut.query.operator.scan.Picking;
import io.spinecut.query.operator.scan.Scans;
import io.spinecut.query.operator.scan.Totals;
import io.spinecut.query.physical.Operator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Carries one node's string or number to other rows, by gathering nodes in document order. */
public abstract class Nearest implements Gather<Operator<Picks>> {
  private final boolean last;

  private Nearest(boolean last) {
    this.last = last;
  }

  /** The string on the target of a route that has at most one. */
  public static Operator<Texts> text(Route route, Operator<Texts> text) {
    for (int at = 0; route.hasJoin() && at < route.links().size(); at++) {
      Route rest = route.from(at);
      if (across(rest, text) instanceof Operator<Texts> found) {
        return route.upTo(at).moves().isEmpty()
            ? found
            : text(route.upTo(at).keep(rest.exists()), found);
      }
    }
    if (route.links().stream().noneMatch(Link.Fork.class::isInstance)
        || !RouteCases.startsOutside(route)) {
      return carry(route, text);
    }
    // Branches meet on the rows where they start, and only a node's row can stand in for a target.
    Operator<Texts> found = Strings.EMPTY;
    for (RouteCases.Case each : RouteCases.of(List.of(route))) {
      Route branch = each.entry().then(each.routes().getFirst());
      found = Strings.choose(each.entry().exists().operator(), carry(branch, text), found);
    }
    return found;
  }

  /** The same, or null unless the route starts with a join, or with branches that have one. */
  private static @Nullable Operator<Texts> across(Route route, Operator<Texts> text) {
    Route rest = route.from(1);
    if (route.links().getFirst() instanceof Link.Joined(Matching matching)) {
      return matching.text(rest.exists(), rest.moves().isEmpty() ? text : text(rest, text));
    }
    if (!(route.links().getFirst() instanceof Link.Fork) || !route.upTo(1).hasJoin()) {
      return null;
    }
    Operator<Texts> found = Strings.EMPTY;
    for (Route branch : route.branches()) {
      found =
          Strings.choose(
              branch.exists().operator(),
              branch.moves().isEmpty() ? text : text(branch, text),
              found);
    }
    return found;
  }

  private static Operator<Texts> carry(Route route, Operator<Texts> text) {
    return Picking.text(
        route.backward(
            new OnlyText(route.isFunctional()), candidates(Mask.ALL, text, Arithmetic.NONE)));
  }

  /** The number on the row that each row picks. */
  static Amounts number(Pick pick, Amounts values) {
    return Amounts.of(Picking.number(Logic.TRUE, follow(pick, Strings.EMPTY, values.operator())));
  }

  private static Operator<Picks> follow(Pick pick, Operator<Texts> text, Operator<Numbers> number) {
    return pick.among().backward(new InOrder(pick.last()), candidates(Mask.ALL, text, number));
  }

  /** Only nodes can be picked: a fragment and the hole have the position of another row. */
  private static Operator<Picks> candidates(
      Mask rows, Operator<Texts> text, Operator<Numbers> number) {
    return Picking.candidates(Mask.of(Labels.NODES).and(rows).operator(), text, number);
  }

  @Override
  public Operator<Picks> nothing() {
    return candidates(Mask.NONE, Strings.EMPTY, Arithmetic.NONE);
  }

  @Override
  public Operator<Picks> keep(Mask rows, Operator<Picks> values) {
    return Picking.where(rows.operator(), values);
  }

  @Override
  public Operator<Picks> scan(Axis axis, Operator<Picks> values) {
    return last ? Scans.last(axis, values) : Scans.first(axis, values);
  }

  @Override
  public Operator<Picks> whole(Operator<Picks> values) {
    return last ? Totals.last(values) : Totals.first(values);
  }

  @Override
  public Operator<Picks> carried(Carrier carrier, Operator<Picks> values) {
    PickCombiner combiner = last ? PickCombiner.LAST : PickCombiner.FIRST;
    return PickCombiner.picks(carrier.carry(combiner, PickCombiner.cells(values)));
  }

  /** Finds the first or last target of a route that has no picks of its own. */
  private static final class InOrder extends Nearest {
    InOrder(boolean last) {
      super(last);
    }

    @Override
    public Operator<Picks> join(Operator<Picks> left, Operator<Picks> right) {
      return PickChoice.of(super.last, left, right);
    }

    @Override
    public Operator<Picks> picked(Pick pick, Operator<Picks> values) {
      throw new IllegalStateException("a pick inside a pick");
    }
  }

  /** With one target order doesn't matter, so a row on the way can stand in for it. */
  private static final class OnlyText extends Nearest {
    /** Whether no two rows on the way compete, so that none has to prove it leads to a target. */
    private final boolean uncontested;

    OnlyText(boolean uncontested) {
      super(false);
      this.uncontested = uncontested;
    }

    @Override
    public Operator<Picks> join(Operator<Picks> left, Operator<Picks> right) {
      Operator<long[]> fromLeft = Picking.valid(left);
      return candidates(
          Mask.of(Logic.or(fromLeft, Picking.valid(right))),
          Strings.choose(fromLeft, Picking.text(left), Picking.text(right)),
          Arithmetic.NONE);
    }

    @Override
    public Operator<Picks> picked(Pick pick, Operator<Picks> values) {
      Operator<Picks> found = follow(pick, Picking.text(values), Arithmetic.NONE);
      return uncontested
          ? found
          : keep(Gathers.ANY.picked(pick, Mask.of(Picking.valid(values))), found);
    }
  }
}
