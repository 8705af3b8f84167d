package io.spinecut.query.lower.value;

import io.spinecut.query.column.Cells;
import io.spinecut.query.kernel.Relation;
import io.spinecut.query.logical.Labels;
import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Carried;
import io.spinecut.query.lower.path.Link;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.path.Route;
import io.spinecut.query.operator.item.Ordering;
import io.spinecut.query.operator.order.ItemSet;
import io.spinecut.query.operator.order.KeyLists;
import io.spinecut.query.operator.scan.Carrying;
import io.spinecut.query.operator.sink.KeySlices;
import io.spinecut.query.operator.sink.SmallSide;
import io.spinecut.query.physical.Operator;
import io.spinecut.tree.NodeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Relates the rows of two contexts by some equalities. {@link ValueComparison} checks each side
 * against the whole of the other, and reduces an equality to cases of one type each. With one
 * value, those give its {@link KeyParts}. Otherwise a row has a key for each value in each case.
 */
public final class Equijoin {
  private static final ItemSet.Union CASES = new ItemSet.Union(Ordering.ASCENDING, 2, 0);
  private static final Labels ITEMS = Labels.named(NodeKind.ELEMENT, "_");

  /** Enough for two equalities between JSON values of any types. */
  private static final int MOST_LOOKUPS = 16;

  /** The values of one side of an equality in each case, on that side's rows. */
  private record Cases(Value atoms, List<Value> values) {}

  private final List<Cases> lefts = new ArrayList<>();
  private final List<Cases> rights = new ArrayList<>();
  private Context left;
  private Context right;

  /** What tells apart the nodes or groups inside which it pairs, on each side's rows. */
  private List<Atom> leftOwner = List.of();

  private List<Atom> rightOwner = List.of();

  /** By the equalities so far, if a value is to be checked against only these. */
  private @Nullable Partners partners;

  public Equijoin(Context left, Context right) {
    this.left = left;
    this.right = right;
  }

  public Context left() {
    return left;
  }

  public Context right() {
    return right;
  }

  /** Pairs only rows that are inside the same row of a context. */
  public void within(Context owner) {
    leftOwner = OuterSequence.keys(owner, left);
    rightOwner = OuterSequence.keys(owner, right);
  }

  /** Leaves each side only some of its rows. */
  public void keep(Mask ofLeft, Mask ofRight) {
    left = left.where(ofLeft);
    right = right.where(ofRight);
  }

  /** From now on a row can fail only beside those with which the equalities so far pair it. */
  public void spareUnpaired() {
    partners =
        new Partners(
            listed(left, List.of(), KeyLists.of(sets(left, lefts, leftOwner)), 0),
            listed(right, List.of(), KeyLists.of(sets(right, rights, rightOwner)), 0));
    right = right.liveOnly(partners.route().forward(left.live()));
    left = left.liveOnly(partners.route().exists());
  }

  /** Adds {@code own = other}, or unless it is {@code general}, {@code own eq other}. */
  public void on(Value own, Value other, boolean general) {
    Value ownAtoms = Sequences.atomize(left, own);
    Value ofLeft = comparable(left, ownAtoms, general);
    Value otherAtoms = Sequences.atomize(right, other);
    Value ofRight = comparable(right, otherAtoms, general);
    if (partners == null) {
      LocalDays.refuseBesideOffsets(
          Context.outermost(left.compilation()),
          new Value.Table(left, List.of(), ownAtoms),
          new Value.Table(right, List.of(), otherAtoms));
    } else {
      var paired = new Value.Each(new Value.Nodes(partners.route(), null), otherAtoms);
      LocalDays.refuseBesideOffsets(left, ownAtoms, paired);
    }
    Cases first = new Cases(ofLeft, new ArrayList<>());
    Cases second = new Cases(ofRight, new ArrayList<>());
    int checks = left.compilation().checkCount();
    var _ =
        ValueComparison.of(
            Context.outermost(left.compilation()),
            Relation.EQUAL,
            new Value.Table(left, List.of(), ofLeft),
            new Value.Table(right, List.of(), ofRight),
            (a, b) -> {
              addCases(a.sources().getFirst(), b.sources().getFirst(), first, second);
              return Mask.NONE;
            });
    if (partners != null) {
      var _ = left.compilation().withdrawChecks(checks);
      Value beside = new Value.Each(new Value.Nodes(partners.route(), null), ofRight);
      var _ = ValueComparison.of(left, Relation.EQUAL, ofLeft, beside, (_, _) -> Mask.NONE);
    }
    lefts.add(first);
    rights.add(second);
  }

  private static Value comparable(Context rows, Value given, boolean general) {
    Value atoms = Dates.comparable(rows, given);
    if (!general) {
      Singles.requireAtMostOne(rows, atoms);
    }
    return atoms;
  }

  private static void addCases(Value own, Value other, Cases first, Cases second) {
    for (Value one : ItemTypes.byType(own)) {
      for (Value two : ItemTypes.byType(other)) {
        // Nodes' values have been converted, so one that is still untyped is absent.
        if (!ItemTypes.hasUntyped(one) && !ItemTypes.hasUntyped(two)) {
          Comparisons.requireSameType(ItemTypes.sample(one), ItemTypes.sample(two));
          first.values.add(one);
          second.values.add(two);
        }
      }
    }
  }

  /** The matches of each left row. Some keys may come before the right rows' natural order. */
  public Value.Nodes matches(List<SortKey> order) {
    boolean speculates = left.compilation().choosesToSpeculate();
    if (!lefts.stream().allMatch(it -> isSingle(left, it, speculates))
        || !rights.stream().allMatch(it -> isSingle(right, it, speculates))) {
      return new Value.Nodes(throughPairs(order).route(), null);
    }
    double ways = lefts.stream().mapToDouble(it -> it.values.size()).reduce(1, (a, b) -> a * b);
    if (ways > 1 && ways <= MOST_LOOKUPS && left.compilation().hasCarefulPairs()) {
      lefts.forEach(it -> requireOne(left, it.atoms));
      rights.forEach(it -> requireOne(right, it.atoms));
      return new Value.Nodes(
          new CaseLookups(lookups(List.of(), List.of()), throughPairs(order)).route(), null);
    }
    List<KeyParts> ofLeft = new ArrayList<>();
    List<KeyParts> ofRight = new ArrayList<>();
    for (int at = 0; at < lefts.size(); at++) {
      List<Mask> live =
          KeyParts.liveCases(left, lefts.get(at).values, right, rights.get(at).values);
      ofLeft.add(new KeyParts(left, lefts.get(at).values, live));
      ofRight.add(new KeyParts(right, rights.get(at).values, live));
    }
    KeyedRows own = KeyParts.keyed(left, List.of(), ofLeft, leftOwner);
    KeyedRows others = KeyParts.keyed(right, order, ofRight, rightOwner);
    if (!speculates || !left.isInDocument() || !right.isInDocument()) {
      return new Value.Nodes(new KeyLookup(own, others).route(), null);
    }
    KeySlices slices = own.slices(others);
    return new Value.Nodes(
        new KeyLookup(
                narrowed(own, ofLeft.getFirst(), others, ofRight.getFirst()).with(slices),
                narrowed(others, ofRight.getFirst(), own, ofLeft.getFirst()).with(slices))
            .route(),
        null);
  }

  /** One for each way to take a case of each equality, after those that have been taken. */
  private List<KeyLookup> lookups(List<KeyParts> ofLeft, List<KeyParts> ofRight) {
    int next = ofLeft.size();
    if (next == lefts.size()) {
      return List.of(
          new KeyLookup(
              KeyParts.keyed(left, List.of(), ofLeft, leftOwner),
              KeyParts.keyed(right, List.of(), ofRight, rightOwner)));
    }
    return IntStream.range(0, lefts.get(next).values.size())
        .boxed()
        .flatMap(at ->
            lookups(
                with(ofLeft, left, lefts.get(next).values.get(at)),
                with(ofRight, right, rights.get(next).values.get(at)))
                .stream())
        .toList();
  }

  private static List<KeyParts> with(List<KeyParts> parts, Context rows, Value next) {
    return Stream.concat(
            parts.stream(), Stream.of(new KeyParts(rows, List.of(next), List.of(Mask.ALL))))
        .toList();
  }

  /**
   * Without most of the rows that have no match, if the other side turns out smaller. The empty
   * string often stands for no key at all, so its rows don't count, and stay only if the other side
   * has it too.
   */
  private static KeyedRows narrowed(
      KeyedRows side, KeyParts first, KeyedRows other, KeyParts othersFirst) {
    Mask rows = side.rows().wanted();
    Mask others = other.rows().wanted();
    if (rows.isNone() || others.isNone()) {
      return side;
    }
    Mask empty = first.empty();
    Mask othersEmpty = othersFirst.empty();
    SmallSide small =
        new SmallSide(
            others.and(othersEmpty.not()).operator(),
            others.operator(),
            other.fields(),
            rows.and(empty.not()).operator());
    Mask kept = rows;
    if (!empty.isNone() && !othersEmpty.isNone()) {
      Mask isCommon = Mask.of(SmallSide.sample(rows.and(empty).operator())).any();
      Mask isMatched = isCommon.and(others).and(othersEmpty).any();
      kept = rows.and(isCommon.and(isMatched.not()).and(empty).not());
    }
    return side.where(
        Mask.of(small.mayMatch(first.mayOccur(small).and(kept).operator(), side.fields())));
  }

  private static boolean isSingle(Context rows, Cases cases, boolean speculates) {
    return (speculates || cases.values.size() <= 1)
        && cases.values.stream()
            .allMatch(it -> Singles.isAtMostOne(it) || (speculates && isLikelyOne(rows, it)));
  }

  /** Whether it is a value of a named child or member, of which there are seldom two. */
  private static boolean isLikelyOne(Context rows, Value value) {
    return value instanceof Value.Each(Value.Nodes over, Value body)
        && (over.attribute() != null
            || over.route().isDownByLevels()
            || !rows.labelsOf(over).meets(ITEMS))
        && areNamed(over.route())
        && (Singles.isAtMostOne(body) || isLikelyOne(rows.enter(over), body));
  }

  /** Whether no step that may lead to several nodes takes an array's items. */
  static boolean areNamed(Route route) {
    List<Link> moves = route.moves();
    List<Mask> levels = route.labelsByLevel();
    return IntStream.range(0, moves.size())
        .allMatch(at ->
            new Route(List.of(moves.get(at))).isFunctional()
                || !levels.get(at).labels().meets(ITEMS));
  }

  /** Has the query run again, without speculation, if a wanted row has several items. */
  static void requireOne(Context rows, Value items) {
    rows.compilation()
        .check(
            rows.wanted().and(Singles.several(rows, items)),
            ItemSets.OVERFLOW,
            "this join takes one item here: take it with [1]");
  }

  private ThroughPairs throughPairs(List<SortKey> order) {
    var own = sets(left, lefts, leftOwner);
    var others = sets(right, rights, rightOwner);
    if (lefts.size() < 2 || !left.compilation().hasCarefulPairs()) {
      return ThroughPairs.of(
          listed(left, List.of(), KeyLists.ofNarrowRows(own), 0),
          listed(right, order, KeyLists.ofNarrowRows(others), 0));
    }
    var several =
        IntStream.range(0, own.size())
            .mapToObj(at ->
                hasSeveral(left, own.get(at)).or(hasSeveral(right, others.get(at))).operator())
            .toList();
    return ThroughPairs.of(
        listed(
            left,
            List.of(),
            KeyLists.withPartial(own, several, has(right, KeyLists.wide(others)).operator(), true),
            own.size()),
        listed(
            right,
            order,
            KeyLists.withPartial(others, several, has(left, KeyLists.wide(own)).operator(), false),
            own.size()));
  }

  private static Mask hasSeveral(Context rows, Operator<Cells<ItemSet>> sets) {
    return has(rows, Carrying.test("several items", sets, it -> it.items().size() > 1));
  }

  private static Mask has(Context rows, Operator<long[]> some) {
    return rows.wanted().and(Mask.of(some)).any();
  }

  private static KeyedRows listed(
      Context rows, List<SortKey> order, Operator<Cells<List<String>>> lists, int parts) {
    return new KeyedRows(
        rows.where(Mask.of(Carrying.valid(lists))),
        order,
        List.of(),
        new KeyedRows.Several(lists, parts));
  }

  /** A side's values for each equality, and then any owner. */
  private static List<Operator<Cells<ItemSet>>> sets(
      Context rows, List<Cases> keys, List<Atom> owner) {
    var sets = new ArrayList<>(keys.stream().map(it -> set(rows, it)).toList());
    if (!owner.isEmpty()) {
      sets.add(
          new ItemSet.Union(Ordering.ASCENDING, owner.size(), 0)
              .singletons(rows.wanted().operator(), GroupMembers.fields(rows, owner)));
    }
    return sets;
  }

  private static Operator<Cells<ItemSet>> set(Context rows, Cases cases) {
    Carried<ItemSet> union = new Carried<>(CASES);
    Operator<Cells<ItemSet>> all = union.nothing();
    for (int at = 0; at < cases.values.size(); at++) {
      Atom number = Atom.Numeric.of(Amounts.of(at));
      var own =
          Sequences.total(
              rows,
              cases.values.get(at),
              union,
              (inner, item) -> {
                Atom atom = ((Atom) item).here();
                Mask present = inner.candidates(atom.isConstant()).and(KeyedRows.comparable(atom));
                return CASES.singletons(
                    present.operator(),
                    List.of(Fields.key(inner, number), Fields.key(inner, atom)));
              });
      all = at == 0 ? own : union.join(all, own);
    }
    return new ItemSets(CASES, all)
        .checked(rows, "a join's key", "go through its values with one more 'for'")
        .cells();
  }
}
