package io.spinecut.query.lower.value;

import io.spinecut.query.column.Cells;
import io.spinecut.query.column.Texts;
import io.spinecut.query.group.GroupTable;
import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Link;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.path.Matching;
import io.spinecut.query.lower.path.Route;
import io.spinecut.query.operator.item.Combiner;
import io.spinecut.query.operator.item.NumberCombiner;
import io.spinecut.query.operator.scan.AsBytes;
import io.spinecut.query.operator.scan.Carrying;
import io.spinecut.query.operator.sink.JoinTable;
import io.spinecut.query.operator.sink.Lookup;
import io.spinecut.query.physical.Operator;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * From each of some rows to the others that have its key, which has one value. Those are totalled
 * by key and looked up, so no pair is listed.
 */
public final class KeyLookup implements Crossing {
  private final KeyedRows from;
  private final KeyedRows to;
  private final JoinTable table;
  private final Operator<GroupTable.Found> found;
  private final boolean isFunctional;
  private @Nullable KeyLookup later;
  private @Nullable KeyLookup reversed;

  KeyLookup(KeyedRows from, KeyedRows to) {
    this(from, to, false);
  }

  /**
   * Matches in a smaller document as at most one for each row, which then needs no pairs and stays
   * where it is. Null for any others. If a key is repeated, no row is read, and the query runs
   * again.
   */
  public static Value.@Nullable Nodes assumedOne(Value.Nodes matches) {
    Route route = matches.route();
    int at = route.functionalPrefix();
    if (!(route.links().get(at) instanceof Link.Joined(KeyLookup join))
        || !join.from.rows().isInDocument()
        || !join.to.rows().isInDocument()
        || join.isEmpty()
        || !join.targets()
            .compilation()
            .choosesToLookUp(join.from.rows().wanted(), join.candidates())) {
      return null;
    }
    Mask repeats =
        new Groups(join.targets(), join.to.atoms())
            .total(NumberCombiner.SUM, Amounts.ONE)
            .atLeast(2)
            .any();
    join.targets().compilation().check(repeats, SetPlan.REPEATED_KEY, "a key is repeated");
    List<Link> links = new ArrayList<>(route.links());
    links.set(at, new Link.Joined(new KeyLookup(join.from.where(repeats.not()), join.to, true)));
    return matches.along(new Route(List.copyOf(links)));
  }

  private KeyLookup(KeyedRows from, KeyedRows to, boolean isFunctional) {
    this.isFunctional = isFunctional;
    this.from = from;
    this.to = to;
    this.table = to.totalled();
    this.found = table.lookUp(from.rows().wanted().operator(), from.fields());
  }

  /**
   * For targets of which no two have one key. Like any join, it first {@linkplain
   * Compilation#speculates speculates}.
   */
  static KeyLookup toOne(KeyedRows from, KeyedRows to) {
    var _ = from.rows().compilation().choosesToSpeculate();
    return new KeyLookup(from, to, true);
  }

  /** The same matches, with a row for each pair. */
  PairedNodes pairs() {
    var _ = from.rows().compilation().choosesToSpeculate();
    return Objects.requireNonNull(PairedNodes.of(from.rows(), new Value.Nodes(route(), null)));
  }

  KeyedRows from() {
    return from;
  }

  KeyedRows to() {
    return to;
  }

  @Override
  public Context targets() {
    return to.rows();
  }

  @Override
  public boolean isFunctional() {
    return isFunctional;
  }

  @Override
  public boolean leadsBack() {
    return false;
  }

  @Override
  public Matching reversed() {
    if (reversed == null) {
      reversed = new KeyLookup(to, from);
    }
    return reversed;
  }

  @Override
  public Mask any(Mask targets) {
    return candidates().implies(targets) && !isEmpty()
        ? Mask.of(JoinTable.present(found))
        : Crossing.super.any(targets);
  }

  private boolean isEmpty() {
    return candidates().isNone() || from.rows().wanted().isNone();
  }

  @Override
  public Amounts total(NumberCombiner kind, Amounts values) {
    if (isEmpty() || values.valid().isNone()) {
      return Amounts.NONE;
    }
    if (KeyedRows.total(table, found, kind, values) instanceof Amounts total) {
      return total;
    }
    if (later == null) {
      later = new KeyLookup(from, to);
    }
    return later.total(kind, values);
  }

  @Override
  public Operator<Texts> text(Mask targets, Operator<Texts> text) {
    var bytes = AsBytes.bytes(targets.and(candidates()).operator(), text);
    return Lookup.textsAt(
        GroupMembers.byKey(to.rows(), to.atoms(), AsBytes.BYTES, bytes),
        from.rows().wanted().operator(),
        from.fields());
  }

  @Override
  public <V> Operator<Cells<V>> carry(Combiner<V> combiner, Operator<Cells<V>> values) {
    return GroupMembers.byKey(
            to.rows(), to.atoms(), combiner, Carrying.map("copy", values, combiner::detach))
        .at(from.rows().wanted().operator(), from.fields(), null);
  }
}
