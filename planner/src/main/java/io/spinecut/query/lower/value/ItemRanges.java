package io.spinecut.query.lower.value;

import io.spinecut.query.group.RangeTotals.Edge;
import io.spinecut.query.kernel.Relation;
import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Gathers;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.operator.item.NumberCombiner;
import io.spinecut.query.operator.sink.ClassRanges;
import io.spinecut.query.operator.sink.ClassRows;
import java.util.ArrayList;
import java.util.List;

/** For each row in hand, a range of the items of an {@link OuterSequence}. */
public record ItemRanges(Context context, Context owner, OuterSequence.Item item, Extent extent) {
  /** Where the ranges lie. One is empty if either end has no number. */
  public sealed interface Extent {}

  public record Positions(Ordinal.End first, Ordinal.End last) implements Extent {}

  /** The key is on the items' rows, and the ends are on those in hand. */
  public record Values(Amounts key, Amounts low, Edge lowEdge, Amounts high, Edge highEdge)
      implements Extent {}

  /** Numbers on the items' rows, and how to total them. */
  public record Share(NumberCombiner kind, Amounts amounts) {}

  /**
   * The items' rows. Only those in a live row's range can fail, but like a join it first
   * {@linkplain Compilation#speculates speculates} that none does.
   */
  public Context itemRows() {
    if (context.compilation().choosesToSpeculate() || isEmpty()) {
      return item.rows().liveOnly(Mask.of(!isEmpty()));
    }
    ClassRows items = items(List.of());
    var cover = ClassRanges.cover(items, ranges(context.ifAsked()), edges());
    return item.rows()
        .liveOnly(
            onRows(item.rows(), Amounts.of(ClassRows.total(items.lookUp(cover), 0))).atLeast(1));
  }

  /**
   * Each share's total over each row's range. An empty range has none. Rows that are the items
   * themselves get it from their own sort, and any others send their ranges to the items.
   */
  public List<Amounts> totals(List<Share> shares) {
    if (extent instanceof Positions(var first, var last)
        && Ordinal.inHand(context, item.position()) instanceof Ordinal ordinal) {
      return shares.stream().map(it -> ordinal.total(it.kind, it.amounts, first, last)).toList();
    }
    List<Share> given =
        shares.stream().filter(it -> !it.amounts.valid().isNone()).distinct().toList();
    if (isEmpty() || given.isEmpty()) {
      return shares.stream().map(_ -> Amounts.NONE).toList();
    }
    ClassRows ranges = ranges(context);
    var totals =
        ClassRanges.totals(items(given), ranges, edges(), given.stream().map(Share::kind).toList());
    var found = ranges.lookUp(totals);
    return shares.stream()
        .map(given::indexOf)
        .map(at -> at < 0 ? Amounts.NONE : onRows(context, Amounts.of(ClassRows.total(found, at))))
        .toList();
  }

  /** A context of one row has its values as constants, though a sink needs the document node. */
  private static Amounts onRows(Context rows, Amounts amounts) {
    return rows.focus().isSingle() ? Gathers.MAXIMUM.whole(amounts) : amounts;
  }

  /** The rows whose range holds a value of their own. Its ends are included. */
  public Mask holds(Amounts value) {
    return value
        .compare(Relation.GREATER_OR_EQUAL, values().low)
        .and(value.compare(Relation.LESS_OR_EQUAL, values().high));
  }

  /** A position is a key like any other. */
  private Values values() {
    return switch (extent) {
      case Values values -> values;
      case Positions(var first, var last) -> {
        Amounts own = item.position();
        yield new Values(
            own, first.position(own), Edge.INCLUDED, last.position(own), Edge.INCLUDED);
      }
    };
  }

  private List<Edge> edges() {
    return List.of(values().lowEdge, values().highEdge);
  }

  private boolean isEmpty() {
    Values values = values();
    return context.wanted().and(values.low.valid()).and(values.high.valid()).isNone()
        || item.rows().wanted().and(values.key.valid()).isNone();
  }

  private ClassRows items(List<Share> shares) {
    return table(item.rows(), List.of(values().key), shares);
  }

  private ClassRows ranges(Context rows) {
    return table(rows, List.of(values().low, values().high), List.of());
  }

  private ClassRows table(Context all, List<Amounts> places, List<Share> shares) {
    Context rows = all.onRows();
    List<Atom> keys = new ArrayList<>(Ordinal.orOneClass(OuterSequence.keys(owner, rows)));
    int width = keys.size();
    Mask kept = rows.wanted();
    for (Amounts place : places) {
      keys.add(Atom.Numeric.of(place));
      kept = kept.and(place.valid());
    }
    var table = new ClassRows(kept.operator(), width, GroupMembers.fields(rows, keys));
    shares.forEach(it -> table.add(it.amounts.operator()));
    return table;
  }
}
