package io.spinecut.query.column;

import io.spinecut.query.kernel.Lazy;
import io.spinecut.query.kernel.Relation;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.kernel.Searches;
import io.spinecut.tree.Slice;
import io.spinecut.tree.bits.Bits;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One node for each valid row, with the values that it carries. A scan moves only the mask. The
 * columns follow when they are read, for the rows that are read, and the positions, which cost the
 * most, only where nothing else tells which of two nodes comes first.
 *
 * <p>The columns are asked for only if some row is valid, and about no other row.
 *
 * @param isInOrder whether the nodes are in this tile, and no later row has an earlier one. On a
 *     tile's own rows, each has then picked itself
 * @param isBelow whether each node is its row's or lies below that
 */
@SuppressWarnings("ArrayRecordComponent")
public record Picks(
    long[] valid,
    Supplier<Texts> texts,
    Supplier<Numbers> numbers,
    Supplier<Numbers> positions,
    IntFunction<Picked> node,
    boolean isInOrder,
    boolean isBelow) {

  /** A node and its values. */
  public record Picked(long position, Slice text, @Nullable BigDecimal number) {}

  public static Picks none(Scratch scratch) {
    return constant(scratch, new Picked(0, new Slice(), null))
        .on(scratch.none())
        .ordered(/* inOrder= */ true, /* below= */ true);
  }

  /** The same node on every row. */
  public static Picks constant(Scratch scratch, Picked picked) {
    return new Picks(
        scratch.all(),
        () -> Texts.of(scratch, (_, into) -> point(into, picked), true),
        () ->
            picked.number == null
                ? Numbers.none(scratch)
                : Numbers.constant(scratch, picked.number),
        () -> Numbers.constant(scratch, BigDecimal.valueOf(picked.position)),
        _ -> picked,
        false,
        false);
  }

  /** Nodes that are objects, given their positions. */
  public static Picks of(Scratch scratch, Numbers positions, IntFunction<Picked> node) {
    long[] valid = positions.valid();
    return new Picks(
        valid,
        () -> Texts.of(scratch, (row, into) -> point(into, node.apply(row)), false),
        new Lazy<>(() -> NumberMath.compute(scratch, valid, row -> node.apply(row).number)),
        () -> positions,
        node,
        false,
        false);
  }

  private static void point(Slice into, Picked picked) {
    into.set(picked.text.bytes(), picked.text.start(), picked.text.end());
  }

  /** The same on some of the valid rows. */
  public Picks on(long[] rows) {
    return new Picks(rows, texts, numbers, positions, node, isInOrder, isBelow);
  }

  public Picks ordered(boolean inOrder, boolean below) {
    return new Picks(valid, texts, numbers, positions, node, inOrder, below);
  }

  /** The positions on some valid rows. They aren't worked out for no rows. */
  public Numbers positionsOn(Scratch scratch, long[] rows) {
    return scratch.isEmpty(rows) ? Numbers.none(scratch) : positions.get().where(rows);
  }

  /** Gives each target the node of its source. Nothing is known of their order. */
  public Picks through(Transfer transfer) {
    return new Picks(
        transfer.targetsOf(valid),
        new Lazy<>(() -> new TransferredTexts(transfer, texts.get())),
        new Lazy<>(() -> transfer.of(numbers.get().where(valid))),
        new Lazy<>(() -> transfer.of(positions.get().where(valid))),
        row -> node.apply(transfer.sourceOf(row)),
        false,
        false);
  }

  /** These on some of their valid rows, and others elsewhere. */
  public Picks orElse(Scratch scratch, long[] rows, Picks others) {
    long[] rest = scratch.andNot(others.valid, rows);
    if (scratch.isEmpty(rows) || scratch.isEmpty(rest)) {
      return scratch.isEmpty(rows) ? others : on(rows);
    }
    return new Picks(
        scratch.or(rows, rest),
        new Lazy<>(() -> new ChosenTexts(scratch, rows, texts.get(), others.texts.get())),
        new Lazy<>(() -> NumberMath.choose(rows, numbers.get(), others.numbers.get())),
        new Lazy<>(() -> NumberMath.choose(rows, positions.get(), others.positions.get())),
        row -> (Bits.get(rows, row) ? node : others.node).apply(row),
        false,
        isBelow && others.isBelow);
  }

  /** The one of these nodes that is at a position. */
  public Picked at(Scratch scratch, BigDecimal position) {
    long[] rows = scratch.copy(valid);
    NumberMath.retain(
        positionsOn(scratch, valid), Relation.EQUAL, Numbers.constant(scratch, position), rows);
    return node.apply(scratch.next(rows, 0));
  }

  /** For some rows, those of these nodes that are at the given positions. */
  public Picks at(Scratch scratch, long[] rows, Supplier<long[]> wanted) {
    return through(Transfer.byRow(scratch, valid, rows, () -> rowsAt(scratch, rows, wanted.get())));
  }

  private int[] rowsAt(Scratch scratch, long[] rows, long[] wanted) {
    long[] own = ((Narrow) positionsOn(scratch, valid)).values();
    int[] listed = scratch.ints();
    int count = Bits.list(valid, scratch.rows(), listed);
    long[] sorted = scratch.longs();
    Bits.gather(own, valid, scratch.rows(), sorted);
    Arrays.sort(sorted, 0, count);
    int[] rowOfSorted = scratch.ints();
    for (int at = 0, near = 0; at < count; at++) {
      near = Searches.lastAtMost(sorted, count, own[listed[at]], near);
      rowOfSorted[near] = listed[at];
    }
    int[] found = scratch.ints();
    for (int at = 0, near = 0, end = Bits.list(rows, scratch.rows(), listed); at < end; at++) {
      near = Searches.lastAtMost(sorted, count, wanted[listed[at]], near);
      found[listed[at]] = rowOfSorted[near];
    }
    return found;
  }
}
