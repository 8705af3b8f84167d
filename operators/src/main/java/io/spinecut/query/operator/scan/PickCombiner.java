package io.spinecut.query.operator.scan;

import io.spinecut.query.column.Cells;
import io.spinecut.query.column.Narrow;
import io.spinecut.query.column.NumberMath;
import io.spinecut.query.column.Numbers;
import io.spinecut.query.column.Picks;
import io.spinecut.query.column.Picks.Picked;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.operator.item.Combiner;
import io.spinecut.query.operator.item.Ledger;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Support;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The first or last of some {@link Picks}, as objects. Values are read only for the node that wins.
 */
public enum PickCombiner implements Combiner<PickCombiner.Candidate> {
  FIRST,
  LAST;

  /** A node's position, and where to look up its values. */
  public record Candidate(long position, Supplier<Picked> node) {
    private static Candidate of(Picked picked) {
      return new Candidate(picked.position(), () -> picked);
    }

    private Picked picked() {
      return node.get();
    }
  }

  /** The values of cells that are a column of picks, and can be totalled by their positions. */
  record PickCells(Picks picks) implements IntFunction<Candidate> {
    static Cells<Candidate> of(Picks picks) {
      return new Cells<>(picks.valid(), new PickCells(picks));
    }

    @Override
    public Candidate apply(int row) {
      return new Candidate(
          picks.positions().get().get(row).longValue(), () -> picks.node().apply(row));
    }
  }

  private record ByPosition(Scratch scratch, Picks own, Map<Long, Candidate> visitors)
      implements Ledger.Coding<Candidate> {
    @Override
    public long encode(Candidate candidate) {
      return candidate.position;
    }

    @Override
    public Candidate decode(long position) {
      Candidate visitor = visitors.get(position);
      return visitor != null
          ? visitor
          : new Candidate(position, () -> own.at(scratch, BigDecimal.valueOf(position)));
    }

    @Override
    public Cells<Candidate> decode(long[] valid, long[] positions) {
      Numbers column = Narrow.of(scratch, valid, positions, 0, Narrow.LIMIT - 1);
      long[] visited = scratch.copy(visitors.isEmpty() ? scratch.none() : valid);
      long[] sorted = visitors.keySet().stream().mapToLong(it -> it).sorted().toArray();
      scratch.retain(visited, row -> Arrays.binarySearch(sorted, positions[row]) >= 0);
      return PickCells.of(
          Picks.of(scratch, column.where(visited), row -> decode(positions[row]).picked())
              .orElse(
                  scratch,
                  visited,
                  own.at(scratch, scratch.andNot(valid, visited), () -> positions)));
    }
  }

  public static Operator<Cells<Candidate>> cells(Operator<Picks> input) {
    return Operator.local(
        "result",
        List.of("cells of picks"),
        List.of(input),
        Support.within(0),
        frame -> PickCells.of(frame.get(input)));
  }

  public static Operator<Picks> picks(Operator<Cells<Candidate>> input) {
    return Operator.local(
        "result",
        List.of("picks of cells"),
        List.of(input),
        Support.within(0),
        frame -> {
          Cells<Candidate> cells = frame.get(input);
          if (cells.values() instanceof PickCells(Picks picks)) {
            return picks.on(cells.valid());
          }
          Candidate[] byRow = new Candidate[frame.scratch().rows()];
          Numbers positions =
              NumberMath.compute(
                  frame.scratch(),
                  cells.valid(),
                  row -> {
                    Candidate candidate = cells.values().apply(row);
                    byRow[row] = candidate;
                    return BigDecimal.valueOf(candidate.position);
                  });
          return Picks.of(frame.scratch(), positions, row -> byRow[row].picked());
        });
  }

  @Override
  public Candidate combine(Candidate left, Candidate right) {
    return left.position > right.position == (this == LAST) ? left : right;
  }

  @Override
  public Ledger<Candidate> ledger(
      Scratch scratch, Cells<Candidate> cells, List<@Nullable Candidate> visitors) {
    if (cells.values() instanceof PickCells(Picks picks)
        && picks.positionsOn(scratch, cells.valid()) instanceof Narrow positions) {
      Map<Long, Candidate> byPosition = new HashMap<>();
      visitors.stream()
          .filter(Objects::nonNull)
          .forEach(visitor -> byPosition.put(visitor.position, visitor));
      return new Ledger.Integers<>(
          this == LAST ? 1 : -1,
          false,
          positions,
          new ByPosition(scratch, picks.on(cells.valid()), byPosition));
    }
    return Combiner.super.ledger(scratch, cells, visitors);
  }

  @Override
  public Candidate detach(Candidate candidate) {
    return Candidate.of(PickMonoid.copy(candidate.picked()));
  }

  @Override
  public String title() {
    return this == LAST ? "last" : "first";
  }

  @Override
  public void write(Candidate candidate, DataOutput out) throws IOException {
    PickMonoid.FIRST.write(Optional.of(candidate.picked()), out);
  }

  @Override
  public Candidate read(DataInput in) throws IOException {
    return Candidate.of(PickMonoid.FIRST.read(in).orElseThrow());
  }
}
