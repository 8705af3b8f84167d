package io.spinecut.query.lower.value;

import io.spinecut.query.column.Cells;
import io.spinecut.query.column.Texts;
import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Carried;
import io.spinecut.query.lower.path.Link;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.path.Matching;
import io.spinecut.query.lower.path.Route;
import io.spinecut.query.operator.item.Combiner;
import io.spinecut.query.operator.item.NumberCombiner;
import io.spinecut.query.operator.scan.AsBytes;
import io.spinecut.query.operator.scan.ByPosition;
import io.spinecut.query.operator.scan.Carrying;
import io.spinecut.query.operator.scan.LocalPairs;
import io.spinecut.query.operator.scan.PartColumns;
import io.spinecut.query.physical.Constant;
import io.spinecut.query.physical.Operator;
import java.math.BigDecimal;

/**
 * A join of each row in hand with the nodes that a path leads to, such as its siblings. Their
 * values travel along that path, and the pairs are {@linkplain PartRows parts} of the row, so
 * nothing is exchanged. It is quadratic in a family's size, and only projections ask for it.
 */
public final class LocalJoin {
  /** It gives the nodes of its argument, as a join's matches. No query can write its name. */
  public static final String FUNCTION = "local join";

  /** The same for a path whose steps to children are known to have one node at most. */
  public static final String TO_ONE = "local join to one";

  private final Context starts;
  private final Context partners;
  private final Route route;
  private final LocalPairs pairs;
  private final PartRows parts;
  private final Context rows;
  private final Crossing toPairs = new Hop(Way.TO_PAIRS);
  private final Crossing toStart = new Hop(Way.TO_START);
  private final Crossing toPartner = new Hop(Way.TO_PARTNER);
  private final Crossing fromPartner = new Hop(Way.FROM_PARTNER);

  private enum Way {
    TO_PAIRS,
    TO_START,
    TO_PARTNER,
    FROM_PARTNER
  }

  private LocalJoin(Context starts, Route route) {
    this.starts = starts;
    this.route = route;
    partners = starts.enter(new Value.Nodes(route, null));
    pairs =
        new LocalPairs(
            ofPartners(LocalPairs.NUMBERS, Carrying.ofNumbers(Amounts.ONE.operator())).carried());
    parts = new PartRows(pairs.parts(), starts.wanted());
    rows = starts.enter(parts);
  }

  /** The same nodes, which may now be used together with the row in hand. */
  public static Value of(Context context, Value value) {
    if (!(value instanceof Value.Nodes nodes)
        || nodes.route().isFunctional()
        || !context.isInDocument()
        || nodes.isConstant()
        || nodes.route().hasJoin()) {
      return value;
    }
    var _ = context.compilation().choosesToSpeculate();
    var join = new LocalJoin(context, nodes.route());
    return nodes.along(
        new ThroughPairs(
                context, join.toPairs.route(), join.toPartner.route(), join.partners, false)
            .route());
  }

  public static Value toOne(Context context, Value value) {
    return value instanceof Value.Nodes nodes ? PairedNodes.asOne(nodes) : value;
  }

  static boolean isIn(Route route) {
    return route.anyLink(it -> it instanceof Link.Joined(Hop _));
  }

  private <V> LocalPairs.OfPartners<V> ofPartners(
      ByPosition.Union<V> union, Operator<Cells<V>> values) {
    var own = Carrying.where(partners.wanted().operator(), values);
    var carried = route.backward(new Carried<>(union), LocalPairs.positioned(own));
    return new LocalPairs.OfPartners<>(
        union, own, Carrying.where(starts.wanted().operator(), carried));
  }

  /** One of the four relations between the pairs and their two rows. */
  private final class Hop implements Crossing {
    private final Way way;

    Hop(Way way) {
      this.way = way;
    }

    @Override
    public Context targets() {
      return switch (way) {
        case TO_START -> starts;
        case TO_PARTNER -> partners;
        case TO_PAIRS, FROM_PARTNER -> rows;
      };
    }

    @Override
    public boolean isFunctional() {
      return way == Way.TO_START || way == Way.TO_PARTNER;
    }

    @Override
    public boolean leadsBack() {
      return !isFunctional();
    }

    @Override
    public Matching reversed() {
      return switch (way) {
        case TO_PAIRS -> toStart;
        case TO_START -> toPairs;
        case TO_PARTNER -> fromPartner;
        case FROM_PARTNER -> toPartner;
      };
    }

    @Override
    public Mask any(Mask targets) {
      return isFunctional() && candidates().implies(targets)
          ? Mask.ALL
          : Crossing.super.any(targets);
    }

    @Override
    public Amounts total(NumberCombiner kind, Amounts values) {
      if (isFunctional()
          && values.constant() instanceof Constant<BigDecimal> same
          && candidates().implies(values.valid())) {
        return Amounts.of(same);
      }
      if (values.valid().isNone()) {
        return values;
      }
      var cells = Carrying.ofNumbers(values.operator());
      return Amounts.of(
          way == Way.TO_PARTNER
              ? pairs.numbersOfPartner(ofPartners(LocalPairs.NUMBERS, cells))
              : Carrying.toNumbers(carry(kind, cells)));
    }

    @Override
    public Operator<Texts> text(Mask targets, Operator<Texts> text) {
      var bytes = AsBytes.bytes(targets.operator(), text);
      return switch (way) {
        case TO_START -> pairs.textsOfStart(text, bytes);
        case TO_PARTNER -> pairs.textsOfPartner(text, ofPartners(LocalPairs.STRINGS, bytes));
        case TO_PAIRS, FROM_PARTNER -> Crossing.super.text(targets, text);
      };
    }

    @Override
    public <V> Operator<Cells<V>> carry(Combiner<V> combiner, Operator<Cells<V>> values) {
      var union = new ByPosition.Union<>(combiner);
      return switch (way) {
        case TO_PAIRS -> parts.carry(combiner, values);
        case TO_START -> PartColumns.fromOwner(parts.parts(), values);
        case TO_PARTNER -> pairs.ofPartner(ofPartners(union, values));
        case FROM_PARTNER ->
            LocalPairs.own(union, route.spread(new Carried<>(union), pairs.byPartner(values)));
      };
    }
  }
}
