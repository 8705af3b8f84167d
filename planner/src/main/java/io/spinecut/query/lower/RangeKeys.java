package io.spinecut.query.lower;

import io.spinecut.query.group.RangeTotals.Edge;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.RangeLoop;
import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.value.Atom;
import io.spinecut.query.lower.value.Atom.Numeric;
import io.spinecut.query.lower.value.Atoms;
import io.spinecut.query.lower.value.Context;
import io.spinecut.query.lower.value.Dates;
import io.spinecut.query.lower.value.ItemRanges;
import io.spinecut.query.lower.value.OuterSequence;
import io.spinecut.query.lower.value.Sequences;
import io.spinecut.query.lower.value.Singles;
import io.spinecut.query.lower.value.Value;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Translates a range of a key's values, which have to compare as numbers, dates or durations. */
final class RangeKeys {
  private static final String RULE = "a range of values takes one number or date on each side";

  private final Translator translator;
  private final Context context;
  private final Context items;
  private final Expr key;
  private final Atom values;

  private record Limit(Amounts amounts, Edge edge) {}

  RangeKeys(
      Translator translator, Context context, Context owner, OuterSequence.Item item, Expr key) {
    this.translator = translator;
    this.context = OuterSequence.liveIfMet(owner, context, item.rows());
    this.items =
        OuterSequence.liveIfMet(owner, item.rows(), context).withItem(item.value(), item.place());
    this.key = key;
    this.values = one(items, key);
  }

  /** Null unless there is at most one bound on either side, and each compares so. */
  ItemRanges.@Nullable Extent extent(List<RangeLoop.Bound> bounds) {
    Limit low = null;
    Limit high = null;
    for (RangeLoop.Bound bound : bounds) {
      if ((bound.isUpper() ? high : low) != null
          || !(limit(bound.limit()) instanceof Amounts own)) {
        return null;
      }
      Limit limit = new Limit(own, bound.isStrict() ? Edge.EXCLUDED : Edge.INCLUDED);
      low = bound.isUpper() ? low : limit;
      high = bound.isUpper() ? limit : high;
    }
    Limit open = new Limit(Amounts.ZERO, Edge.NONE);
    low = low == null ? open : low;
    high = high == null ? open : high;
    return new ItemRanges.Values(
        number(items, values).amounts(), low.amounts, low.edge, high.amounts, high.edge);
  }

  private @Nullable Amounts limit(Expr expr) {
    Atom limit = one(context, expr);
    if (limit.present().isNone() || values.present().isNone()) {
      return Amounts.NONE;
    }
    if (!mayBeNumeric(limit) || !mayBeNumeric(values)) {
      return null;
    }
    if (limit instanceof Atom.Textual && values instanceof Atom.Textual) {
      requireJsonNumbers(items, key);
      requireJsonNumbers(context, expr);
    }
    Numeric own = number(context, limit);
    return own.unit() == number(items, values).unit() ? own.amounts() : null;
  }

  /** Two nodes of any other kind compare as strings. */
  private void requireJsonNumbers(Context rows, Expr nodes) {
    int at = nodes.position();
    Expr type = new Expr.Call(at, "json-type", List.of(nodes));
    Expr fitting =
        new Expr.Sequence(
            at, List.of(new Expr.StringLiteral(at, "number"), new Expr.StringLiteral(at, "null")));
    Expr fits =
        new Expr.Or(
            at,
            new Expr.Call(at, "empty", List.of(nodes)),
            new Expr.Comparison(at, Expr.Relation.EQUAL, true, type, fitting));
    rows.check(
        translator.test(rows, fits).not(),
        "NOT_LINEAR",
        RULE
            + ", and these would compare as strings: write"
            + " number(x), xs:date(x) or xs:dateTime(x) on both sides");
  }

  private Atom one(Context rows, Expr expr) {
    Value atoms = Sequences.atomize(rows, translator.translate(rows, expr));
    rows.check(Singles.several(rows, atoms), "NOT_LINEAR", RULE + ": take one with min or max");
    return Singles.anyOne(rows, atoms).here();
  }

  private static boolean mayBeNumeric(Atom atom) {
    return atom instanceof Numeric || (atom instanceof Atom.Textual text && text.untyped());
  }

  private static Numeric number(Context rows, Atom atom) {
    if (atom.present().isNone()) {
      return Numeric.of(Amounts.NONE);
    }
    return atom instanceof Numeric own
        ? (Numeric) Dates.comparable(own)
        : Atoms.operand(rows, atom);
  }
}
