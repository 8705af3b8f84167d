package io.spinecut.query.lower.value;

import io.spinecut.query.lower.path.Gathers;
import io.spinecut.query.lower.path.Route;
import java.util.List;

/**
 * The tuples or groups of a FLWOR expression that is evaluated for each of some owners. It runs
 * once for all of them, with the owner as the first keys of each grouping.
 *
 * @param keys of the owner, on the rows
 */
public record Owned(Context owner, Context rows, List<Atom> keys) {
  /** Before the first clause. */
  public static Owned start(Context owner) {
    return new Owned(owner, owner, OuterSequence.keys(owner, owner));
  }

  /** For the tuples that some clauses have made of these rows. */
  public Owned on(Context tuples) {
    return new Owned(
        owner,
        tuples,
        rows.focus().equals(owner.focus())
            ? OuterSequence.keys(owner, tuples)
            : GroupMembers.adopted(tuples, keys, rows));
  }

  /** For their groups, which can fail only where their owner can. */
  public Owned grouped(Groups groups) {
    Owned all = new Owned(owner, rows.enter(groups), groups.keys().subList(0, keys.size()));
    return owner.live().equals(owner.wanted())
        ? all
        : all.on(all.rows.liveOnly(all.toOwner().backward(Gathers.ANY, owner.live())));
  }

  public Route toOwner() {
    return KeyLookup.toOne(new KeyedRows(rows, List.of(), keys, null), KeyedRows.byIdentity(owner))
        .route();
  }

  /** Each owner's sequence of what a body is on its rows. */
  public Value each(List<SortKey> order, Value body) {
    PairedNodes pairs =
        new KeyLookup(KeyedRows.byIdentity(owner), new KeyedRows(rows, order, keys, null)).pairs();
    return pairs.each(body.via(pairs.node().route()));
  }
}
