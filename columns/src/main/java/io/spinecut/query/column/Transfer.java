package io.spinecut.query.column;

import io.spinecut.query.kernel.Integers;
import io.spinecut.query.kernel.Lazy;
import io.spinecut.query.kernel.Runs;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.tree.bits.Bits;
import org.jspecify.annotations.Nullable;

/**
 * Gives some rows on one side of {@link Runs}, the <i>targets</i>, the values of one <i>source</i>
 * each on the other. A later target never has an earlier source, so packed columns keep their
 * order.
 */
public final class Transfer {
  final Scratch to;
  private final Runs runs;

  /** The items that are sources, or null if the parents are. */
  private final long @Nullable [] chosen;

  private final Lazy<int[]> itemOfParent;

  private Transfer(Runs runs, long @Nullable [] chosen) {
    this.runs = runs;
    this.chosen = chosen;
    to = chosen == null ? runs.items : runs.parents;
    itemOfParent = new Lazy<>(() -> runs.itemOfParent(chosen == null ? runs.items.all() : chosen));
  }

  /** From parents to all their items. */
  public static Transfer down(Runs runs) {
    return new Transfer(runs, null);
  }

  /** From some items, no two of one run, to their parents. */
  public static Transfer up(Runs runs, long[] chosen) {
    return new Transfer(runs, chosen);
  }

  boolean isOneToOne() {
    return chosen != null;
  }

  /** The targets of the sources among some rows, as a new array. */
  public long[] targetsOf(long[] rows) {
    return chosen == null ? runs.itemsOf(rows) : runs.parentsOf(runs.items.and(rows, chosen));
  }

  /** The other way round. */
  long[] sourcesOf(long[] rows) {
    return chosen == null
        ? runs.parentsOf(rows)
        : Bits.and(runs.itemsOf(rows), chosen, runs.items.mask(), runs.items.rows());
  }

  public int sourceOf(int target) {
    return (chosen == null ? runs.parentOfItem() : itemOfParent.get())[target];
  }

  private int firstTargetOf(int source) {
    return (chosen == null ? itemOfParent.get() : runs.parentOfItem())[source];
  }

  /** Gives some targets the codes of their sources. */
  public int[] of(int[] codes, long[] targets) {
    return of(codes, targets, to.ints());
  }

  int[] of(int[] codes, long[] targets, int[] into) {
    int[] sources = chosen == null ? runs.parentOfItem() : itemOfParent.get();
    int[] listed = to.ints();
    for (int at = 0, count = Bits.list(targets, to.rows(), listed); at < count; at++) {
      into[listed[at]] = codes[sources[listed[at]]];
    }
    return into;
  }

  public Numbers of(Numbers numbers) {
    long[] valid = targetsOf(numbers.valid);
    if (to.isEmpty(valid)) {
      return Numbers.none(to);
    }
    return switch (numbers) {
      case Narrow narrow -> of(narrow, valid);
      case Limbs limbs ->
          Limbs.of(to, valid, limbs.terms().stream().map(it -> of(it, valid)).toList());
      case Wide wide -> new Wide(to, valid, row -> wide.get(sourceOf(row)));
    };
  }

  private Narrow of(Narrow numbers, long[] valid) {
    if (numbers.isConstant()) {
      return Narrow.constant(to, valid, numbers.constantValue(), numbers.scale());
    }
    Store store =
        Store.packed(
            to,
            valid,
            packing -> {
              Integers given = numbers.values(numbers.scratch.exactly(sourcesOf(valid)));
              return isOneToOne() ? given.copyTo(to) : runs.handDown(given, packing);
            });
    store.reacher = numbers::reach;
    store.single = row -> numbers.alone(sourceOf(row));
    return new Narrow(to, valid, numbers.scale(), numbers.bound(), store);
  }

  /** The values stay in their columns, if each source has them on its own row. */
  public Picks of(Picks picks) {
    Picks.Provenance moved =
        picks.provenance() instanceof Picks.Provenance known
                && known.sources() == Picks.Provenance.OWN_ROW
            ? new Picks.Provenance(
                new Lazy<>(() -> new TransferredTexts(this, known.texts().get())),
                new Lazy<>(() -> of(known.numbers().get())),
                (position, _) -> firstTargetOf(known.finder().rowAt(position, 0)),
                row -> known.node().apply(sourceOf(row)),
                known.isInOrder())
            : null;
    return new Picks(
        targetsOf(picks.valid()),
        new Lazy<>(() -> of(picks.positions().get().where(picks.valid()))),
        picks.lookup(),
        moved);
  }
}
