package io.spinecut.query.lower.value;

import static java.util.Objects.requireNonNull;

import io.spinecut.query.column.Cells;
import io.spinecut.query.kernel.Relation;
import io.spinecut.query.logical.Labels;
import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Gathers;
import io.spinecut.query.lower.path.Link;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.path.Reach;
import io.spinecut.query.lower.path.Route;
import io.spinecut.query.lower.value.Atom.Numeric;
import io.spinecut.query.lower.value.GroupMembers.Flat;
import io.spinecut.query.lower.value.Value.Each;
import io.spinecut.query.lower.value.Value.Nodes;
import io.spinecut.query.operator.item.NumberCombiner;
import io.spinecut.query.operator.order.ItemSet;
import io.spinecut.query.operator.order.RankRanges;
import io.spinecut.query.operator.scan.Carrying;
import io.spinecut.query.physical.Operator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Looks {@linkplain SetPlan#BY_KEY by key} for each row's one value among values that rows share,
 * such as their siblings'. The path goes to one <i>anchor</i>, from there along an axis to
 * <i>holders</i>, and from each of those down to values that are its alone.
 */
final class SharedValues {
  /** A subtree with so many values is large. Those of a smaller one fit in a set. */
  private static final int LARGE = ItemSet.MAX_ITEMS / 4;

  private final Context context;
  private final Atom sought;
  private final Route toAnchor;
  private final Route toHolders;
  private final Each values;
  private final Context holders;

  private SharedValues(Context context, Atom sought, Each all, int anchor, int holder) {
    Route route = all.over().route();
    this.context = context.where(sought.present());
    this.sought = sought;
    toAnchor = route.upTo(anchor);
    toHolders = route.upTo(holder).from(anchor);
    values = new Each(all.over().along(route.from(holder)), all.body());
    holders = context.enter(new Nodes(route.upTo(holder), null));
  }

  /**
   * The rows whose one value is among their others. Null unless the plan gathers by key, and the
   * path is of that form.
   *
   * @param bySets gives the same for a few values
   */
  static @Nullable Mask contain(
      Context context, Value others, Value one, Function<Value, Mask> bySets) {
    if (!context.compilation().mayGatherByKey()
        || !context.isInDocument()
        || !Singles.isAtMostOne(one)
        || !(others instanceof Each all)
        || all.leadsNowhere()
        || all.over().route().hasJoin()) {
      return null;
    }
    List<Link> links = all.over().route().links();
    int anchor = all.over().route().functionalPrefix();
    Atom sought = Singles.anyOne(context, one).here();
    SharedValues below = new SharedValues(context, sought, all, anchor, anchor);
    if (below.areFlat()) {
      return below.belowAnchor();
    }
    if (anchor == links.size() || !(links.get(anchor) instanceof Link.Move move)) {
      return null;
    }
    int holder = anchor + 1;
    holder += holder < links.size() && links.get(holder) instanceof Link.Keep ? 1 : 0;
    SharedValues along = new SharedValues(context, sought, all, anchor, holder);
    return along.areFlat() ? along.on(move.reach(), bySets) : null;
  }

  private boolean areFlat() {
    return GroupMembers.flatten(holders, List.of(), values) != null
        && context.compilation().choosesToGatherByKey();
  }

  private @Nullable Mask on(Reach axis, Function<Value, Mask> bySets) {
    Amounts rank = Amounts.RANK;
    return switch (axis) {
      case PRECEDING_SIBLING -> beyond(List.of(parent()), rank, Relation.LESS, rank);
      case FOLLOWING_SIBLING -> beyond(List.of(parent()), rank, Relation.GREATER, rank);
      case PRECEDING -> beyond(List.of(), last(), Relation.LESS, rank);
      case FOLLOWING -> beyond(List.of(), rank, Relation.GREATER, last());
      case ANCESTOR, ANCESTOR_OR_SELF -> nested(true, axis != Reach.ANCESTOR, bySets);
      case DESCENDANT, DESCENDANT_OR_SELF -> nested(false, axis != Reach.DESCENDANT, bySets);
      case PARENT, CHILD, BEFORE, AFTER -> null;
    };
  }

  private static Amounts parent() {
    return Reach.PARENT.gather(Gathers.MAXIMUM, Amounts.RANK);
  }

  /** The rank of the last node of each subtree. A fragment has the position of another row. */
  private static Amounts last() {
    return Reach.DESCENDANT_OR_SELF.gather(
        Gathers.MAXIMUM, Amounts.RANK.where(Mask.of(Labels.NODES)));
  }

  private Mask belowAnchor() {
    List<Amounts> scope = List.of(Amounts.RANK);
    return groups(scope).contain(context, soughtKeys(scope));
  }

  /** Within a scope, some holder of a value lies to one side just if the farthest does. */
  private Mask beyond(List<Amounts> scope, Amounts ofHolder, Relation side, Amounts ofAnchor) {
    Amounts own = ((Numeric) flat(List.of(ofHolder)).keys().getFirst().here()).amounts();
    NumberCombiner farthest = side == Relation.LESS ? NumberCombiner.MIN : NumberCombiner.MAX;
    return groups(scope)
        .totalAt(context, soughtKeys(scope), farthest, own)
        .compare(side, ofAnchor(ofAnchor));
  }

  /**
   * Where the upper of the two nodes has a small subtree, a set serves. Large subtrees that don't
   * nest are few, so for each value, in each tree, all of those are listed.
   */
  private Mask nested(boolean upward, boolean orSelf, Function<Value, Mask> bySets) {
    Mask anchors = context.enter(new Nodes(toAnchor, null)).wanted();
    Amounts sizes =
        Reach.DESCENDANT_OR_SELF.gather(Gathers.SUM, flat(List.of()).rows().wanted().indicator());
    Mask large = (upward ? holders.wanted() : anchors).and(sizes.atLeast(LARGE));
    Route near =
        upward
            ? toAnchor.then(toHolders).keep(large.not())
            : toAnchor.keep(large.not()).then(toHolders);

    // Going down, a holder stands for the nearest large anchor that sees it.
    Amounts first = Amounts.RANK.where(large);
    Amounts last = last().where(large);
    Reach above = orSelf ? Reach.ANCESTOR_OR_SELF : Reach.ANCESTOR;
    Amounts tree = trees(large);
    Flat flat =
        upward
            ? flat(List.of(tree, first, last))
            : flat(
                List.of(
                    tree,
                    above.gather(Gathers.MAXIMUM, first),
                    above.gather(Gathers.MINIMUM, last)));
    List<Amounts> own = flat.keys().stream().map(it -> ((Numeric) it.here()).amounts()).toList();
    var listed =
        GroupMembers.byKey(
                flat.rows().where(own.getFirst().valid()),
                List.of(flat.keys().getFirst(), (Atom) flat.item()),
                upward ? RankRanges.Union.OUTERMOST : RankRanges.Union.INNERMOST,
                subtrees(own.get(1), own.get(2)))
            .at(
                context.wanted().and(ofAnchor(tree).valid()).operator(),
                GroupMembers.fields(context, soughtKeys(List.of(tree))),
                null);
    var far =
        Carrying.test(
            "nest",
            List.of(upward, orSelf),
            listed,
            subtrees(ofAnchor(Amounts.RANK), ofAnchor(last())),
            (all, one) -> upward ? all.lieAbove(one, orSelf) : all.lieWithin(one));
    return bySets.apply(values.via(near)).or(Mask.of(far));
  }

  /** The rank of the outermost large node at or above each row, unless that has too many below. */
  private Amounts trees(Mask large) {
    Mask tops = large.and(Reach.ANCESTOR.gather(Gathers.ANY, large).not());
    Mask ends = large.and(Reach.DESCENDANT.gather(Gathers.ANY, large).not());
    Mask crowded =
        Reach.DESCENDANT
            .gather(Gathers.SUM, ends.indicator())
            .atLeast(ItemSet.MAX_ITEMS_BY_KEY + 1);
    context
        .compilation()
        .check(
            tops.and(crowded),
            ItemSets.OVERFLOW,
            "'=' with ancestors or descendants takes at most %d branches of %d values in one tree"
                .formatted(ItemSet.MAX_ITEMS_BY_KEY, LARGE));
    return Reach.ANCESTOR_OR_SELF.gather(
        Gathers.MAXIMUM, Amounts.RANK.where(tops.and(crowded.not())));
  }

  private static Operator<Cells<RankRanges>> subtrees(Amounts first, Amounts last) {
    return RankRanges.of(first.operator(), last.operator());
  }

  /** The values on their own rows, with some numbers of their holders as keys. */
  private Flat flat(List<Amounts> ofHolder) {
    List<Atom> keys = ofHolder.stream().<Atom>map(Numeric::of).toList();
    Flat flat = requireNonNull(GroupMembers.flatten(holders, keys, values));
    Atom value = Singles.anyOne(flat.rows(), flat.item()).here();
    return new Flat(flat.rows().where(value.present()), flat.keys(), value);
  }

  private Groups groups(List<Amounts> scope) {
    Flat flat = flat(scope);
    return new Groups(flat.rows(), with(flat.keys().stream(), (Atom) flat.item()));
  }

  private List<Atom> soughtKeys(List<Amounts> scope) {
    return with(scope.stream().map(it -> Numeric.of(ofAnchor(it))), Dates.comparable(sought));
  }

  private static List<Atom> with(Stream<Atom> scope, Atom value) {
    return Stream.concat(scope, Stream.of(value)).toList();
  }

  private Amounts ofAnchor(Amounts numbers) {
    return toAnchor.backward(Gathers.MAXIMUM, numbers);
  }
}
