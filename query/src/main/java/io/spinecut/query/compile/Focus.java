package io.spinecut.query.compile;

import io.spinecut.query.compile.Link.Jump;
import io.spinecut.query.compile.Link.Move;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The rows for which an expression is being translated: the targets of a route from the rows of the
 * focus around it. The outermost focus has one row, and all of its values are constants.
 */
final class Focus {
  private final @Nullable Focus outer;
  private final UnaryOperator<Value> inward;
  private final boolean single;
  private final boolean apart;

  /** The operator brings in a value of the outer focus that isn't constant. */
  private Focus(@Nullable Focus outer, UnaryOperator<Value> inward, boolean single, boolean apart) {
    this.outer = outer;
    this.inward = inward;
    this.single = single;
    this.apart = apart;
  }

  static Focus outermost() {
    return new Focus(null, UnaryOperator.identity(), true, false);
  }

  /** The targets of some rows of this focus. */
  Focus enter(Mask starts, Route route) {
    boolean stillApart =
        !route.links().isEmpty() && route.links().getLast() instanceof Jump jump
            ? jump.apart()
            : apart && route.isDownByLevels();
    return new Focus(
        this,
        value -> route.moves().isEmpty() ? value : value.via(back(starts, route)),
        false,
        stillApart);
  }

  /** A focus of rows that have nothing to do with this one's. */
  Focus jump() {
    return new Focus(this, Focus::refuse, false, false);
  }

  /** A focus with the rows of another, and perhaps a way to bring this one's values to them. */
  Focus jump(Focus rows, @Nullable UnaryOperator<Value> way) {
    return new Focus(this, way == null ? Focus::refuse : way, false, rows.apart);
  }

  /** A focus of one row, into which only constants can be brought. */
  Focus detach() {
    return new Focus(
        this,
        _ -> {
          throw Refusal.join(
              "grouping, and sorting with several 'for', work on the whole document and can't depend on the node in hand."
                  + " Use min or max, or move the 'for' to the outside");
        },
        true,
        false);
  }

  boolean isSingle() {
    return single;
  }

  /** Whether none of the rows is above another. */
  boolean isApart() {
    return apart;
  }

  /**
   * Whether each target of a route from these rows has only one start, whose values it can so use.
   */
  boolean leadsBack(Route route) {
    return route.isDownByLevels() || (apart && route.staysInside());
  }

  /** A value of a focus around this one, for the rows of this one. */
  Value adopt(Value value, Focus owner) {
    if (owner == this || outer == null) {
      return value;
    }
    Value outside = outer.adopt(value, owner);
    return outside.isConstant() ? outside : inward.apply(outside);
  }

  /** The route from each target to its one start. */
  private Route back(Mask starts, Route route) {
    if (!leadsBack(route)) {
      throw join();
    }
    if (!route.isDownByLevels()) {
      return Route.SELF.then(new Move(Reach.ANCESTOR_OR_SELF, true)).keep(starts);
    }
    Route back = Route.SELF;
    for (Link _ : route.moves()) {
      back = back.then(Route.move(Reach.PARENT));
    }
    return back.keep(Mask.of(starts.labels()));
  }

  private static Value refuse(Value value) {
    throw join();
  }

  private static Refusal join() {
    return Refusal.join(
        "this pairs every node of a path with the node where the path starts, which is a join and"
            + " can take quadratic time. That is accepted along child and attribute steps, and below"
            + " nodes of which none is inside another, such as /a/b or outermost(//b). Or try an"
            + " aggregate, as in @w > max(ancestor::*/@w), or the nearest node, as in"
            + " @w = ancestor::a[1]/@w");
  }
}
